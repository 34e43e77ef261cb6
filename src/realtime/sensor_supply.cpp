#include "realtime/sensor_supply.h"

#include "protocol/large_samples.h"

namespace myelin {
namespace {

// Before a tick begins: time to ask another member, and for its answer.
constexpr Nanos kTimeToTurn = 4 * kMillisecond;
// Longer than a take-over. Between members, frames would share a connection with its votes.
constexpr Nanos kLongWait = 20 * kMillisecond;
constexpr Nanos kTimeWithAll = 250 * kMillisecond;

}  // namespace

void SensorSupply::note_first(NodeId node, const Raster& ticks) {
  constexpr std::size_t kLargeRow = kLargeSampleBytes / sizeof(std::uint32_t);
  first_ = node;
  for (Tick tick = ticks.from(); !is_wide_ && ticks.count() > kLargeRow && tick < ticks.to(); ++tick)
    is_wide_ = ticks.at(tick).size() > kLargeRow;
}

Nanos SensorSupply::overdue_at(const TickContext& context, const RunView& view, FeedId feed,
                               Nanos since) const {
  if (goes_by_own_ || !context.run->options.paced || !view.running()) return since + kLongWait;
  const Tick waiting = context.heard[feed].to() + context.run->feeds[feed].reach;
  return std::max(since, view.start_of(waiting) - kTimeToTurn);
}

bool SensorSupply::hear_all(Nanos now) { return std::exchange(hears_all_until_, now + kTimeWithAll) <= now; }

void SensorSupply::choose(const TickContext& context, const RunView& view, FeedId feed, Nanos now,
                          std::vector<Supplier>& chosen) {
  const auto is_member = [&](NodeId node) { return std::ranges::count(view.members, node) > 0; };
  const bool narrow = is_wide_ && now >= hears_all_until_;
  const Track& own = context.sealed[context.run->feeds[feed].index];
  const Tick mark = context.heard[feed].to();
  goes_by_own_ =
      narrow && is_member(context.self) && own.from() <= mark && mark <= own.to() + kTimetableTicks;
  if (goes_by_own_) return;
  for (const NodeId member : view.members) {
    if (member != context.self && (!narrow || member == first_ || !is_member(first_)))
      chosen.push_back({member});
  }
}

}  // namespace myelin
