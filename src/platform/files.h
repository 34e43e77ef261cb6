#pragma once

#include <algorithm>
#include <string>

#include "base/errors.h"
#include "base/types.h"

namespace myelin {

// One node's data folder. Paths are relative and use '/'. Calls block, may come from several threads for
// different files, and throw DiskError.
class Files {
 public:
  virtual ~Files() = default;

  virtual bool exists(const std::string& path) = 0;
  // The names in a folder, sorted. A missing folder is empty.
  virtual std::vector<std::string> list(const std::string& folder) = 0;
  virtual Bytes read(const std::string& path) = 0;
  // No bytes for a missing file. One that is there and cannot be read may be intact, so that throws.
  Bytes read_if_there(const std::string& path) {
    try {
      return read(path);
    } catch (const DiskError&) {
      if (exists(path)) throw;
      return {};
    }
  }
  // Fewer than `size` bytes only at the file's end.
  virtual Bytes read_part(const std::string& path, std::size_t offset, std::size_t size) {
    return part_of(read(path), offset, size);
  }
  // How often a file that is there could not be read.
  virtual std::uint64_t failed_reads() const { return 0; }
  // Makes the next read of a file, or of all those in a folder, come from the disk: a cached copy stays
  // sound while the one on the disk rots. It never throws, since that read says what is wrong.
  virtual void evict(const std::string& /*path*/) {}
  // 0 for a missing file.
  virtual std::int64_t size(const std::string& path) { return exists(path) ? std::ssize(read(path)) : 0; }
  // On the whole disk, or -1 if that is not known.
  virtual std::int64_t free_bytes() { return -1; }
  // Of the files directly in it.
  std::int64_t size_of_folder(const std::string& folder) {
    std::int64_t bytes = 0;
    for (const std::string& name : list(folder)) bytes += size(folder + '/' + name);
    return bytes;
  }

  // Creates the file and its folders if need be. Until sync() returns, a crash may lose or damage what was
  // appended since the last one.
  virtual void append(const std::string& path, ByteView bytes) = 0;
  // Makes the file's content and name durable.
  virtual void sync(const std::string& path) = 0;
  // Durable on return. After a crash the file is the old one or the new one, whole.
  virtual void replace(const std::string& path, ByteView bytes) = 0;
  // The same for content that is too large to copy together first.
  virtual void replace_with_parts(const std::string& path, std::span<const ByteView> parts) {
    Bytes whole;
    for (const ByteView part : parts) myelin::append(whole, part);
    replace(path, whole);
  }
  // The same for each of several files, by path, which share the waits for the disk. Some may be in place
  // after a failure.
  using Contents = std::vector<std::pair<std::string, ByteView>>;
  virtual void replace_each(const Contents& files) {
    for (const auto& [path, bytes] : files) replace(path, bytes);
  }
  // Whether a replace() has failed after it put the file in place, which a power cut may then undo.
  virtual bool is_unsynced(const std::string& /*path*/) { return false; }
  // Within one folder, and durable on return.
  virtual void rename(const std::string& from, const std::string& to) {
    replace(to, read(from));
    remove(from);
  }
  // Where a file is, as link() takes it. Empty if it cannot be linked.
  virtual std::string location(const std::string& /*path*/) { return {}; }
  // Gives files that never change a further name here, and says of each whether that worked, as it does not
  // from another file system. Durable on return.
  using Links = std::vector<std::pair<std::string, std::string>>;  // a location, and the new path
  virtual std::vector<bool> link(const Links& links) { return std::vector<bool>(links.size()); }
  // A missing file is no error. A crash may bring the file back.
  virtual void remove(const std::string& path) = 0;
  // Likewise, with all that is in it.
  virtual void remove_folder(const std::string& folder) {
    for (const std::string& name : list(folder)) remove_folder(folder + '/' + name);
    remove(folder);
  }

 protected:
  static Bytes part_of(ByteView whole, std::size_t offset, std::size_t size) {
    const ByteView rest = whole.subspan(std::min(offset, whole.size()));
    const ByteView part = rest.first(std::min(size, rest.size()));
    return {part.begin(), part.end()};
  }
};

// For a caller that looks for a copy to use, and concludes nothing from finding none: a default value in
// place of a DiskError.
template <class Read>
std::invoke_result_t<Read> if_readable(const Read& read) {
  try {
    return read();
  } catch (const DiskError&) {
    return {};
  }
}

}  // namespace myelin
