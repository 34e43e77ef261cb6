#include "control/health/service_meter.h"

#include <algorithm>
#include <utility>

#include "control/health/time_outs.h"

namespace myelin {
namespace {

// Of the averages. With a longer one, bursts that are seconds apart would pass for lasting work.
constexpr double kMemory = kFailureTimeOut / 3.0;

}  // namespace

void ServiceMeter::Recent::add(const TimeSum& before, const TimeSum& after, double kept) {
  nanos = kept * nanos + static_cast<double>(after.nanos - before.nanos);
  count = kept * count + static_cast<double>(after.count - before.count);
}

void ServiceMeter::see(const msg::Report& report, Nanos now) {
  if (last_ && last_->incarnation != report.usage.incarnation) *this = {};
  const double kept = kMemory / (kMemory + static_cast<double>(now - std::exchange(seen_at_, now)));
  if (const auto last = std::exchange(last_, report.usage)) {
    const HopStages& stages = report.usage.stages;
    round_trips_.add(last->stages.round_trip, stages.round_trip, kept);
    waking_.add(last->stages.waking, stages.waking, kept);
    computing_.add(last->stages.computing, stages.computing, kept);
    stalled_.add(last->stages.stalled, stages.stalled, kept);
    if (round_trips_.count >= 1) round_trip_ms_ = round_trips_.nanos / round_trips_.count / kMillisecond;
  }
  const std::map<ModuleId, double> before = std::exchange(threads_used_, {});
  for (const auto& [status, blocks] : report.copies) {
    if (status.computed < 0 || status.tick_cost <= 0) continue;
    const double newest = static_cast<double>(status.tick_cost) / kTickLength;
    const auto old = before.find(status.module);
    const double past = old == before.end() ? 0 : kept * (old->second - newest);
    threads_used_.emplace_hint(threads_used_.end(), status.module, newest + past);
  }
}

double ServiceMeter::service_ms() const {
  if (threads_used_.empty()) return 0;
  // A stall holds up all of its copies.
  const double stalled = stalled_.nanos * static_cast<double>(threads_used_.size());
  return round_trip_ms_ / 2 +
         (waking_.nanos + computing_.nanos + stalled) / std::max(computing_.count, 1.0) / kMillisecond;
}

double ServiceMeter::threads_used(ModuleId module) const {
  const auto found = threads_used_.find(module);
  return found == threads_used_.end() ? 0 : found->second;
}

}  // namespace myelin
