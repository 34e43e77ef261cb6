#include "node/tail_fetcher.h"

#include "node/shipping.h"
#include "store/snapshots.h"

namespace myelin {
namespace {

constexpr Nanos kFetchAgain = 100 * kMillisecond;
constexpr Nanos kOverdueBlock = 3 * kBlockTicks / 2 * kTickLength;

Tick checkpoints_after(const RunOptions& options, const Tail& tail, WantedCheckpoints wanted) {
  if (wanted == WantedCheckpoints::kNone) return kMaxTick;
  const Tick newest = tail.checkpoints().back()->tick;
  if (wanted == WantedCheckpoints::kAnyNewer) return newest;
  if (wanted == WantedCheckpoints::kOneInAChunk) return newest + kChunkTicks - 1;
  if (wanted == WantedCheckpoints::kOneInThreeChunks) return newest + 3 * kChunkTicks - 1;
  if (wanted == WantedCheckpoints::kOnlyAfterTwoChunks)
    return tail.end() < newest + 2 * kChunkTicks ? kMaxTick : newest;
  const auto base = [&](Tick snapshot) { return snapshot_base(options, snapshot); };
  const auto next = std::ranges::upper_bound(options.snapshots, newest, {}, base);
  const Tick gap = wanted == WantedCheckpoints::kTwoInAChunk ? kChunkTicks / 2 : 2 * kChunkTicks;
  return std::min(newest + gap, next == options.snapshots.end() ? kMaxTick : base(*next)) - 1;
}

}  // namespace

CopyFacts::Tail state_of_tail(const RunContext& context, const Tail& tail) {
  const bool usable = starts_early_enough(tail, context.run->options.first_tick, context.progress.saved);
  return usable ? reach_of_tail(context, tail) : CopyFacts::Tail::kUnusable;
}

CopyFacts::Tail reach_of_tail(const RunContext& context, const Tail& tail) {
  return tail.reach() < context.progress.saved ? CopyFacts::Tail::kShortOfSaved
                                               : CopyFacts::Tail::kReachesSaved;
}

void TailFetcher::fetch_from(NodeId source) {
  if (std::exchange(source_, source) != source) due_ = 0;
}

// The leader would name another source only after 100 ms, and this may be the second disk meanwhile.
void TailFetcher::ask_others(const Tail& tail, const CopyFacts& copy) {
  const std::vector<Holder>& holders = context_.placement.holders[module_];
  if (!context_.run->options.paced || !context_.running() ||
      std::ranges::none_of(holders, &Holder::is_guest) ||
      tail.end() + kLongestReach < context_.progress.saved || tail.end() < tail.base() ||
      !context_.reached(others_due_))
    return;
  others_due_ = context_.now + kFetchAgain;
  for (const Holder& holder : holders) {
    if (!holder.computes || holder.node == source_) continue;
    context_.send(holder.node,
                  msg::Fetch{.module = module_,
                             .from = tail.end(),
                             .checkpoint = kMaxTick,
                             .only_if_ahead = true,
                             .in_reserve = copy.in_reserve},
                  Channel::kBulk);
  }
}

void TailFetcher::poll(const Tail& tail, const CopyFacts& copy) {
  const FetchAction action = next_fetch(copy);
  if (action == FetchAction::kNone) return;
  if (std::exchange(reach_, tail.reach()) != tail.reach()) {
    due_ = 0;
    others_due_ = context_.now + kOverdueBlock;
  }
  if (action == FetchAction::kNextBlocks && !copy.computes) ask_others(tail, copy);
  if (!std::exchange(skips_, copy.skips_past.has_value()) && skips_) due_ = 0;
  if (!has_source() || !context_.reached(due_)) return;
  context_.wake_at(due_ = context_.now + kFetchAgain);
  const bool whole = action == FetchAction::kWholeTail;
  context_.send(source_,
                msg::Fetch{module_, whole ? -1 : tail.end(),
                           copy.skips_past.value_or(
                               checkpoints_after(context_.run->options, tail, checkpoints_wanted(copy))),
                           action == FetchAction::kNextBlocksIfAhead, whole ? 0 : tail.reach(),
                           copy.in_reserve, skips_, copy.lean, copy.head_start},
                Channel::kBulk);
}

}  // namespace myelin
