#include "client/actuators/actuator_lookup.h"

#include <fmt/core.h>

#include "base/errors.h"

namespace myelin {
namespace {

// Further behind the saved ticks, a new stream is quicker than reading on.
constexpr Tick kMostTicksToSkip = 256;
// How long a new stream may take to reach the clock, before the run is taken to be late.
constexpr Nanos kCatchUpTime = 100 * kMillisecond;

void check_has_tick(const ClusterView& cluster, Tick tick) {
  const Progress& progress = cluster.progress();
  const Tick first = cluster.setup().options.first_tick;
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
        std::max(std::min(tick, cluster.progress().saved - 1), cluster.setup().options.first_tick);
    cursor = {client.actuator(actuator_, from), from};
  });
}

std::optional<ActuatorValue> ActuatorLookup::at(Tick tick, Nanos timeout) {
  std::unique_lock turn(turn_, std::defer_lock);
  timeout == kNever ? turn.lock() : void(turn.try_lock_for(std::chrono::nanoseconds(timeout)));
  const auto found = [&](Client& client) {
    if (!knows_run(client)) return false;
    check_has_tick(client.cluster(), tick);
    const bool reached = advance(chosen_, tick);
    if (chosen_.last && chosen_.last->tick == tick) return true;
    const Tick nearest = std::min(tick, client.cluster().progress().saved);
    if (reached || !chosen_.stream || chosen_.next + kMostTicksToSkip < nearest) aim(chosen_, tick);
    return false;
  };
  return turn && session_->wait(found, timeout) ? chosen_.last : std::nullopt;
}

std::optional<ActuatorValue> ActuatorLookup::now(Nanos timeout) {
  std::optional<ActuatorValue> value;
  const auto find = [&](Client& client, Nanos local) {
    const ClusterView& cluster = client.cluster();
    const Tick due = last_due_tick(cluster, local, *stepped_);
    if (cluster.ended() && due < cluster.setup().options.first_tick)
      throw RunError("the run ended before its first tick");
    advance(present_, due);
    // A stream is given time for its first value, however far away the nodes are.
    const bool behind =
        present_.last && present_.next + kMostTicksToSkip < std::min(due, cluster.progress().saved);
    // An end or a new clock may take ticks back.
    const bool undone = present_.last && present_.last->tick > due &&
                        (cluster.ended() || (cluster.time(local) && clock_ != cluster.progress().clock));
    if (cluster.time(local)) clock_ = cluster.progress().clock;
    if (!present_.stream || behind || undone) {
      aim(present_, due);
      catching_up_until_ = local + cluster.round_trip() + kCatchUpTime;
    }
    if (!present_.last) return false;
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
