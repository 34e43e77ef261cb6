#include "client/actuators/actuator_lookup.h"

#include <fmt/core.h>

#include "base/errors.h"

namespace myelin {
namespace {

// Further behind the saved ticks, a new stream is quicker than reading on.
constexpr Tick kMostTicksToSkip = 256;
// How long a new stream may take to reach the clock, before the run is taken to be late.
constexpr Nanos kCatchUpTime = 100 * kMillisecond;
// For the run to fail by itself, whose message names the cell.
constexpr Nanos kWaitForFailure = 10 * kSecond;

void check_has_tick(const ClusterView& cluster, Tick tick) {
  const Progress& progress = cluster.progress();
  const Tick first = first_live_tick(cluster.setup());
  if (tick < first || (cluster.certain() && tick >= progress.end))
    throw InputError(fmt::format("the run has ticks {} to {}, and not {}", first, progress.end - 1, tick));
  if (cluster.ended() && tick >= progress.saved)
    throw RunError(fmt::format("the run ended before tick {}, at {}", tick, progress.saved));
}

// In lock-step the steps are the clock. In any other unpaced run, whatever has been computed is due.
Tick last_due_tick(const ClusterView& cluster, Nanos now, Tick stepped) {
  const RunOptions& options = cluster.setup().options;
  if (cluster.ended() || (options.paced && !cluster.time(now))) return cluster.progress().saved - 1;
  if (options.lockstep) return (stepped > 0 ? stepped : cluster.progress().stepped()) - 1;
  return options.paced ? cluster.tick(now) - 1 : kMaxTick;
}

// After a resume, the present tick is held for a moment until the new clock reaches it. A value that has
// been given stays due meanwhile.
Tick not_ahead_of_clock(const ClusterView& cluster, Nanos now, Tick tick, Tick given) {
  const std::optional<Nanos> time = cluster.time(now);
  if (!time) return tick;
  return std::min(tick, std::max((*time - cluster.progress().origin) / kTickLength - 1, given));
}

// By the clock that is about to start, only ticks that were carried out long ago are due.
bool is_resuming(const ClusterView& cluster, Nanos now) {
  const Progress& progress = cluster.progress();
  const RunOptions& options = cluster.setup().options;
  if (!options.paced || cluster.ended() || progress.saved <= options.first_tick) return false;
  const std::optional<Nanos> time = cluster.time(now);
  return time ? *time < progress.start_of(progress.hold) : cluster.clocked();
}

bool knows_run(Client& client) { return client.cluster().known(); }

}  // namespace

// Takes what has come, up to that tick. Returns whether it got there.
bool ActuatorLookup::advance(Cursor& cursor, Tick tick) {
  const auto has_more = [&] { return cursor.stream && cursor.next <= tick && cursor.stream->ready(); };
  if (has_more()) {
    // A stream that was full goes on at the next poll.
    session_->change([&](Client&) {
      for (; has_more(); ++cursor.next) cursor.last = cursor.stream->take();
    });
  }
  return cursor.next > tick;
}

// A stream never begins after the saved ticks, since a node keeps one place for all of a client's streams.
void ActuatorLookup::aim(Cursor& cursor, Tick tick) {
  session_->change([&](Client& client) {
    const ClusterView& cluster = client.cluster();
    const Tick from =
        std::max(std::min(tick, cluster.progress().saved - 1), first_live_tick(cluster.setup()));
    cursor = {client.actuator(actuator_, from), from};
  });
}

// In lock-step the run fails only once the failing tick is supplied, which a robot that waits here never
// does.
void ActuatorLookup::check_can_come(const ClusterView& cluster, Tick tick) {
  const Progress& progress = cluster.progress();
  if (tick < progress.failing || progress.failing >= progress.end || cluster.ended()) return;
  const Nanos now = session_->look([](Client&, Nanos local) { return local; });
  if (std::exchange(stuck_at_, progress.stepped()) != progress.stepped()) stuck_since_ = now;
  if (now - stuck_since_ < kWaitForFailure) return;
  throw RunError(
      fmt::format("no value will come for tick {}, since a module fails in tick {}. The run ends, and names "
                  "the cause, once "
                  "that tick is supplied",
                  tick, progress.failing));
}

std::optional<ActuatorValue> ActuatorLookup::at(Tick tick, Nanos timeout) {
  std::unique_lock turn(turn_, std::defer_lock);
  timeout == kNever ? turn.lock() : void(turn.try_lock_for(std::chrono::nanoseconds(timeout)));
  const auto found = [&](Client& client) {
    if (!knows_run(client)) return false;
    check_has_tick(client.cluster(), tick);
    const bool reached = advance(chosen_, tick);
    if (chosen_.last && chosen_.last->tick == tick) return true;
    check_can_come(client.cluster(), tick);
    const Tick nearest = std::min(tick, client.cluster().progress().saved);
    if (reached || !chosen_.stream || chosen_.next + kMostTicksToSkip < nearest) aim(chosen_, tick);
    return false;
  };
  return turn && session_->wait(found, timeout) ? chosen_.last : std::nullopt;
}

// A robot must not be kept waiting for a new stream whose nodes have stalled.
bool ActuatorLookup::earlier_will_do(const ClusterView& cluster, Nanos now, Tick due) const {
  if (!earlier_ || cluster.ended() || earlier_->tick > due || earlier_->tick + 1 < *stepped_) return false;
  const bool silent = cluster.last_contact() < now - kCatchUpTime;
  return now >= catching_up_until_ + (silent ? 0 : kSecond);
}

std::optional<ActuatorValue> ActuatorLookup::now(Nanos timeout) {
  std::optional<ActuatorValue> value;
  const auto find = [&](Client& client, Nanos local) {
    const ClusterView& cluster = client.cluster();
    if (!present_.stream && is_resuming(cluster, local)) return false;
    const Tick latest = last_due_tick(cluster, local, *stepped_);
    const Tick due =
        not_ahead_of_clock(cluster, local, latest, present_.last ? present_.last->tick : present_.next);
    if (cluster.ended() && due < first_live_tick(cluster.setup()))
      throw RunError("the run ended before its first tick");
    const bool was_full = present_.stream && present_.stream->full();
    // Then it is the stream that has stood still, and the run need not be late.
    const bool stalled = !advance(present_, due) && was_full;
    // A stream is given time for its first value, however far away the nodes are.
    const bool behind = present_.last && present_.next + (stalled ? 0 : kMostTicksToSkip) <
                                             std::min(due, cluster.progress().saved);
    // An end or a new clock may take ticks back.
    const bool undone = present_.last && present_.last->tick > latest &&
                        (cluster.ended() || (cluster.time(local) && clock_ != cluster.progress().clock));
    if (cluster.time(local)) clock_ = cluster.progress().clock;
    const bool anew = !present_.stream || behind || undone;
    if (anew && present_.last) earlier_ = std::move(present_.last);
    if (anew) aim(present_, due);
    if (anew || stalled) catching_up_until_ = local + cluster.round_trip() + kCatchUpTime;
    if (!present_.last) {
      if (earlier_will_do(cluster, local, latest)) value = earlier_;
      return value.has_value();
    }
    const bool is_newest = present_.next > due || due == kMaxTick;
    if (cluster.ended() ? !is_newest : present_.next < *stepped_) return false;
    if (!is_newest && local < catching_up_until_) return false;
    catching_up_until_ = 0;
    value = present_.last;
    return true;
  };
  session_->wait([&](Client& client) { return knows_run(client) && session_->look(find); }, timeout);
  return value;
}

}  // namespace myelin
