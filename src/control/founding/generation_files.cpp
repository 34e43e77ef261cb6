#include "control/founding/generation_files.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "consensus/log_copy.h"
#include "control/founding/horizon.h"
#include "control/founding/lineage.h"
#include "control/stored_run.h"
#include "store/cut_tails.h"
#include "store/kept_tails.h"
#include "store/layout.h"
#include "store/module_files.h"
#include "store/run_on_disk.h"

namespace myelin {
namespace {

std::optional<LogCopy> log_of(Files& files, RunId run) {
  return read_log_copy(files, layout::input_log(run), run);
}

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
  write_lineage(files, *setup);
  files.replace(layout::setup(run), setup_file(*setup));
}

void set_aside(Files& files, const std::string& path, std::uint32_t generation) {
  files.rename(path, fmt::format("{}.given-up-{}", path, generation));
}

std::map<ModuleId, Tick> furthest_ticks(Files& files, RunId run, const RecoveredLog& log) {
  std::map<ModuleId, Tick> furthest;
  const auto note = [&](ModuleId module, Tick end) { furthest[module] = std::max(furthest[module], end); };
  for (const auto& [module, tail] : log.tails) note(module, tail.reach());
  for (const auto& [module, blocks] : log.places) {
    if (!blocks.empty()) note(module, blocks.rbegin()->first + 1);
  }
  for (const auto& [stream, starts] : if_readable([&] { return list_chunks(files, run); })) {
    if (stream != kLogStream) note(stream, starts.back() + kChunkPositions);
  }
  return furthest;
}

bool has_passed_the_horizon(Files& files, const Setup& setup, std::span<const Tick> sealed) {
  if (sealed.empty()) return false;
  const Horizon horizon(setup.model, Feeds(setup.model, Wiring(setup.model)), sealed);
  const auto passed = [&](const auto& furthest) {
    return furthest.first < setup.model.part_count() && horizon.passed(furthest.first, furthest.second);
  };
  return std::ranges::any_of(furthest_ticks(files, setup.id, recover_log(files, setup, kMaxTick)), passed);
}

// Either side may have foundings that the other does not descend from. The histories part at the first.
Founding shared_history(Files& files, const Setup& old, const msg::Roster& roster) {
  // The lineage knows more than a setup that was mended from a stale node.
  std::vector<Founding> own = read_lineage(files, old.id);
  if (own.empty() || own.back().generation <= old.generation) {
    own = old.foundings;
    std::erase_if(own, [&](const Founding& one) { return one.generation > old.generation; });
  }
  std::vector<Founding> partings;
  std::ranges::set_symmetric_difference(own, roster.foundings, std::back_inserter(partings), {},
                                        &Founding::generation, &Founding::generation);
  return inherited(partings, 0, roster.generation);
}

// The repair knows them only by their ticks, and would take them for those of a later snapshot.
void set_kept_pages_aside(Files& files, const Setup& setup, Tick end) {
  constexpr auto kKept = FileId::Kind::kKeptPage;
  for (ModuleId module = 0; !setup.options.snapshots.empty() && module < setup.model.part_count(); ++module) {
    for (const Tick page : list_pages(files, setup.id, kKept, module)) {
      const std::string path = path_of(setup.id, {kKept, module, page});
      if (page > computed_end(setup.options, end)) set_aside(files, path, setup.generation);
    }
  }
}

void cut_module_log(Files& files, const Setup& setup, Tick end) {
  const RecoveredLog log =
      recover_log(files, setup, std::nullopt, {}, [](const RecordKey& /*key*/) { return Load::kSpilled; });
  if (!log.unread.empty()) throw DiskError(log.unread.begin()->second);
  const auto tails = cut_tails(files, setup, log, end);
  if (!tails) return;
  const std::string folder = layout::module_log(setup.id);
  const std::string path = segment_path(setup.id, log.next_segment);
  set_kept_pages_aside(files, setup, end);
  copy_log_aside(files, folder);
  write_tails(files, path, setup.id, *tails);
  remove_all_but(files, folder, path);
  replace_with_copy(files, path, path);  // a power cut could undo the removals
}

// The chunks and snapshots that go beyond what is kept.
std::vector<std::string> files_past(Files& files, const Setup& setup, const Founding& kept) {
  std::vector<std::string> paths;
  for (const auto& [stream, starts] : list_chunks(files, setup.id)) {
    for (const std::int64_t start : starts) {
      if (start + kChunkPositions > (stream == kLogStream ? kept.entries : kept.saved))
        paths.push_back(layout::chunk(setup.id, stream, start));
    }
  }
  for (std::uint32_t number = 0; number < setup.options.snapshots.size(); ++number) {
    if (setup.options.snapshots[number] <= kept.saved) continue;
    for (ModuleId module = 0; module < setup.model.part_count(); ++module) {
      if (const std::string path = layout::snapshot(setup.id, module, number); files.exists(path))
        paths.push_back(path);
    }
  }
  return paths;
}

void set_all_ticks_aside(Files& files, const Setup& setup) {
  const Tick first = setup.options.first_tick;
  for (const std::string& path : files_past(files, setup, {.entries = 0, .saved = first}))
    set_aside(files, path, setup.generation);
  cut_module_log(files, setup, first);
  files.remove(layout::outcome(setup.id));
}

}  // namespace

