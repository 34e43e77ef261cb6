#include "client/witnesses.h"

#include <fmt/format.h>

#include <algorithm>

namespace myelin {

std::string doubt_about(const Testimony& testimony, const Setup& setup) {
  const auto& [known, progress, members, ordered_end, from_disks] = testimony;
  const auto is_witness = [&](NodeId node) { return testimony.entries_known[node] >= 0; };
  std::size_t witnesses = 0;
  std::vector<std::string_view> unheard;
  for (NodeId node = 0; node < known.size(); ++node) {
    const std::string& name = setup.nodes[node].name;
    if (known[node] > progress.entries)
      return fmt::format("{} once knew more of the input log than can be read now", name);
    witnesses += is_witness(node) ? 1 : 0;
    if (known[node] == kCannotTell && !setup.nodes[node].retired) unheard.push_back(name);
  }
  // Two members have every entry, so any two have it between them.
  if (std::ranges::count_if(members, is_witness) >= 2) return {};
  // The members of an old run may be gone. Only a resume undoes its end, and that reaches two nodes at least.
  const auto lost_it = [&](NodeId node) { return testimony.entries_known[node] == kLacksRun; };
  const std::size_t may_be_unheard = std::ranges::any_of(members, lost_it) ? 0 : 1;
  if (progress.over() && witnesses >= 2 && unheard.size() <= may_be_unheard) return {};
  const bool as_ordered = progress.over() && progress.saved >= ordered_end;
  if (as_ordered && (from_disks || witnesses > unheard.size())) return {};

  if (unheard.empty()) return "fewer than two members of the input log still have it";
  constexpr std::size_t kListed = 5;
  return fmt::format("that takes two members of the input log, and {} {}{}",
                     from_disks ? "it is missing or damaged on" : "there is no word of it from",
                     fmt::join(std::span(unheard).first(std::min(unheard.size(), kListed)), ", "),
                     unheard.size() > kListed ? " and others" : "");
}

}  // namespace myelin
