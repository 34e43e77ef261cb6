#include "archive/context.h"

namespace myelin::archive {
namespace {

constexpr std::int64_t kRateBesideLiveRun = 16;  // in megabytes a second
constexpr std::int64_t kCostOfAFile = 4096;
constexpr Nanos kLongestJob = 300 * kSecond;

class MeteredFiles final : public Files {
 public:
  explicit MeteredFiles(Files& files) : files_(files) {}

  bool exists(const std::string& path) override { return files_.exists(path); }
  std::vector<std::string> list(const std::string& folder) override { return touch(0).list(folder); }
  Bytes read(const std::string& path) override { return counted(files_.read(path)); }
  Bytes read_part(const std::string& path, std::size_t offset, std::size_t size) override {
    return counted(files_.read_part(path, offset, size));
  }
  void evict(const std::string& path) override { files_.evict(path); }
  std::int64_t free_bytes() override { return files_.free_bytes(); }
  std::int64_t size(const std::string& path) override { return files_.size(path); }
  void append(const std::string& path, ByteView bytes) override { touch(bytes.size()).append(path, bytes); }
  void sync(const std::string& path) override { touch(0).sync(path); }
  void replace(const std::string& path, ByteView bytes) override { touch(bytes.size()).replace(path, bytes); }
  void replace_with_parts(const std::string& path, std::span<const ByteView> parts) override {
    for (const ByteView part : parts) cost += std::ssize(part);
    touch(0).replace_with_parts(path, parts);
  }
  void replace_each(const Contents& files) override {
    for (const auto& [path, bytes] : files) touch(bytes.size());
    files_.replace_each(files);
  }
  bool is_unsynced(const std::string& path) override { return files_.is_unsynced(path); }
  void rename(const std::string& from, const std::string& to) override { touch(0).rename(from, to); }
  void remove(const std::string& path) override { touch(0).remove(path); }
  void remove_folder(const std::string& folder) override { touch(0).remove_folder(folder); }

  std::int64_t cost = 0;

 private:
  Files& touch(std::size_t bytes) {
    cost += kCostOfAFile + static_cast<std::int64_t>(bytes);
    return files_;
  }
  Bytes counted(Bytes bytes) {
    touch(bytes.size());
    return bytes;
  }

  Files& files_;
};

}  // namespace

void Context::send(Peer to, RunId run, Message message) {
  const Channel channel = std::holds_alternative<Part>(message) ? Channel::kPast : Channel::kBulk;
  if (to != self) return host.send(to, channel, encode_message(run, message));
  to_self.emplace_back(run, std::move(message));
  wake = now;
}

DiskQueue Context::disk_queue() {
  return [this](auto work, auto done) {
    jobs_.push_back({DiskLane::kUpkeep, std::move(work), std::move(done)});
  };
}

bool Context::stuck() const { return busy_since_ != kNever && now - busy_since_ > kLongestJob; }

void Context::poll_disk() {
  if (busy_since_ != kNever || jobs_.empty() || !reached(rest_until_)) return;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  busy_since_ = now;
  lifeline_.on_disk(
      host, job.lane,
      [work = std::move(job.work)](Files& files) {
        MeteredFiles metered(files);
        work(metered);
        return metered.cost;
      },
      [this, done = std::move(job.done)](std::int64_t cost, const std::string& error) {
        now = wake = host.now();
        busy_since_ = kNever;
        last_cost_ = cost;
        rest_until_ = now + (open.live ? time_for(cost, kRateBesideLiveRun) : 0);
        done(error);
      });
}

}  // namespace myelin::archive
