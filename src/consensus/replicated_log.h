// Three members agree on a sequence of entries, each synced on two of them before anyone acts on it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "platform/host.h"

namespace myelin {

using LogIndex = std::int64_t;  // from 0

namespace consensus {
class LogState;
struct Marks;
}  // namespace consensus

// What the log drives, and how it reaches the other members. None of these may call back into the log.
class LogUser {
 public:
  virtual ~LogUser() = default;
  // Committed entries, in order and without gaps. The log's own entries come as empty ones.
  virtual void apply(LogIndex index, const std::shared_ptr<const Bytes>& entry) = 0;
  // Replaces the state with one that was given to compact(), here or on another member.
  virtual void restore(LogIndex next, ByteView snapshot) = 0;
  // For ReplicatedLog::receive on that node.
  virtual void send(NodeId to, Channel channel, Bytes message) = 0;
  // The log takes committed entries for common ones. The rest tell those of a copy that has gone its own way.
  virtual Bytes history() const { return {}; }
  virtual bool shares(ByteView /*history*/) const { return true; }
  // The entry that a leader has proposed with this outline, if this member has the rest yet. The log checks
  // it.
  virtual std::optional<Bytes> fill_in(ByteView /*outline*/) { return std::nullopt; }
  // It has no memory for more entries until its disk has done some work. It then falls behind the others.
  virtual bool is_full() { return false; }
  // The most that a leader may keep of compacted entries, for a member that is catching up.
  virtual std::size_t bytes_to_spare() { return SIZE_MAX; }
  // Of all three members' histories, the one that cannot show that it went on from the other two.
  virtual std::optional<std::size_t> stray(std::span<const Bytes> /*histories*/) const {
    return std::nullopt;
  }
  // The entry, if any, that must come before a leader's first proposal. `process` is drawn at each start.
  virtual Bytes signature(std::uint64_t /*process*/, ByteView /*proposal*/) const { return {}; }
};

struct LogOptions {
  NodeId self = 0;
  std::vector<NodeId> founders;  // the first three members; the first of them tries to lead
  std::string folder;
  Digest salt = 0;
  // The run is being created, so this member cannot have forgotten a vote. Otherwise its disk may be old.
  bool founding = false;
  NodeId nodes = kNoNode;            // every member is below this
  std::vector<std::string> names{};  // by node: a founding writes members off by these
  // ReplicatedLog::synced_as_voter() of this process's last member. With those it can tell an old disk.
  std::shared_ptr<const consensus::Marks> synced_as_voter{};
};

// Every node has one. It does nothing until its disk, `founders` or a leader makes it a member.
class ReplicatedLog {
 public:
  // Reads the disk in the background, then restores and applies what it knows to be committed.
  static std::unique_ptr<ReplicatedLog> open(Host& host, LogUser& user, LogOptions options);
  // Disk jobs still under way complete harmlessly.
  virtual ~ReplicatedLog() = default;

  virtual void receive(NodeId from, ByteView message) = 0;  // throws DecodeError
  // Sends, writes and applies what has gathered, and returns when it next needs a call. It also needs one
  // after disk completions and after any other call that changes the log.
  virtual Nanos poll() = 0;

  // Not 0 while this member leads, has applied every earlier leader's entries and can take proposals. As
  // long as the number stays the same, proposals are applied in order with none lost and no others between.
  virtual std::uint64_t leadership() const = 0;
  virtual void propose(Bytes entry) = 0;  // only with leadership(); not empty
  // Followers are sent the outline in its place, and the entry only if they cannot fill that in.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): a real log keeps it
  virtual void propose_outlined(Bytes entry, Bytes /*outline*/) { propose(std::move(entry)); }
  // Only with leadership(), which it ends, or with held_back(). `in` is admitted once it has caught up. Does
  // nothing and returns false unless `out` is a member, `in` is not, and both members that stay are voting.
  virtual bool replace_member(NodeId out, NodeId in) = 0;
  // Likewise, for a member that was written off and answers again: it takes its own place.
  virtual bool reinstate_member() = 0;
  // Lets that member lead, if this one does and that one votes, and not more often than every few seconds.
  virtual void hand_over(NodeId to) = 0;
  // A member is catching up, and may never be done unless proposals that can wait do so.
  virtual bool outruns_a_member() const = 0;
  // On the leader: how many of its entries that member is known to have synced.
  virtual LogIndex synced_by(NodeId member) const = 0;
  // Whenever this member leads, none applies an entry before that one has synced it. It may be kNoNode.
  // Nor does this member, past its stored commit mark, until it has heard a leader.
  virtual void await(NodeId member) = 0;
  // On the leader: the committed entries that wait for that. It has no leadership() while inherited ones do.
  virtual LogIndex held_back() const = 0;
  // When a message last came from any other member.
  virtual Nanos heard_at() const = 0;

