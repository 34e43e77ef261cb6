#pragma once

#include <filesystem>
#include <functional>

#include "base/types.h"

namespace myelin {

// Drives the rover in a run until that ends or `interrupted`, which several threads call, is true. Either way
// it writes its figures. Throws InputError for a run that a rover cannot drive, and RunError once no node has
// answered for a minute.
void drive_rover(const std::filesystem::path& run, const std::function<bool()>& interrupted);

// For a run that has been stopped: drops the path's rows for ticks that it will do again. A paced rover
// drives on through an outage. Does nothing if that cannot be done now, since the next rover does it too.
void drop_undone_path(const std::filesystem::path& run, Tick saved);

}  // namespace myelin
