#include "control/saving.h"

#include <fmt/core.h>

#include <algorithm>

namespace myelin {
namespace {

struct Witness {
  NodeId node;
  const BlockSummary* block;
};

const BlockSummary* find_block(const msg::CopyReport& copy, Tick from, Tick to) {
  const auto found = std::ranges::lower_bound(copy.blocks, from, {}, &BlockSummary::from);
  return found != copy.blocks.end() && found->from == from && found->to == to ? &*found : nullptr;
}

// Adds one module's part of a block to `save`, from whichever copy finished each tick first, and returns
// those.
std::vector<const BlockSummary*> add_module(ModuleId module, const std::vector<Witness>& witnesses,
                                            entry::Save& save) {
  const BlockSummary& first = *witnesses.front().block;
  save.activity += first.activity;
  save.digests.push_back(first.digest);
  Nanos finished = kNever;
  for (const Witness& witness : witnesses) finished = std::min(finished, witness.block->finished);
  save.finished = std::max(save.finished, finished);
  const auto is_copy = [&](const Witness& witness) { return witness.block->finished == finished; };
  if (finished != 0 && std::ranges::all_of(witnesses, is_copy)) save.computed_once += first.to - first.from;

  save.lateness_us.resize(first.lateness_us.size(), kUntimed);
  std::vector<const BlockSummary*> soonest(first.lateness_us.size());
  for (std::size_t index = 0; index < soonest.size(); ++index) {
    soonest[index] = std::ranges::min(witnesses, {}, [&](const Witness& witness) {
                       return witness.block->lateness_us[index];
                     }).block;
    const std::int32_t lateness = soonest[index]->lateness_us[index];
    save.lateness_us[index] = std::max(save.lateness_us[index], lateness);
    if (lateness > 0) save.overruns.push_back({first.from + static_cast<Tick>(index), module, lateness});
  }
  return soonest;
}

Entry save_block(const RunContext& context, const FailureDetector& detector, OverrunTracer& tracer, Tick from,
                 Tick to) {
  const std::vector<NodeSpec>& nodes = context.run->nodes;
  entry::Save save{.from = from, .to = to};
  std::vector<Witness> witnesses;
  OverrunTracer::FirstCopies first_copies;
  for (ModuleId module = 0; module < context.placement.holders.size(); ++module) {
    witnesses.clear();
    for (const Holder& holder : context.placement.holders[module]) {
      // The last report of a node that has fallen silent may be of a disk that is gone.
      const msg::CopyReport* copy = detector.up(holder.node) ? detector.copy(module, holder.node) : nullptr;
      const BlockSummary* block =
          copy != nullptr && copy->status.base <= from ? find_block(*copy, from, to) : nullptr;
      if (block == nullptr) {
        save.absent.push_back({module, holder.node});
      } else {
        witnesses.push_back({holder.node, block});
      }
    }
    bool two_machines = false;
    for (const Witness& witness : witnesses) {
      const Witness& first = witnesses.front();
      two_machines |= nodes[witness.node].machine != nodes[first.node].machine;
      if (witness.block->digest == first.block->digest) continue;
      return entry::Fail{fmt::format("the copies of module {} on {} and {} differ in ticks {} to {}",
                                     context.run->model.part_name(module), nodes[first.node].name,
                                     nodes[witness.node].name, from, to - 1)};
    }
    if (!two_machines) return {};
    first_copies.push_back(add_module(module, witnesses, save));
  }
  if (context.run->options.paced) tracer.examine(first_copies, save);
  std::ranges::stable_sort(save.overruns, {}, &Overrun::tick);
  return save;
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
    all.computed_once += block->computed_once;
    all.losses = block->losses;
    all.finished = block->finished;
    all.lateness_us.insert(all.lateness_us.end(), block->lateness_us.begin(), block->lateness_us.end());
    all.overruns.insert(all.overruns.end(), block->overruns.begin(), block->overruns.end());
    all.blames.insert(all.blames.end(), block->blames.begin(), block->blames.end());
    all.loops.insert(all.loops.end(), block->loops.begin(), block->loops.end());
    // A fork from there takes over whole entries.
    if (std::ranges::binary_search(context.run->options.snapshots, to)) break;
  }
  return all.to == all.from ? Entry{} : Entry{std::move(all)};
}

}  // namespace myelin
