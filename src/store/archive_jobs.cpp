#include "store/archive_jobs.h"

namespace myelin {
namespace {

// Counted in looks and not in time, so that a pause of this process is not held against the archive.
constexpr Nanos kLookGap = kSecond;
constexpr unsigned kMostIdleLooks = 8;
// It may have been mounted anew.
constexpr Nanos kTryAgainAfter = 30 * kSecond;
constexpr unsigned kMostLeftBehind = 8;

}  // namespace

void ArchiveJobs::add(Job job) { lanes_[job.place.folder].jobs.push_back(std::move(job)); }

void ArchiveJobs::finish(Lane& lane, const std::string& error) {
  const auto done = std::move(lane.jobs.front().done);
  lane.jobs.pop_front();
  lane.calls.reset();
  done(error);
}

void ArchiveJobs::start(Lane& lane) {
  lane.calls = std::make_shared<std::atomic<std::uint64_t>>();
  lane.seen_calls = lane.idle_looks = 0;
  lane.look_at = host_.now() + kLookGap;
  Job& job = lane.jobs.front();
  const auto error = std::make_shared<std::string>();
  host_.disk_elsewhere(
      [place = job.place, work = std::move(job.work), calls = lane.calls, error](Files& own,
                                                                                 const OpenFolder& open) {
        try {
          ArchiveFolder folder(place, open(place.folder), calls);
          work(own, folder);
        } catch (const RunError& failure) {
          *error = failure.what();
        }
      },
      lifeline_.guard([&lane, calls = lane.calls, error] {
        lane.calls == calls ? finish(lane, *error) : void(--lane.left_behind);
      }));
}

void ArchiveJobs::watch(Lane& lane) {
  lane.look_at = host_.now() + kLookGap;
  const std::uint64_t calls = *lane.calls;
  lane.idle_looks = std::exchange(lane.seen_calls, calls) == calls ? lane.idle_looks + 1 : 0;
  if (lane.idle_looks < kMostIdleLooks) return;
  ++lane.left_behind;
  lane.retry_at = lane.left_behind < kMostLeftBehind ? host_.now() + kTryAgainAfter : kNever;
  lane.calls.reset();
}

Nanos ArchiveJobs::poll() {
  Nanos wake = kNever;
  for (auto& [folder, lane] : lanes_) {
    if (lane.calls && host_.now() >= lane.look_at) watch(lane);
    if (!lane.calls && lane.left_behind > 0 && host_.now() < lane.retry_at) {
      // Their owners may have more to do, and may add further jobs.
      if (!lane.jobs.empty()) wake = host_.now();
      for (std::size_t jobs = lane.jobs.size(); jobs > 0; --jobs) finish(lane, folder + " does not answer");
    } else if (!lane.calls && !lane.jobs.empty()) {
      start(lane);
    }
    if (lane.calls) wake = std::min(wake, lane.look_at);
  }
  return wake;
}

}  // namespace myelin
