#include "store/tail.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "store/spill.h"

namespace myelin {

std::vector<Bytes> items_of(const std::vector<BlockPtr>& blocks, Files* files) {
  std::vector<Bytes> items;
  std::size_t bytes = 0;
  for (const BlockPtr& block : blocks) {
    if (files == nullptr && is_spilled(block)) break;
    bytes += items.emplace_back((files != nullptr ? unspill(*files, block) : block)->record).size();
    if (bytes >= kAnswerBytesFromMemory) break;
  }
  return items;
}

Tail::Tail(Tick start, CheckpointPtr base) : start_(start), checkpoints_{std::move(base)} {
  MYELIN_CHECK(start % kChunkTicks == 0 && checkpoints_[0]->tick >= start);
}

Tail Tail::at_first_tick(ModuleId module, Tick first_tick) {
  return {first_tick, std::make_shared<Checkpoint>(Checkpoint{.module = module, .tick = first_tick})};
}

Tail Tail::within_chunk(CheckpointPtr base) {
  const Tick start = base->tick;
  Tail tail(round_down(start, kChunkTicks), std::move(base));
  tail.start_ = start;
  return tail;
}

std::size_t Tail::bytes() const {
  std::size_t bytes = bytes_;
  for (const CheckpointPtr& checkpoint : checkpoints_) bytes += checkpoint->state.size();
  return bytes;
}

const BlockPtr& Tail::block_at(Tick tick) const {
  MYELIN_CHECK(tick >= start_ && tick < reach());
  return tick < end() ? blocks_[(tick - start_) / kBlockTicks] : stub_;
}

CheckpointPtr Tail::checkpoint_by(Tick tick) const {
  if (stateless_) return nullptr;
  CheckpointPtr newest;
  for (const CheckpointPtr& checkpoint : checkpoints_) {
    if (checkpoint->tick <= tick) newest = checkpoint;
  }
  return newest;
}

std::vector<BlockPtr> Tail::blocks(Tick from, Tick limit) const {
  std::vector<BlockPtr> blocks;
  if (from < start_ || from >= limit) return blocks;
  const Tick stop = std::min({limit, reach(), round_down(from, kChunkTicks) + kChunkTicks});
  for (Tick tick = round_down(from, kBlockTicks); tick < stop; tick += kBlockTicks)
    blocks.push_back(block_at(tick));
  return blocks;
}

bool Tail::continues_with(const Block& block) const {
  if (stub_) {
    const Tick common = std::min(stub_->reach(), block.reach());
    if (block.digest_at(common) != stub_->digest_at(common)) return false;
  }
  if (block.reach() == base() && block.digest != checkpoints_.front()->digest) return false;
  if (!blocks_.empty()) return block.previous == blocks_.back()->digest;
  return base() != start_ || block.previous == checkpoints_.front()->digest;
}

void Tail::extend(BlockPtr block) {
  MYELIN_CHECK(block->from == end() && continues_with(*block));
  if (block->is_stub()) {
    if (block->reach() > reach()) stub_ = std::move(block);
    return;
  }
  stub_.reset();
  bytes_ += block->bytes();
  spilled_bytes_ += block->spilled_bytes;
  blocks_.push_back(std::move(block));
}

void Tail::exchange(BlockPtr block) {
  BlockPtr& held = blocks_.at((block->from - start_) / kBlockTicks);
  MYELIN_CHECK(held->digest == block->digest && held->bytes() == block->bytes());
  spilled_bytes_ += block->spilled_bytes - held->spilled_bytes;
  held = std::move(block);
}

void Tail::add(CheckpointPtr checkpoint) {
  const Tick tick = checkpoint->tick;
  if (tick <= checkpoints_.back()->tick || tick > end() || tick % kBlockTicks != 0) return;
  if (block_at(tick - 1)->digest != checkpoint->digest) return;
  if (std::exchange(stateless_, false)) checkpoints_.clear();
  checkpoints_.push_back(std::move(checkpoint));
}

void Tail::disown_first_state() {
  if (base() != start_ || checkpoints_.front()->digest != 0) return;
  stateless_ = checkpoints_.size() == 1;
  if (!stateless_) checkpoints_.erase(checkpoints_.begin());
}

void Tail::prune(Tick settled, Tick archived) {
  while (checkpoints_.size() > 1 && checkpoints_[1]->tick <= settled)
    checkpoints_.erase(checkpoints_.begin());
  const Tick keep = round_down(std::min({checkpoints_.front()->tick, archived, end()}), kChunkTicks);
  for (; start_ < keep; start_ += kBlockTicks) {
    bytes_ -= blocks_.front()->bytes();
    spilled_bytes_ -= blocks_.front()->spilled_bytes;
    blocks_.pop_front();
  }
}

}  // namespace myelin
