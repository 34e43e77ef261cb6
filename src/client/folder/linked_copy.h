// A hard-linked copy of a local run has the original's locks, ports and key. While the original is in
// progress, its nodes would pass for the copy's.
#pragma once

#include "client/folder/run_folder.h"

namespace myelin {

// Throws InputError if the folder's lock is held by way of another folder.
void check_own_lock(const std::filesystem::path& folder);
// The same for all that makes a client call a run's nodes.
void check_own_nodes(const RunFolder& folder);

}  // namespace myelin
