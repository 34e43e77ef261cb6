#include "client/standstill.h"

#include <algorithm>
#include <utility>

namespace myelin {
namespace {

constexpr Nanos kStandstillPatience = 60 * kSecond;
// With a run that waits for input from elsewhere, which the closing program itself may owe it.
constexpr Nanos kPatienceWithStarvedRun = 12 * kSecond;
constexpr Nanos kPatienceWithStep = 2 * kSecond;
// So that a pause of this process is not held against the run.
constexpr Nanos kLongestInterval = 100 * kMillisecond;

}  // namespace

bool Standstill::too_long(const ClusterView& cluster, std::size_t unanswered, bool mid_step, Nanos now) {
  const Progress& progress = cluster.progress();
  const Nanos interval = std::clamp<Nanos>(now - std::exchange(asked_, now), 0, kLongestInterval);
  const bool answered = std::exchange(unanswered_, unanswered) != unanswered;
  const bool computed = lockstep_ && std::exchange(saved_, progress.saved) != progress.saved;
  const bool building = cluster.clocked() && progress.phase == Phase::kPreparing;
  const bool starved = lockstep_ && cluster.clocked() && progress.saved >= progress.savable();
  lasted_ = answered || (computed && !mid_step) || building ? 0 : lasted_ + interval;
  starved_ = starved ? std::min(starved_ + interval, lasted_) : 0;
  return lasted_ > (mid_step ? kPatienceWithStep : kStandstillPatience) || starved_ > kPatienceWithStarvedRun;
}

}  // namespace myelin
