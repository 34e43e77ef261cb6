// Beside giving_up.h, the only code by which a disk parts with confirmed data of a run that is not deleted.
// It takes the user's word, which is in the run's setup.
#pragma once

#include "platform/files.h"
#include "protocol/setup.h"

namespace myelin {

// Changes with the disk's setup, and so with the history that its files are of. Throws DiskError.
Digest setup_stamp(Files& files, RunId run);

// Removes a module's chunk or snapshot. The caller has found that the setup with that stamp names an archive,
// has synced, read back and checked the file there, and knows of a node that keeps it too unless the archive
// is replicated. Throws RunError, and removes nothing, if the disk has had another setup since.
void let_go_of_archived(Files& files, RunId run, Digest stamp, const std::string& path);

// Removes the modules' chunks that `--keep` does not ask for once so many ticks are saved, which is none
// without that option. The samples and the snapshots stay, and they determine those chunks. Throws DiskError.
void let_go_of_old_chunks(Files& files, const Setup& setup, Tick saved);

}  // namespace myelin
