#pragma once

#include <filesystem>

#include "base/types.h"

namespace myelin::posix {

// Throws DiskError, as in "cannot write /data/log: No space left on device".
[[noreturn]] void fail_disk(const char* action, const std::filesystem::path& path, std::error_code cause);

// An open file or folder. Calls throw DiskError.
class Descriptor {
 public:
  Descriptor(std::filesystem::path path, int flags);
  Descriptor(const Descriptor&) = delete;
  ~Descriptor();

  Bytes read_part(std::size_t offset, std::size_t size);
  void write(ByteView bytes);
  // For a file that is of no use after any error. It never has over 2 MiB waiting for the disk, so the logs'
  // syncs do not queue behind all of it.
  void write_gently(ByteView bytes);
  // This promises nothing, and leaves any error for the next sync.
  void start_writeback();
  // Pages that are yet to be written stay.
  void drop_cached_pages() const;
  void sync_data();
  void sync_all();
  // Whether the file has been neither removed nor replaced.
  bool still_at_path() const;
  // Of a file that is open for writing. False if another descriptor holds the lock. It ends with this one, or
  // with the process.
  bool try_lock();
  // Never gets in the way of another's try_lock().
  bool locked_by_another();
  // Whether the lock was taken through a hard link in another folder.
  bool locked_elsewhere();

 private:
  [[noreturn]] void fail(const char* action) const;

  std::filesystem::path path_;
  int number_;
  std::size_t dirty_bytes_ = 0;  // written, and not yet sent to the disk
};

}  // namespace myelin::posix
