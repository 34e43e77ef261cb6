#include "control/health/patience.h"

#include <algorithm>
#include <utility>

namespace myelin {
namespace {

constexpr Nanos kLeast = 6 * kMillisecond;
constexpr Nanos kMostWhileLive = 10 * kMillisecond;
// One failure, and a contested take-over after it.
constexpr int kUsualLosses = 2;
constexpr Nanos kCalmTime = 2 * kSecond;
constexpr Nanos kLongest = kSecond;
constexpr int kMostDoublings = 8;

}  // namespace

Nanos live_patience(const Setup& run) {
  Nanos patience = run.options.paced ? kMostWhileLive : 0;
  for (const Sensor& sensor : run.model.sensors)
    patience = std::min(patience, (sensor.delay - sensor.deadline) * kTickLength * 2 / 3);
  return std::max(patience, kLeast);
}

void Patience::see(Nanos now, NodeId leader, Tick saved) {
  if (std::exchange(saved_, saved) != saved) lost_ = 0;
  const NodeId before = std::exchange(leader_, leader);
  if (before != leader && before != kNoNode && ++lost_ > kUsualLosses)
    doublings_ = std::min(doublings_ + 1, kMostDoublings);
  if (before != leader || leader == kNoNode) calm_since_ = now;
  if (now < calm_since_ + kCalmTime) return;
  calm_since_ = now;
  lost_ = 0;
  doublings_ = std::max(doublings_ - 1, 0);
}

Nanos Patience::stretch(Nanos usual) const { return std::min(usual << doublings_, kLongest); }

}  // namespace myelin
