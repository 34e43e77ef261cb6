#include "node/block_summaries.h"

namespace myelin {
namespace {

// A report is repeated until the saved mark moves, so it names only the next blocks.
constexpr std::size_t kPacedSummaries = 16;
constexpr std::size_t kUnpacedSummaries = 128;
// While it stands still, such as after a failure, long reports would only keep the members from sealing.
constexpr std::size_t kStalledSummaries = 2;
constexpr Nanos kStall = 100 * kMillisecond;
// One move of the mark takes in some 220 late blocks, of all modules together. This is enough for three.
constexpr std::size_t kLateSummariesOfAllModules = 660;
constexpr std::size_t kLeastLateSummaries = 4;

// A node's report counts only at the move after next. So where moves are rare, because of far links or a slow
// disk, it must name all that the clock adds in two of their gaps, and as much again to catch up.
std::size_t paced_summaries(const SavingRhythm& rhythm, Nanos now) {
  const Nanos gap = rhythm.usual_gap();
  if (now > rhythm.last_move() + std::max(kStall, 3 * gap)) return kStalledSummaries;
  return std::clamp<std::size_t>(4 * gap / (kBlockTicks * kTickLength), kPacedSummaries, kUnpacedSummaries);
}

BlockSummary summarize(const RunContext& context, const Block& block, Tick from, Tick to) {
  BlockSummary summary{.from = from, .to = to, .digest = block.digest_at(to)};
  if (block.clock == context.progress.clock) summary.finished = block.finished;
  for (Tick index = from - block.from; index < to - block.from; ++index) {
    summary.activity += {block.spikes[index], block.link_spikes[index], block.synaptic_events[index]};
    if (!context.run->options.paced) continue;
    summary.lateness_us.push_back(block.lateness_us[index]);
    if (!block.holdups.empty()) summary.holdups.append(block.holdups, index);
  }
  return summary;
}

}  // namespace

std::size_t few_summaries(const Setup& run) {
  return std::max<std::size_t>(kLateSummariesOfAllModules / run.model.part_count(), kLeastLateSummaries);
}

std::vector<BlockSummary> summarize_unsaved(const RunContext& context, const Tail& tail, Tick durable,
                                            const SavingRhythm& rhythm, std::size_t most) {
  most =
      std::min(most, context.run->options.paced ? paced_summaries(rhythm, context.now) : kUnpacedSummaries);
  if (context.far_behind()) most = std::min(most, few_summaries(*context.run));
  const Tick stop = std::min(durable, saving_end(context.run->options, context.progress));
  std::vector<BlockSummary> summaries;
  for (Tick from = std::max(context.progress.saved, tail.base()); from < stop && summaries.size() < most;
       from = summaries.back().to) {
    const Tick to = std::min(round_down(from, kBlockTicks) + kBlockTicks, stop);
    summaries.push_back(summarize(context, *tail.block_at(from), from, to));
  }
  return summaries;
}

}  // namespace myelin
