#pragma once

#include <atomic>
#include <memory>

#include "platform/files.h"
#include "protocol/archive_place.h"

namespace myelin {

// A run's folder in its archive. Each history in it reads like a node's data folder. Calls block, and throw
// DiskError if the folder has gone away.
class ArchiveFolder {
 public:
  // `root` is place.folder, and must never make that anew. Each call to it adds to `calls`.
  ArchiveFolder(ArchivePlace place, std::shared_ptr<Files> root,
                std::shared_ptr<std::atomic<std::uint64_t>> calls = nullptr);

  const ArchivePlace& place() const { return place_; }
  // Both have the one history in which that file is looked for.
  Files& of_chunk(Tick position);
  Files& of_snapshot(std::uint32_t number);
  // They may also have files of ticks that were given up.
  const std::vector<std::unique_ptr<Files>>& histories() { return histories_; }

 private:
  ArchivePlace place_;
  std::vector<std::unique_ptr<Files>> histories_;
};

}  // namespace myelin
