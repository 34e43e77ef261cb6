// A run's folder in its archive, as a command makes, opens and removes it.
#pragma once

#include "client/folder/run_folder.h"
#include "store/archive_folder.h"

namespace myelin {

// Nodes never make it, so they take an empty mount point, or a path that is not shared, for an archive that
// is away. Throws DiskError.
void make_archive(const Setup& setup);

// Its calls throw HungDisk if it hangs. Throws DiskError if it is away.
ArchiveFolder open_archive(const ArchivePlace& place);

// For a run that is deleted. Gives a line for the user if the folder stays.
std::string remove_archive(const ArchivePlace& place);

// Copies of a local run's folder share one archive, and only one of them can go on. Throws InputError if
// another has.
void check_archive_is_own(const Setup& setup, Tick saved);

}  // namespace myelin
