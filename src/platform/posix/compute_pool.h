#pragma once

#include <condition_variable>
#include <list>
#include <map>
#include <mutex>

#include "base/parallel.h"
#include "platform/posix/thread.h"

namespace myelin::posix {

// Runs long jobs by rank, and lends idle threads to parallel loops: those of its jobs, or of any other
// thread.
class ComputePool final : public Parallel {
 public:
  enum class Priority : std::uint8_t { kUsual, kLow };
  using Job = std::function<void(Parallel&)>;

  explicit ComputePool(unsigned threads, Priority priority = Priority::kUsual);
  ~ComputePool() override { stop(); }

  // If the job throws, the process ends.
  void submit(std::int64_t rank, Job job);
  // Waits for the running jobs. No others will run.
  void stop();

  void for_each(std::size_t count, const std::function<void(std::size_t)>& body) override;
  unsigned width() const override { return width_; }

 private:
  struct Loop {
    const std::function<void(std::size_t)>& body;
    const std::size_t count;
    std::size_t begun = 0;
    std::size_t running = 0;
    std::exception_ptr failure;
  };
  using Lock = std::unique_lock<std::mutex>;

  void serve();
  void run_next(Loop& loop, Lock& lock);

  const unsigned width_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable loop_ended_;
  std::multimap<std::int64_t, Job> jobs_;
  std::list<Loop*> loops_;  // with indices that nobody has begun
  bool stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace myelin::posix
