#pragma once

#include <deque>
#include <utility>

#include "platform/host.h"
#include "protocol/claimed_memory.h"
#include "protocol/failure_domains.h"
#include "protocol/run_clock.h"

namespace myelin {

// A setup with what follows from it. It never changes, so jobs on other threads share it.
struct Blueprint : Setup {
  explicit Blueprint(Setup setup) : Setup(std::move(setup)), wiring(model), feeds(model, wiring, plan) {}
  Wiring wiring;
  Feeds feeds;
  FailureDomains domains{nodes};
  // The one before a node joined. What was made then still refers to it.
  std::shared_ptr<const Blueprint> earlier;
};

// Whether any synapse into the module has a weight that changes.
bool learns(const Blueprint& run, ModuleId module);

// Feeds are served from this far behind the saved mark: the longest reach, and as much again for holders
// that are slightly behind.
inline constexpr Tick kLongestReach = kMaxDelay + 1;
inline constexpr Tick kFeedHistory = 2 * kLongestReach;

// What one node knows of its run. The state machines on that node read it directly, and change it only by
// the calls here, which hold the rules for each field.
class RunContext {
 protected:
  struct State {
    std::shared_ptr<const Blueprint> run;
    Nanos now = 0;
    Nanos wake = kNever;
    Progress progress;
    Tick logged_saved = 0;
    Placement placement;
    std::vector<NodeId> members;
    RunClock clock;
    Nanos led_since = kNever;
    Usage sent;
    std::string failure;
    Tick failing = kMaxTick;
    Nanos restoring_at = INT64_MIN;
    std::map<StreamId, double> growth;
    double free_disk = -1;
    std::map<ModuleId, Tick> spared;
    NodeId refiller = kNoNode;
  };
  State state_;

 public:
  RunContext(Host& machine, NodeId id, std::shared_ptr<const Blueprint> blueprint);
  RunContext(const RunContext&) = delete;
  RunContext& operator=(const RunContext&) = delete;

  Host& host;
  const NodeId self;
  const std::shared_ptr<const Blueprint>& run = state_.run;
  const std::shared_ptr<ClaimedMemory> claimed_memory = std::make_shared<ClaimedMemory>();
  void add_nodes(std::shared_ptr<const Blueprint> longer) { state_.run = std::move(longer); }

  // --- Local time.
  const Nanos& now = state_.now;  // at which the present message, entry or poll began
  const Nanos& wake = state_.wake;
  void update_now() { state_.now = host.now(); }
  // Each poll asks anew for the next.
  void begin_poll();
  // Asks for a poll no later than that local time.
  void wake_at(Nanos local) { state_.wake = std::min(wake, local); }
  // Whether a deadline has passed. If not, asks for a poll when it does.
  bool reached(Nanos local) {
    if (now < local) wake_at(local);
    return now >= local;
  }

  // --- Messages.
  const Usage& sent = state_.sent;  // messages both ways, other than the tick path's
  // A message to this node itself waits for take_own_messages().
  void send(Peer to, Message message, Channel channel = Channel::kUrgent);
  void send(const std::vector<NodeId>& to, Message message);
  // An envelope that was encoded on another thread.
  void send_encoded(Peer to, Bytes message, Channel channel);
  std::size_t backlog(Peer to, Channel channel) { return to == self ? 0 : host.backlog(to, channel); }
  void count_received(Peer from);
  bool has_own_messages() const { return !to_self_.empty(); }
  std::deque<Message> take_own_messages() { return std::exchange(to_self_, {}); }

  // --- What the input log has decided. It only moves forward, whoever tells of it first.
  const Progress& progress = state_.progress;
  // The saved mark that goes with the rest of `progress`, whose own may be ahead.
  const Tick& logged_saved = state_.logged_saved;
  const Placement& placement = state_.placement;
  // Takes whichever of the two are newer than what it has.
  void adopt(const Progress& newer, const Placement* placed);
  void adopt(const msg::PlacementChanges& changes);
  void learn_saved(Tick saved) { state_.progress.saved = std::max(progress.saved, saved); }

  // --- Who leads.
  const std::vector<NodeId>& members = state_.members;
  const Nanos& led_since = state_.led_since;  // since when bulletins have come without a long break
  // The run is later than a burst or a failure makes it. What saves milliseconds at the price of more work
  // would now only keep it from catching up.
  bool far_behind() const {
    constexpr Nanos kLateness = 2 * kSecond;
    return run->options.paced && running() && progress.lateness_us > kLateness / kMicrosecond;
  }
  bool led() const { return led_since != kNever; }
  void hear_leader(const std::vector<NodeId>& its_members);
  void lose_leader() { state_.led_since = kNever; }
  // As this node's own input log has them. They count only if it leads, or nobody does.
  void suggest_members(const std::vector<NodeId>& logged, bool leads);

  // --- The run's clock. The leader starts it and keeps it, and the others follow.
  const RunClock& clock = state_.clock;
  bool has_clock() const { return clock.knows(progress.clock); }
  bool running() const { return progress.phase == Phase::kRunning && has_clock(); }
  Nanos run_time() const { return clock.time(now); }
  void start_clock(msg::ClockReading reading, Nanos local) { state_.clock.start(reading, local); }
  void keep_clock() { state_.clock.keep(now); }
  void note_suspend() { state_.clock.wake(now); }
  void doubt_clock() { state_.clock.doubt(now); }
  void trust_clock() { state_.clock.trust(); }
  void catch_up_with_clock(msg::ClockReading reading) { state_.clock.catch_up(reading, now); }
  // Returns false, and does nothing, unless the reading is of the run's present clock.
  bool follow_clock(msg::ClockReading reading, Nanos asked_at);

  // --- A reason to stop the run, for the leader. Only a resume clears it.
  const std::string& failure = state_.failure;
  const Tick& failing = state_.failing;  // as in msg::Report
  void fail(std::string reason, Tick tick = kMaxTick);
  // When a command last said that it recomputes what is lost.
  const Nanos& restoring_at = state_.restoring_at;
  void hear_of_restoring() { state_.restoring_at = now; }
  const NodeId& refiller = state_.refiller;  // as in msg::Bulletin
  void hear_of_refiller(NodeId node) { state_.refiller = node; }

  // --- Room on this node's disk, as of its last chunks.
  const std::map<StreamId, double>& growth = state_.growth;  // bytes in a tick
  const double& free_disk = state_.free_disk;
  void note_chunk(StreamId stream, double bytes_in_a_tick, double free) {
    state_.growth[stream] = bytes_in_a_tick;
    state_.free_disk = free;
  }
  void forget_growth(StreamId stream) { state_.growth.erase(stream); }
  // The leader's word on the ticks before which this node need copy no chunk.
  const std::map<ModuleId, Tick>& spared = state_.spared;
  void hear_of_spared(const std::map<ModuleId, Tick>& ticks) { state_.spared = ticks; }

 private:
  std::deque<Message> to_self_;
};

}  // namespace myelin
