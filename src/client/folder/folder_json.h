#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

namespace myelin {

// One of the JSON files of a run's folder, which may come from anyone. Throws RunError for one that cannot be
// read or that no run can have written, and the library's exception for other text that is not JSON.
nlohmann::ordered_json read_folder_json(const std::filesystem::path& file);

}  // namespace myelin
