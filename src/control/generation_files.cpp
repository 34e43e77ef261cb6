#include "control/generation_files.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "consensus/log_copy.h"
#include "control/stored_run.h"
#include "store/layout.h"
#include "store/module_files.h"
#include "store/run_on_disk.h"

namespace myelin {
namespace {

std::optional<LogCopy> log_of(Files& files, RunId run) {
  return read_log_copy(files, layout::input_log(run), run);
}

void check_not_superseded(std::uint32_t stored, std::uint32_t wanted) {
  if (stored > wanted) throw RunError("its input log has been founded anew since: try the command again");
}

void store_roster(Files& files, RunId run, const msg::Roster& roster) {
  std::optional<Setup> setup = read_setup(files, run);
  if (!setup || setup->generation == roster.generation) return;
  check_not_superseded(setup->generation, roster.generation);
  roster.put_into(*setup);
  // It may count entries that the new log does not have.
  files.remove(layout::outcome(run));
  files.replace(layout::setup(run), setup_file(*setup));
}

}  // namespace

Witness read_witness(Files& files, RunId run, const std::shared_ptr<const Setup>& spare) {
  try {
    auto own = read_setup(files, run);
    const auto setup = own ? std::make_shared<const Setup>(std::move(*own)) : spare;
    if (setup) return StoredRun(setup, {&files}).witness(0);
    // A log is not lost while it only waits for its setup to be repaired.
    return {files.list(layout::input_log(run)).empty() ? Witness::Log::kNone : Witness::Log::kSilent};
  } catch (const RunError& error) {
    spdlog::warn("{}", error.what());
    return {};
  }
}

msg::Holdings read_holdings(Files& files, RunId run, const std::shared_ptr<const Setup>& spare) {
  msg::Holdings holdings;
  const RunOnDisk disk = read_run_on_disk(files, run);
  for (const std::string& problem : disk.problems) spdlog::warn("{}", problem);
  if (disk.outcome) holdings.known = disk.outcome->progress;
  if (disk.setup) holdings.roster = msg::Roster::of(*disk.setup);
  for (const auto& [module, tail] : disk.module_log.tails) {
    const auto whole = std::ranges::find_if(tail.checkpoints(), [&](const CheckpointPtr& checkpoint) {
      return has_pages(files, *disk.setup, *checkpoint);
    });
    const Tick base = whole == tail.checkpoints().end() ? kMaxTick : std::max((*whole)->tick, tail.base());
    holdings.states.push_back({module, base, tail.reach()});
  }
  holdings.witness = read_witness(files, run, spare);
  if (!holdings.witness.has_log()) return holdings;
  try {
    if (const auto log = log_of(files, run)) holdings.log = encode(*log);
  } catch (const RunError& error) {
    spdlog::warn("{}", error.what());
  }
  if (holdings.log.empty()) holdings.witness = {};
  return holdings;
}

// The roster comes first, since the log's entries may name its new nodes.
void obey_founding(Files& files, RunId run, const msg::Refound& order) {
  if (const auto log = log_of(files, run)) {
    check_not_superseded(log->generation, order.roster.generation);
    const bool adds_nothing = order.log.empty() || decode<LogCopy>(order.log).commit <= log->commit;
    if (log->generation == order.roster.generation && adds_nothing) return;
  }
  store_roster(files, run, order.roster);
  if (!order.log.empty()) seed_log(files, layout::input_log(run), run, decode<LogCopy>(order.log));
}

void set_aside_what_was_given_up(Files& files, const Setup& old, const msg::Roster& roster) {
  const Founding kept = inherited(roster.foundings, old.generation, roster.generation);
  std::vector<std::string> paths;
  for (const auto& [stream, starts] : list_chunks(files, old.id)) {
    for (const std::int64_t start : starts) {
      if (start + kChunkPositions > (stream == kLogStream ? kept.entries : kept.saved))
        paths.push_back(layout::chunk(old.id, stream, start));
    }
  }
  for (std::uint32_t number = 0; number < old.options.snapshots.size(); ++number) {
    for (ModuleId module = 0; old.options.snapshots[number] > kept.saved && module < old.model.part_count();
         ++module) {
      if (const std::string path = layout::snapshot(old.id, module, number); files.exists(path))
        paths.push_back(path);
    }
  }
  // Blocks past the mark that were never saved are the same in both histories, and may be the only copy.
  const bool went_on = !paths.empty() || read_witness(files, old.id).saved > kept.saved;
  if (!went_on) return;
  set_log_aside(files, layout::module_log(old.id));
  for (const std::string& path : paths)
    files.rename(path, fmt::format("{}.given-up-{}", path, old.generation));
  spdlog::warn("run {} went on from tick {} without this node, which has set its own later ticks aside",
               layout::run_folder(old.id), kept.saved);
}

void enter_generation(Files& files, RunId run, const msg::Roster& roster) {
  const auto log = log_of(files, run);
  if (log) check_not_superseded(log->generation, roster.generation);
  if (const auto old = read_setup(files, run); old && old->generation < roster.generation)
    set_aside_what_was_given_up(files, *old, roster);
  store_roster(files, run, roster);
  if (log && log->generation < roster.generation) set_log_aside(files, layout::input_log(run));
}

bool has_other_generation(Files& files, const Setup& setup) {
  try {
    const auto log = log_of(files, setup.id);
    return log && log->generation != setup.generation;
  } catch (const DiskError&) {
    return true;
  }
}

void dismiss(Files& files, RunId run, const msg::Dismiss& order) {
  if (order.roster) enter_generation(files, run, *order.roster);
  if (!files.list(layout::run_folder(run)).empty()) {
    std::optional<Outcome> stored = read_outcome(files, run);
    write_outcome(files, run,
                  {order.progress, order.placement, order.members,
                   stored ? std::move(stored->confirmed) : decltype(Outcome::confirmed)()});
  }
  if (read_current_run(files) == run) write_current_run(files, 0);
}

}  // namespace myelin
