// A run's chunks and snapshots in the user's archive. All calls block, and throw DiskError.
#pragma once

#include "archive/inventory.h"
#include "platform/temporary_file.h"
#include "protocol/inspection.h"
#include "store/archive_folder.h"

namespace myelin::archive {

Files& files_of(ArchiveFolder& archive, const RepairUnit& unit);

// Lists what it has of those modules, and reads the units that are `suspect`.
using IsSuspect = std::function<bool(const RepairUnit&)>;
Archived list_archived(ArchiveFolder& archive, const std::vector<ModuleId>& modules,
                       const IsSuspect& suspect);

// Copies a good file to the archive, unless that has one. Gives the digest of the archive's, which has then
// been synced, read back and checked, or nothing if neither has a good one. A chunk that differs from this
// disk's is an error. `before_naming` may throw, to call the copy off. No other writer may have its `number`.
std::optional<Digest> secure_in_archive(Files& own, ArchiveFolder& archive, const RepairUnit& unit,
                                        std::uint64_t number, const std::function<void()>& before_naming);

// The other way, into a file that has been checked, and is yet to be put in place.
std::shared_ptr<TemporaryFile> copy_from_archive(ArchiveFolder& archive, Files& own, const RepairUnit& unit);

}  // namespace myelin::archive
