#pragma once

#include <deque>

#include "platform/lifeline.h"
#include "protocol/setup.h"

namespace myelin {

// The disk jobs of readers and of `verify`. While the node keeps one run's pace, those for other runs go one
// at a time on the lane that gives way, with rests between them.
class ReaderJobs {
 public:
  explicit ReaderJobs(Host& host) : host_(host) {}

  DiskLane lane_for(RunId run) const {
    return paced_ == 0 || run == paced_ ? DiskLane::kArchive : DiskLane::kUpkeep;
  }
  // As Lifeline::on_disk, on that lane.
  void on_disk(RunId run, auto work, auto done) {
    if (lane_for(run) == DiskLane::kArchive)
      return lifeline_.on_disk(host_, DiskLane::kArchive, std::move(work), std::move(done));
    waiting_.push_back([this, work = std::move(work), done = std::move(done)] {
      const auto rest_after = [this, done, began = host_.now()](auto result, const std::string& error) {
        next_at_ = host_.now() + std::min(kRestsForAJob * (host_.now() - began), kLongestRest);
        done(std::move(result), error);
      };
      lifeline_.on_disk(host_, DiskLane::kUpkeep, work, rest_after);
    });
  }

  // `paced` is that run, or 0. It must come after whatever may give it a job.
  Nanos poll(RunId paced) {
    paced_ = paced;
    if (waiting_.empty()) return kNever;
    if (host_.now() >= next_at_) {
      next_at_ = kNever;
      waiting_.front()();
      waiting_.pop_front();
    }
    return next_at_;
  }

 private:
  // Sending an answer takes about as long again as reading it, and that is on the thread of the input log.
  static constexpr int kRestsForAJob = 7;
  static constexpr Nanos kLongestRest = 250 * kMillisecond;

  Host& host_;
  RunId paced_ = 0;
  std::deque<std::function<void()>> waiting_;
  Nanos next_at_ = INT64_MIN;  // kNever during a job
  Lifeline lifeline_;
};

}  // namespace myelin
