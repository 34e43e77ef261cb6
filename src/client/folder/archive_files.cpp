#include "client/folder/archive_files.h"

#include <fmt/core.h>

#include "client/folder/node_data.h"
#include "platform/posix/posix_files.h"
#include "store/layout.h"

namespace myelin {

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
    return fmt::format("the archive {} stays, for you to remove: {}", place.folder, error.what());
  }
}

void check_archive_is_own(const Setup& setup, Tick saved) {
  const ArchivePlace place = ArchivePlace::of(setup);
  const auto has_later_chunk = [&] {
    ArchiveFolder archive = open_archive(place);
    for (ModuleId module = 0; module < setup.model.part_count(); ++module) {
      if (archive.of_chunk(saved).exists(layout::chunk(setup.id, module, saved))) return true;
    }
    return false;
  };
  if (!place || !if_readable(has_later_chunk)) return;
  throw InputError(
      fmt::format("the archive {} has ticks past this folder's {}, so another copy of the run has gone on. "
                  "Resume that one, or fork this one",
                  place.folder, saved));
}

}  // namespace myelin
