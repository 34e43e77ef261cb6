#include "control/lag_watch.h"

#include <algorithm>

namespace myelin {
namespace {

constexpr Tick kSavedInTime = 250;
// Saving must go on within 2 s, and a new holder needs some of that.
constexpr Tick kSavingPatience = 500;
// A new holder must first fetch and write a whole tail.
constexpr Tick kTimeToStartSaving = 2500;
// A copy that is later than this could not stand in for its twin unnoticed.
constexpr Tick kComputedInTime = 8;
// A copy that computes late takes its twin's blocks, so saving does not wait for it.
constexpr Tick kComputingPatience = 2500;

}  // namespace

// In a run that is a little late, every copy is behind the clock. Only one behind its twin is to blame.
void LagWatch::see(const Sighting& own, const Sighting& twin, Tick due) {
  if (seen_at_ < 0) saves_until_ = (seen_at_ = due) + kTimeToStartSaving;
  const Tick elapsed = std::clamp<Tick>(due - seen_at_, 0, kSavedInTime);
  // A node that was away is judged by its silence, and has time left to catch up when it is back.
  saves_until_ += std::max<Tick>(due - seen_at_ - elapsed, 0);
  seen_at_ = due;
  const bool excused = twin.status == nullptr || twin.status->durable + kSavedInTime <= due;
  const bool saving_trails = !excused && own.status->durable + kSavedInTime <= due &&
                             own.status->durable + kSavedInTime / 2 <= twin.status->durable;
  if (!saving_trails) saves_until_ = std::max(saves_until_, due + kSavingPatience);
  const bool computing_trails = !excused && own.status->computed >= 0 && twin.lag() <= 2 * kComputedInTime &&
                                own.lag() > std::max<Tick>(twin.lag(), 0) + kComputedInTime;
  late_for_ =
      std::clamp<Tick>(late_for_ + (computing_trails ? elapsed : -elapsed / 2), 0, kComputingPatience);
}

bool LagWatch::computes_late() const { return late_for_ == kComputingPatience; }

}  // namespace myelin
