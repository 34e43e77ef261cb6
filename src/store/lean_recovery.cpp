#include "store/lean_recovery.h"

#include "store/chunks.h"
#include "store/layout.h"

namespace myelin {
namespace {

// Where a node that had kept running would have pruned it to, at the least.
Tick needed_start(Files& files, const Setup& setup, ModuleId module, Tail tail) {
  // Its later checkpoints may lack their pages.
  if (tail.has_pages()) return tail.start();
  Tick archived = tail.start();
  while (archived + kChunkTicks <= tail.end() &&
         !if_readable([&] { return read_chunk(files, setup.id, module, archived, 1); }).empty())
    archived += kChunkTicks;
  // Only saved ticks are archived.
  Tick settled = archived - kLongestReach;
  for (std::uint32_t number = 0; number < setup.options.snapshots.size(); ++number) {
    const Tick base = snapshot_base(setup.options, setup.options.snapshots[number]);
    if (base >= tail.base() &&
        !if_readable([&] { return files.exists(layout::snapshot(setup.id, module, number)); }))
      settled = std::min(settled, base);
  }
  tail.prune(settled, archived);
  return tail.start();
}

// A snapshot is written only once its tick is saved. So nothing is recomputed from before its checkpoint,
// unless an earlier snapshot is still to be made.
Tick needed_base(Files& files, const Setup& setup, ModuleId module, const Tail& tail) {
  Tick base = 0;
  for (std::uint32_t number = 0; number < setup.options.snapshots.size() && !tail.has_pages(); ++number) {
    const std::optional<Snapshot> snapshot = snapshot_to_keep(setup.options, tail, number);
    if (!snapshot) continue;
    const Bytes file =
        if_readable([&] { return files.read_if_there(layout::snapshot(setup.id, module, number)); });
    if (!is_snapshot_file(file, setup.id, module, number)) break;
    base = snapshot->checkpoint->tick;
  }
  return base;
}

std::int64_t log_bytes(Files& files, RunId run) {
  return if_readable([&] { return files.size_of_folder(layout::module_log(run)); });
}

}  // namespace

RecoveredLog recover_lean_log(Files& files, const Setup& setup, std::int64_t large_bytes,
                              std::size_t most_bytes) {
  const std::int64_t bytes = log_bytes(files, setup.id);
  const Load needed = std::cmp_greater(bytes, most_bytes) ? Load::kSpilled : Load::kAll;
  if (bytes <= large_bytes)
    return recover_log(files, setup, std::nullopt, {}, [&](const RecordKey& /*key*/) { return needed; });
  const RecoveredLog outline = recover_log(files, setup, kMaxTick);
  std::map<ModuleId, Tick> starts;
  std::map<ModuleId, Tick> bases;
  for (const auto& [module, tail] : outline.tails) {
    const auto salvage = outline.salvage.find(module);
    if (salvage != outline.salvage.end() && !salvage->second.empty()) continue;
    starts[module] = needed_start(files, setup, module, tail);
    bases[module] = std::max(starts[module], needed_base(files, setup, module, tail));
  }
  return recover_log(files, setup, std::nullopt, {}, [&](const RecordKey& key) {
    return key.tick < (key.is_block() ? starts : bases)[key.module] ? Load::kNothing : needed;
  });
}

std::map<ModuleId, Snapshot> snapshots_in_log(Files& files, const Setup& setup, Tick tick,
                                              std::span<const ModuleId> modules, std::string& error,
                                              const TrustPage& trust, std::int64_t large_bytes) {
  const auto read_tails = [&](const ChooseLoad& choose) {
    RecoveredLog log = recover_log(files, setup, std::nullopt, modules, choose);
    if (!log.unread.empty()) error = log.unread.begin()->second;
    return std::move(log.tails);
  };
  const bool large = log_bytes(files, setup.id) > large_bytes;
  std::map<ModuleId, Tail> tails =
      read_tails([&](const RecordKey&) { return large ? Load::kLink : Load::kAll; });
  std::map<ModuleId, Tick> bases;
  for (const auto& [module, tail] : tails) {
    if (const auto whole = whole_checkpoint_by(files, setup, tail, snapshot_base(setup.options, tick), trust))
      bases[module] = whole->tick;
  }
  if (large && !bases.empty()) {
    tails = read_tails([&](const RecordKey& key) {
      const Tick base = bases.contains(key.module) ? bases.at(key.module) : kMaxTick;
      return key.tick == base || (key.is_block() && key.tick > base) ? Load::kSpilled : Load::kLink;
    });
  }
  std::map<ModuleId, Snapshot> found;
  for (const auto& [module, tail] : tails) {
    // A running node may have pruned its log between the two readings.
    const CheckpointPtr base = bases.contains(module) ? tail.checkpoint_by(bases.at(module)) : nullptr;
    if (!base || base->tick != bases.at(module)) continue;
    if (auto snapshot = snapshot_of(tail, base, tick, tail.reach()))
      found.emplace(module, std::move(*snapshot));
  }
  return found;
}

}  // namespace myelin
