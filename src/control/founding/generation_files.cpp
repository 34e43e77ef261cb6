#include "control/founding/generation_files.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "consensus/log_copy.h"
#include "control/founding/giving_up.h"
#include "control/founding/lineage.h"
#include "control/stored_run.h"
#include "store/layout.h"
#include "store/module_files.h"
#include "store/run_on_disk.h"

namespace myelin {
namespace {

void check_not_superseded(std::uint32_t stored, std::uint32_t wanted) {
  if (stored > wanted)
    throw RunError("another command has rebuilt its input log meanwhile: try the command again");
}

void store_roster(Files& files, RunId run, const msg::Roster& roster) {
  std::optional<Setup> setup = read_setup(files, run);
  if (!setup) return;
  if (setup->generation == roster.generation) return mend_lineage(files, *setup);
  check_not_superseded(setup->generation, roster.generation);
  roster.put_into(*setup);
  // It may count entries that the new log does not have.
  files.remove(layout::outcome(run));
  replace_setup(files, *setup, setup_file(*setup));
}

// A disk gets an outcome of its setup's generation before any of its ticks. Chunks show nothing, since the
// repair also gives those of an older generation to a disk that has a dead founding's number.
bool has_gone_on_under(Files& files, const Setup& setup) {
  if (setup.foundings.empty()) return false;
  const std::optional<Outcome> outcome = read_outcome(files, setup.id);
  return outcome && outcome->progress.entries > setup.foundings.back().entries;
}

}  // namespace

ReplicaState read_replica(Files& files, RunId run, const std::shared_ptr<const Setup>& spare) {
  try {
    const Reading own([&] { return read_setup(files, run); });
    if (!spare) own.require_known();
    const auto setup = own.present() != nullptr ? std::make_shared<const Setup>(*own.present()) : spare;
    if (setup) return StoredRun(setup, {&files}).replica(0);
    // A log is not lost while it only waits for its setup to be repaired.
    return {files.list(layout::input_log(run)).empty() ? ReplicaState::Log::kNone
                                                       : ReplicaState::Log::kSilent};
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
  try {
    holdings.furthest = furthest_ticks(files, run, disk.module_log);
  } catch (const DiskError& error) {
    spdlog::warn("{}", error.what());
    return holdings;  // it is silent, since it may have ticks that the log cannot explain
  }
  holdings.replica = read_replica(files, run, spare);
  if (!holdings.replica.has_log()) return holdings;
  try {
    if (const auto log = input_log_on(files, run)) holdings.log = encode(*log);
  } catch (const RunError& error) {
    spdlog::warn("{}", error.what());
  }
  if (holdings.log.empty()) holdings.replica = {};
  return holdings;
}

// The roster comes first, since the log's entries may name its new nodes.
void obey_founding(Files& files, RunId run, const msg::Refound& order) {
  if (const auto log = input_log_on(files, run)) {
    check_not_superseded(log->generation, order.roster.generation);
    check_keeps_commits(*log, order.roster);
    const bool adds_nothing = order.log.empty() || decode<LogCopy>(order.log).commit <= log->commit;
    if (log->generation == order.roster.generation && adds_nothing) return;
  }
  if (const auto old = read_setup(files, run); old && old->generation < order.roster.generation) {
    msg::Roster roster = order.roster;
    std::erase_if(roster.foundings,
                  [&](const Founding& one) { return one.generation == roster.generation && !one.lossy; });
    set_aside_what_was_given_up(files, *old, roster);
  }
  store_roster(files, run, order.roster);
  if (order.log.empty()) return;
  auto log = decode<LogCopy>(order.log);
  if (!log.setup_file.empty() && !read_setup(files, run))
    replace_lost_setup(files, read_setup_file(log.setup_file), log.setup_file);
  seed_log(files, layout::input_log(run), run, std::move(log));
}

void enter_generation(Files& files, RunId run, const msg::Roster& roster) {
  const auto log = input_log_on(files, run);
  if (log) check_not_superseded(log->generation, roster.generation);
  if (const auto old = read_setup(files, run); old && old->generation < roster.generation)
    set_aside_what_was_given_up(files, *old, roster);
  store_roster(files, run, roster);
  if (log && log->generation < roster.generation) set_log_aside(files, layout::input_log(run));
}

void extend_roster(Files& files, RunId run, const msg::Roster& roster) {
  std::optional<Setup> setup = read_setup(files, run);
  if (!setup || setup->generation != roster.generation || setup->nodes.size() >= roster.nodes.size()) return;
  setup->nodes = roster.nodes;
  files.replace(layout::setup(run), setup_file(*setup));
}

bool is_half_founded(Files& files, RunId run, std::uint32_t generation) {
  const ReplicaState log = read_replica(files, run);
  if (!log.has_log() || std::max(log.generation, log.founded) <= generation) return false;
  if (log.generation > generation && !log.is_first_seed()) return false;
  // The repair too leaves a later setup beside an older log, on a disk that missed a complete founding.
  const std::optional<Setup> own = read_setup(files, run);
  return !own || own->generation <= generation || !has_gone_on_under(files, *own);
}

// The log goes last, since it is what shows that there is something to undo.
void undo_half_founding(Files& files, const Setup& setup) {
  if (!is_half_founded(files, setup.id, setup.generation)) return;
  if (auto old = read_setup(files, setup.id)) {
    std::erase_if(old->foundings, [&](const Founding& one) { return one.generation > setup.generation; });
    old->generation = old->foundings.empty() ? 0 : old->foundings.back().generation;
    set_aside_what_was_given_up(files, *old, msg::Roster::of(setup));
  }
  files.remove(layout::outcome(setup.id));
  replace_setup(files, setup, setup_file(setup));
  if (has_other_generation(files, setup)) set_log_aside(files, layout::input_log(setup.id));
}

bool has_other_generation(Files& files, const Setup& setup) {
  try {
    const auto log = input_log_on(files, setup.id);
    return log && log->generation != setup.generation;
  } catch (const DiskError&) {
    return true;
  }
}

void dismiss(Files& files, RunId run, const msg::Dismiss& order) {
  if (order.roster) enter_generation(files, run, *order.roster);
  if (!files.list(layout::run_folder(run)).empty()) {
    std::optional<Outcome> stored = if_readable([&] { return read_outcome(files, run); });
    write_outcome(files, run,
                  {order.progress, order.placement, order.members,
                   stored ? std::move(stored->confirmed) : decltype(Outcome::confirmed)()});
  }
  if (read_current_run(files) == run) write_current_run(files, 0);
}

}  // namespace myelin
