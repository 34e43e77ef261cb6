#include "client/reports/critical_path.h"

#include <algorithm>

#include "base/errors.h"
#include "protocol/timings.h"

namespace myelin {

std::vector<PathStage> CriticalPath::stages_of(const entry::Save& save) {
  using Kind = PathStage::Kind;
  std::vector<Timing> steps;
  try {
    steps = unpack_timings(save.critical_path);
  } catch (const DecodeError&) {
    return {};
  }
  std::vector<PathStage> stages;
  std::int64_t reached_us = 0;
  for (const auto& [module, tick, timings] : steps) {
    if (timings.size() != 1) return {};
    const TickTiming& timing = timings.front();
    const std::int64_t end_us = (tick + 1) * (kTickLength / kMicrosecond) + timing.lateness_us;
    const std::int64_t span_us = std::max<std::int64_t>(end_us - std::exchange(reached_us, end_us), 0);
    if (timing.node == kNoNode || tick < next_) continue;
    const FeedId feed = timing.waited_for;
    if (module >= setup_.model.part_count() || timing.node >= setup_.nodes.size() ||
        (feed != kNoFeed && feed >= feeds_.size()))
      return {};
    next_ = tick + 1;
    const std::int64_t working_us = std::clamp<std::int64_t>(timing.compute_us, 0, span_us);
    const std::int64_t stalled_us = std::clamp<std::int64_t>(timing.stalled_us, 0, span_us);
    const std::int64_t held_us = std::max(working_us, stalled_us);
    const Kind wait = feed == kNoFeed                          ? Kind::kNobody
                      : feeds_[feed].kind == Feed::Kind::kLink ? Kind::kFrames
                                                               : Kind::kSamples;
    std::int64_t from_us = end_us - span_us;
    for (const auto& [kind, us] : {std::pair(wait, span_us - held_us), std::pair(Kind::kStalled, stalled_us),
                                   std::pair(Kind::kComputing, held_us - stalled_us)}) {
      if (us > 0) stages.push_back({kind, module, timing.node, tick, feed, from_us, us});
      from_us += us;
    }
  }
  return stages;
}

}  // namespace myelin
