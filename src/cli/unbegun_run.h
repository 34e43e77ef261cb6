#pragma once

#include <filesystem>

namespace myelin {

// Takes away the run in that folder if its command died before it began, and its nodes bear that out.
// False if it stays.
bool remove_if_unbegun(const std::filesystem::path& folder);

}  // namespace myelin
