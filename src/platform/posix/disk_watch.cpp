#include "platform/posix/disk_watch.h"

#include <algorithm>
#include <utility>

namespace myelin::posix {
namespace {

constexpr Nanos kLeastPatience = 4 * kSecond;
// On a busy machine that thread also waits long for a core.
constexpr Nanos kLeastPatienceWithUpkeep = 9 * kSecond;
constexpr Nanos kMostPatience = 20 * kSecond;
constexpr Nanos kMemory = 60 * kSecond;
constexpr Nanos kTimeForEachByte = 50;
// So that a pause of this process is not held against the disk.
constexpr Nanos kLongestInterval = 200 * kMillisecond;

thread_local std::atomic<std::uint64_t>* edges_of_this_call = nullptr;

}  // namespace

void note_disk_progress() {
  if (edges_of_this_call != nullptr) *edges_of_this_call += 2;
}

DiskProgress::DiskProgress(std::atomic<std::uint64_t>& counter) { edges_of_this_call = &counter; }

DiskProgress::~DiskProgress() { edges_of_this_call = nullptr; }

class DiskWatch::WatchedFiles final : public Files {
  class Call {
   public:
    Call(WatchedFiles& watched, std::size_t bytes) : watched_(watched), progress_(watched.lane_.edges) {
      watched_.lane_.bytes += static_cast<std::int64_t>(bytes);
      ++watched_.lane_.edges;
    }
    Call(const Call&) = delete;
    ~Call() { ++watched_.lane_.edges; }
    Files* operator->() const { return &watched_.files_; }

   private:
    WatchedFiles& watched_;
    DiskProgress progress_;
  };
  Call timed(std::size_t bytes = 0) { return {*this, bytes}; }

 public:
  WatchedFiles(Files& files, Lane& lane) : files_(files), lane_(lane) {}

  bool exists(const std::string& path) override { return timed()->exists(path); }
  std::vector<std::string> list(const std::string& folder) override { return timed()->list(folder); }
  Bytes read(const std::string& path) override { return timed(size(path))->read(path); }
  Bytes read_part(const std::string& path, std::size_t offset, std::size_t most) override {
    return timed(std::min<std::size_t>(most, size(path)))->read_part(path, offset, most);
  }
  std::uint64_t failed_reads() const override { return files_.failed_reads(); }
  std::int64_t free_bytes() override { return timed()->free_bytes(); }
  std::int64_t size(const std::string& path) override { return timed()->size(path); }
  void append(const std::string& path, ByteView bytes) override { timed(bytes.size())->append(path, bytes); }
  void sync(const std::string& path) override { timed()->sync(path); }
  void replace(const std::string& path, ByteView bytes) override {
    timed(bytes.size())->replace(path, bytes);
  }
  void replace_with_parts(const std::string& path, std::span<const ByteView> parts) override {
    std::size_t bytes = 0;
    for (const ByteView part : parts) bytes += part.size();
    timed(bytes)->replace_with_parts(path, parts);
  }
  void replace_each(const Contents& files) override {
    std::size_t bytes = 0;
    for (const auto& [path, content] : files) bytes += content.size();
    timed(bytes)->replace_each(files);
  }
  bool is_unsynced(const std::string& path) override { return files_.is_unsynced(path); }
  void rename(const std::string& from, const std::string& to) override { timed()->rename(from, to); }
  std::string location(const std::string& path) override { return files_.location(path); }
  std::vector<bool> link(const Links& links) override { return timed()->link(links); }
  void remove(const std::string& path) override { timed()->remove(path); }
  void evict(const std::string& path) override { timed()->evict(path); }
  void remove_folder(const std::string& folder) override { timed()->remove_folder(folder); }

 private:
  Files& files_;
  Lane& lane_;
};

void DiskWatch::run(DiskLane lane, Files& files, const std::function<void(Files&)>& work) {
  Lane& own = lanes_[static_cast<std::size_t>(lane)];
  WatchedFiles watched(files, own);
  work(watched);
  own.bytes = 0;
}

void DiskWatch::look(Nanos now) {
  const Nanos interval = std::clamp<Nanos>(now - std::exchange(looked_, now), 0, kLongestInterval);
  // A sync may wait for what the other lanes write. Upkeep mostly reads, and excuses only itself.
  const Lane& upkeep = lanes_.back();
  std::int64_t bytes = 0;
  for (const Lane& lane : lanes_) bytes += &lane == &upkeep ? 0 : lane.bytes.load();
  for (Lane& lane : lanes_) {
    const std::uint64_t edges = lane.edges;
    if (std::exchange(lane.seen_edges, edges) != edges) {
      if (&lane != &upkeep && (2 * lane.waited > slowest_call_ || now > slowest_at_ + kMemory)) {
        slowest_call_ = std::max(lane.waited, now > slowest_at_ + kMemory ? 0 : slowest_call_);
        slowest_at_ = now;
      }
      lane.waited = lane.allowed = 0;
    } else if (edges % 2 == 1) {
      // A call that has hung stays so, whatever else the disk is given to do.
      if (lane.waited <= lane.allowed) {
        Nanos patience = std::clamp(2 * slowest_call_, kLeastPatience, kMostPatience);
        if (&lane == &upkeep)
          patience = std::max(patience, kLeastPatienceWithUpkeep) + lane.bytes * kTimeForEachByte;
        lane.allowed = std::max(lane.allowed, patience + bytes * kTimeForEachByte);
      }
      lane.waited += interval;
    }
  }
}

Nanos DiskWatch::overdue(DiskLane lane) const {
  const Lane& own = lanes_[static_cast<std::size_t>(lane)];
  return std::max<Nanos>(own.waited - own.allowed, 0);
}

}  // namespace myelin::posix
