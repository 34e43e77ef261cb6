#include "archive/archived_units.h"

#include "archive/repair_units.h"
#include "store/file_numbers.h"
#include "store/layout.h"

namespace myelin::archive {
namespace {

using Kind = RepairUnit::Kind;

// The copy comes from the storage, and not from this machine's cache.
std::optional<CheckedFile> read_back(Files& files, const std::string& path, RunId run,
                                     const RepairUnit& unit) {
  if (!files.exists(path)) return std::nullopt;
  files.sync(path);
  files.evict(path);
  return check_unit(files, path, run, unit);
}

// Nothing of it is left if that fails.
void copy_checked(Files& from, Files& to, TemporaryFile& copy, RunId run, const RepairUnit& unit,
                  const CheckedFile& original) {
  constexpr std::size_t kPartBytes = 1 << 20;
  const std::string path = path_of(run, unit);
  try {
    for (Bytes part; !(part = from.read_part(path, copy.size(), kPartBytes)).empty();) copy.append(to, part);
    const auto back = read_back(to, copy.path(), run, unit);
    if (!back || back->digest != original.digest)
      throw DiskError("the copy of " + path + " reads back wrong");
  } catch (const RunError&) {
    copy.discard(to);
    throw;
  }
}

std::vector<RepairUnit> units_in(Files& history, RunId run, ModuleId module) {
  std::vector<RepairUnit> units;
  const std::string record = layout::record(run, module) + '/';
  for (const auto& [group, name] : numbered_in(history, record)) {
    for (const auto& [number, chunk] : numbered_in(history, record + name))
      units.push_back({Kind::kChunk, module, number * kChunkTicks});
  }
  for (const auto& [number, name] :
       numbered_in(history, fmt::format("{}/{}", layout::snapshots(run), module)))
    units.push_back({Kind::kSnapshot, module, number});
  return units;
}

}  // namespace

Files& files_of(ArchiveFolder& archive, const RepairUnit& unit) {
  return unit.kind == Kind::kChunk ? archive.of_chunk(unit.position) : archive.of_snapshot(unit.position);
}

Archived list_archived(ArchiveFolder& archive, const std::vector<ModuleId>& modules,
                       const IsSuspect& suspect) {
  const RunId run = archive.place().run;
  Archived found;
  for (const ModuleId module : modules) {
    Holding& holding = found.holdings.emplace_back(Holding{.stream = module});
    for (const std::unique_ptr<Files>& history : archive.histories()) {
      for (const RepairUnit& unit : units_in(*history, run, module)) {
        if (&files_of(archive, unit) != history.get()) continue;
        if (suspect(unit) && !has_intact(*history, run, unit)) {
          found.damaged.push_back(unit);
        } else if (unit.kind == Kind::kChunk) {
          holding.add_chunk(unit.position);
        } else {
          holding.snapshots.push_back(unit.position);
        }
      }
    }
  }
  return found;
}

std::optional<Digest> secure_in_archive(Files& own, ArchiveFolder& archive, const RepairUnit& unit,
                                        std::uint64_t number, const std::function<void()>& before_naming) {
  const RunId run = archive.place().run;
  const std::string path = path_of(run, unit);
  Files& there = files_of(archive, unit);
  const std::optional<CheckedFile> original = check_unit(own, path, run, unit);
  // Another node may have died between naming it and syncing the name, so this syncs too.
  if (const std::optional<CheckedFile> archived = read_back(there, path, run, unit)) {
    // Two holders' snapshots may begin with different checkpoints.
    if (original && unit.kind == Kind::kChunk && original->digest != archived->digest)
      throw DiskError(
          fmt::format("{} has another {}: a copy of the run has gone on", archive.place().folder, path));
    return archived->digest;
  }
  if (!original) return std::nullopt;
  TemporaryFile copy(path, number);
  copy_checked(own, there, copy, run, unit, *original);
  try {
    before_naming();
  } catch (const RunError&) {
    copy.discard(there);
    throw;
  }
  copy.put_in_place(there, path);
  return original->digest;
}

std::shared_ptr<TemporaryFile> copy_from_archive(ArchiveFolder& archive, Files& own, const RepairUnit& unit) {
  const RunId run = archive.place().run;
  const std::string path = path_of(run, unit);
  const std::optional<CheckedFile> original = check_unit(files_of(archive, unit), path, run, unit);
  if (!original) throw DiskError(fmt::format("{} has no good {}", archive.place().folder, path));
  auto copy = std::make_shared<TemporaryFile>(path);
  copy_checked(files_of(archive, unit), own, *copy, run, unit, *original);
  return copy;
}

}  // namespace myelin::archive
