#include "client/folder/hung_disks.h"

#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "client/folder/stalled_disks.h"
#include "platform/posix/disk_watch.h"
#include "platform/posix/interruption.h"
#include "platform/posix/posix_files.h"
#include "store/layout.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

// Waits are counted in steps, so that a pause of this process is not held against the disk.
constexpr Nanos kStep = 100 * kMillisecond;
constexpr Nanos kOverdue = 4 * kSecond;
constexpr Nanos kStallGap = kSecond;  // disks that stall together do not answer again at one moment
constexpr Nanos kTimeToTell = kOverdue + 2 * kStallGap;
constexpr Nanos kLongestStall = 60 * kSecond;
constexpr std::size_t kEnoughDisks = 2;

class Job {
 public:
  explicit Job(std::function<void()> work)
      : task_([this, work = std::move(work)] {
          const posix::DiskProgress counted(progress_);
          try {
            work();
          } catch (...) {
            failure_ = std::current_exception();
          }
        }) {}

  void run() { task_(); }
  bool ends_within(Nanos time) const {
    return end_.wait_for(std::chrono::nanoseconds(time)) == std::future_status::ready;
  }
  // Waits one step. Gives the time since the disk last answered, or nothing at the job's end.
  std::optional<Nanos> wait() {
    if (ends_within(kStep)) return std::nullopt;
    const std::uint64_t progress = progress_;
    return silence_ = std::exchange(seen_, progress) == progress ? silence_ + kStep : 0;
  }
  void rethrow() {
    end_.wait();
    if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  }

 private:
  std::atomic<std::uint64_t> progress_ = 0;
  std::uint64_t seen_ = 0;
  Nanos silence_ = 0;
  std::exception_ptr failure_;
  std::packaged_task<void()> task_;
  std::shared_future<void> end_ = task_.get_future();
};

using Jobs = std::map<fs::path, std::shared_ptr<Job>>;  // by data folder

// The jobs that this process has given up on.
class LeftBehind {
 public:
  static LeftBehind& all() {
    static auto& only = *new LeftBehind;  // threads may use it during exit()
    return only;
  }
  void add(const fs::path& data, std::shared_ptr<Job> job) {
    const std::lock_guard lock(mutex_);
    if (process_.exchange(getpid()) != getpid()) jobs_.clear();
    jobs_[data] = std::move(job);
  }
  bool hangs(const fs::path& data) {
    if (process_ != getpid()) return false;  // a forked child has none of the threads
    const std::lock_guard lock(mutex_);
    const auto found = jobs_.find(data);
    return found != jobs_.end() && !found->second->ends_within(0);
  }

 private:
  std::atomic<pid_t> process_ = 0;
  std::mutex mutex_;
  Jobs jobs_;
};

// A read from each of the run's other disks, past the cache.
Jobs try_others(const fs::path& data) {
  // The parent may be on the storage that hangs, as an archive's is.
  const auto folders = std::make_shared<std::vector<fs::path>>();
  const auto listing = std::make_shared<Job>([folders, parent = data.parent_path()] {
    std::error_code unlisted;
    for (const fs::path& folder : fs::directory_iterator(parent, unlisted)) folders->push_back(folder);
  });
  std::thread(&Job::run, listing).detach();
  if (!listing->ends_within(kOverdue)) return {};
  Jobs jobs;
  for (const fs::path& other : *folders) {
    if (other == data || LeftBehind::all().hangs(other)) continue;
    jobs[other] = std::make_shared<Job>([files = std::shared_ptr(open_files(other))] {
      files->evict(layout::kCurrent);
      files->read(layout::kCurrent);
    });
    std::thread(&Job::run, jobs[other]).detach();
  }
  return jobs;
}

void tell_of_wait(const fs::path& data) { fmt::print(stderr, "{}\n", waiting_for_disks({data.filename()})); }

// False if the disk is given up. Where too few others answer, all may have stalled for a moment.
bool await(const fs::path& data, Job& job) {
  Jobs others;
  Nanos spare_for = 0;
  const auto answers = [](const auto& other) { return other.second->ends_within(0); };
  while (const std::optional<Nanos> silence = job.wait()) {
    if (*silence == kOverdue) others = try_others(data);
    const bool spare =
        *silence >= kOverdue && std::cmp_greater_equal(std::ranges::count_if(others, answers), kEnoughDisks);
    spare_for = spare ? spare_for + kStep : 0;
    if (*silence == kTimeToTell) tell_of_wait(data);
    if (spare_for > kStallGap) return false;
    if (*silence >= kLongestStall || (*silence > kTimeToTell && interrupted())) {
      for (const auto& [other, read] : others) LeftBehind::all().add(other, read);
      return false;
    }
  }
  return true;
}

// A thread that takes one job at a time.
class Deputy {
 public:
  Deputy()
      : thread_([inbox = inbox_] {
          while (const std::shared_ptr<Job> job = inbox->next()) job->run();
        }) {}
  Deputy(const Deputy&) = delete;
  ~Deputy() {
    take(nullptr);
    if (thread_.joinable()) thread_.join();
  }

  void take(std::shared_ptr<Job> job) {
    const std::lock_guard lock(inbox_->mutex);
    inbox_->jobs.push_back(std::move(job));
    inbox_->filled.notify_one();
  }
  void leave_behind() { thread_.detach(); }

 private:
  struct Inbox {
    std::shared_ptr<Job> next() {
      std::unique_lock lock(mutex);
      filled.wait(lock, [&] { return !jobs.empty(); });
      std::shared_ptr<Job> job = std::move(jobs.front());
      jobs.pop_front();
      return job;
    }
    std::mutex mutex;
    std::condition_variable filled;
    std::deque<std::shared_ptr<Job>> jobs;
  };
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  std::thread thread_;
};

}  // namespace

struct DiskCaller::State {
  void check() const {
    if (LeftBehind::all().hangs(data)) fail();
  }
  [[noreturn]] void fail() const {
    throw HungDisk(fmt::format("the disk of {} does not answer", data.string()));
  }
  void hand_over(std::shared_ptr<Job> job) { (deputy ? *deputy : deputy.emplace()).take(std::move(job)); }

  const fs::path data;
  std::mutex one_at_a_time;
  std::optional<Deputy> deputy;
};

DiskCaller::DiskCaller(fs::path data) : state_(std::make_unique<State>(std::move(data))) {}

DiskCaller::~DiskCaller() = default;

void DiskCaller::call(std::function<void()> work) {
  const std::lock_guard lock(state_->one_at_a_time);
  state_->check();
  const auto job = std::make_shared<Job>(std::move(work));
  state_->hand_over(job);
  if (await(state_->data, *job)) return job->rethrow();
  LeftBehind::all().add(state_->data, job);
  state_->deputy->leave_behind();
  state_->deputy.reset();
  state_->fail();
}

void DiskCaller::to_its_end(const std::function<void()>& work) {
  const std::lock_guard lock(state_->one_at_a_time);
  state_->check();
  Job job(work);
  const auto watch = std::make_shared<Job>([&] {
    while (const std::optional<Nanos> silence = job.wait()) {
      if (*silence == kTimeToTell) tell_of_wait(state_->data);
      if (*silence > kTimeToTell && interrupted()) std::_Exit(1);
    }
  });
  state_->hand_over(watch);
  job.run();
  watch->rethrow();
  job.rethrow();
}

}  // namespace myelin
