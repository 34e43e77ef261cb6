#pragma once

#include <filesystem>

namespace myelin {

// Where a run's folder is built until it is whole. Unless it was published, it goes with this.
class PartialFolder {
 public:
  // Inside `out` if that exists, which keeps its permissions and may be on a disk of its own. Else beside it.
  explicit PartialFolder(const std::filesystem::path& out);
  PartialFolder(const PartialFolder&) = delete;
  ~PartialFolder();

  const std::filesystem::path& path() const { return path_; }
  // Durably makes `out` hold the run. It replaces nothing that has arrived there meanwhile.
  void publish();

 private:
  void move_entries();

  std::filesystem::path out_;
  std::filesystem::path path_;
};

}  // namespace myelin
