#include "control/health/seat_watch.h"

#include <algorithm>
#include <utility>

namespace myelin {
namespace {

constexpr Nanos kShortestSeatRest = 4 * kSecond;
// With a seal in every other tick, that is a twentieth of the run so far.
constexpr Nanos kSeatRestForEachEntry = 100 * kMicrosecond;
constexpr Nanos kLongestSeatRest = 3600 * kSecond;
// Longer than an unpaced run waits for a catch-up.
constexpr Nanos kTimeToCatchUp = 30 * kSecond;
constexpr Nanos kMostExtraTimeToCatchUp = 120 * kSecond;

}  // namespace

void SeatWatch::see_members(const std::vector<NodeId>& members, std::int64_t entries, Nanos now) {
  if (members == members_) return;
  voteless_since_.clear();
  // A newcomer rests too, since it may soon lead.
  rests_until_ = now + std::min(entries, kLongestSeatRest / kSeatRestForEachEntry) * kSeatRestForEachEntry;
  if (std::exchange(members_, members).empty()) return;
  rests_until_ = std::max(rests_until_, now + kShortestSeatRest);
  extra_time_ = std::clamp(2 * extra_time_, kTimeToCatchUp, kMostExtraTimeToCatchUp);
}

void SeatWatch::see_standing(NodeId member, bool voteless, Nanos now) {
  voteless ? void(voteless_since_.try_emplace(member, now)) : void(voteless_since_.erase(member));
}

// A successor gets longer than the last one had, in case the log is just that large.
NodeId SeatWatch::left_behind(Nanos now) const {
  for (const auto& [member, since] : voteless_since_) {
    if (now >= since + kTimeToCatchUp + extra_time_) return member;
  }
  return kNoNode;
}

}  // namespace myelin
