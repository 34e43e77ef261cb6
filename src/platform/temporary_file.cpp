#include "platform/temporary_file.h"

#include <fmt/core.h>

#include <atomic>

namespace myelin {

namespace {

std::atomic<std::uint64_t> temporary_files_made = 0;

}  // namespace

TemporaryFile::TemporaryFile(const std::string& neighbour)
    : TemporaryFile(neighbour, ++temporary_files_made) {}

TemporaryFile::TemporaryFile(const std::string& neighbour, std::uint64_t number)
    : path_(fmt::format("{}{}{:016}-parts", neighbour.substr(0, neighbour.rfind('/') + 1), kTemporaryPrefix,
                        number)) {}

void TemporaryFile::change(Files& files, const std::function<void()>& calls) {
  if (gone_) throw DiskError("an earlier write to " + path_ + " has failed");
  try {
    calls();
  } catch (const DiskError&) {
    discard(files);
    throw;
  }
}

void TemporaryFile::append(Files& files, ByteView bytes) {
  // Unwritten pages count against the node's memory, and would all be in the way of the logs' next syncs.
  constexpr std::size_t kMostUnsynced = 8 << 20;
  change(files, [&] {
    if (size_ == 0) files.remove(path_);  // a command that was killed may have left it
    files.append(path_, bytes);
    size_ += bytes.size();
    if (size_ < synced_ + kMostUnsynced) return;
    files.sync(path_);
    synced_ = size_;
  });
}

void TemporaryFile::put_in_place(Files& files, const std::string& target) {
  change(files, [&] {
    files.sync(path_);
    // An append makes the file anew if it has been removed.
    if (std::cmp_not_equal(files.size(path_), size_)) throw DiskError(path_ + " has been removed");
    files.rename(path_, target);
  });
  gone_ = true;
}

void TemporaryFile::discard(Files& files) {
  if (std::exchange(gone_, true)) return;
  if_readable([&] {
    files.remove(path_);
    return true;
  });
}

void replace_with_copy(Files& files, const std::string& path, const std::string& original) {
  constexpr std::size_t kPartBytes = 1 << 20;
  Bytes part = files.read_part(original, 0, kPartBytes);
  if (part.size() < kPartBytes) return files.replace(path, part);
  replace_in_steps(files, path, [&](TemporaryFile& copy) {
    for (; !part.empty(); part = files.read_part(original, copy.size(), kPartBytes)) copy.append(files, part);
  });
}

void replace_in_steps(Files& files, const std::string& path,
                      const std::function<void(TemporaryFile&)>& fill) {
  TemporaryFile file(path);
  try {
    fill(file);
  } catch (const RunError&) {
    file.discard(files);
    throw;
  }
  file.put_in_place(files, path);
}

void discard_later(Host& host, DiskLane lane, std::shared_ptr<TemporaryFile> file) {
  host.disk(lane, [file = std::move(file)](Files& files) { file->discard(files); }, [] {});
}

}  // namespace myelin
