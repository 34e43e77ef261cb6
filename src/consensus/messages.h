// What members send and store. docs/internals/input-log.md explains the protocol.
#pragma once

#include <algorithm>
#include <compare>
#include <optional>
#include <variant>

#include "base/members.h"
#include "consensus/replicated_log.h"

namespace myelin::consensus {

// Drawn at each start of a member.
using Incarnation = std::uint64_t;

struct Ballot {
  std::uint64_t epoch = 0;
  std::uint64_t round = 0;
  NodeId node = 0;
  Incarnation incarnation = 0;  // so that a member that lost its disk cannot use a ballot twice
  auto operator<=>(const Ballot&) const = default;
  MYELIN_FIELDS(epoch, round, node, incarnation)
};

// The first `end` entries of the log that the leader of `ballot` made. The greater of two supersedes the
// other.
struct Position {
  Ballot ballot;
  LogIndex end = 0;
  auto operator<=>(const Position&) const = default;
  MYELIN_FIELDS(ballot, end)
};

// How many entries two different members' synced votes commit.
inline LogIndex committed_by(const Position& one, const Position& other) {
  return one.ballot == other.ballot ? std::min(one.end, other.end) : 0;
}

inline bool contains(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

// A stretch of the log with one set of members.
struct Epoch {
  std::uint64_t number = 0;
  std::vector<NodeId> members;
  LogIndex start = 0;
  NodeId newcomer = kNoNode;  // joined with this epoch, and is not known to have had a log since
  Ballot agreed_in;           // the votes that committed the change were of this ballot
  MYELIN_FIELDS(number, members, start, newcomer, agreed_in)
};

// How far a member's memory of its votes can be relied on.
enum class Standing : std::uint8_t {
  kBlank,   // it has no log
  kCopy,    // it has a log, but knows that it lost an earlier one, or part of it
  kIntact,  // it is new or has restarted: it has forgotten nothing, unless its disk is old
  kVoter,
};

// A log from one index to its end.
struct Suffix {
  LogIndex from = 0;
  std::shared_ptr<const Bytes> snapshot;  // the state before `from`, if the reader may lack it
  std::vector<Bytes> entries;
  std::vector<NodeId> successors;  // if any, the last entry ends the epoch and these are the next members
  LogIndex end() const { return from + std::ssize(entries); }
  MYELIN_FIELDS(from, snapshot, entries, successors)
};

struct Prepare {
  Ballot ballot;
  Position log;
  MYELIN_FIELDS(ballot, log)
};

struct Promise {
  Ballot ballot;
  Position log;
  std::optional<Suffix> suffix;  // if `log` supersedes the candidate's
  std::vector<NodeId>
      added{};  // members that the sender knows to be in service, whatever the candidate thinks
  MYELIN_FIELDS(ballot, log, suffix, added)
  static constexpr std::size_t kFixedFields = 3;
};

// Part of a suffix that is too large for one message: some of its snapshot, some of its entries, or both.
struct SuffixPart {
  std::uint64_t serial = 0;  // from 0 in each catch-up
  LogIndex from = 0;         // of the whole suffix
  std::optional<Bytes> snapshot;
  std::vector<Bytes> entries;
  bool last = false;
  std::vector<NodeId> successors;  // if last
  Nanos began_at = 0;              // tells one catch-up from another
  MYELIN_FIELDS(serial, from, snapshot, entries, last, successors, began_at)
};

// No member applies the entries from `synced` on before it knows that the awaited one has them on disk.
struct Hold {
  NodeId awaited = kNoNode;
  LogIndex synced = 0;
  bool operator==(const Hold&) const = default;
  MYELIN_FIELDS(awaited, synced)
};

// Stands for an entry, which is empty in the suffix. See outlines.h.
struct Outline {
  LogIndex index = 0;
  Digest digest = 0;  // of the entry
  Bytes bytes;
  MYELIN_FIELDS(index, digest, bytes)
};

struct Append {
  Ballot ballot;
  std::optional<Suffix> suffix;  // none while a catch-up is on its way
  Incarnation admitted = 0;      // this incarnation of the receiver may vote in the ballot
  Nanos patience = 0;
  std::optional<SuffixPart> piece;
  std::optional<Hold> hold;
  std::vector<Outline> outlines{};
  MYELIN_FIELDS(ballot, suffix, admitted, patience, piece, hold, outlines)
  static constexpr std::size_t kFixedFields = 5;
};

// How much a follower has of a catch-up that is not whole yet.
struct CatchUpPlace {
  Ballot ballot;
  Nanos began_at = 0;
  std::uint64_t pieces = 0;
  std::uint64_t snapshot_bytes = 0;
  std::uint64_t entries = 0;
  std::optional<Nanos> gap;  // `sent_at` of a later piece than the next, which has been lost
  MYELIN_FIELDS(ballot, began_at, pieces, snapshot_bytes, entries, gap)
};

// Answers an Append, an outdated Prepare, or anything from an earlier epoch.
struct Status {
  Position log;
  std::optional<Nanos> gap;  // `sent_at` of an Append that did not join up with the log
  std::optional<CatchUpPlace> catch_up;
  MYELIN_FIELDS(log, gap, catch_up)
};

struct Resign {
  bool to_successor = false;  // the other follower is not told
  MYELIN_FIELDS(to_successor)
};

// What every message says about its sender.
struct Sender {
  Epoch epoch;
  Incarnation incarnation = 0;
  Standing standing = Standing::kBlank;  // synced
  bool disk_failed = false;
  Ballot promised;
  Position vote;  // synced
  LogIndex commit = 0;
  Nanos sent_at = 0;
  std::optional<Nanos> echo;  // the receiver's last `sent_at`, plus the time since it arrived
  std::vector<NodeId> written_off;
  Bytes history{};  // LogUser::history(), until it votes
  MYELIN_FIELDS(epoch, incarnation, standing, disk_failed, promised, vote, commit, sent_at, echo, written_off,
                history)
  static constexpr std::size_t kFixedFields = 10;
};

using Body = std::variant<Prepare, Promise, Append, Status, Resign>;

struct Message {
  Sender sender;
  Body body;
  MYELIN_FIELDS(sender, body)
};

Bytes encode_message(const Message& message);

constexpr bool is_index(LogIndex index) { return index >= 0 && index < LogIndex{1} << 60; }
// These throw DecodeError. Members must be below `nodes`.
Message decode_message(ByteView bytes, NodeId nodes);
void check_suffix(const Suffix& suffix, NodeId nodes);

}  // namespace myelin::consensus