ReplicaState read_replica(Files& files, RunId run, const std::shared_ptr<const Setup>& spare) {
  try {
    auto own = read_setup(files, run);
    const auto setup = own ? std::make_shared<const Setup>(std::move(*own)) : spare;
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
  holdings.furthest = furthest_ticks(files, run, disk.module_log);
  holdings.replica = read_replica(files, run, spare);
  if (!holdings.replica.has_log()) return holdings;
  try {
    if (const auto log = log_of(files, run)) holdings.log = encode(*log);
  } catch (const RunError& error) {
    spdlog::warn("{}", error.what());
  }
  if (holdings.log.empty()) holdings.replica = {};
  return holdings;
}

// The roster comes first, since the log's entries may name its new nodes.
void obey_founding(Files& files, RunId run, const msg::Refound& order) {
  if (const auto log = log_of(files, run)) {
    check_not_superseded(log->generation, order.roster.generation);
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
  if (!log.setup_file.empty() && !read_setup(files, run)) {
    presume_foundings_missed(files, read_setup_file(log.setup_file));
    files.replace(layout::setup(run), log.setup_file);
  }
  seed_log(files, layout::input_log(run), run, std::move(log));
}

void set_aside_what_was_given_up(Files& files, const Setup& old, const msg::Roster& roster) {
  const Founding kept = shared_history(files, old, roster);
  const std::vector<std::string> paths = files_past(files, old, kept);
  const ReplicaState known = read_replica(files, old.id, std::make_shared<const Setup>(old));
  const bool went_on =
      !paths.empty() || known.saved > kept.saved || has_passed_the_horizon(files, old, kept.sealed);
  if (went_on || known.entries > kept.entries)
    files.replace(fmt::format("{}/{}", layout::given_up(old.id), kept.saved), {});
  if (went_on || kept.lossy) cut_module_log(files, old, kept.saved);
  if (!went_on) return;
  for (const std::string& path : paths) set_aside(files, path, old.generation);
  spdlog::warn("run {} went on from tick {} without this node, which has set its own later ticks aside",
               layout::run_folder(old.id), kept.saved);
}

void presume_foundings_missed(Files& files, const Setup& setup) {
  if (setup.generation == 0 || setup.foundings.empty()) return;
  Setup old = setup;
  old.foundings = read_lineage(files, setup.id);
  if (old.foundings.empty()) {
    // A disk gets a generation's log only after it has set aside what that generation gave up.
    const auto log = if_readable([&] { return log_of(files, setup.id); });
    if (!log || log->generation != setup.generation) set_all_ticks_aside(files, setup);
  } else {
    old.generation = old.foundings.back().generation;
  }
  if (old.generation < setup.generation) {
    set_aside_what_was_given_up(files, old, msg::Roster::of(setup));
    files.remove(layout::outcome(setup.id));
  }
  if (old.generation <= setup.generation) write_lineage(files, setup);
}

void enter_generation(Files& files, RunId run, const msg::Roster& roster) {
  const auto log = log_of(files, run);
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
  return log.generation <= generation || log.is_first_seed();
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
  write_lineage(files, setup);
  files.replace(layout::setup(setup.id), setup_file(setup));
  if (has_other_generation(files, setup)) set_log_aside(files, layout::input_log(setup.id));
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
    std::optional<Outcome> stored = if_readable([&] { return read_outcome(files, run); });
    write_outcome(files, run,
                  {order.progress, order.placement, order.members,
                   stored ? std::move(stored->confirmed) : decltype(Outcome::confirmed)()});
  }
  if (read_current_run(files) == run) write_current_run(files, 0);
}

}  // namespace myelin
