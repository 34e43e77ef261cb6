#include "node/state_turns.h"

#include <algorithm>
#include <ranges>

namespace myelin {

bool give_turns(std::map<ModuleId, Copy>& copies) {
  // What a wire carries while the source makes a checkpoint.
  constexpr std::size_t kBytesMeanwhile = 1200 << 10;
  if (std::ranges::none_of(copies | std::views::values, &Copy::awaits_turn)) return false;
  std::map<NodeId, std::size_t> due;
  for (const auto& [module, copy] : copies) due[copy.source()] += copy.state_bytes_due();
  bool given = false;
  for (auto& [module, copy] : copies) {
    if (!copy.awaits_turn() || copy.source() == kNoNode || due[copy.source()] > kBytesMeanwhile) continue;
    copy.take_turn();
    due[copy.source()] += copy.state_bytes_due();
    given = true;
  }
  return given;
}

}  // namespace myelin
