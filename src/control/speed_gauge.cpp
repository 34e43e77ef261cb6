#include "control/speed_gauge.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "control/time_outs.h"

namespace myelin {

void SpeedGauge::see(NodeId node, const msg::Report& report, Nanos now) {
  constexpr std::size_t kKept = 32;  // about a second's, which is more than a copy trails by
  for (const auto& [status, blocks] : report.copies) {
    if (status.computed < 0 || status.tick_cost <= 0) continue;
    Samples& samples = modules_[status.module][node];
    if (!samples.empty() && status.computed < samples.back().tick) samples.clear();
    if (!samples.empty() && status.computed == samples.back().tick) {
      samples.back().live &= status.live;
      continue;
    }
    samples.push_back({status.computed, status.tick_cost, now, status.live});
    if (samples.size() > kKept) samples.pop_front();
  }
}

// kNever unless the copy was seen on both sides of that tick.
Nanos SpeedGauge::most_cost_at(const Samples& samples, Tick tick) {
  const auto after = std::ranges::lower_bound(samples, tick, {}, &Sample::tick);
  if (after == samples.begin() || after == samples.end() || !std::prev(after)->live) return kNever;
  return std::max(std::prev(after)->cost, after->cost);
}

std::vector<double> SpeedGauge::slowdowns(std::size_t nodes, Nanos now) const {
  constexpr double kHalfLife = kReportGap;
  constexpr Nanos kOldest = 8 * kReportGap;
  std::vector<double> own(nodes);
  std::vector<double> others(nodes);
  for (const auto& [module, copies] : modules_) {
    for (const auto& [node, samples] : copies) {
      for (const Sample& sample : std::views::reverse(samples)) {
        if (sample.seen_at + kOldest < now) break;
        Nanos least = kNever;
        for (const auto& [other, theirs] : copies) {
          if (other != node) least = std::min(least, most_cost_at(theirs, sample.tick));
        }
        if (least == kNever) continue;
        const double weight = std::exp2(static_cast<double>(sample.seen_at - now) / kHalfLife);
        own[node] += weight * static_cast<double>(sample.cost);
        others[node] += weight * static_cast<double>(least);
      }
    }
  }
  std::ranges::transform(own, others, own.begin(), [](double here, double there) {
    return there > 0 ? std::max(here / there, 1.0) : 1;
  });
  return own;
}

}  // namespace myelin
