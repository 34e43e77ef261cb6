#pragma once

#include <algorithm>
#include <string>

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
  // Fewer than `size` bytes only at the file's end.
  virtual Bytes read_part(const std::string& path, std::size_t offset, std::size_t size) {
    const Bytes whole = read(path);
    const ByteView rest = ByteView(whole).subspan(std::min(offset, whole.size()));
    const ByteView part = rest.first(std::min(size, rest.size()));
    return {part.begin(), part.end()};
  }
  // Makes the next read of a file, or of all those in a folder, come from the disk: a cached copy stays
  // sound while the one on the disk rots. It never throws, since that read says what is wrong.
  virtual void evict(const std::string& /*path*/) {}
  // 0 for a missing file.
  virtual std::int64_t size(const std::string& path) { return exists(path) ? std::ssize(read(path)) : 0; }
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
  // A missing file is no error. A crash may bring the file back.
  virtual void remove(const std::string& path) = 0;
  // Likewise, with all that is in it.
  virtual void remove_folder(const std::string& folder) {
    for (const std::string& name : list(folder)) remove_folder(folder + '/' + name);
    remove(folder);
  }
};

}  // namespace myelin
