#include "control/saving.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "control/reports/tally.h"
#include "protocol/checks.h"

namespace myelin {
namespace {

// Of some 7,000 late ticks of modules. Tracing many more at once would keep the leader from sealing samples.
constexpr std::size_t kMostOverrunBytes = 16 << 10;
// As in a run that keeps real time.
constexpr std::size_t kBlocksOfAShortSave = 2;
// By then a twin that is still computing the block takes the other's anyway.
constexpr Nanos kTimeForTwin = 3 * kBlockTicks * kTickLength;

const BlockTally* find_tally(const msg::Pair& pair, Tick from, Tick to) {
  const auto found = std::ranges::lower_bound(pair.blocks, from, {}, &BlockTally::from);
  return found != pair.blocks.end() && found->from == from && found->to == to ? &*found : nullptr;
}

// Collects the evidence for one block.
class BlockSaving {
 public:
  BlockSaving(const RunContext& context, const FailureDetector& detector, Tick from, Tick to)
      : context_(context), run_(*context.run), detector_(detector), save_{.from = from, .to = to} {}

  Entry decide(OverrunTracer& tracer) {
    if (!add_pairs()) return {};
    for (ModuleId module = 0; module < paired_.size(); ++module) {
      if (!paired_[module] && !add_unpaired(module)) return std::move(refusal_);
    }
    save_.activity = tally_.activity;
    save_.lateness_us = std::move(tally_.lateness_us);
    save_.finished = tally_.finished;
    save_.computed_once = tally_.computed_once;
    save_.finishes = {sampled_finishes(tally_)};
    if (!run_.options.paced) return std::move(save_);
    std::vector<Timing> timings = unpack_timings(tally_.timings);
    for (const Timing& timing : timings) check_timing(run_, timing, save_.from, save_.to);
    std::ranges::sort(timings, {}, &Timing::module);
    tracer.examine(timings, save_);
    for (const Timing& timing : timings) pack_overruns(timing, save_.packed_overruns);
    return std::move(save_);
  }

 private:
  bool are_enough(std::span<const NodeId> synced) const {
    return run_.domains.spread(synced) ||
           (run_.domains.on_two_machines(synced) && detector_.storing_apart_from(synced[0]).empty());
  }

  bool add_pairs() {
    std::vector<std::pair<const msg::Pair*, const BlockTally*>> pairs;
    for (NodeId node = 0; node < run_.nodes.size(); ++node) {
      const msg::Pair* pair = detector_.pair(node);
      if (pair == nullptr || pair->one.node != node) continue;
      if (pairs.emplace_back(pair, find_tally(*pair, save_.from, save_.to)).second == nullptr) return false;
    }
    paired_.resize(context_.placement.holders.size());
    save_.digests.resize(paired_.size());
    for (const auto& [pair, tally] : pairs) {
      // A relay that goes by an older placement passes the two on as they are once it has the new one.
      if (!are_enough(std::array{pair->one.node, pair->other.node})) return false;
      for (std::size_t index = 0; const ModuleId module : pair->modules) {
        if (!context_.placement.held_only_by(module, pair->one.node, pair->other.node)) return false;
        paired_[module] = true;
        save_.digests[module] = tally->digests[index++];
      }
      add_tally(*tally, tally_);
    }
    return true;
  }

  // A holder that stores one copy's blocks may sync them before the other copy has its own.
  bool awaits_twin(ModuleId module) const {
    const Nanos finished = copies_.front()->finished;
    const auto is_same = [&](const BlockSummary* copy) { return copy->finished == finished; };
    const std::vector<Holder>& holders = context_.placement.holders[module];
    if (finished == 0 || context_.run_time() > finished + kTimeForTwin ||
        !std::ranges::all_of(copies_, is_same) || std::ranges::none_of(holders, &Holder::is_guest))
      return false;
    return std::ranges::any_of(holders, [&](const Holder& holder) {
      const CopyStatus* status = detector_.status(module, holder.node);
      return status != nullptr && status->live && status->base <= save_.from &&
             !detector_.overdue(holder.node) && std::ranges::count(compared_, holder.node) == 0;
    });
  }

