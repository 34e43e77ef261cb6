#include "node/skipping.h"

namespace myelin {

std::optional<Tick> end_of_burst(const Tail& tail, Tick from) {
  constexpr Tick kStretch = kBlockTicks / 4;
  constexpr std::int64_t kTickUs = kTickLength / kMicrosecond;
  std::int64_t lost_us = 0;
  Tick end = 0;
  for (Tick tick = round_down(from, kStretch); tick < tail.end(); tick += kStretch) {
    const Block& block = *tail.block_at(tick);
    const std::int64_t before_us = block.lateness_us[tick - block.from];
    const std::int64_t loss_us = block.lateness_us[tick - block.from + kStretch - 1] - before_us;
    if (before_us == kUntimed || loss_us < kStretch * kTickUs) continue;
    lost_us += loss_us;
    end = tick + kStretch;
  }
  if (lost_us < kBlockTicks * kTickUs / 2 || end == tail.end()) return std::nullopt;
  return round_down(end, kBlockTicks) + kBlockTicks - 1;
}

}  // namespace myelin
