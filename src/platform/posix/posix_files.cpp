#include "platform/posix/posix_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/errors.h"
#include "platform/posix/descriptor.h"
#include "platform/posix/descriptor_budget.h"
#include "platform/posix/disk_watch.h"
#include "platform/temporary_file.h"

namespace myelin::posix {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxOpenFiles = 256;

bool is_temporary(const fs::path& path) { return path.filename().string().starts_with(kTemporaryPrefix); }

// Runs calls of std::filesystem, and words their failure like any other.
template <class Calls>
auto attempt(const char* action, const fs::path& path, const Calls& calls) {
  note_disk_progress();
  try {
    return calls();
  } catch (const fs::filesystem_error& error) {
    fail_disk(action, path, error.code());
  }
}

// One by one, since each may take a slow disk a while. False if the folder was there.
bool make_folders(const fs::path& folder) {
  if (fs::is_directory(folder)) return false;
  make_folders(folder.parent_path());
  fs::create_directory(folder);
  note_disk_progress();
  return true;
}

// Likewise. A folder in which something is still open, or has just been written, stays.
void remove_tree(const fs::path& path) {
  if (is_removed_but_open(path)) return;
  if (fs::is_directory(fs::symlink_status(path))) {
    for (const fs::path& entry : fs::directory_iterator(path)) remove_tree(entry);
  }
  std::error_code error;
  fs::remove(path, error);
  note_disk_progress();
  if (error && error != std::errc::directory_not_empty) fail_disk("remove", path, error);
}

void sync_folder(const fs::path& folder) { Descriptor(folder, O_RDONLY | O_DIRECTORY).sync_all(); }

// A file that is there only for its lock, and goes with it.
class LockFile {
 public:
  explicit LockFile(const fs::path& path)
      : path_(path), file_(path, O_RDWR | O_CREAT | O_NOFOLLOW), held_(file_.try_lock()) {}
  LockFile(const LockFile&) = delete;
  ~LockFile() {
    if (held_ && file_.still_at_path()) ::unlink(path_.c_str());
  }

  bool held() const { return held_; }
  // Its last holder removed it after it was opened here.
  bool stale() const { return !file_.still_at_path(); }

 private:
  fs::path path_;
  Descriptor file_;
  bool held_;
};

// The next content of a file, under another name. It is removed unless it is put in place.
class Replacement {
 public:
  // Two lanes may each have a good copy to put in one place.
  explicit Replacement(fs::path target)
      : target_(std::move(target)),
        path_(target_.parent_path() /
              fmt::format("{}{}-{}", kTemporaryPrefix, ::gettid(), target_.filename().string())),
        file_(path_, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW) {}
  Replacement(const Replacement&) = delete;
  ~Replacement() {
    if (!in_place_) ::unlink(path_.c_str());
  }

  Descriptor& file() { return file_; }
  void put_in_place() {
    attempt("replace", target_, [&] { fs::rename(path_, target_); });
    in_place_ = true;
  }

 private:
  fs::path target_;
  fs::path path_;
  Descriptor file_;
  bool in_place_ = false;
};

class PosixFiles final : public Files {
 public:
  PosixFiles(const fs::path& root, bool existing) : root_(fs::absolute(root)) {
    if (existing) first_root_.emplace(root_, O_PATH | O_DIRECTORY);
  }

  bool exists(const std::string& path) override {
    const fs::path file = locate(path);
    const bool found = attempt("find", file, [&] { return fs::exists(file); });
    if (!found) check_root();
    return found;
  }

  std::vector<std::string> list(const std::string& folder) override {
    std::vector<std::string> names;
    if (!exists(folder)) return names;
    attempt("list", locate(folder), [&] {
      for (const auto& entry : fs::directory_iterator(locate(folder))) {
        note_disk_progress();
        const fs::path name = entry.path().filename();
        if (!is_temporary(name) && !is_removed_but_open(name) && name != kLockFile) names.push_back(name);
      }
    });
    std::ranges::sort(names);
    return names;
  }

  Bytes read(const std::string& path) override { return read_part(path, 0, SIZE_MAX); }

