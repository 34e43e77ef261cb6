#include "client/folder/archive_files.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include "base/printable.h"
#include "client/folder/node_data.h"
#include "platform/posix/posix_files.h"
#include "store/layout.h"

namespace myelin {
namespace {

constexpr const char* kArchiveUsers = "folders";

std::string mark_in_archive(const std::filesystem::path& run_folder) {
  return fmt::format("{}/{}", kArchiveUsers, inode_of(run_folder));
}

std::string archive_stays(const ArchivePlace& place, std::string_view reason) {
  return fmt::format("the archive {} stays, for you to remove: {}", place.folder, reason);
}

}  // namespace

std::string inode_of(const std::filesystem::path& folder) {
  struct stat status{};
  if (stat(folder.c_str(), &status) != 0) throw DiskError("cannot read " + folder.string());
  return std::to_string(status.st_ino);
}

void make_archive(const Setup& setup) {
  if (const ArchivePlace place = ArchivePlace::of(setup)) make_durable_folder(place.folder);
}

ArchiveFolder open_archive(const ArchivePlace& place) { return {place, open_watched_folder(place.folder)}; }

std::string remove_archive(const ArchivePlace& place) {
  if (!place) return {};
  const std::filesystem::path folder(place.folder);
  try {
    // It may have been named by a node, or by a run's folder from elsewhere.
    if (folder.filename() != "myelin-" + layout::run_folder(place.run))
      throw DiskError("it is not this run's");
    open_archive(place);
    const std::unique_ptr<Files> parent = open_watched_folder(folder.parent_path());
    parent->remove_folder(folder.filename());
    if (parent->exists(folder.filename())) throw DiskError("a program still uses it");
    return {};
  } catch (const DiskError& error) {
    return archive_stays(place, error.what());
  }
}

void note_user_of_archive(const ArchivePlace& place, const std::filesystem::path& run_folder) {
  if (place) open_watched_folder(place.folder)->replace(mark_in_archive(run_folder), {});
}

void adopt_archive(const RunFolder& folder) {
  try {
    note_user_of_archive(ArchivePlace::of(*folder.setup()), folder.path());
  } catch (const DiskError& error) {
    fmt::print(stderr, "the archive could not note this folder, so delete no other copy of it: {}\n",
               printable(error.what()));
  }
}

std::string leave_archive(const ArchivePlace& place, const std::filesystem::path& run_folder) {
  if (!place) return {};
  try {
    const std::unique_ptr<Files> files = open_watched_folder(place.folder);
    const std::string mark = mark_in_archive(run_folder);
    if (files->exists(mark)) {
      if (files->list(kArchiveUsers).size() == 1) return remove_archive(place);
      files->remove(mark);
    }
    return archive_stays(place, "another copy of the run's folder may need it");
  } catch (const DiskError& error) {
    return archive_stays(place, error.what());
  }
}

std::string renew_lost_archive(const RunFolder& folder) {
  const ArchivePlace place = ArchivePlace::of(*folder.setup());
  if (!place) return {};
  try {
    const std::filesystem::path path(place.folder);
    if (open_watched_folder(path.parent_path())->exists(path.filename())) return {};
    const auto known = folder.manifest().options.find(kArchiveInodeOption);
    if (known == folder.manifest().options.end() || known->second != inode_of(path.parent_path()))
      throw DiskError("it is not there");
    make_archive(*folder.setup());
    if (folder.manifest().local) note_user_of_archive(place, folder.path());
    fmt::print(stderr, "the archive {} has been removed, so what only it had is recomputed\n",
               printable(place.folder));
    return {};
  } catch (const DiskError& error) {
    return fmt::format(
        "the archive {} cannot be read: {}. Mount it. Only if it is lost for good, make that folder again, "
        "and "
        "`myelin resume` recomputes its ticks",
        place.folder, error.what());
  }
}

}  // namespace myelin
