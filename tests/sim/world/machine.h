#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>

#include "platform/host.h"
#include "sim/world/clock.h"
#include "sim/world/disk.h"
#include "sim/world/share.h"
#include "sim/world/tick_loop.h"

namespace myelin::sim {

class Network;
struct Connection;

// Each time is a mean, and varies by half either way.
struct Speed {
  Nanos turn = 10 * kMicrosecond;    // for the actor to wake and poll
  Nanos message = 2 * kMicrosecond;  // and for each message or completion
  Nanos compute = 100 * kMicrosecond;
  Nanos step = 0;  // see Machine::spend_step
  unsigned compute_threads = 2;
  Nanos sync = 400 * kMicrosecond;
  double long_sync_chance = 0;
  Nanos long_sync = 15 * kMillisecond;
  int slowdown = 1;   // multiplies them all
  double stolen = 0;  // the share of the machine's time that its host takes, which stretches them too
};

// A computer that runs one actor at a time. Faults are injected from timeline events, never from inside the
// actor. What the actor or its jobs throw comes out of Timeline::run_until.
class Machine final : public Host {
 public:
  Machine(Timeline& timeline, Network& network, std::uint32_t id);
  ~Machine() override;

  std::uint32_t id() const { return id_; }
  Speed speed;
  std::int64_t memory = 0;                  // as Host::memory_limit has it
  std::size_t most_small_bytes = SIZE_MAX;  // see Host::small_bytes
  std::shared_ptr<Share> share;
  Clock& clock() { return clock_; }
  Disk& files() { return disk_; }  // assign to it to swap the disk

  // Powers the machine on, if need be.
  void start(const std::function<std::unique_ptr<Actor>(Host&)>& make);
  Actor* actor() const { return actor_.get(); }  // null unless started
  bool running() const { return running_; }
  bool powered() const { return powered_; }
  bool paused() const { return paused_; }
  // Counts the starts and the ends.
  std::uint64_t life() const { return life_; }
  // Of its present process, since a real node removes the others when it starts.
  bool has_temporary_files() const { return running_ && disk_.temporary_files(started_ + 1) > 0; }
  // Call it after acting on the actor from outside, or after changing the clock.
  void wake();

  // Disk jobs under way get partly done. What they did not sync stays at risk.
  void kill();
  // The same, but peers are not told, and the disk loses what it may.
  void lose_power();
  void pause() { paused_ = running_; }
  void resume();
  // Runs `fault`, which must end the process, in the middle of the disk change after the next `changes`
  // within `folder`.
  void strike_mid_write(int changes, std::function<void()> fault, std::string folder = {});
  void call_off_strike();

  // For a task to call: it takes `speed.step` longer, or one of so many parts of that. Returns the true time
  // at which it has got so far.
  Nanos spend_step(std::size_t parts = 1);

  // The machine whose code runs now, if any.
  static Machine* current() { return current_; }
  // For measuring: told of each change of that, and whether the code is the actor's own.
  static inline thread_local std::function<void(const Machine*, bool own_thread)> on_switch;

  std::size_t small_bytes(std::size_t usual) override { return std::min(usual, most_small_bytes); }
  Nanos now() override { return clock_.now(); }
  std::uint64_t random() override { return timeline_.random().next(); }
  Nanos cpu_used() override { return cpu_; }
  MachineTimes machine_times() override;
  std::int64_t memory_limit() override { return memory; }
  void send(Peer to, Channel channel, Bytes message) override;
  void send_ahead(NodeId to, ByteView message) override;
  Nanos unread_for() override { return unread_for_ < kLongestKnownWait ? unread_for_ : 0; }
  std::size_t backlog(Peer to, Channel channel) override;
  void impair_links(const LinkConditions& conditions) override;
  std::shared_ptr<TickHost> tick_host() override { return {std::shared_ptr<void>(), &ticks_}; }
  void compute(std::int64_t rank, std::function<void(Parallel&)> work, std::function<void()> done) override;
  void disk(DiskLane lane, std::function<void(Files&)> work, std::function<void()> done) override;
  void disk_elsewhere(std::function<void(Files&, const OpenFolder&)> work,
                      std::function<void()> done) override;

 private:
  friend class Network;
  friend class TickLoop;

  // A completion, a message, or else the end of a connection.
  struct Input {
    std::function<void()> done{};
    Peer peer = 0;
    Bytes message{};
    std::shared_ptr<Connection> over{};
    std::optional<Nanos> arrived{};  // of a packet between a client and a node
  };
  struct DiskJob {
    std::function<void(Files&)> work;  // null once it has run
    std::function<void()> done;
  };

  static void switch_to(Machine* machine, bool own_thread = false);
  Nanos vary(Nanos mean);
  Nanos sync_time();
  // A compute thread has been awake for so long.
  void count_awake(Nanos time);
  // Not if the process has ended by then, and not while it is paused.
  void later(Nanos delay, std::function<void()> step);
  void take(Input input);
  void take_datagram(Input input);
  // Returns when the turn ends.
  Nanos spend_turn(std::size_t inputs);
  Nanos true_time_of(Nanos wake);
  void read(Input& input, const std::function<void()>& receive);
  void turn_at(Nanos time);
  void turn();
  void handle(Input& input);
  void start_disk(std::deque<DiskJob>& lane);
  bool run_disk_job(DiskJob& job);
  void end_process();

  static inline thread_local Machine* current_ = nullptr;

  Timeline& timeline_;
  Network& network_;
  std::uint32_t id_;
  Clock clock_;
  Disk disk_;

  bool running_ = false;
  bool powered_ = true;
  bool paused_ = false;
  std::uint64_t life_ = 0;
  Nanos started_ = 0;
  Nanos cpu_ = 0;
  MachineTimes times_;
  Nanos stolen_until_ = 0;
  LinkConditions link_;
  Nanos next_turn_ = kNever;
  Nanos unread_for_ = 0;
  Nanos busy_until_ = 0;
  std::vector<Input> inbox_;
  std::vector<std::function<void()>> frozen_;
  TickLoop ticks_{*this};
  std::array<std::deque<DiskJob>, 4> lanes_;
  std::function<void()> strike_;
  std::unique_ptr<Actor> actor_;
};

}  // namespace myelin::sim
