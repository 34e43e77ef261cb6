#pragma once

#include <array>
#include <atomic>

#include "platform/host.h"

namespace myelin::posix {

// The disk has answered this thread, in the midst of a call of Files that takes several system calls.
void note_disk_progress();

// While it lives, such answers to this thread change `counter`.
class DiskProgress {
 public:
  explicit DiskProgress(std::atomic<std::uint64_t>& counter);
  DiskProgress(const DiskProgress&) = delete;
  ~DiskProgress();
};

// Tells a disk that hangs from one that is slow. It times single system calls, since jobs also wait and
// compute.
class DiskWatch {
 public:
  // On the lane's own thread.
  void run(DiskLane lane, Files& files, const std::function<void(Files&)>& work);

  // The rest is for the actor's thread, which must look often.
  void look(Nanos now);
  // As Host::disk_overdue.
  Nanos overdue(DiskLane lane) const;

 private:
  class WatchedFiles;
  struct Lane {
    std::atomic<std::uint64_t> edges = 0;  // odd during a call, whose progress adds two
    std::atomic<std::int64_t> bytes = 0;   // that the job has moved, or is moving
    std::uint64_t seen_edges = 0;
    Nanos waited = 0;  // for the present call
    Nanos allowed = 0;
  };

  std::array<Lane, static_cast<std::size_t>(DiskLane::kUpkeep) + 1> lanes_;
  Nanos looked_ = kNever;
  Nanos slowest_call_ = 0;  // of those that have lately returned
  Nanos slowest_at_ = 0;
};

}  // namespace myelin::posix
