#pragma once

#include "client/folder/run_folder.h"

namespace myelin {

// The files that a run of this kind makes in its folder. All else there is the user's.
class OwnFiles {
 public:
  OwnFiles(const Setup& setup, const RunManifest& manifest);

  // Throws InputError if a file has one of their names.
  void check_absent_from(const std::filesystem::path& folder) const;
  // Also removes the folders in it that are then empty. Until the manifest has gone, it can be done again.
  // Gives a line for a node's folder on a bad disk, and for each link to a folder, which it does not follow:
  // what that leads to may be another copy's record.
  std::vector<std::string> remove_from(const std::filesystem::path& folder) const;

 private:
  RunId run_;
  bool local_;
  std::vector<std::string> nodes_;  // that run in the folder
  std::vector<std::string> logs_;
  std::vector<std::string> names_;  // at the top, in the order of their removal
};

// Removed files may linger for a moment after they were closed. Gives a line for each that stays longer.
std::vector<std::string> await_closing(const std::filesystem::path& folder);

}  // namespace myelin
