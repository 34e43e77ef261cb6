#include "retrace/retraced_tail.h"

#include <fmt/core.h>

namespace myelin {

entry::Save* checkable_save(const RunOptions& options, Entry& entry) {
  auto* save = std::get_if<entry::Save>(&entry);
  // A parent in lock-step saved within blocks, and a fork may not have the digests of those ticks.
  const Tick inherited = round_down(options.forked_at.value_or(0), kBlockTicks);
  return save != nullptr && (save->to >= inherited || save->to % kBlockTicks == 0) ? save : nullptr;
}

RetracedTail::RetracedTail(const Setup& run, ModuleId part, Tick start)
    : run_(run), part_(part), start_(start), tail_(Tail::at_first_tick(part, start)) {}

void RetracedTail::take(Stepper& stepper) {
  const std::shared_ptr<Block> block = std::move(stepper.block);
  CheckpointPtr checkpoint = std::exchange(stepper.checkpoint, nullptr);
  if (block->from < start_) return;
  // Past the run's first tick, this base has no state and only anchors the chain.
  if (tail_.reach() == start_)
    tail_ = Tail(start_, std::make_shared<Checkpoint>(Checkpoint{part_, start_, block->previous}));
  block->lateness_us.assign(kBlockTicks, kUntimed);
  tail_.extend(block);
  if (checkpoint) tail_.add(std::move(checkpoint));
}

RetracedTail::Yield RetracedTail::confirm(const SavedDigest& saved) {
  Yield yield;
  if (saved.tick <= start_) return yield;
  if (!tail_.matches(saved)) {
    throw RunError(fmt::format("module {} differs from its saved digests in ticks {} to {}",
                               run_.model.part_name(part_), confirmed_, saved.tick - 1));
  }
  confirmed_ = saved.tick;
  for (; archived_ + kChunkTicks <= confirmed_; archived_ += kChunkTicks)
    yield.chunks.push_back(tail_.blocks(archived_, confirmed_));
  const RunOptions& options = run_.options;
  for (; snapshot_ < options.snapshots.size() && options.snapshots[snapshot_] <= confirmed_; ++snapshot_) {
    std::optional<Snapshot> kept = snapshot_to_keep(options, tail_, snapshot_);
    if (kept && (!kept->checkpoint->state.empty() || start_ == options.first_tick))
      yield.snapshots.emplace_back(snapshot_, std::move(*kept));
  }
  tail_.prune(confirmed_ - kLongestReach, archived_);
  return yield;
}

}  // namespace myelin
