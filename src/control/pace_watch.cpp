#include "control/pace_watch.h"

#include <algorithm>

namespace myelin {

void PaceWatch::see(const msg::Report& report, Tick due) {
  constexpr double kUsualTicks = 4000;
  lag_ = 0;
  seen_at_ = due;
  bool computes = false;
  bool works = false;
  std::optional<std::uint64_t> events;
  for (const auto& [status, blocks] : report.copies) {
    if (!status.live) continue;
    computes = true;
    works |= status.waiting_for == kNoFeed;
    lag_ = std::max(lag_, due - status.computed);
    if (!blocks.empty()) events = std::max(events.value_or(0), blocks.back().activity.synaptic_events);
  }
  if (events) events_ = static_cast<double>(*events);
  if (!computes) {
    *this = {};
  } else if (lag_ < kBlockTicks) {
    const double weight = std::clamp(static_cast<double>(due - on_time_at_) / kUsualTicks, 0.0, 1.0);
    usual_events_ += (events_ - usual_events_) * (usual_events_ == 0 ? 1 : weight);
    on_time_at_ = due;
    worst_lag_ = reports_ = waiting_reports_ = 0;
  } else {
    worst_lag_ = std::max(worst_lag_, lag_);
    ++reports_;
    waiting_reports_ += works ? 0 : 1;
  }
}

bool PaceWatch::bursting() const {
  constexpr double kRise = 4;
  constexpr double kNegligible = 1e6;  // about a millisecond's work
  return on_time_at_ >= 0 && events_ > kRise * usual_events_ + kNegligible;
}

bool PaceWatch::holds_others_up() const {
  // A module that is too large for any node must not be handed on for ever.
  constexpr Tick kLately = 10'000;
  constexpr int kReportsForEachWait = 5;
  return on_time_at_ >= 0 && seen_at_ < on_time_at_ + kLately &&
         waiting_reports_ * kReportsForEachWait <= reports_;
}

}  // namespace myelin
