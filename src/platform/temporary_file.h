#pragma once

#include "platform/host.h"

namespace myelin {

// Files::list leaves such names out, and a starting node removes the files.
inline constexpr char kTemporaryPrefix[] = ".replacing-";

// A file that is written a part at a time, and that counts for nothing until it is put in place. One thread
// may use it at a time. After a DiskError the file is gone, and later calls throw too.
class TemporaryFile {
 public:
  // It will be in the same folder as that path.
  explicit TemporaryFile(const std::string& neighbour);
  // For a folder that other processes write too, none of which has that number.
  TemporaryFile(const std::string& neighbour, std::uint64_t number);

  const std::string& path() const { return path_; }
  std::size_t size() const { return size_; }
  bool is_unused() const { return size_ == 0 && !gone_; }

  void append(Files& files, ByteView bytes);
  // Durable on return.
  void put_in_place(Files& files, const std::string& target);
  // Never throws. It does nothing to a file that is in place.
  void discard(Files& files);

 private:
  void change(Files& files, const std::function<void()>& calls);

  std::string path_;
  std::size_t size_ = 0;
  std::size_t synced_ = 0;
  bool gone_ = false;
};

// Both are like Files::replace, for content that need not fit in memory.
void replace_in_steps(Files& files, const std::string& path, const std::function<void(TemporaryFile&)>& fill);
void replace_with_copy(Files& files, const std::string& path, const std::string& original);

// After the jobs that the lane has now.
void discard_later(Host& host, DiskLane lane, std::shared_ptr<TemporaryFile> file);

}  // namespace myelin
