// Everything that protocol code may ask of the world. posix/ provides it on a real machine, and the tests
// in a seeded simulation. All calls are made on the actor's one thread, and none of them blocks.
#pragma once

#include <functional>
#include <utility>

#include "platform/files.h"
#include "platform/machine_times.h"
#include "platform/tick_host.h"

namespace myelin {

// Separate connections, so that no kind of transfer queues behind another.
enum class Channel : std::uint8_t {
  kUrgent,
  kBulk,
  // For what nobody waits for: all of a node's trickles together are so slow and even that no frame queues
  // behind them.
  kTrickle,
  kInputLog,  // its large entries and snapshots
  kFiles,     // pages and synapse lists
  kPast,      // old chunks and snapshots. It gives way while the node has the run's present to send
};
inline constexpr std::size_t kChannels = static_cast<std::size_t>(Channel::kPast) + 1;
inline constexpr std::size_t kTrickleBytesPerTick = 8 << 10;

inline constexpr std::size_t kMostBytesSentAhead = 1168;  // its packet passes any tunnel
inline constexpr std::size_t kMaxMessageBytes = std::size_t{1} << 30;

// The kernel stamps packets by the time of day. Time servers make that jump only by more than this.
inline constexpr Nanos kLongestKnownWait = 125 * kMillisecond;

// Each disk lane runs its jobs one at a time, in order. The last gives way to all other work.
enum class DiskLane : std::uint8_t { kInputLog, kModuleLog, kArchive, kUpkeep };

// A worse network between nodes than the real one, for trying a model out.
struct LinkConditions {
  Nanos delay = 0;
  Nanos jitter = 0;  // up to this much more delay, without a change of order
  double loss = 0;   // the chance that a datagram's packet is dropped

  bool delays() const { return delay + jitter > 0; }
};

inline constexpr unsigned kMaxNodes = 4096;

struct Address {
  std::string host;
  std::uint16_t port = 0;  // 0: the node has left the cluster
  std::string name;        // of the node that must answer there
  bool operator==(const Address&) const = default;
};

// Throws DiskError if that folder is not there. It is never made anew.
using OpenFolder = std::function<std::shared_ptr<Files>(const std::string& path)>;

class Host {
 public:
  virtual ~Host() = default;

  // This machine's monotonic clock.
  virtual Nanos now() = 0;
  // Differs from call to call and from start to start. Never feeds a result.
  virtual std::uint64_t random() = 0;
  virtual Nanos cpu_used() = 0;
  // Of a node. Both cost next to nothing, and stay fresh only while one of them is being asked for.
  virtual MachineTimes machine_times() { return {}; }
  virtual MachineUse machine_use() { return {}; }
  // The most bytes that this process has had resident, where there is one to ask.
  virtual std::int64_t peak_memory() { return 0; }
  virtual void forget_peak_memory() {}
  // The bytes that it may use, or 0 if that is not known.
  virtual std::int64_t memory_limit() { return 0; }
  // The most bytes that are handled in one piece and in memory, where that is `usual`. The simulation has
  // tiny models, and lowers it to try the paths for large ones.
  virtual std::size_t small_bytes(std::size_t usual) { return usual; }
  // From now on buffers of a megabyte keep passing between threads, and must not pile up once they are freed.
  virtual void expect_large_buffers() {}

  // Messages on one channel to one peer arrive whole, in order and at most once. Any may be lost: those to
  // an unreachable peer are dropped, not kept. A client has one connection, so its channel is ignored.
  // Never to the sender itself.
  virtual void send(Peer to, Channel channel, Bytes message) = 0;
  // For a client: a small message that it also gives to send() goes in a packet, so it may come twice and out
  // of order. From then on the node's datagrams do the same. An empty message only asks for that.
  // Any thread may call it.
  virtual void send_ahead(NodeId /*to*/, ByteView /*message*/) {}
  // For how long the message that is being received is known to have lain unread on this machine.
  virtual Nanos unread_for() { return 0; }
  // Bytes given to send() that the network has not taken yet.
  virtual std::size_t backlog(Peer to, Channel channel) = 0;
  // Grows as parts of a message come, so that a slow link need not pass for silence. A new connection
  // counts from 0.
  virtual std::uint64_t bytes_received(Peer /*from*/, Channel /*channel*/) { return 0; }
  // Makes that node the next Peer, and says whether it could.
  virtual bool add_peer(const Address& /*address*/) { return false; }
  // Later calls to that node go there.
  virtual void move_peer(NodeId /*node*/, const Address& /*address*/) {}
  // Applies to all later messages.
  virtual void impair_links(const LinkConditions& conditions) = 0;
  // How many packets were sent a second time, as a host may do while its network loses some.
  virtual std::uint64_t repeated_packets() { return 0; }

  // Null unless this is a node. It may outlive this object, but not the machine's own host.
  virtual std::shared_ptr<TickHost> tick_host() { return nullptr; }

  // Both run `work` on another thread, then `done` on the actor's. Ranks are as in TickHost. Work that
  // throws ends the process.
  virtual void compute(std::int64_t rank, std::function<void(Parallel&)> work,
                       std::function<void()> done) = 0;
  virtual void disk(DiskLane lane, std::function<void(Files&)> work, std::function<void()> done) = 0;
  // The same on a thread of its own, for folders besides the node's, which may hang for good. Nothing waits
  // for it, not even the end of the process.
  virtual void disk_elsewhere(std::function<void(Files&, const OpenFolder&)> /*work*/,
                              std::function<void()> /*done*/) {
    MYELIN_CHECK(false);
  }
  // For how long that lane's call to the disk has been under way, beyond what even a slow disk takes.
  virtual Nanos disk_overdue(DiskLane /*lane*/) { return 0; }
  // The input log gives up a second sooner. So where all disks stall together, no leader is left to blame
  // one.
  bool disk_hangs() {
    return std::max({disk_overdue(DiskLane::kInputLog), disk_overdue(DiskLane::kModuleLog),
                     disk_overdue(DiskLane::kArchive)}) > kSecond;
  }
};

// On a slow link a client asks again while a large answer is on its way, and must not get that twice.
inline bool is_sending_much(Host& host, Peer to) {
  constexpr std::size_t kMuch = 64 << 10;
  return is_client(to) && host.backlog(to, Channel::kBulk) > kMuch;
}

// Follows Host::bytes_received of one connection.
class Inflow {
 public:
  // Whether any have come since the last call.
  bool flows(Host& host, Peer from, Channel channel = Channel::kUrgent) {
    const std::uint64_t bytes = host.bytes_received(from, channel);
    return bytes > std::exchange(bytes_, bytes);
  }

 private:
  std::uint64_t bytes_ = 0;
};

// A state machine that a host drives.
class Actor {
 public:
  virtual ~Actor() = default;
  // Throwing DecodeError closes the connection that the message came over.
  virtual void receive(Peer from, ByteView message) = 0;
  // A connection ended, or could not be made. A client's number is never used again.
  virtual void disconnected(Peer peer) = 0;
  // Called at the start, after every batch of messages and completions, and at the time it last returned.
  virtual Nanos poll() = 0;
};

}  // namespace myelin