  Bytes read_part(const std::string& path, std::size_t offset, std::size_t size) override {
    const fs::path file = locate(path);
    try {
      // Opening a pipe in a received folder would otherwise wait for a writer.
      return Descriptor(file, O_RDONLY | O_NONBLOCK).read_part(offset, size);
    } catch (const DiskError&) {
      std::error_code unknown;
      if (fs::exists(file, unknown) || unknown) ++failed_reads_;
      throw;
    }
  }

  std::uint64_t failed_reads() const override { return failed_reads_; }

  void evict(const std::string& path) override {
    try {
      std::error_code missing;
      if (!fs::is_directory(locate(path), missing))
        return Descriptor(locate(path), O_RDONLY).drop_cached_pages();
      for (const std::string& name : list(path)) evict(fmt::format("{}/{}", path, name));
    } catch (const DiskError&) {
      return;
    }
  }

  std::int64_t free_bytes() override {
    std::error_code unknown;
    const fs::space_info space = fs::space(locate("."), unknown);
    return unknown ? -1 : static_cast<std::int64_t>(space.available);
  }

  std::int64_t size(const std::string& path) override {
    std::error_code missing;
    const std::uintmax_t bytes = fs::file_size(locate(path), missing);
    return missing ? 0 : static_cast<std::int64_t>(bytes);
  }

  void append(const std::string& path, ByteView bytes) override {
    open(path, O_CREAT)->descriptor.write(bytes);
  }

  void sync(const std::string& path) override {
    const auto file = open(path, 0);
    file->descriptor.sync_data();
    // What is written to a file that was removed, perhaps with its folder, is lost.
    if (!file->descriptor.still_at_path()) {
      forget(path);
      check_root();
      fail_disk("sync", locate(path), std::make_error_code(std::errc::no_such_file_or_directory));
    }
    if (!file->name_is_durable) sync_name(path);
    file->name_is_durable = true;
  }

  void replace(const std::string& path, ByteView bytes) override { replace_with_parts(path, {&bytes, 1}); }

  void replace_with_parts(const std::string& path, std::span<const ByteView> parts) override {
    make_folders_for(locate(path));
    Replacement next(locate(path));
    for (const ByteView part : parts) next.file().write_gently(part);
    next.file().sync_data();
    next.put_in_place();
    sync_new_names({&path, 1});
  }

  void replace_each(const Contents& files) override {
    for (auto file = files.begin(); file != files.end();) {
      std::deque<Replacement> batch;
      std::vector<std::string> paths;
      for (; file != files.end() && batch.size() <= most_open_files_ / 4; ++file) {
        make_folders_for(locate(paths.emplace_back(file->first)));
        batch.emplace_back(locate(file->first)).file().write(file->second);
      }
      for (Replacement& next : batch) next.file().start_writeback();
      for (Replacement& next : batch) next.file().sync_data();
      try {
        for (Replacement& next : batch) next.put_in_place();
      } catch (const DiskError&) {
        sync_new_names(paths);
        throw;
      }
      sync_new_names(paths);
    }
  }

  bool is_unsynced(const std::string& path) override {
    const std::lock_guard lock(mutex_);
    return unsynced_.contains(path);
  }

  void rename(const std::string& from, const std::string& to) override {
    check_root();
    forget(from);
    attempt("rename", locate(from), [&] { fs::rename(locate(from), locate(to)); });
    sync_new_names({&to, 1});
  }

  std::string location(const std::string& path) override { return locate(path); }

  std::vector<bool> link(const Links& links) override {
    std::vector<bool> linked;
    std::vector<std::string> paths;
    for (const auto& [from, path] : links) {
      std::error_code error;
      // A received folder may have a symbolic link in a file's place.
      const bool is_plain = fs::is_regular_file(fs::symlink_status(from, error));
      if (is_plain) {
        make_folders_for(locate(path));
        fs::create_hard_link(from, locate(path), error);
      }
      linked.push_back(is_plain && !error);
      if (linked.back()) paths.push_back(path);
    }
    sync_new_names(paths);
    return linked;
  }

