#include "control/health/seat_watch.h"

#include <algorithm>
#include <utility>

namespace myelin {
namespace {

constexpr Nanos kFirstSeatRest = 30 * kSecond;
constexpr Nanos kLongestSeatRest = 3600 * kSecond;
// Longer than an unpaced run waits for a catch-up.
constexpr Nanos kTimeToCatchUp = 30 * kSecond;
constexpr Nanos kMostExtraTimeToCatchUp = 120 * kSecond;

}  // namespace

void SeatWatch::see_members(const std::vector<NodeId>& members, Nanos now) {
  if (members == members_) return;
  voteless_since_.clear();
  if (std::exchange(members_, members).empty()) return;
  rest_ = std::clamp(2 * rest_, kFirstSeatRest, kLongestSeatRest);
  rests_until_ = now + rest_;
}

void SeatWatch::see_standing(NodeId member, bool voteless, Nanos now) {
  voteless ? void(voteless_since_.try_emplace(member, now)) : void(voteless_since_.erase(member));
}

// A successor gets longer than the last one had, in case the log is just that large.
NodeId SeatWatch::left_behind(Nanos now) const {
  for (const auto& [member, since] : voteless_since_) {
    if (now >= since + kTimeToCatchUp + std::min(rest_, kMostExtraTimeToCatchUp)) return member;
  }
  return kNoNode;
}

}  // namespace myelin
