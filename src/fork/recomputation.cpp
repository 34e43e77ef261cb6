#include "fork/recomputation.h"

#include <ranges>

#include "fork/snapshot_search.h"

namespace myelin {

Recomputation::Recomputation(RunFolder run, std::span<const ModuleId> parts, Parallel& parallel)
    : run_(std::move(run)),
      blueprint_(std::make_shared<Blueprint>(*run_.setup())),
      parallel_(parallel),
      group_(blueprint_, parts, parallel.width()) {}

Tick Recomputation::seek(StreamReader& record, Tick tick) {
  const RunOptions& options = blueprint_->options;
  const Tick standing = group_.tick() <= tick ? group_.tick() : -1;
  std::vector<Tick> candidates = options.snapshots;
  std::erase_if(candidates, [&](Tick later) { return later > tick - kBlockTicks; });
  candidates.push_back(round_down(tick, kBlockTicks));
  for (const Tick candidate : std::views::reverse(candidates)) {
    // A state that is still in a module's log may lie a chunk before its tick.
    if (candidate <= options.first_tick || (standing >= 0 && candidate - standing < kChunkTicks)) break;
    if (const auto found = find_snapshots(run_, record, candidate, group_.computed())) {
      begin(candidate, *found);
      return candidate;
    }
  }
  if (standing < 0) begin(options.first_tick, {});
  return group_.tick();
}

void Recomputation::begin(Tick tick, const std::vector<Snapshot>& snapshots,
                          const std::function<void(ModuleId)>& took_logged) {
  group_.begin(tick, snapshots, parallel_, took_logged);
  samples_.emplace(*blueprint_, group_.sensors(), tick);
  read_ = ModuleGroup::first_heard(blueprint_->options, tick);
}

void Recomputation::advance(const StreamReader& record, Tick tick, const std::function<bool()>& interrupted) {
  if (tick == group_.tick()) return;
  std::vector<ModuleId> parts;
  std::ranges::merge(group_.computed(), group_.senders(), std::back_inserter(parts));
  BlockReader blocks(record, parts, read_, tick);
  samples_->read_from(record);
  for (BlockRow row; read_ < tick; read_ = row.to) {
    if (interrupted()) throw RunError("interrupted");
    if (!blocks.next(row)) throw RunError("the nodes that answer have less of the run than it saved");
    const auto block_of = [&](ModuleId part) -> const RecordBlock& {
      return row.blocks[std::ranges::lower_bound(parts, part) - parts.begin()];
    };
    for (const ModuleId sender : group_.senders()) group_.hear(sender, block_of(sender), row.to);
    if (row.to <= group_.tick()) continue;
    step_to(row.to);
    if (row.to % kBlockTicks == 0)
      group_.close_blocks([&](ModuleId part) { return block_of(part).digest; }, parallel_);
  }
}

void Recomputation::retrace(const StreamReader& record, Tick saved, const std::function<bool()>& interrupted,
                            const std::function<void(Tick)>& take) {
  const std::vector<ModuleId>& senders = group_.senders();
  BlockReader blocks(record, senders, group_.tick(), saved);
  samples_->read_from(record);
  const Tick end = computed_end(blueprint_->options, saved);
  for (BlockRow row; group_.tick() < end;) {
    do {
      if (interrupted()) throw RunError("interrupted");
    } while (!blocks.wait(kSecond / 10));
    if (!senders.empty() && !blocks.next(row))
      throw RunError("the nodes that answer have less of the run than it saved");
    const Tick to = std::min(group_.tick() + kBlockTicks, end);
    for (std::size_t index = 0; const ModuleId sender : senders) group_.hear(sender, row.blocks[index++], to);
    step_to(to);
    group_.end_blocks(parallel_);
    take(to);
  }
}

void Recomputation::step_to(Tick tick) {
  samples_->cover(group_.tick(), tick);
  group_.step_to(tick, *samples_, parallel_);
}

}  // namespace myelin
