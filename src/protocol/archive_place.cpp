#include "protocol/archive_place.h"

#include <fmt/core.h>

#include "base/hash.h"
#include "base/text.h"

namespace myelin {

ArchivePlace ArchivePlace::of(const Setup& setup) {
  const RunOptions& options = setup.options;
  if (options.archive.empty()) return {};
  ArchivePlace place{setup.id, fmt::format("{}/myelin-{:016x}", options.archive, setup.id),
                     options.archive_replicated};
  place.ancestors = options.ancestors;
  const auto add = [&](std::uint32_t generation, Tick end) {
    const auto reached = std::ranges::upper_bound(options.snapshots, end) - options.snapshots.begin();
    place.histories.insert(place.histories.begin(), {generation, end, static_cast<std::uint32_t>(reached)});
  };
  add(setup.generation, kMaxTick);
  for (std::size_t count = setup.foundings.size(); count > 0; --count) {
    const Founding& founding = setup.foundings[count - 1];
    if (founding.generation != place.histories.front().generation) continue;
    add(count > 1 ? setup.foundings[count - 2].generation : 0,
        std::min(founding.saved, place.histories.front().end));
  }
  return place;
}

bool outranks(const std::string& node, const std::string& other, ModuleId module, Tick chunk) {
  const auto rank = [&](const std::string& name) {
    return std::pair(hash(bytes_of(name), static_cast<Digest>(chunk) + module), name);
  };
  return rank(node) > rank(other);
}

}  // namespace myelin
