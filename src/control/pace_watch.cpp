#include "control/pace_watch.h"

#include <algorithm>

namespace myelin {

void PaceWatch::see(const msg::Report& report, Tick due) {
  constexpr double kUsualTicks = 4000;
  std::optional<Tick> computed;
  bool works = false;
  std::optional<std::uint64_t> events;
  for (const auto& [status, blocks] : report.copies) {
    if (!status.live) continue;
    computed = std::min(computed.value_or(status.computed), status.computed);
    works |= status.waiting_for == kNoFeed && due - status.computed >= kBlockTicks;
    if (!blocks.empty()) events = std::max(events.value_or(0), blocks.back().activity.synaptic_events);
  }
  // A module that it has just taken over lost its time elsewhere.
  if (!computed || *computed + kBlockTicks < computed_) *this = {};
  if (!computed) return;
  computed_ = *computed;
  seen_at_ = due;
  if (events) events_ = static_cast<double>(*events);
  if (lag() < kBlockTicks) {
    const double weight = std::clamp(static_cast<double>(due - on_time_at_) / kUsualTicks, 0.0, 1.0);
    usual_events_ += (events_ - usual_events_) * (usual_events_ == 0 ? 1 : weight);
    on_time_at_ = due;
    worst_lag_ = reports_ = waiting_reports_ = 0;
  } else {
    worst_lag_ = std::max(worst_lag_, lag());
    ++reports_;
    waiting_reports_ += works ? 0 : 1;
  }
}

bool PaceWatch::bursting() const {
  constexpr double kRise = 4;
  constexpr double kNegligible = 1e6;  // about a millisecond's work
  return on_time_at_ >= 0 && events_ > kRise * usual_events_ + kNegligible;
}

bool PaceWatch::slow() const {
  // A module that is too large for any node must not be handed on for ever.
  constexpr Tick kLately = 10'000;
  return on_time_at_ >= 0 && seen_at_ < on_time_at_ + kLately && lag() > kLagTicks &&
         lag() + 2 * kBlockTicks > worst_lag_ && !bursting();
}

}  // namespace myelin
