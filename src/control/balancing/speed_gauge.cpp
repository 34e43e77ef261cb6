#include "control/balancing/speed_gauge.h"

#include <algorithm>
#include <cmath>

#include "control/health/time_outs.h"

namespace myelin {
namespace {

double weight_after(Nanos age) { return std::exp2(-static_cast<double>(age) / kReportGap); }

}  // namespace

void SpeedGauge::see(NodeId node, const msg::Report& report, Nanos now) {
  for (const auto& [status, blocks] : report.copies) {
    if (status.computed < 0 || status.tick_cost <= 0) continue;
    Sample& sample = modules_[status.module][node];
    if (status.computed == sample.tick) continue;
    const double kept = sample.tick < 0 ? 0 : std::min(weight_after(now - sample.seen_at), 0.5);
    sample = {status.computed, std::lerp(static_cast<double>(status.tick_cost), sample.cost, kept),
              std::lerp(static_cast<double>(status.tick_events) + 1, sample.events, kept), now};
  }
}

std::vector<double> SpeedGauge::slowdowns(std::size_t nodes, Nanos now) const {
  // A slow node soon computes nothing in a burst, and must not then pass for a quick one.
  constexpr Nanos kOldest = 2 * kSecond;
  std::vector<double> own(nodes);
  std::vector<double> others(nodes);
  for (const auto& [module, copies] : modules_) {
    for (const auto& [node, sample] : copies) {
      double least = INFINITY;
      for (const auto& [other, theirs] : copies) {
        // Only a part of the cost grows with the events, so this errs in the node's favour.
        if (other != node && now < theirs.seen_at + kOldest)
          least = std::min(least, theirs.cost * std::max(sample.events / theirs.events, 1.0));
      }
      if (std::isinf(least) || now >= sample.seen_at + kOldest) continue;
      own[node] += weight_after(now - sample.seen_at) * sample.cost;
      others[node] += weight_after(now - sample.seen_at) * least;
    }
  }
  std::ranges::transform(own, others, own.begin(), [](double here, double there) {
    return there > 0 ? std::max(here / there, 1.0) : 1;
  });
  return own;
}

}  // namespace myelin
