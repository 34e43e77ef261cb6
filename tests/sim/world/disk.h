#pragma once

#include <map>
#include <set>

#include "platform/files.h"
#include "sim/world/timeline.h"

namespace myelin::sim {

// A data folder that keeps no more than Files promises. Copying one takes a snapshot.
class Disk final : public Files {
 public:
  // Thrown through a disk job whose process ends in the middle of it.
  struct Interrupted {};

  explicit Disk(Timeline& timeline) : timeline_(&timeline) {}

  bool exists(const std::string& path) override;
  std::vector<std::string> list(const std::string& folder) override;
  Bytes read(const std::string& path) override { return content(path); }
  Bytes read_part(const std::string& path, std::size_t offset, std::size_t size) override;
  std::int64_t size(const std::string& path) override;
  std::int64_t free_bytes() override { return full ? 0 : -1; }
  void append(const std::string& path, ByteView bytes) override;
  void sync(const std::string& path) override;
  void replace(const std::string& path, ByteView bytes) override;
  void rename(const std::string& from, const std::string& to) override;
  std::string location(const std::string& path) override { return path; }
  std::vector<bool> link(const Links& links) override;
  void remove(const std::string& path) override;

  // While full, an append writes some of its bytes and throws.
  bool full = false;
  // While syncs fail, what they cover stays readable but never reaches the disk, whatever follows.
  bool syncs_fail = false;
  // An append then changes a bit, and does not say so.
  bool garbles = false;
  // It is told of each file that is about to be removed, but for temporary ones.
  std::function<void(const std::string& path, ByteView content)> before_removal;
  // Reads of these throw. One that is replaced leaves the set, and one that is renamed takes its place along.
  std::set<std::string> unreadable;

  // Lets so many more changes within `folder` through. The next is left half done, and it and all later calls
  // throw Interrupted. A negative number ends that.
  void interrupt_after(int changes, std::string folder = {});
  bool interrupted() const { return interrupted_; }
  // Loses, tears or garbles what is not synced, and brings back files that were removed lately.
  void lose_power();
  // Only what is sure to survive that.
  Disk durable() const;
  // Makes a file or a whole folder what it is on `old`, which may lack it.
  void set_back(const std::string& part, const Disk& old);

  enum class Damage : std::uint8_t { kFlipBit, kTruncate, kRemove };
  void damage(const std::string& path, Damage damage);

  std::map<std::string, std::size_t> sizes() const;  // by path
  // Those that it leaves out, if they were begun at that time or later.
  std::size_t temporary_files(Nanos since = 0) const;
  // When the oldest of a folder's larger files was first appended to; kNever without one.
  Nanos oldest(const std::string& folder, std::size_t ignored_bytes) const;
  std::uint64_t links() const { return links_; }
  std::uint64_t syncs() const { return syncs_; }

 private:
  struct File {
    Bytes bytes;
    std::size_t synced = 0;
    Nanos created = kNever;
    bool named = false;                                            // its name is durable
    std::vector<std::pair<std::size_t, std::size_t>> unwritten{};  // ranges that a failed sync covered
  };
  struct Removed {
    File file;
    Nanos time = 0;
  };

  const Bytes& content(const std::string& path) const;
  bool interrupted_now(const std::string& path);
  void check_alive() const;
  void lose_unsynced(File& file);

  Timeline* timeline_;
  std::map<std::string, File> files_;
  std::map<std::string, Removed> removed_;
  std::string watched_;
  int changes_left_ = -1;
  bool interrupted_ = false;
  std::uint64_t syncs_ = 0;
  std::uint64_t links_ = 0;
};

}  // namespace myelin::sim
