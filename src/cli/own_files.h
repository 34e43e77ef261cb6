#pragma once

#include "client/run_folder.h"

namespace myelin {

// Removes from the folder only the files that this kind of run makes, and the folders that are then empty.
// Until the manifest has gone, it can be done again. Gives the links to folders, which it does not follow:
// what they lead to may be another copy's record.
std::vector<std::filesystem::path> remove_own_files(const RunFolder& folder);

}  // namespace myelin
