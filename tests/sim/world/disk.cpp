#include "sim/world/disk.h"

#include <utility>

#include "base/errors.h"
#include "platform/temporary_file.h"

namespace myelin::sim {
namespace {

constexpr Nanos kRemovalBecomesDurable = 5 * kSecond;

// A real node would remove those that a crash leaves.
bool is_temporary(const std::string& path) { return path.find(kTemporaryPrefix) != std::string::npos; }

}  // namespace

void Disk::check_alive() const {
  if (interrupted_) throw Interrupted{};
}

bool Disk::interrupted_now(const std::string& path) {
  check_alive();
  if (changes_left_ < 0 || !path.starts_with(watched_)) return false;
  interrupted_ = changes_left_-- == 0;
  return interrupted_;
}

void Disk::interrupt_after(int changes, std::string folder) {
  watched_ = std::move(folder);
  changes_left_ = changes;
  interrupted_ = false;
}

bool Disk::exists(const std::string& path) {
  check_alive();
  return files_.contains(path) || !list(path).empty();
}

std::vector<std::string> Disk::list(const std::string& folder) {
  check_alive();
  const std::string prefix = folder.empty() || folder.ends_with('/') ? folder : folder + '/';
  std::vector<std::string> names;
  for (auto at = files_.lower_bound(prefix); at != files_.end() && at->first.starts_with(prefix); ++at) {
    const std::string rest = at->first.substr(prefix.size());
    if (!is_temporary(rest)) names.push_back(rest.substr(0, rest.find('/')));
  }
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return names;
}

const Bytes& Disk::content(const std::string& path) const {
  check_alive();
  const auto found = files_.find(path);
  if (found == files_.end()) throw DiskError(path + ": No such file or directory");
  if (unreadable.contains(path)) throw DiskError(path + ": Input/output error");
  return found->second.bytes;
}

Bytes Disk::read_part(const std::string& path, std::size_t offset, std::size_t size) {
  return part_of(content(path), offset, size);
}

std::int64_t Disk::size(const std::string& path) {
  check_alive();
  const auto found = files_.find(path);
  return found == files_.end() ? 0 : std::ssize(found->second.bytes);
}

void Disk::append(const std::string& path, ByteView bytes) {
  if (interrupted_now(path) || full) bytes = bytes.first(timeline_->random().below(bytes.size() + 1));
  File& file = files_[path];
  file.created = std::min(file.created, timeline_->now());
  myelin::append(file.bytes, bytes);
  if (garbles && !bytes.empty())
    file.bytes[file.bytes.size() - 1 - timeline_->random().below(bytes.size())] ^= 1U;
  check_alive();
  if (full) throw DiskError(path + ": No space left on device");
}

void Disk::sync(const std::string& path) {
  if (interrupted_now(path)) throw Interrupted{};
  const auto found = files_.find(path);
  if (found == files_.end()) throw DiskError(path + ": No such file or directory");
  File& file = found->second;
  ++syncs_;
  const std::size_t before = std::exchange(file.synced, file.bytes.size());
  if (syncs_fail) {
    file.unwritten.emplace_back(before, file.synced);
    throw DiskError(path + ": Input/output error");
  }
  file.named = true;
  removed_.erase(path);
}

void Disk::replace(const std::string& path, ByteView bytes) {
  if (interrupted_now(path) && timeline_->random().chance(0.5)) throw Interrupted{};
  syncs_ += 2;
  if (full || syncs_fail) {
    check_alive();
    throw DiskError(path + (full ? ": No space left on device" : ": Input/output error"));
  }
  files_[path] = {.bytes = Bytes(bytes.begin(), bytes.end()), .synced = bytes.size(), .named = true};
  removed_.erase(path);
  unreadable.erase(path);
  check_alive();
}

void Disk::rename(const std::string& from, const std::string& to) {
  if (interrupted_now(from)) throw Interrupted{};
  auto file = files_.extract(from);
  if (!file) throw DiskError(from + ": No such file or directory");
  files_[to] = std::move(file.mapped());
  removed_.erase(to);
  if (unreadable.erase(from) > 0) unreadable.insert(to);
}

// Later damage strikes only one of the names.
std::vector<bool> Disk::link(const Links& links) {
  std::vector<bool> linked;
  for (const auto& [from, path] : links) {
    linked.push_back(files_.contains(from) && !files_.contains(path));
    if (!linked.back()) continue;
    replace(path, Bytes(files_.at(from).bytes));
    ++links_;
  }
  return linked;
}

void Disk::remove(const std::string& path) {
  if (interrupted_now(path)) throw Interrupted{};
  if (before_removal && files_.contains(path) && !is_temporary(path))
    before_removal(path, files_[path].bytes);
  const Nanos now = timeline_->now();
  std::erase_if(removed_, [&](const auto& old) { return now - old.second.time > kRemovalBecomesDurable; });
  auto gone = files_.extract(path);
  if (gone && gone.mapped().named) removed_[path] = {std::move(gone.mapped()), now};
}

void Disk::lose_unsynced(File& file) {
  Random& random = timeline_->random();
  Bytes& bytes = file.bytes;
  for (const auto& [from, to] : file.unwritten) {
    if (random.chance(0.8)) std::fill(bytes.begin() + from, bytes.begin() + to, 0);
  }
  const auto somewhere = [&](std::size_t from) { return random.between(from, bytes.size()); };
  if (random.chance(0.7)) bytes.resize(random.chance(0.5) ? file.synced : somewhere(file.synced));
  if (random.chance(0.4)) {
    // Pages reach the disk in any order, so good bytes may follow bad ones.
    const bool zeros = random.chance(0.5);
    const std::size_t from = random.chance(0.5) ? file.synced : somewhere(file.synced);
    const std::size_t to = somewhere(from);
    for (std::size_t at = from; at < to; ++at) bytes[at] = zeros ? 0 : random.next();
  }
  file.synced = bytes.size();
  file.named = true;
  file.unwritten.clear();
}

void Disk::lose_power() {
  Random& random = timeline_->random();
  std::erase_if(files_, [&](const auto& file) { return !file.second.named && random.chance(0.5); });
  for (auto& [path, removed] : removed_) {
    if (timeline_->now() - removed.time <= kRemovalBecomesDurable && random.chance(0.5)) {
      files_[path] = std::move(removed.file);
    }
  }
  removed_.clear();
  for (auto& [path, file] : files_) lose_unsynced(file);
}

Disk Disk::durable() const {
  Disk sure(*timeline_);
  for (const auto& [path, file] : files_) {
    if (!file.named) continue;
    Bytes bytes(file.bytes.begin(), file.bytes.begin() + file.synced);
    for (const auto& [from, to] : file.unwritten) std::fill(bytes.begin() + from, bytes.begin() + to, 0);
    sure.files_[path] = {.bytes = std::move(bytes), .synced = file.synced, .named = true};
  }
  return sure;
}

void Disk::set_back(const std::string& part, const Disk& old) {
  const auto in_part = [&](const auto& file) {
    return file.first == part || file.first.starts_with(part + '/');
  };
  std::erase_if(files_, in_part);
  std::erase_if(removed_, in_part);
  std::ranges::copy_if(old.files_, std::inserter(files_, files_.end()), in_part);
}

void Disk::damage(const std::string& path, Damage damage) {
  Random& random = timeline_->random();
  File& file = files_.at(path);
  if (damage == Damage::kRemove || file.bytes.empty()) {
    files_.erase(path);
  } else if (damage == Damage::kFlipBit) {
    random.pick(file.bytes) ^= 1U << random.below(8);
  } else {
    file.bytes.resize(random.below(file.bytes.size()));
    file.synced = std::min(file.synced, file.bytes.size());
    file.unwritten.clear();
  }
}

std::size_t Disk::temporary_files(Nanos since) const {
  return std::ranges::count_if(
      files_, [&](const auto& file) { return is_temporary(file.first) && file.second.created >= since; });
}

Nanos Disk::oldest(const std::string& folder, std::size_t ignored_bytes) const {
  Nanos oldest = kNever;
  for (const auto& [path, file] : files_) {
    if (path.starts_with(folder) && !is_temporary(path) && file.bytes.size() > ignored_bytes)
      oldest = std::min(oldest, file.created);
  }
  return oldest;
}

std::map<std::string, std::size_t> Disk::sizes() const {
  std::map<std::string, std::size_t> sizes;
  for (const auto& [path, file] : files_) {
    if (!is_temporary(path)) sizes[path] = file.bytes.size();
  }
  return sizes;
}

}  // namespace myelin::sim
