#include "platform/posix/descriptor.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/errors.h"
#include "platform/posix/disk_watch.h"

namespace myelin::posix {
namespace {

// So that a slow disk shows its progress through a large file.
constexpr std::size_t kMostBytesAtOnce = 1 << 20;
// Written pages count against a control group's memory. One of version 1 waits for those that are on their
// way to the disk, but kills the process sooner than send them there.
constexpr std::size_t kMostDirtyBytes = 4 << 20;

// All locks on a file overlap, and their length tells from which folder they were taken. 0 if that is
// unknown.
off_t lock_length(const std::filesystem::path& file) {
  struct stat folder{};
  if (::stat(file.parent_path().c_str(), &folder) != 0) return 0;
  return 1 + static_cast<off_t>(folder.st_ino % (INT32_MAX - 1));
}

// FUSE misses a file that is replaced between the look-up of its name and its opening.
int open_by_name(const char* path, int flags) {
  for (int tries = 4;; --tries) {
    const int number = TEMP_FAILURE_RETRY(::open(path, flags | O_CLOEXEC, 0666));
    if (number >= 0 || errno != ENOENT || tries == 0 || ::access(path, F_OK) != 0) return number;
  }
}

}  // namespace

void fail_disk(const char* action, const std::filesystem::path& path, std::error_code cause) {
  throw DiskError(fmt::format("cannot {} {}: {}", action, path.string(), cause.message()));
}

Descriptor::Descriptor(std::filesystem::path path, int flags)
    : path_(std::move(path)), number_(open_by_name(path_.c_str(), flags)) {
  if (number_ < 0) fail("open");
  note_disk_progress();
}

Descriptor::~Descriptor() {
  ::close(number_);
  note_disk_progress();
}

Bytes Descriptor::read_part(std::size_t offset, std::size_t size) {
  struct stat status{};
  if (::fstat(number_, &status) != 0) fail("read");
  const auto length = static_cast<std::size_t>(status.st_size);
  Bytes bytes(std::min(size, length - std::min(offset, length)));
  std::size_t filled = 0;
  while (filled < bytes.size()) {
    const std::size_t piece = std::min(bytes.size() - filled, kMostBytesAtOnce);
    const ssize_t got = TEMP_FAILURE_RETRY(
        ::pread(number_, bytes.data() + filled, piece, static_cast<off_t>(offset + filled)));
    if (got < 0) fail("read");
    if (got == 0) break;
    filled += got;
    note_disk_progress();
  }
  bytes.resize(filled);
  return bytes;
}

void Descriptor::write(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written =
        TEMP_FAILURE_RETRY(::write(number_, bytes.data(), std::min(bytes.size(), kMostBytesAtOnce)));
    if (written < 0) fail("write");
    bytes = bytes.subspan(written);
    dirty_bytes_ += written;
    if (dirty_bytes_ >= kMostDirtyBytes) start_writeback();
    note_disk_progress();
  }
}

void Descriptor::write_gently(ByteView bytes) {
  while (!bytes.empty()) {
    const std::size_t piece = std::min(bytes.size(), kMostBytesAtOnce);
    write(bytes.first(piece));
    bytes = bytes.subspan(piece);
    if (dirty_bytes_ < kMostBytesAtOnce) continue;
    dirty_bytes_ = 0;
    // The wait takes an error that the sync would then not see.
    if (::sync_file_range(number_, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) != 0 &&
        errno != ENOSYS)
      fail("write");
  }
}

void Descriptor::start_writeback() {
  ::sync_file_range(number_, 0, 0, SYNC_FILE_RANGE_WRITE);
  dirty_bytes_ = 0;
}

void Descriptor::drop_cached_pages() const { ::posix_fadvise(number_, 0, 0, POSIX_FADV_DONTNEED); }

void Descriptor::sync_data() {
  if (::fdatasync(number_) != 0) fail("sync");
  dirty_bytes_ = 0;
  note_disk_progress();
}

void Descriptor::sync_all() {
  if (::fsync(number_) != 0) fail("sync");
  note_disk_progress();
}

// Unlike one of flock(), this lock can be seen without taking it.
bool Descriptor::try_lock() {
  struct flock lock = {.l_type = F_WRLCK, .l_len = lock_length(path_)};
  if (::fcntl(number_, F_OFD_SETLK, &lock) == 0) return true;
  if (errno != EAGAIN && errno != EACCES) fail("lock");
  return false;
}

bool Descriptor::still_at_path() const {
  struct stat open{};
  struct stat named{};
  return ::fstat(number_, &open) == 0 && ::stat(path_.c_str(), &named) == 0 && open.st_dev == named.st_dev &&
         open.st_ino == named.st_ino;
}

bool Descriptor::locked_by_another() {
  struct flock marker = {.l_type = F_RDLCK};
  if (::fcntl(number_, F_OFD_GETLK, &marker) != 0) fail("test the lock on");
  return marker.l_type != F_UNLCK;
}

bool Descriptor::locked_elsewhere() {
  struct stat file{};
  struct flock marker = {.l_type = F_RDLCK};
  return ::fstat(number_, &file) == 0 && file.st_nlink > 1 && ::fcntl(number_, F_OFD_GETLK, &marker) == 0 &&
         marker.l_type != F_UNLCK && marker.l_len != 0 && marker.l_len != lock_length(path_);
}

void Descriptor::fail(const char* action) const {
  fail_disk(action, path_, {errno, std::generic_category()});
}

}  // namespace myelin::posix
