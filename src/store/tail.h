#pragma once

#include <deque>

#include "protocol/run_context.h"

namespace myelin {

// The record's items in the first of those blocks, as many as fit in an answer. Without a disk
// to read them from, it stops at a spilled one.
std::vector<Bytes> items_of(const std::vector<BlockPtr>& blocks, Files* files = nullptr);

// To go on from `tick` a module must send the spikes that are under way there, so it recomputes from here or
// from before.
constexpr Tick latest_base(Tick first_tick, Tick tick) {
  return std::max(first_tick, round_down(tick - kLongestReach, kBlockTicks));
}

// A module's recent past, in memory and mirrored in the module log: an unbroken chain of blocks from the
// start of a chunk, and the checkpoints among them. The oldest checkpoint is the base. In lock-step a stub
// may follow the whole blocks.
class Tail {
 public:
  // `base` is at or after `start`.
  Tail(Tick start, CheckpointPtr base);
  static Tail at_first_tick(ModuleId module, Tick first_tick);
  // One that starts with its base, as no tail of a module log may. See node/head_start.h.
  static Tail within_chunk(CheckpointPtr base);

  Tick start() const { return start_; }
  Tick end() const { return start_ + static_cast<Tick>(blocks_.size()) * kBlockTicks; }
  // With the stub.
  Tick reach() const { return stub_ ? stub_->reach() : end(); }
  // kMaxTick if it has no state to begin from.
  Tick base() const { return stateless_ ? kMaxTick : checkpoints_.front()->tick; }
  // It has neither a state nor a block.
  bool blank() const { return stateless_ && reach() == start_; }
  // Its checkpoints count only with files of their own. See page_store.h.
  bool has_pages() const { return !checkpoints_.back()->pages.empty(); }
  std::size_t bytes() const;
  std::size_t resident_bytes() const { return bytes() - spilled_bytes_; }

  const BlockPtr& block_at(Tick tick) const;
  const std::vector<CheckpointPtr>& checkpoints() const { return checkpoints_; }
  // The newest at or before `tick`, or null.
  CheckpointPtr checkpoint_by(Tick tick) const;
  // From the one that holds `from` up to `limit`, within one chunk.
  std::vector<BlockPtr> blocks(Tick from, Tick limit) const;
  std::vector<Bytes> items(Tick from, Tick limit) const { return items_of(blocks(from, limit)); }

  // Whether it holds the tick before that mark, with that digest.
  bool matches(const SavedDigest& saved) const {
    return saved.tick > start_ && saved.tick <= reach() && digest_at(saved.tick) == saved.digest;
  }
  Digest digest_at(Tick mark) const { return block_at(mark - 1)->digest_at(mark); }
  // Whether a block that begins at end() has the same past as this tail.
  bool continues_with(const Block& block) const;
  // Of two stubs it keeps the longer.
  void extend(BlockPtr block);
  // Takes the place of the same whole block.
  void exchange(BlockPtr block);
  // Ignored unless it is the newest, and within the blocks.
  void add(CheckpointPtr checkpoint);
  // Makes the newest checkpoint at or before `settled` the base, and drops archived chunks before it.
  void prune(Tick settled, Tick archived);
  // Its blocks do not lead on from the state at the run's first tick. See inherited_blocks.h.
  void disown_first_state();

 private:
  Tick start_;
  std::deque<BlockPtr> blocks_;
  BlockPtr stub_;
  std::vector<CheckpointPtr> checkpoints_;
  std::size_t bytes_ = 0;          // of the blocks
  std::size_t spilled_bytes_ = 0;  // of those
  bool stateless_ = false;         // its only checkpoint is disowned, and just anchors the chain
};

}  // namespace myelin