  void remove(const std::string& path) override {
    check_root();
    const fs::path file = locate(path);
    forget(path);
    attempt("remove", file, [&] { fs::remove(file); });
  }

  void remove_folder(const std::string& folder) override {
    check_root();
    std::unique_lock lock(mutex_);
    auto closing = open_files_;  // after the lock has gone
    std::erase_if(open_files_, [&](const auto& file) { return file.first.starts_with(folder + '/'); });
    lock.unlock();
    closing.clear();
    attempt("remove", locate(folder), [&] { remove_tree(locate(folder)); });
  }

 private:
  struct OpenFile {
    OpenFile(const fs::path& path, int flags) : descriptor(path, flags) {}
    Descriptor descriptor;
    bool name_is_durable = false;  // even of a file that was there: its maker may have died before syncing
    std::uint64_t last_use = 0;
  };

  fs::path locate(const std::string& path) const {
    const fs::path relative(path);
    if (relative.is_absolute() || std::ranges::find(relative, "..") != relative.end()) {
      throw DiskError(fmt::format("the path {} leads out of {}", path, root_.string()));
    }
    return root_ / relative;
  }

  void check_root() const {
    note_disk_progress();
    if (!first_root_ || first_root_->still_at_path()) return;
    throw DiskError(fmt::format("{} has been moved or removed: put it back, or start again", root_.string()));
  }

  void make_folders_for(const fs::path& file) {
    check_root();
    if (!attempt("find", root_, [&] { return fs::is_directory(root_); })) make_durable_folder(root_);
    if (!attempt("create", file.parent_path(), [&] { return make_folders(file.parent_path()); })) return;
    // They may stand in the place of folders that were removed.
    const std::lock_guard lock(mutex_);
    for (fs::path folder = file.lexically_relative(root_); !folder.empty(); folder = folder.parent_path())
      durable_folders_.erase(folder);
  }

  // The mutex is never held across a call to the disk, so one lane cannot hold up another.
  std::shared_ptr<OpenFile> open(const std::string& path, int create) {
    std::unique_lock lock(mutex_);
    if (const auto found = open_files_.find(path); found != open_files_.end()) {
      found->second->last_use = ++uses_;
      return found->second;
    }
    lock.unlock();
    if (create != 0) make_folders_for(locate(path));
    auto file = std::make_shared<OpenFile>(locate(path), O_WRONLY | O_APPEND | create);
    lock.lock();
    file->last_use = ++uses_;
    open_files_[path] = file;
    if (open_files_.size() > most_open_files_) {
      const auto last_use = [](const auto& entry) { return entry.second->last_use; };
      const auto stalest = open_files_.extract(std::ranges::min_element(open_files_, {}, last_use));
      lock.unlock();
    }
    return file;
  }

  void forget(const std::string& path) {
    std::unique_lock lock(mutex_);
    const auto closing = open_files_.extract(path);
    lock.unlock();
  }

  void sync_new_names(std::span<const std::string> paths) {
    note_disk_progress();
    for (const std::string& path : paths) forget(path);
    try {
      for (std::set<fs::path> folders; const fs::path path : paths) {
        if (folders.insert(path.parent_path()).second) sync_name(path);
      }
    } catch (const DiskError&) {
      const std::lock_guard lock(mutex_);
      unsynced_.insert(paths.begin(), paths.end());
      throw;
    }
    const std::lock_guard lock(mutex_);
    for (const std::string& path : paths) unsynced_.erase(path);
  }

  // Syncs the folder that holds `path`, and those above it whose own names may not be durable yet.
  void sync_name(const fs::path& path) {
    const fs::path folder = path.parent_path();
    sync_folder(root_ / folder);
    check_root();
    std::unique_lock lock(mutex_);
    if (folder.empty() || durable_folders_.contains(folder)) return;
    lock.unlock();
    sync_name(folder);
    lock.lock();
    durable_folders_.insert(folder);
  }