  virtual const std::vector<NodeId>& members() const = 0;  // as far as this node knows
  virtual NodeId leader() const = 0;                       // a guess, or kNoNode
  virtual bool voting() const = 0;
  // All that it has promised and voted for. Null unless it is voting.
  virtual std::shared_ptr<const consensus::Marks> synced_as_voter() const = 0;
  // The next two are for the leader, and leave out members that are written off or retired.
  virtual bool all_vote() const = 0;
  virtual LogIndex synced_by_all() const = 0;            // committed entries
  virtual const consensus::LogState* state() const = 0;  // null until the disk has been read
  // While it is not empty, the member does not vote, and keeps trying to start a fresh file.
  virtual std::string disk_error() const = 0;
  bool disk_failed() const { return !disk_error().empty(); }

  // Lets the log forget the entries before `next`, all applied. `snapshot` is the state after them.
  virtual void compact(LogIndex next, Bytes snapshot) = 0;
  // Writes the file afresh from memory.
  virtual void rewrite() = 0;
  // The last call. A disk that is read alone shows no more to be committed than its commit mark says.
  virtual void store_commit_mark() = 0;
  // The disk's mark is behind, and will be written shortly.
  virtual bool owes_commit_mark() const = 0;
  // How long a leader may be silent before another takes over. Heartbeats follow from it.
  virtual void set_patience(Nanos silence) = 0;
  // A follower expects its leader to have just been given that patience too, and no longer goes by the last
  // that it heard of.
  virtual void hurry(Nanos silence) = 0;
  // The operator has taken this node out of the cluster, so an election does not wait for it.
  virtual void retire(NodeId node) = 0;
  // Tells, by name, whether a command has added a node to the cluster and none has retired it since. Both
  // members in an election wait for such a node if either says so, since the other's disk may be old.
  using IsAdded = std::function<bool(const std::string&)>;
  virtual void heed_additions(const IsAdded& /*is_added*/) {}
  // Nodes have joined the run, and these are the names of all.
  virtual void add_nodes(const std::vector<std::string>& /*names*/) {}
};

// For the disk of a new run's node, before anything else of the run is on it: as a member it then has an
// empty log, and not a lost one. If it may have had one before, it votes only once it is admitted. Throws
// DiskError.
void found_log(Files& files, const std::string& folder, Digest salt, const std::vector<NodeId>& founders,
               bool again = false);

// What members' disks show to be committed, for reading a run while its nodes are down.
struct StoredLog {
  LogIndex first = 0;  // the index of entries[0]
  Bytes snapshot;      // the state before it; empty at 0
  std::vector<Bytes> entries;
  std::vector<NodeId> members;
  // By disk: a blank one if it has none, and null if it cannot be read.
  std::vector<std::shared_ptr<const consensus::LogState>> logs;
  std::vector<bool> spoiled;          // by disk, as in LoadedLog
  std::vector<std::string> problems;  // damage, and disagreement between members

  // Members compact at different times, so a disk may still have entries before `first`.
  struct Earlier {
    LogIndex first = 0;
    std::vector<Bytes> entries;
  };
  std::vector<Earlier> earlier;  // by disk
};

// Holds every entry that any member applied, given the disks of all members. While they run, the last entries
// may be written on two disks but not yet synced. Without a member's log, entries past the commit mark may
// have had its vote: those before `adopted` are taken too, as the next leader will take them.
StoredLog read_stored_log(std::span<Files* const> disks, const std::string& folder, Digest salt,
                          LogIndex adopted = 0);

}  // namespace myelin
