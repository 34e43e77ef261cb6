#pragma once

#include <set>

#include "platform/lifeline.h"
#include "protocol/run_context.h"
#include "store/chunks.h"
#include "store/refill_plea.h"

namespace myelin {

// Keeps one stream's record whole on this node's disk. It writes new chunks as its owner finishes them,
// checks the older ones in the background, and copies those that are missing or damaged from other nodes.
class ChunkStore {
 public:
  // Gives a chunk's items, which it keeps alive. It is called on a disk thread.
  using ChunkSource = std::function<std::vector<ByteView>()>;

  // The owner has the stream from `start` on.
  ChunkStore(RunContext& context, StreamId stream, std::int64_t start);
  // It looks after nothing before `first`.
  ChunkStore(RunContext& context, StreamId stream, std::int64_t start, std::int64_t first);
  ~ChunkStore();
  ChunkStore(const ChunkStore&) = delete;
  ChunkStore& operator=(const ChunkStore&) = delete;

  // The next chunk that the owner should store. Those from the owner's start up to it are on disk.
  std::int64_t archived() const { return archived_; }
  bool can_store() { return !storing_ && context_.reached(retry_at_); }
  void store(ChunkSource source);
  void store(std::vector<BlockPtr> blocks);
  // The owner's part now begins elsewhere.
  void restart_at(std::int64_t start);

  // The positions from here up to gap_end() are not known to be on disk.
  std::int64_t checked() const { return std::min({checked_, archived_, skipped_from_}); }
  std::int64_t gap_end() const { return skips() && checked_ >= archived_ ? skipped_to_ : archived_; }
  bool idle() const { return !storing_ && checked_ >= archived_; }
  const std::string& error() const { return error_; }
  // Whether it asks for what it lacks to be recomputed.
  Refill refill() const { return checked_ < archived_ ? plea_.state() : Refill::kNone; }
  bool awaits_refill(std::int64_t position) const {
    return position >= std::max(checked_, first_kept()) && position < archived_ && plea_.is_hopeful();
  }

  // A read of this position found nothing.
  void doubt(std::int64_t position);
  void receive(NodeId from, msg::Items& items);
  // Checks and copies, trying `likely` nodes first.
  void poll(const std::vector<NodeId>& likely);

 private:
  enum class Step : std::uint8_t { kCheck, kOnDisk, kAsk, kAsked };

  std::int64_t wanted() const {
    return checked_ + static_cast<std::int64_t>(copied_) * positions_per_item(stream_);
  }
  std::int64_t first_kept() const;
  bool skips() const { return skipped_from_ < skipped_to_; }
  void store_with(std::function<void(Files&)> write);
  void note_growth(std::int64_t bytes, std::int64_t free);
  void skip_what_is_spared();
  void check();
  void ask(const std::vector<NodeId>& likely);
  void copy(std::vector<Bytes> items);
  void drop_copy();
  void settle(std::int64_t position, bool good);
  bool note_outcome(const std::string& error);
  bool awaits_recomputing();
  std::string name_chunk() const;

  RunContext& context_;
  const StreamId stream_;
  std::int64_t archived_;
  std::int64_t checked_;
  std::int64_t skipped_from_ = INT64_MAX;  // what it has passed over, as RunContext::spared allows
  std::int64_t skipped_to_ = 0;
  std::optional<Tick> saved_at_last_chunk_;
  bool storing_ = false;
  Nanos retry_at_ = 0;
  std::string error_;

  Step step_ = Step::kCheck;
  std::size_t asks_ = 0;
  NodeId giver_ = kNoNode;  // of the last answer, which is asked for the rest
  RefillPlea plea_{context_, stream_};
  Nanos check_at_ = 0;
  Nanos ask_at_ = 0;
  std::set<NodeId> lacking_;
  Nanos lost_since_ = kNever;  // when all nodes first lacked it
  bool unread_ = false;        // its own file may be intact
  // The chunk at checked_ may come in several answers.
  std::shared_ptr<ChunkWriter> writer_;
  std::size_t copied_ = 0;  // items
  unsigned unwritten_ = 0;  // answers
  Lifeline lifeline_;
};

}  // namespace myelin
