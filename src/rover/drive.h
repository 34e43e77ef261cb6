#pragma once

#include <filesystem>
#include <functional>

namespace myelin {

// Drives the rover in a run until that ends or `interrupted`, which several threads call, is true. Either way
// it writes its figures. Throws InputError for a run that a rover cannot drive, and RunError once no node has
// answered for a minute.
void drive_rover(const std::filesystem::path& run, const std::function<bool()>& interrupted);

}  // namespace myelin
