// The tick path: a second state machine, which the compute threads run themselves. Whichever of them gets a
// datagram, a timer or the end of a job takes a turn at it, and then computes what that turn made ready. So
// no tick waits for the node's thread, and a hop wakes one thread.
#pragma once

#include <functional>
#include <limits>
#include <memory>

#include "base/parallel.h"
#include "base/types.h"

namespace myelin {

// A node, or from kFirstClient up one connection of a client.
using Peer = std::uint32_t;
inline constexpr Peer kFirstClient = 1U << 16;
constexpr bool is_client(Peer peer) { return peer >= kFirstClient; }

struct JobTimes {
  Nanos began = 0;
  Nanos thread_time = 0;  // of all that worked on it
};

struct ComputeJob {
  // The rank of a long job that no tick waits for. It takes no thread from the others, and gives way to them.
  static constexpr std::int64_t kAside = INT64_MAX;
  static constexpr double kAllThreads = std::numeric_limits<double>::infinity();

  std::int64_t rank = 0;  // of the waiting jobs, the one with the least goes first
  // How many it is worth waking. Jobs that are worth a part of one take turns on it.
  double threads = kAllThreads;
  std::function<void(Parallel&)> work;  // if it throws, the process ends
  std::function<void(const JobTimes&)> done;
  // It is likely to end sooner than a sleeping thread would get to a packet, so none is woken for one.
  bool brief = false;
};

class TickActor {
 public:
  virtual ~TickActor() = default;
  // False if it is for the node's Actor, which also gets all while there is no TickActor. Throwing
  // DecodeError closes the connection to that node.
  virtual bool receive(Peer from, ByteView datagram) = 0;
  // Called at the end of every turn, and at the time it last returned.
  virtual Nanos poll() = 0;
};

class TickHost {
 public:
  virtual ~TickHost() = default;

  // These two are for the node's thread, and take effect in the order of the calls.
  // Replaces the actor. It may be null.
  virtual void drive(std::shared_ptr<TickActor> actor) = 0;
  // Runs `task` in a turn, perhaps before it returns.
  virtual void post(std::function<void()> task) = 0;

  // The rest is for turns, and never blocks.
  virtual Nanos now() = 0;
  // Runs `task` on the node's thread, in the order of the calls.
  virtual void post_back(std::function<void()> task) = 0;
  // A datagram is whole and arrives at most once, but in any order, and nobody is told of a lost one. The
  // urgent connection takes those for clients, large ones, and all while packets do not get through. Those
  // reach the other side's Actor, not its TickActor.
  virtual void send(Peer to, Bytes datagram) = 0;
  // About how many bytes of them wait for the connection.
  virtual std::size_t backlog(Peer to) = 0;
  // Its `done` runs in a turn.
  virtual void compute(ComputeJob job) = 0;
};

}  // namespace myelin
