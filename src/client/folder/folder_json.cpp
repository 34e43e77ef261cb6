#include "client/folder/folder_json.h"

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "platform/posix/posix_files.h"

namespace myelin {

nlohmann::ordered_json read_folder_json(const std::filesystem::path& file) {
  constexpr int kDeepest = 32;
  if (std::error_code unreadable; is_other(file, unreadable))
    throw RunError(file.string() + " is a pipe, socket or device");
  // The library copies, compares and prints a value by recursion.
  const auto check_depth = [&](int depth, auto /*event*/, auto& /*value*/) {
    if (depth > kDeepest) throw RunError(file.string() + " is damaged: it is nested too deeply");
    return true;
  };
  return nlohmann::ordered_json::parse(open_files(file.parent_path())->read(file.filename()), check_depth);
}

}  // namespace myelin
