#pragma once

#include <deque>

#include "platform/host.h"
#include "protocol/run_clock.h"

namespace myelin {

// A setup with what follows from it. It never changes, so jobs on other threads share it.
struct Blueprint : Setup {
  explicit Blueprint(Setup setup) : Setup(std::move(setup)), wiring(model), feeds(model, wiring) {}
  Wiring wiring;
  Feeds feeds;
};

// Feeds are served from this far behind the saved mark: the longest reach, and as much again for holders
// that are slightly behind.
inline constexpr Tick kLongestReach = kMaxDelay + 1;
inline constexpr Tick kFeedHistory = 2 * kLongestReach;

// What one node knows of its run, shared by the state machines on that node.
class RunContext {
 public:
  RunContext(Host& machine, NodeId id, std::shared_ptr<const Blueprint> blueprint);

  // A message to this node itself waits in `to_self`.
  void send(Peer to, Message message, Channel channel = Channel::kUrgent);
  void send(const std::vector<NodeId>& to, Message message);
  // An envelope that was encoded on another thread. Not to this node itself.
  void send_encoded(Peer to, Bytes message, Channel channel);
  // Takes whichever of the two are newer than what it has.
  void adopt(const Progress& newer, const Placement* placed);

  bool has_clock() const { return clock.knows(progress.clock); }
  bool running() const { return progress.phase == Phase::kRunning && has_clock(); }
  Nanos run_time() const { return clock.time(now); }
  // Asks for a poll no later than that local time.
  void wake_at(Nanos local) { wake = std::min(wake, local); }
  // Whether a deadline has passed. If not, asks for a poll when it does.
  bool reached(Nanos local) {
    if (now < local) wake_at(local);
    return now >= local;
  }

  Host& host;
  const NodeId self;
  const std::shared_ptr<const Blueprint> run;

  Nanos now = 0;  // the local time at which the present message or poll began
  Nanos wake = kNever;
  std::deque<Message> to_self;

  Progress progress;
  Tick logged_saved;  // the saved mark that goes with the rest of `progress`, whose own may be ahead
  Placement placement;
  std::vector<NodeId> members;
  RunClock clock;
  Nanos led_since = kNever;  // since when bulletins have come without a long break

  Usage sent;           // messages both ways, other than the tick path's
  std::string failure;  // a reason to stop the run, for the leader
};

}  // namespace myelin