  fs::path root_;
  std::optional<Descriptor> first_root_;  // open, so that no other folder can get its number
  std::atomic<std::uint64_t> failed_reads_ = 0;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<OpenFile>> open_files_;
  const std::size_t most_open_files_ = descriptor_budget(kMaxOpenFiles, 4);
  std::uint64_t uses_ = 0;
  std::set<fs::path> durable_folders_;
  std::set<std::string> unsynced_;
};

// A node that died may have renamed a file into it without the sync. The kernel has written older changes.
void sync_if_just_changed(const fs::directory_entry& folder) {
  if (folder.last_write_time() < fs::file_time_type::clock::now() - std::chrono::minutes(2)) return;
  try {
    sync_folder(folder.path());
  } catch (const DiskError& error) {
    spdlog::warn("{}", error.what());  // such a disk may still have the last copy to give
  }
}

// One that stays does no harm, since nothing reads it.
void remove_leftover(const fs::path& file) {
  std::error_code error;
  fs::remove(file, error);
  if (error) spdlog::warn("cannot remove {}: {}", file.string(), error.message());
}

// A folder that cannot be listed is for its readers to report.
void clean(const fs::path& folder, bool crashed) {
  std::error_code unlisted;
  for (fs::directory_iterator entry(folder, unlisted); !unlisted && entry != fs::directory_iterator();
       entry.increment(unlisted)) {
    if (is_temporary(entry->path()) && entry->is_regular_file()) remove_leftover(entry->path());
    // A node makes no hidden folders. File servers show their snapshots in such, as in `.snapshot` or `.zfs`.
    if (entry->path().filename().string().starts_with('.')) continue;
    if (crashed && entry->is_directory()) sync_if_just_changed(*entry);
    if (!entry->is_symlink() && entry->is_directory()) clean(entry->path(), crashed);
  }
}

}  // namespace

std::shared_ptr<void> claim_data_folder(const fs::path& root) {
  make_durable_folder(root);
  const bool crashed = open_files(root)->exists(kLockFile);
  auto lock = lock_path(root);
  if (!lock) throw RunError(fmt::format("another node is using {}", root.string()));
  attempt("clean", root, [&] { clean(root, crashed); });
  return lock;
}

}  // namespace myelin::posix

namespace myelin {

std::unique_ptr<Files> open_files(const std::filesystem::path& root) {
  return std::make_unique<posix::PosixFiles>(root, false);
}

std::unique_ptr<Files> open_existing_files(const std::filesystem::path& root) {
  return std::make_unique<posix::PosixFiles>(root, true);
}

void sync_into_parent(const std::filesystem::path& path) {
  const auto parent = posix::attempt("find", path, [&] { return canonical(path).parent_path(); });
  // Users may be let through a folder that they cannot read, and then cannot sync it either.
  if (::access(parent.c_str(), R_OK) == 0) posix::sync_folder(parent);
}

std::string name_to_be(const std::string& temporary) {
  const std::size_t dash = temporary.find('-', std::string_view(kTemporaryPrefix).size());
  if (!temporary.starts_with(kTemporaryPrefix) || dash == std::string::npos) return {};
  return temporary.substr(dash + 1);
}

bool is_removed_but_open(const std::filesystem::path& file) {
  const std::string name = file.filename();
  return name.starts_with(".nfs") || name.starts_with(".fuse_hidden");
}

// One that is there already may be new all the same.
void make_durable_folder(const std::filesystem::path& folder) {
  posix::attempt("create", folder, [&] {
    const std::filesystem::path parent = absolute(folder).parent_path();
    if (!exists(parent)) make_durable_folder(parent);
    create_directory(folder);
  });
  sync_into_parent(folder);
}

std::shared_ptr<void> lock_path(const std::filesystem::path& folder, const char* name) {
  for (;;) {
    auto lock = std::make_shared<posix::LockFile>(absolute(folder / name));
    if (!lock->held()) return nullptr;
    if (!lock->stale()) return lock;
  }
}

bool data_in_use(const std::filesystem::path& data, const char* name) {
  const auto files = open_files(data);
  try {
    return files->exists(name) && posix::Descriptor(data / name, O_RDONLY).locked_by_another();
  } catch (const DiskError&) {
    if (files->exists(name)) throw;
    return false;  // its holder has just removed it
  }
}

}  // namespace myelin