  bool add_unpaired(ModuleId module) {
    copies_.clear();
    compared_.clear();
    synced_.clear();
    for (const Holder& holder : context_.placement.holders[module]) {
      // The last report of a node that has fallen silent may be of a disk that is gone.
      const bool counts = detector_.up(holder.node) && holder.visit != Visit::kParts;
      const msg::CopyReport* copy = counts ? detector_.copy(module, holder.node) : nullptr;
      const BlockSummary* block = copy != nullptr ? find_computed(*copy, save_.from, save_.to) : nullptr;
      if (block != nullptr && copy->status.durable >= save_.to) {
        synced_.push_back(holder.node);
      } else {
        save_.absent.push_back({module, holder.node});
      }
      if (block == nullptr) continue;
      copies_.push_back(block);
      compared_.push_back(holder.node);
      if (block->digest == copies_.front()->digest) continue;
      refusal_ = entry::Fail{fmt::format("the copies of module {} on {} and {} differ in ticks {} to {}",
                                         run_.model.part_name(module), run_.nodes[compared_[0]].name,
                                         run_.nodes[holder.node].name, save_.from, save_.to - 1)};
      return false;
    }
    if (!are_enough(synced_) || awaits_twin(module)) return false;
    add_module(run_.options, module, copies_, tally_);
    save_.digests[module] = copies_.front()->digest;
    return true;
  }

  const RunContext& context_;
  const Blueprint& run_;
  const FailureDetector& detector_;
  entry::Save save_;
  Entry refusal_;
  BlockTally tally_;
  std::vector<bool> paired_;  // by module
  std::vector<const BlockSummary*> copies_;
  std::vector<NodeId> compared_;  // their nodes
  std::vector<NodeId> synced_;    // of those
};

Entry save_block(const RunContext& context, const FailureDetector& detector, OverrunTracer& tracer, Tick from,
                 Tick to) {
  try {
    return BlockSaving(context, detector, from, to).decide(tracer);
  } catch (const DecodeError& error) {
    return entry::Fail{
        fmt::format("a relay's timings of ticks {} to {} are unreadable: {}", from, to - 1, error.what())};
  }
}

}  // namespace

Entry next_save(const RunContext& context, const Progress& progress, const FailureDetector& detector,
                OverrunTracer& tracer) {
  entry::Save all{.from = progress.saved, .to = progress.saved};
  const Tick end = saving_end(context.run->options, progress);
  while (all.to < end) {
    const Tick to = std::min(round_down(all.to, kBlockTicks) + kBlockTicks, end);
    Entry next = save_block(context, detector, tracer, all.to, to);
    const auto* block = std::get_if<entry::Save>(&next);
    if (block == nullptr && all.to == all.from) return next;
    if (block == nullptr || (all.to != all.from && block->absent != all.absent)) break;
    all.to = to;
    all.digests = block->digests;
    all.absent = block->absent;
    all.activity += block->activity;
    all.spikes_by_block.push_back(static_cast<std::int64_t>(block->activity.spikes));
    all.computed_once += block->computed_once;
    all.losses = block->losses;
    all.finished = block->finished;
    all.lateness_us.insert(all.lateness_us.end(), block->lateness_us.begin(), block->lateness_us.end());
    append(all.packed_overruns, block->packed_overruns);
    append(all.critical_path, block->critical_path);
    all.finishes.push_back(block->finishes.front());
    all.blames.insert(all.blames.end(), block->blames.begin(), block->blames.end());
    all.loops.insert(all.loops.end(), block->loops.begin(), block->loops.end());
    if (all.packed_overruns.size() > kMostOverrunBytes) break;
    // A fork from a snapshot takes over whole entries, and knows each chunk by its last digest.
    if (to % kChunkTicks == 0 || std::ranges::binary_search(context.run->options.snapshots, to)) break;
  }
  if (all.spikes_by_block.size() <= kBlocksOfAShortSave) all.spikes_by_block.clear();
  return all.to == all.from ? Entry{} : Entry{std::move(all)};
}

}  // namespace myelin
