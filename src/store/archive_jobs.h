#pragma once

#include <deque>
#include <map>

#include "platform/lifeline.h"
#include "store/archive_folder.h"

namespace myelin {

// Runs jobs on archives, one at a time on each. An archive may hang for good, so a job that makes no headway
// is left behind, and those after it fail at once for a while. No disk lane ever waits for one.
class ArchiveJobs {
 public:
  explicit ArchiveJobs(Host& host) : host_(host) {}

  // As Lifeline::on_disk, with `work(own_files, archive)`. That may go on after `done` and after the node has
  // let go of its folder, so it must own all that it uses, and change nothing there but temporary files.
  template <class Work, class Done>
  void run(const ArchivePlace& place, Work work, Done done) {
    using Result = std::invoke_result_t<Work, Files&, ArchiveFolder&>;
    const auto result = std::make_shared<Result>();
    add({place,
         [result, work = std::move(work)](Files& own, ArchiveFolder& folder) { *result = work(own, folder); },
         [result, done = std::move(done)](const std::string& error) {
           done(error.empty() ? std::move(*result) : Result(), error);
         }});
  }
  // It must come after whatever may give it a job.
  Nanos poll();

 private:
  struct Job {
    ArchivePlace place;
    std::function<void(Files&, ArchiveFolder&)> work;
    std::function<void(const std::string&)> done;
  };
  struct Lane {
    std::deque<Job> jobs;
    std::shared_ptr<std::atomic<std::uint64_t>> calls;  // of the first job, while that is under way
    std::uint64_t seen_calls = 0;
    Nanos look_at = 0;
    unsigned idle_looks = 0;
    unsigned left_behind = 0;
    Nanos retry_at = 0;  // beside those
  };

  void add(Job job);
  void start(Lane& lane);
  void watch(Lane& lane);
  static void finish(Lane& lane, const std::string& error);

  Host& host_;
  std::map<std::string, Lane> lanes_;  // by folder
  Lifeline lifeline_;
};

}  // namespace myelin
