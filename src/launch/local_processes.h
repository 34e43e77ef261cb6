// The processes that a run needs on this machine: its nodes unless it has a cluster, and the rover or the
// replay's feeder.
#pragma once

#include "client/folder/run_folder.h"
#include "launch/child.h"
#include "launch/reserved_port.h"

namespace myelin {

// Keys of RunManifest::options.
inline constexpr const char* kSourceIdOption = "source_id";          // of a replay
inline constexpr const char* kSourceNearbyOption = "source_nearby";  // the way to it from the replay's folder

class LocalProcesses {
 public:
  // Ends what an earlier command left running, and records the ports of the local nodes in the folder, which
  // the caller has claimed.
  explicit LocalProcesses(RunFolder& folder);
  ~LocalProcesses() { end(0); }

  // Starts whoever is not running, and returns the news of deaths. Throws RunError.
  std::vector<std::string> tend(Tick saved, bool with_clients);
  // The clients get `grace` to finish their work first.
  void end(Nanos grace);
  // Of the processes that such a run has.
  static std::vector<std::string> log_names(const Setup& setup, const RunManifest& manifest);
  static std::vector<std::filesystem::path> logs_of(const RunFolder& folder);
  // A line for each node that is not started until its data folder can be read and written.
  const std::string& disk_errors() const { return disk_errors_; }

 private:
  void add_nodes();
  bool can_use_disk(NodeId node);
  void record_pids();

  RunFolder& folder_;
  std::filesystem::path logs_;
  std::vector<ReservedPort> ports_;
  std::vector<Child> nodes_;
  std::vector<Child> clients_;
  std::string disk_errors_;
};

}  // namespace myelin
