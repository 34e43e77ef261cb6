#pragma once

#include "sim/cluster/cluster.h"
#include "sim/cluster/violation.h"

namespace myelin::sim {

inline constexpr Nanos kLatestTick = 10 * kMillisecond;
inline constexpr Nanos kClockError = 2 * kMillisecond;
inline constexpr Nanos kFurthestAhead = 8 * kMillisecond + kTickLength + kClockError;

// Times ticks at the engines, not by what the nodes report.
class Stopwatch {
 public:
  explicit Stopwatch(Cluster& cluster) : cluster_(cluster), finished_(cluster.setup().model.part_count()) {}

  void see(const Cluster::Step& step) {
    std::vector<Nanos>& times = finished_[step.module];
    const auto index = static_cast<std::size_t>(step.tick - first());
    if (index == times.size()) times.push_back(kNever);
    times[index] = std::min(times[index], step.finished);
    if (origin == 0) return;
    const Nanos late = lateness(step.tick, step.finished);
    require(late >= -kFurthestAhead, "tick {} ran {} us ahead", step.tick, -late / kMicrosecond);
    if (late <= kLatestTick) on_time_[{step.module, step.node}] = step.finished;
  }

  // Whether two copies of every module have computed a tick on time since then.
  bool two_copies_since(Nanos time, NodeId except) const {
    std::vector<int> copies(finished_.size());
    for (const auto& [copy, last] : on_time_)
      copies[copy.first] += last >= time && copy.second != except ? 1 : 0;
    return std::ranges::min(copies) >= 2;
  }

  // With the tick that had it.
  std::pair<Nanos, Tick> worst_lateness(Tick from, Tick to) const {
    std::pair<Nanos, Tick> worst{INT64_MIN, from};
    for (const std::vector<Nanos>& times : finished_) {
      for (Tick tick = from; tick < to; ++tick)
        worst = std::max(worst, {lateness(tick, times.at(tick - first())), tick});
    }
    return worst;
  }

  // Fixed before the fault, so that a clock that slips in a take-over cannot hide a delay.
  Nanos origin = 0;

 private:
  Tick first() const { return cluster_.setup().options.first_tick; }
  Nanos lateness(Tick tick, Nanos time) const { return time - origin - (tick + 1) * kTickLength; }

  Cluster& cluster_;
  std::vector<std::vector<Nanos>> finished_;  // by module, then tick: by its first copy
  std::map<std::pair<ModuleId, NodeId>, Nanos> on_time_;
};

}  // namespace myelin::sim
