// A run's folder in its archive, as a command makes, opens and removes it.
#pragma once

#include "client/folder/run_folder.h"
#include "store/archive_folder.h"

namespace myelin {

// A folder keeps it when it is renamed or mounted again. A copy has another, and so has a bare mount point.
// Throws DiskError.
std::string inode_of(const std::filesystem::path& folder);

// Nodes never make it, so they take an empty mount point, or a path that is not shared, for an archive that
// is away. Throws DiskError.
void make_archive(const Setup& setup);

// Its calls throw HungDisk if it hangs. Throws DiskError if it is away.
ArchiveFolder open_archive(const ArchivePlace& place);

// For a run that is deleted. Gives a line for the user if the folder stays.
std::string remove_archive(const ArchivePlace& place);

// A local run's folder can be copied, and the copies share its archive. So the archive notes each folder that
// has started or resumed the run. Throws DiskError.
void note_user_of_archive(const ArchivePlace& place, const std::filesystem::path& run_folder);

// The same for a resume, which may go on while the archive is away.
void adopt_archive(const RunFolder& folder);

// For a local run's folder that is deleted: the archive goes only with the last folder that it has noted.
// Gives a line for the user if it stays.
std::string leave_archive(const ArchivePlace& place, const std::filesystem::path& run_folder);

// For a resume. If the storage is there without the run's folder, that is made again, and its ticks then
// count as lost. Gives a line for the user if the archive is away.
std::string renew_lost_archive(const RunFolder& folder);

}  // namespace myelin
