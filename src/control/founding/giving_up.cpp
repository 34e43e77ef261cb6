#include "control/founding/giving_up.h"

#include <spdlog/spdlog.h>

#include "base/text.h"
#include "control/founding/generation_files.h"
#include "control/founding/horizon.h"
#include "control/founding/lineage.h"
#include "control/founding/rivals.h"
#include "store/cut_tails.h"
#include "store/kept_tails.h"
#include "store/layout.h"
#include "store/module_files.h"
#include "store/run_on_disk.h"

namespace myelin {
namespace {

void set_aside(Files& files, const std::string& path, const auto& generation) {
  files.rename(path, fmt::format("{}{}{}", path, kGivenUpInfix, generation));
}

std::string undone_marks(RunId run) { return layout::run_folder(run) + "/undone"; }

std::string undone_mark(RunId run, std::uint32_t generation) {
  return fmt::format("{}/{}", undone_marks(run), generation);
}

bool has_passed_the_horizon(Files& files, const Setup& setup, std::span<const Tick> sealed) {
  if (sealed.empty()) return false;
  const Horizon horizon(setup.model, Feeds(setup.model, Wiring(setup.model)), sealed);
  const auto passed = [&](const auto& furthest) {
    return furthest.first < setup.model.part_count() && horizon.passed(furthest.first, furthest.second);
  };
  return std::ranges::any_of(furthest_ticks(files, setup.id, recover_log(files, setup, kMaxTick)), passed);
}

// The lineage knows more than a setup that was mended from a stale node. But up to 0.3.0 it was written
// first, so it may also name a founding that died before the disk took it. Nothing else then knows of that
// one.
std::vector<Founding> foundings_taken(Files& files, const Setup& old, const msg::Roster& roster) {
  std::vector<Founding> own = old.foundings;
  std::erase_if(own, [&](const Founding& one) { return one.generation > old.generation; });
  const auto lineage = read_lineage(files, old.id);
  if (lineage.present() == nullptr) return own;
  const std::uint32_t last = lineage.present()->back().generation;
  if (last <= old.generation) return own;
  if (std::ranges::count(roster.foundings, last, &Founding::generation) > 0) return *lineage.present();
  const auto log = input_log_on(files, old.id);
  return log && log->generation == last && log->commit == log->position.end ? *lineage.present() : own;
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
  // These may be of a history that was given up, so `reclaim` must not take them for the present one's.
  for (const std::string& path : files_past(files, setup, setup.foundings.front()))
    set_aside(files, path, "unknown");
  for (const std::string& path : files_past(files, setup, {.entries = 0, .saved = first}))
    set_aside(files, path, setup.generation);
  cut_module_log(files, setup, first);
  files.remove(layout::outcome(setup.id));
}

bool has_ticks(Files& files, RunId run) {
  return !list_chunks(files, run).empty() || !files.list(layout::module_log(run)).empty();
}

}  // namespace

std::optional<LogCopy> input_log_on(Files& files, RunId run) {
  return read_log_copy(files, layout::input_log(run), run);
}

std::map<ModuleId, Tick> furthest_ticks(Files& files, RunId run, const RecoveredLog& log) {
  std::map<ModuleId, Tick> furthest;
  const auto note = [&](ModuleId module, Tick end) { furthest[module] = std::max(furthest[module], end); };
  for (const auto& [module, tail] : log.tails) note(module, tail.reach());
  for (const auto& [module, blocks] : log.places) {
    if (!blocks.empty()) note(module, blocks.rbegin()->first + 1);
  }
  for (const auto& [stream, starts] : list_chunks(files, run)) {
    if (stream != kLogStream) note(stream, starts.back() + kChunkPositions);
  }
  return furthest;
}

void set_aside_what_was_given_up(Files& files, const Setup& old, const msg::Roster& roster) {
  std::vector<Founding> own = foundings_taken(files, old, roster);
  std::erase_if(own, [&](const Founding& one) { return one.generation > roster.generation; });
  const Founding kept = shared_history(own, roster.foundings);
  const std::vector<std::string> paths = files_past(files, old, kept);
  const ReplicaState known = read_replica(files, old.id, std::make_shared<const Setup>(old));
  if (has_rival_history(known, roster.foundings)) {
    throw RunError(
        fmt::format("this node keeps ticks {} to {}, which were saved in another history of the run",
                    kept.saved, known.saved - 1));
  }
  const bool went_on =
      !paths.empty() || known.saved > kept.saved || has_passed_the_horizon(files, old, kept.sealed);
  const auto is_undone = [&](const Founding& one) { return was_undone(files, old.id, one.generation); };
  if (went_on && std::ranges::any_of(roster.foundings, is_undone))
    throw RunError("another node has a `stop` or `resume` that `reclaim --undo` has taken back on this one");
  if (went_on) read_lineage(files, old.id).require_known();
  if (went_on || known.entries > kept.entries)
    files.replace(fmt::format("{}/{}", layout::given_up(old.id), kept.saved), {});
  if (went_on || kept.lossy) cut_module_log(files, old, kept.saved);
  if (!went_on) return;
  for (const std::string& path : paths) set_aside(files, path, old.generation);
  spdlog::warn("run {} went on from tick {} without this node, which has set its own later ticks aside",
               layout::run_folder(old.id), kept.saved);
}

void check_keeps_commits(const LogCopy& own, const msg::Roster& roster) {
  const std::size_t count = roster.foundings.size();
  if (count == 0 || own.generation != (count > 1 ? roster.foundings[count - 2].generation : 0)) return;
  if (const Founding& founding = roster.foundings.back(); !founding.lossy && own.commit > founding.entries)
    throw RunError("the run has gone on since this command looked at it: try the command again");
}

ReplicaState require_replica(Files& files, RunId run) {
  ReplicaState known = read_replica(files, run);
  if (known.silent())
    throw DiskError("cannot tell how far this disk has saved the run, since its files cannot be read");
  return known;
}

bool was_undone(Files& files, RunId run, std::uint32_t generation) {
  return files.exists(undone_mark(run, generation));
}

std::vector<std::uint32_t> undone_generations(Files& files, RunId run) {
  std::vector<std::uint32_t> generations;
  for (const std::string& name : files.list(undone_marks(run))) {
    if (const auto generation = parse_number<std::uint32_t>(name)) generations.push_back(*generation);
  }
  return generations;
}

Tick computed_since(Files& files, const Setup& own, const Founding& founding) {
  Tick end = founding.saved;
  // Otherwise the module log was not cut, and its later ticks may be older than the founding.
  if (!founding.lossy && !files.exists(fmt::format("{}/{}", layout::given_up(own.id), founding.saved)))
    return end;
  const RecoveredLog log = recover_log(files, own, kMaxTick);
  if (!log.unread.empty()) throw DiskError(log.unread.begin()->second);
  for (const auto& [module, tail] : log.tails) {
    if (tail.reach() > computed_end(own.options, founding.saved)) end = std::max(end, tail.reach());
  }
  return end;
}

void set_aside_all_since(Files& files, const Setup& own, std::span<const Founding> undone) {
  const Founding& founding = undone.front();
  const ReplicaState known = require_replica(files, own.id);
  const bool went_on = (known.generation == own.generation && known.saved > founding.saved) ||
                       computed_since(files, own, founding) > founding.saved;
  for (const Founding& one : undone) files.replace(undone_mark(own.id, one.generation), {});
  for (const std::string& path : files_past(files, own, founding)) set_aside(files, path, own.generation);
  if (went_on) {
    for (const std::string& name : files.list(layout::module_log(own.id))) {
      if (is_segment_name(name))
        files.rename(layout::module_log(own.id) + '/' + name, layout::module_log(own.id) + "/undone-" + name);
    }
    set_kept_pages_aside(files, own, founding.saved);
  }
  set_log_aside(files, layout::input_log(own.id));
  files.remove(layout::outcome(own.id));
}

void replace_lost_setup(Files& files, const Setup& setup, ByteView its_file) {
  const Reading own([&] { return read_setup(files, setup.id); });
  if (own.present() != nullptr) throw DiskError(layout::setup(setup.id) + " could not be read a moment ago");
  const auto lineage = read_lineage(files, setup.id);
  if (const std::vector<Founding>* seen = lineage.present()) {
    Setup old = setup;
    old.foundings = *seen;
    old.generation = seen->back().generation;
    if (old.generation > setup.generation) {
      // The setup is a stale node's, and the lineage goes on showing what the disk has.
      own.require_known();
      return files.replace(layout::setup(setup.id), its_file);
    }
    if (old.generation < setup.generation) {
      set_aside_what_was_given_up(files, old, msg::Roster::of(setup));
      files.remove(layout::outcome(setup.id));
    }
  } else if (const Reading log([&] { return input_log_on(files, setup.id); });
             log.present() == nullptr || log.present()->generation != setup.generation) {
    // A disk gets a generation's log only after it has set aside what that generation gave up.
    lineage.require_known();
    if (setup.generation != 0 && !setup.foundings.empty()) {
      if (has_ticks(files, setup.id)) {
        own.require_known();
        log.require_known();
      }
      set_all_ticks_aside(files, setup);
    }
  }
  replace_setup(files, setup, its_file);
}

}  // namespace myelin
