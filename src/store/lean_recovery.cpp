#include "store/lean_recovery.h"

#include "store/chunks.h"
#include "store/layout.h"
#include "store/snapshots.h"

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

}  // namespace

RecoveredLog recover_lean_log(Files& files, const Setup& setup, std::int64_t large_bytes) {
  if (if_readable([&] { return files.size_of_folder(layout::module_log(setup.id)); }) <= large_bytes)
    return recover_log(files, setup);
  const RecoveredLog outline = recover_log(files, setup, kMaxTick);
  std::map<ModuleId, Tick> starts;
  for (const auto& [module, tail] : outline.tails) {
    const auto salvage = outline.salvage.find(module);
    if (salvage == outline.salvage.end() || salvage->second.empty())
      starts[module] = needed_start(files, setup, module, tail);
  }
  return recover_log(files, setup, std::nullopt, {}, starts);
}

}  // namespace myelin
