// The tick path's view of its machine. One thread *receives*: it runs a state machine that takes in datagrams
// and keeps time. The *compute threads* find their own work and send what it gives. They share no lock, with
// each other or with the node's thread, since a virtual machine's host may stop any thread at any moment.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/parallel.h"
#include "base/types.h"

namespace myelin {

// A node, or from kFirstClient up one connection of a client.
using Peer = std::uint32_t;
inline constexpr Peer kFirstClient = 1U << 16;
constexpr bool is_client(Peer peer) { return peer >= kFirstClient; }

// Of waiting jobs, the one with the least rank goes first. One of this rank gives way to all other threads.
inline constexpr std::int64_t kAside = INT64_MAX;

inline constexpr Nanos kIdleProbesLast = 400 * kMillisecond;

// What one compute thread does, over and over. If a call throws, the process ends.
class TickWorker {
 public:
  virtual ~TickWorker() = default;
  // False if there is no task. The thread then sleeps until it is woken.
  virtual bool take() = 0;
  // Whether that is likely to be sooner than it could fall asleep and wake.
  virtual bool expects_task() const { return false; }
  // When it should look again even if nobody wakes it, unless another thread has such an alarm.
  virtual Nanos alarm() const { return kNever; }
  virtual void work() = 0;
  // Lets other threads see what the task has given.
  virtual void finish() = 0;
};

// For the receiving thread.
class TickActor {
 public:
  virtual ~TickActor() = default;
  // It may outlive the actor.
  virtual std::unique_ptr<TickWorker> make_worker(unsigned thread) = 0;
  // False if it is for the node's Actor, which also gets all while there is no TickActor. Throwing
  // DecodeError closes the connection to that node.
  virtual bool receive(Peer from, ByteView datagram) = 0;
  // Called after every batch of datagrams and tasks, and at the time it last returned.
  virtual Nanos poll() = 0;
};

// Any thread may call these, and none blocks.
class TickHost {
 public:
  virtual ~TickHost() = default;

  // These two take effect on the receiving thread, in the order of the calls. The actor may be null.
  virtual void drive(std::shared_ptr<TickActor> actor) = 0;
  virtual void post(std::function<void()> task) = 0;
  // Runs `task` on the node's thread, in the order of the calls.
  virtual void post_back(std::function<void()> task) = 0;
  // A long job, on threads other than the compute threads. Its `done` runs on the receiving thread.
  virtual void compute(std::int64_t rank, std::function<void(Parallel&)> work,
                       std::function<void()> done) = 0;

  virtual Nanos now() = 0;
  // By a clock that, unlike now(), goes on while the machine is suspended.
  virtual Nanos since_boot() { return now(); }
  // Up to so many compute threads that sleep, or are about to, look for a task again.
  virtual void wake(unsigned threads) = 0;
  // Nothing waits for this compute thread, so it may give its core to one that something does wait for.
  virtual void offer_core(unsigned /*thread*/) {}
  // For kIdleProbesLast, compute threads that have no work wake now and then, to see how soon they would get
  // a core. See MachineTimes::missed.
  virtual void probe_idle_threads() {}
  // The core that the calling thread is on, if the host has such things.
  virtual std::optional<unsigned> core() { return std::nullopt; }
  // Moves it to any other core than these, and says whether it may use one.
  virtual bool move_off(std::span<const unsigned> /*cores*/) { return true; }

  // A datagram is whole and arrives at most once, but in any order, and nobody is told of a lost one. The
  // urgent connection takes those for clients, large ones, and all while packets do not get through. Those
  // reach the other side's Actor, not its TickActor. A client may ask for a second copy: see
  // Host::send_ahead.
  virtual void send(Peer to, Bytes datagram) = 0;
  // The calling thread's datagrams leave together. The receiving thread's do after each poll.
  virtual void flush() = 0;
  // About how many bytes of them wait for the connection. For the receiving thread only.
  virtual std::size_t backlog(Peer to) = 0;

  // These two are for the receiving thread as well. In a poll, the first says that the actor has no use for
  // datagrams before the next. The host may then sleep through them, and the second says for how long it has
  // left the one that is being received.
  virtual void defer_datagrams() {}
  virtual Nanos deferred_for() { return 0; }
};

}  // namespace myelin
