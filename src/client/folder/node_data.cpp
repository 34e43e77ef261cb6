#include "client/folder/node_data.h"

#include <atomic>

#include "platform/posix/posix_files.h"
#include "store/layout.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;
using Path = const std::string&;

class CalledFiles final : public Files {
  template <class... Arguments, class Result>
  Result look(Result (Files::*call)(Arguments...), std::type_identity_t<Arguments>... arguments) {
    const auto work = [files = files_, call, arguments...] {
      return std::invoke(call, *files, arguments...);
    };
    try {
      if (!changes_) return caller_(work);
      if constexpr (std::is_void_v<Result>) {
        caller_.to_its_end(work);
      } else {
        Result result{};
        caller_.to_its_end([&] { result = work(); });
        return result;
      }
    } catch (const HungDisk&) {
      ++hung_reads_;
      throw;
    }
  }

 public:
  CalledFiles(const fs::path& data, bool changes)
      : files_(open_files(data)), caller_(data), changes_(changes) {}
  explicit CalledFiles(const fs::path& existing) : caller_(existing), changes_(false) {
    files_ = caller_([existing] { return std::shared_ptr(open_existing_files(existing)); });
  }

  bool exists(Path path) override { return look(&Files::exists, path); }
  std::vector<std::string> list(Path folder) override { return look(&Files::list, folder); }
  Bytes read(Path path) override { return look(&Files::read, path); }
  Bytes read_part(Path path, std::size_t offset, std::size_t size) override {
    return look(&Files::read_part, path, offset, size);
  }
  std::uint64_t failed_reads() const override { return files_->failed_reads() + hung_reads_; }
  void evict(Path path) override {
    try {
      look(&Files::evict, path);
    } catch (const HungDisk&) {
      return;
    }
  }
  std::int64_t free_bytes() override { return look(&Files::free_bytes); }
  std::int64_t size(Path path) override { return look(&Files::size, path); }
  bool is_unsynced(Path path) override { return files_->is_unsynced(path); }

  void append(Path path, ByteView bytes) override {
    caller_.to_its_end([&] { files_->append(path, bytes); });
  }
  void sync(Path path) override {
    caller_.to_its_end([&] { files_->sync(path); });
  }
  void replace(Path path, ByteView bytes) override { replace_with_parts(path, {&bytes, 1}); }
  void replace_with_parts(Path path, std::span<const ByteView> parts) override {
    caller_.to_its_end([&] { files_->replace_with_parts(path, parts); });
  }
  void rename(Path from, Path to) override {
    caller_.to_its_end([&] { files_->rename(from, to); });
  }
  std::string location(Path path) override { return files_->location(path); }
  std::vector<bool> link(const Links& links) override {
    std::vector<bool> linked;
    caller_.to_its_end([&] { linked = files_->link(links); });
    return linked;
  }
  void remove(Path path) override {
    caller_.to_its_end([&] { files_->remove(path); });
  }
  void remove_folder(Path folder) override {
    caller_.to_its_end([&] { files_->remove_folder(folder); });
  }

 private:
  std::shared_ptr<Files> files_;
  DiskCaller caller_;
  const bool changes_;
  std::atomic<std::uint64_t> hung_reads_ = 0;
};

// A disk that has the rest in its cache may hang only at this.
void read_and_sync(const fs::path& data) {
  const auto files = open_files(data);
  files->evict(layout::kCurrent);
  files->read(layout::kCurrent);
  sync_into_parent(data / layout::kCurrent);
}

}  // namespace

std::unique_ptr<Files> read_node_data(const RunFolder& folder, NodeId node) {
  // One that hangs may have anything, and its calls say why not.
  const auto is_missing = [](const fs::path& data) {
    std::error_code unreadable;
    return !fs::is_directory(data, unreadable);
  };
  if (if_readable([&] { return on_node_data(folder, node, is_missing); })) return nullptr;
  if (folder.gathered()) return open_files(folder.node_data(node));
  return std::make_unique<CalledFiles>(folder.node_data(node), false);
}

std::unique_ptr<Files> open_watched_folder(const fs::path& folder) {
  return std::make_unique<CalledFiles>(folder);
}

std::vector<std::unique_ptr<Files>> change_node_data(const RunFolder& folder) {
  std::vector<std::unique_ptr<Files>> disks;
  for (NodeId node = 0; node < folder.setup()->nodes.size(); ++node) {
    if_readable([&] {
      on_node_data(folder, node, read_and_sync);
      return true;
    });
    disks.push_back(std::make_unique<CalledFiles>(folder.node_data(node), true));
  }
  return disks;
}

}  // namespace myelin
