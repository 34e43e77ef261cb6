#include "fork/later_snapshots.h"

#include <fmt/core.h>

#include <numeric>

#include "fork/recomputation.h"
#include "platform/posix/compute_pool.h"

namespace myelin {
namespace {

// Moves it on to each new checkpoint up to `base`. `sweep` has the pages of the next.
void move_snapshot_on(Snapshot& snapshot, std::vector<Bytes>& sweep, Stepper& stepper, Tick base) {
  snapshot.blocks.push_back(std::move(stepper.block));
  const PageFilePtr page = std::exchange(stepper.page, nullptr);
  CheckpointPtr checkpoint = std::exchange(stepper.checkpoint, nullptr);
  if (stepper.tick() > base) return;
  if (page) sweep.push_back(whole_file(*page));
  if (!checkpoint) return;
  const auto pages = std::make_shared<std::vector<Bytes>>(std::exchange(sweep, {}));
  snapshot = {std::move(checkpoint), {}, [pages](std::size_t index) { return pages->at(index); }};
}

}  // namespace

std::vector<Snapshot> later_snapshots(const RunFolder& run, const std::vector<Snapshot>& snapshots, Tick from,
                                      Tick tick, unsigned threads, const WorkMeter& meter,
                                      const std::function<bool()>& interrupted) {
  std::vector<ModuleId> parts(snapshots.size());
  std::iota(parts.begin(), parts.end(), 0);
  const StreamReader record(run);
  BlockRow last;
  if (!BlockReader(record, parts, tick - kBlockTicks, tick).next(last))
    throw RunError("the nodes that answer have less of the run than it saved");
  posix::ComputePool pool(threads);
  Recomputation recomputation(run, parts, pool);
  std::vector<Snapshot> later(parts.size());
  for (const ModuleId part : parts) later[part] = {snapshots[part].checkpoint, {}, snapshots[part].pages};
  std::vector<std::vector<Bytes>> sweeps(parts.size());
  const auto move_on = [&](ModuleId part) {
    move_snapshot_on(later[part], sweeps[part], recomputation.stepper(part),
                     snapshot_base(run.setup()->options, tick));
  };
  recomputation.begin(from, snapshots, move_on);
  // The fork subtracts the counts of later ticks that were saved together with its last.
  const Tick end = std::min(record.progress().saved, tick + kChunkTicks);
  recomputation.retrace(record, end, interrupted, [&](Tick reached) {
    for (const ModuleId part : parts) {
      if (reached == tick && recomputation.stepper(part).block->digest != last.blocks[part].digest) {
        throw RunError(fmt::format("module {} differs from its record in ticks {} to {}",
                                   run.setup()->model.part_name(part), from, tick - 1));
      }
      move_on(part);
    }
    meter(reached - from, end - from);
  });
  return later;
}

}  // namespace myelin
