#pragma once

#include "store/archive_jobs.h"
#include "store/file_fetcher.h"
#include "store/snapshots.h"

namespace myelin {

// Keeps one copy's share of the run's snapshots on this node's disk, with their pages. It writes those that
// pass through the tail, one at a time, and copies what else it lacks from other nodes.
class SnapshotStore {
 public:
  SnapshotStore(RunContext& context, ModuleId module);

  // Gives the tick that the tail's base must not pass: a snapshot stays in the log until it is in its file.
  Tick write_from(const Tail& tail, Tick confirmed);
  // One that has been saved waits for the disk, behind another.
  bool lags(Tick confirmed) const;
  // Of the checkpoints that the tail keeps for unwritten ones, but for the first two.
  std::size_t bytes_waiting(const Tail& tail) const;
  bool idle() const { return !writing_ && error_.empty(); }
  const std::string& error() const { return error_; }

  // It will be read again, if the copy has got so far.
  void doubt(std::uint32_t number);
  void doubt_all();
  // Checks and copies those up to that tick.
  void complete(Tick until = kMaxTick);
  bool wants(const FileId& id) const { return fetcher_.wanted() == id; }
  void receive(NodeId from, msg::FileCopy& answer) { fetcher_.receive(from, answer); }

 private:
  void write(Snapshot snapshot);
  void check(std::uint32_t number);
  void fetch(std::uint32_t number);
  void hear(const FileFetcher::Attempt& attempt);

  RunContext& context_;
  const ModuleId module_;
  std::uint32_t next_ = 0;  // to write
  bool writing_ = false;
  Nanos retry_at_ = 0;
  std::string error_;

  std::set<std::uint32_t> unchecked_;
  std::uint32_t checking_ = 0;
  std::shared_ptr<std::vector<FileId>> pages_;  // that are left of that one
  std::set<std::uint32_t> postponed_;           // nobody has given them, but a twin may yet write them
  Nanos postponed_until_ = 0;
  unsigned rounds_ = 0;  // of those
  FileFetcher fetcher_;
  ArchiveJobs archive_{context_.host};
  bool in_archive_ = false;  // it is looking there
  Lifeline lifeline_;
};

}  // namespace myelin
