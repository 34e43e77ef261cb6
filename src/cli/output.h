// Where an export goes: standard output, or a file that gets its name only once it is whole.
#pragma once

#include <fmt/compile.h>

#include <filesystem>
#include <vector>

namespace myelin {

// The other end of a pipe has seen enough, as `head` does.
struct ReaderLeft : std::exception {};

// A process has one at a time. Calls throw ReaderLeft or DiskError.
class Output {
 public:
  // An empty path is standard output. Throws InputError.
  explicit Output(const std::filesystem::path& path);
  Output(const Output&) = delete;
  // Without finish(), as after a signal that ends the process, an earlier file of that name stays as it was.
  ~Output();

  // Room for that many bytes. Pass the end of what was put there to wrote().
  char* room(std::size_t bytes) {
    if (buffer_.size() - used_ < bytes) make_room(bytes);
    return buffer_.data() + used_;
  }
  void wrote(const char* end) { used_ = end - buffer_.data(); }

  void write(std::string_view text) { wrote(std::copy(text.begin(), text.end(), room(text.size()))); }
  template <class Format, class... Values>
  void print(const Format& format, const Values&... values) {
    line_.clear();
    fmt::format_to(fmt::appender(line_), format, values...);
    write({line_.data(), line_.size()});
  }

  void flush();
  // Flushes unless `reader` has more at once, so that whoever follows a run is not kept waiting.
  template <class Reader>
  void flush_before_waiting_for(Reader& reader) {
    if (used_ > 0 && !reader.wait(0)) flush();
  }
  void finish();
  // For a library that writes by name: the file that finish() will rename. Empty for a pipe or a device.
  const std::filesystem::path& partial() const { return partial_; }

 private:
  void make_room(std::size_t bytes);
  [[noreturn]] void fail() const;

  std::filesystem::path path_;
  std::filesystem::path partial_;  // empty when writing in place
  int descriptor_;
  std::vector<char> buffer_;
  std::size_t used_ = 0;
  fmt::memory_buffer line_;
};

}  // namespace myelin
