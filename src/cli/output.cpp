#include "cli/output.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "base/errors.h"
#include "platform/posix/posix_files.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kBufferBytes = std::size_t{256} << 10;

std::string cannot_write(const fs::path& path) {
  const std::string cause = std::generic_category().message(errno);
  return fmt::format("cannot write {}: {}", path.empty() ? "to standard output" : path.string(), cause);
}

std::atomic<const char*> unfinished_file = nullptr;

void remove_unfinished_file_and_end(int signal) {
  if (const char* file = unfinished_file) ::unlink(file);
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

// A reader may be waiting for ticks, so a flag that is only polled would not end it.
void remove_on_interrupt(const fs::path& file) {
  unfinished_file = file.c_str();
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    if (std::signal(signal, remove_unfinished_file_and_end) == SIG_IGN) std::signal(signal, SIG_IGN);
  }
}

}  // namespace

Output::Output(const fs::path& path) : path_(path), descriptor_(STDOUT_FILENO), buffer_(kBufferBytes) {
  std::signal(SIGPIPE, SIG_IGN);
  if (path.empty()) return;
  std::error_code unreadable;
  const fs::file_status earlier = fs::status(path, unreadable);
  if (fs::exists(earlier) && !fs::is_regular_file(earlier)) {  // a device or a pipe
    descriptor_ = ::open(path.c_str(), O_WRONLY | O_CLOEXEC);
  } else {
    if (fs::exists(earlier)) path_ = fs::canonical(path);
    partial_ = fmt::format("{}.{}.partial", path_.string(), ::getpid());
    const fs::perms mode = fs::exists(earlier) ? earlier.permissions() : fs::perms{0666};
    descriptor_ =
        ::open(partial_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, static_cast<mode_t>(mode));
  }
  if (descriptor_ < 0) throw InputError(cannot_write(path));
  if (!partial_.empty()) remove_on_interrupt(partial_);
}

Output::~Output() {
  if (!path_.empty()) ::close(descriptor_);
  if (unfinished_file) ::unlink(partial_.c_str());
  unfinished_file = nullptr;
}

void Output::fail() const {
  if (errno == EPIPE) throw ReaderLeft();
  throw DiskError(cannot_write(path_));
}

void Output::make_room(std::size_t bytes) {
  flush();
  if (buffer_.size() < bytes) buffer_.resize(bytes);
}

void Output::flush() {
  for (std::size_t done = 0; done < used_;) {
    const ssize_t written = ::write(descriptor_, buffer_.data() + done, used_ - done);
    if (written < 0 && errno != EINTR) fail();
    done += std::max<ssize_t>(written, 0);
  }
  used_ = 0;
}

void Output::finish() {
  flush();
  if (partial_.empty()) return;
  if (::fdatasync(descriptor_) != 0 || ::rename(partial_.c_str(), path_.c_str()) != 0) fail();
  unfinished_file = nullptr;
  sync_into_parent(path_);
}

}  // namespace myelin
