#pragma once

#include "client/folder/run_folder.h"

namespace myelin {

// Gives a fork the path that its parent's rover drove before the fork's tick, if there is one. A rover in the
// fork goes on from its end. A replay gets the whole path. Throws RunError.
void inherit_drive(const RunFolder& parent, const Setup& fork, const std::filesystem::path& folder);

}  // namespace myelin
