#include "archive/repair_units.h"

#include "consensus/kept_log.h"
#include "control/founding/generation_files.h"
#include "control/founding/giving_up.h"
#include "control/founding/lineage.h"
#include "control/stored_run.h"
#include "store/ancestors.h"
#include "store/chunks.h"
#include "store/kept_tails.h"
#include "store/layout.h"
#include "store/module_files.h"
#include "store/node_files.h"
#include "store/snapshots.h"

namespace myelin::archive {
namespace {

using Kind = RepairUnit::Kind;

bool is_intact(Files& files, ByteView file, RunId run, const RepairUnit& unit) {
  return unit.kind == Kind::kChunk ? is_whole_chunk(files, file, run, unit.stream, unit.position)
                                   : is_module_file(file, run, unit.file());
}

std::optional<Bytes> read_intact(Files& files, RunId run, const RepairUnit& unit) {
  Bytes file = files.read_if_there(path_of(run, unit));
  if (!is_intact(files, file, run, unit)) return std::nullopt;
  return file;
}

std::optional<Payload> payload_of(std::optional<Bytes> file) {
  return file && !file->empty() ? std::optional(Payload::of(std::move(*file))) : std::nullopt;
}

std::optional<Payload> pack_immutable(Files& files, RunId run, const RepairUnit& unit, std::size_t room) {
  const std::string path = path_of(run, unit);
  if (unit.scraps) {
    // An empty file would pass for one that has not come, and keep the other copy from being dropped.
    Bytes file = files.read(path);
    return Payload::of(file.empty() ? Bytes(1) : std::move(file));
  }
  if (std::cmp_less_equal(files.size(path), room)) return payload_of(read_intact(files, run, unit));
  const auto checked = check_unit(files, path, run, unit);
  return checked ? std::optional(Payload::of_file(path, checked->bytes, checked->digest)) : std::nullopt;
}

Bytes mended(Files& files, ByteView one, ByteView other, RunId run, const RepairUnit& unit) {
  if (unit.kind == Kind::kChunk) return mend_chunk(files, one, other, run, unit.stream, unit.position);
  return unit.kind == Kind::kSnapshot ? mend_snapshot_file(one, other, run, unit.stream, unit.position)
                                      : mend_page_file(one, other, unit.file());
}

void install_scraps(Files& files, RunId run, const RepairUnit& unit, ByteView scraps) {
  const Bytes own = if_readable([&] { return files.read(path_of(run, unit)); });
  if (const Bytes file = mended(files, own, scraps, run, unit); is_intact(files, file, run, unit))
    files.replace(path_of(run, unit), file);
}

Outcome outcome_of(const StoredRun& stored) {
  Outcome outcome{stored.progress(), stored.placement(), stored.members()};
  // The progress of a run that is not over has no digests, and without one a tail counts for nothing.
  for (ModuleId module = 0; !outcome.progress.over() && module < outcome.placement.holders.size(); ++module) {
    const auto& digests = stored.digests(module);
    if (!digests.empty()) outcome.confirmed[module] = std::ranges::max(digests, {}, &SavedDigest::tick);
  }
  return outcome;
}

std::optional<Payload> pack_tails(Files& files, const Setup& setup, const StoredRun& stored,
                                  const RepairUnit& unit) {
  const RecoveredLog log = recover_log(files, setup, kMaxTick, unit.modules);
  if (log.tails.size() != unit.modules.size()) return std::nullopt;
  for (const auto& [module, tail] : log.tails) {
    const auto confirms = [&, &held = tail](const SavedDigest& saved) {
      return saved.tick >= unit.position && held.matches(saved);
    };
    if (tail.base() > unit.base || std::ranges::none_of(stored.digests(module), confirms))
      return std::nullopt;
  }
  return kept_tails_payload(files, setup.id, log);
}

void install_tails(Files& files, RunId run, const RepairUnit& unit, ByteView bytes) {
  TemporaryFile file(neighbour_of(run, unit));
  file.append(files, bytes);
  keep_tails(files, run, file, std::nullopt);
  file.discard(files);
}

void install_outcome(Files& files, RunId run, ByteView file) {
  std::optional<Outcome> outcome = read_outcome_file(file, run);
  MYELIN_WELL_FORMED(outcome.has_value());
  if (auto old = if_readable([&] { return read_outcome(files, run); })) {
    const auto age = [](const Progress& progress) { return edition(progress.entries, progress.over()); };
    if (age(old->progress) >= age(outcome->progress)) return;
    outcome->confirmed.merge(old->confirmed);
  }
  write_outcome(files, run, *outcome);
}

void install_setup(Files& files, RunId run, ByteView file) {
  const Setup setup = read_setup_file(file);
  MYELIN_WELL_FORMED(setup.id == run);
  const Reading own([&] { return read_setup(files, run); });
  const Setup* old = own.present();
  if (old == nullptr) {
    replace_lost_setup(files, setup, file);
    return mend_ancestors(files, setup);
  }
  if (old->generation >= setup.generation) return extend_roster(files, run, msg::Roster::of(setup));
  set_aside_what_was_given_up(files, *old, msg::Roster::of(setup));
  files.remove(layout::outcome(run));  // it may count entries that the new log does not have
  replace_setup(files, setup, file);
}

}  // namespace

std::string path_of(RunId run, const RepairUnit& unit) {
  return unit.kind == Kind::kChunk ? layout::chunk(run, unit.stream, unit.position)
                                   : myelin::path_of(run, unit.file());
}

std::optional<CheckedFile> check_unit(Files& files, const std::string& path, RunId run,
                                      const RepairUnit& unit) {
  return unit.kind == Kind::kChunk ? check_chunk(files, path, run, unit.stream, unit.position)
                                   : check_module_file(files, path, run, unit.file());
}

bool has_intact(Files& files, RunId run, const RepairUnit& unit) {
  files.evict(path_of(run, unit));
  return check_unit(files, path_of(run, unit), run, unit).has_value();
}

std::optional<Payload> pack(Files& files, RunId run, const RepairUnit& unit, std::size_t room) {
  if (unit.is_immutable()) return pack_immutable(files, run, unit, room);
  if (unit.kind == Kind::kInputLog)
    return payload_of(kept_log_file(files, layout::input_log(run), run, unit.position));
  if (unit.kind == Kind::kFragments) return payload_of(fragments_file(files, run, unit.stream));
  auto found = read_setup(files, run);
  if (!found) return std::nullopt;
  if (unit.kind == Kind::kSetup) return payload_of(files.read(layout::setup(run)));
  const auto setup = std::make_shared<const Setup>(std::move(*found));
  const StoredRun stored(setup, {&files});
  if (unit.kind == Kind::kTails) return pack_tails(files, *setup, stored, unit);
  return payload_of(outcome_file(run, outcome_of(stored)));
}

void install(Files& files, RunId run, const RepairUnit& unit, ByteView file) {
  switch (unit.kind) {
    case Kind::kSetup:
      return install_setup(files, run, file);
    case Kind::kOutcome:
      return install_outcome(files, run, file);
    case Kind::kInputLog:
      return keep_log(files, layout::input_log(run), run, file);
    case Kind::kTails:
      return install_tails(files, run, unit, file);
    case Kind::kFragments:
      return keep_fragments(files, run, file);
    case Kind::kChunk:
    case Kind::kList:
    case Kind::kSnapshot:
    case Kind::kPage:
    case Kind::kKeptPage:
      if (unit.scraps) return install_scraps(files, run, unit, file);
      MYELIN_WELL_FORMED(is_intact(files, file, run, unit));
      return files.replace(path_of(run, unit), file);
  }
}

void install(Files& files, RunId run, const RepairUnit& unit, TemporaryFile& file, Digest digest) {
  if (unit.kind == Kind::kTails) return keep_tails(files, run, file, digest);
  if (unit.is_immutable() && !unit.scraps) {
    if (check_unit(files, file.path(), run, unit)) file.put_in_place(files, path_of(run, unit));
  } else if (const Bytes whole = files.read(file.path()); hash(whole) == digest) {
    install(files, run, unit, whole);
  }
}

std::string neighbour_of(RunId run, const RepairUnit& unit) {
  if (unit.is_immutable()) return path_of(run, unit);
  return unit.kind == Kind::kTails ? segment_path(run, 0) : layout::setup(run);
}

std::vector<Bytes> pack_chunks(Files& files, RunId run, const std::vector<RepairUnit>& chunks,
                               std::size_t room) {
  std::vector<Bytes> contents;
  for (const RepairUnit& chunk : chunks) {
    if (chunk.kind != Kind::kChunk || std::cmp_greater(files.size(path_of(run, chunk)), room)) break;
    std::optional<Bytes> file = if_readable([&] { return read_intact(files, run, chunk); });
    if (!file) break;
    room -= std::min(room, contents.emplace_back(std::move(*file)).size());
  }
  return contents;
}

void install_chunks(Files& files, RunId run, const std::vector<RepairUnit>& chunks,
                    const std::vector<Bytes>& contents) {
  Files::Contents by_path;
  for (std::size_t index = 0; index < contents.size(); ++index) {
    MYELIN_WELL_FORMED(is_intact(files, contents[index], run, chunks.at(index)));
    by_path.emplace_back(path_of(run, chunks[index]), contents[index]);
  }
  files.replace_each(by_path);
}

void tidy(Files& files, RunId run, const Inventory& seen) {
  for (const RepairUnit& unit : seen.damaged) {
    if (if_readable([&] { return !has_intact(files, run, unit); })) files.remove(path_of(run, unit));
  }
  if (seen.module_log_damaged) {
    set_faulty_segments_aside(files, run, [&](const std::string& path) {
      return std::ranges::count(seen.unread_segments, path) == 0;
    });
    if (const auto setup = read_setup(files, run)) cut_damaged_segments(files, *setup);
  }
  if (seen.input_log_unread) set_unreadable_log_aside(files, layout::input_log(run), run);
  if (seen.input_log_damaged) cut_damaged_log(files, layout::input_log(run), run);
}

}  // namespace myelin::archive
