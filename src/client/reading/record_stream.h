// Reads one stream in order and without gaps, from whichever node has it.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "client/cluster/cluster_view.h"

namespace myelin {

inline constexpr std::int64_t kNoEnd = INT64_MAX;

// Positions [from, to) of a stream. A module's first and last block may reach outside them.
struct ItemRange {
  std::int64_t from = 0;
  std::int64_t to = 0;
  std::vector<Bytes> items;
};

class RecordStream {
 public:
  struct Request {
    StreamId stream = 0;
    std::int64_t from = 0;
    std::int64_t to = kNoEnd;    // or the run's end, whichever is first
    NodeId only = kNoNode;       // to read one node's copy
    bool waits_with_run = true;  // for a holder that is down, as long as the run itself does
    bool ahead = false;  // asks before it knows `from` to be saved; for a client's only waiting stream
  };

  // `spread` picks the holder to ask first.
  RecordStream(const Setup& setup, const ClusterView& cluster, Request request, std::uint64_t spread);

  // Nothing if the next piece has not come yet. Only a few are fetched ahead, so poll after taking one.
  // Throws RunError, naming the ticks, where no node has the next one. The search then begins anew.
  std::optional<ItemRange> take();
  // Whether take() would give a piece or throw.
  bool ready() const { return !pieces_.empty() || !error_.empty(); }
  bool failed() const { return pieces_.empty() && !error_.empty(); }
  // Everything has been taken.
  bool finished() const { return pieces_.empty() && fetched_all(); }

  // The chunk that it has failed at, if that is because `--keep` has dropped it.
  std::optional<Tick> dropped() const {
    return failed() && is_dropped_ ? std::optional(round_down(next_, kChunkTicks)) : std::nullopt;
  }
  // It goes on with that chunk's items.
  void supply(Tick chunk, std::vector<Bytes> items);
  StreamId stream() const { return request_.stream; }

  // Otherwise receive() needs none of the items themselves.
  bool continues_in(const msg::Items& items) const;
  void receive(NodeId node, msg::Items items);
  void poll(Outbox& out);
  // Forgets whom it has asked for the next piece.
  void search_afresh();

 private:
  bool ended() const { return cluster_.ended() || cluster_.shelved(); }
  bool omits_upkeep() const { return request_.stream == kLogStream && request_.to == kNoEnd; }
  bool has_heard_of_a_resume() const;
  bool has_answered(NodeId node) const { return lacking_.contains(node) || unread_.contains(node); }
  bool fetched_all() const;
  SavedDigest known_limit() const;
  std::int64_t limit() const;
  std::vector<NodeId> candidates() const;
  bool gave_up_on_asked(Outbox& out);
  void ask_next(Outbox& out);
  void end_round(Outbox& out);
  Nanos patience_for_a_copy() const;
  void accept(NodeId node, msg::Items items);
  std::vector<NodeId> holders() const;

  const Setup& setup_;
  const ClusterView& cluster_;
  Request request_;
  std::uint64_t spread_;
  std::int64_t next_;
  std::int64_t limit_heard_ = 0;
  std::uint32_t heard_in_ = 0;  // the generation of the node that gave it
  std::deque<ItemRange> pieces_;
  std::size_t bytes_ = 0;
  std::string error_;

  NodeId preferred_ = kNoNode;  // the last to deliver
  NodeId asked_ = kNoNode;
  std::int64_t asked_disconnections_ = 0;
  Nanos asked_at_ = 0;
  bool asked_for_backlog_ = false;
  Nanos expected_ = kNever;  // since when the asked node could have answered
  // The rest is about the search for the piece at next_.
  std::set<NodeId> tried_;                // in this round
  std::set<NodeId> lacking_;              // they said that they have no good copy
  std::map<NodeId, std::string> unread_;  // why their disks could not tell
  int rounds_ = 0;
  int slow_rounds_ = 0;  // those in which a node took too long
  bool round_is_slow_ = false;
  bool is_refilled_ = false;  // a keeper has said in this round that the piece is being recomputed
  bool is_dropped_ = false;
  Nanos next_round_ = 0;
  Nanos missed_at_ = kNever;  // the end of the last round, if it was in vain
  Nanos missed_for_ = 0;
};

// Such as "module v1, ticks 0 to 4095" or "the input log, entries 7 to 9".
std::string describe(StreamId stream, std::int64_t from, std::int64_t to, const Model& model);

}  // namespace myelin
