#include "control/health/seat_watch.h"

#include <algorithm>
#include <utility>

namespace myelin {
namespace {

// Two seals go by. A member that is merely far away trails too, but its votes keep coming.
constexpr Nanos kSeatStall = 8 * kMillisecond;
constexpr Nanos kSeatPeriod = 3 * kSecond;
constexpr int kStallsInABadPeriod = 6;
// One pause or burst is no reason to move.
constexpr int kBadPeriodsInARow = 3;
// Where the other follower stalls too, the fault is more likely the leader's, or that of all machines.
constexpr int kTimesTheOtherFollower = 4;
constexpr Nanos kFirstSeatRest = 30 * kSecond;
constexpr Nanos kLongestSeatRest = 3600 * kSecond;
// Longer than an unpaced run waits for a catch-up.
constexpr Nanos kTimeToCatchUp = 30 * kSecond;
constexpr Nanos kMostExtraTimeToCatchUp = 120 * kSecond;

}  // namespace

void SeatWatch::see_members(const std::vector<NodeId>& members, Nanos now) {
  if (members == members_) return;
  seated_.insert(members.begin(), members.end());
  followers_.clear();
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

void SeatWatch::see_vote(NodeId follower, std::int64_t synced, std::int64_t committed, Nanos now) {
  watched_ += now - std::min(std::exchange(seen_at_, now), now);
  Follower& seen = followers_[follower];
  if (std::exchange(seen.synced, synced) != synced &&
      std::exchange(seen.behind_since, kNever) < now - kSeatStall)
    ++seen.stalls;
  if (synced < committed) seen.behind_since = std::min(seen.behind_since, now);
}

void SeatWatch::suspend() {
  for (auto& [node, follower] : followers_) follower.behind_since = kNever;
  seen_at_ = kNever;
}

void SeatWatch::end_period() {
  int all = 0;
  for (const auto& [node, follower] : followers_) all += follower.stalls;
  for (auto& [node, follower] : followers_) {
    const int own = std::exchange(follower.stalls, 0);
    const bool bad = own >= std::max(kStallsInABadPeriod, kTimesTheOtherFollower * (all - own));
    follower.bad_periods = bad ? follower.bad_periods + 1 : 0;
  }
  watched_ = 0;
}

NodeId SeatWatch::stalling(Nanos now) {
  if (watched_ >= kSeatPeriod) end_period();
  for (const auto& [node, follower] : followers_) {
    if (follower.bad_periods >= kBadPeriodsInARow && now >= rests_until_) return node;
  }
  return kNoNode;
}

}  // namespace myelin
