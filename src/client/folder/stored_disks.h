#pragma once

#include "client/folder/run_folder.h"
#include "control/founding/quorum.h"
#include "control/stored_run.h"
#include "store/node_files.h"

namespace myelin {

// Every data folder of a gathered run has the same. Adds a line for each that cannot be read.
std::optional<Outcome> gathered_outcome(const RunFolder& folder, std::vector<std::string>& problems);

// Those data folders of a local run that exist, for when its nodes are not running.
class StoredDisks {
 public:
  // Throws RunError.
  explicit StoredDisks(const RunFolder& folder);

  const StoredRun& run() const { return *run_; }
  // A node's disk as StoredRun numbers them. Nothing if its folder is missing.
  std::optional<std::size_t> disk_of(NodeId node) const { return disk_of_[node]; }
  Files& files(std::size_t disk) const { return *files_[disk]; }
  std::vector<ReplicaState> replicas() const;  // by node
  // A disk could not be read, or the disks do not show how far the run has saved.
  bool leave_doubt(const RunFolder& folder) const;

 private:
  void check_one_history(const RunFolder& folder, std::vector<ReplicaState> logs, const Quorum& quorum);
  // To a second member's disk, with its last entries committed. False if none can be written.
  bool copy_log(const RunFolder& folder, NodeId source, const ReplicaState& log);

  std::vector<std::unique_ptr<Files>> files_;
  std::vector<std::optional<std::size_t>> disk_of_;
  std::optional<StoredRun> run_;
};

}  // namespace myelin
