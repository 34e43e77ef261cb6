// A run's folder: its manifest and setup, and for a local run the key and the nodes' data folders.
#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "client/folder/run_files.h"
#include "platform/posix/posix_files.h"
#include "platform/posix/posix_host.h"
#include "protocol/refounding_messages.h"

namespace myelin {

// Keys of RunManifest::options.
inline constexpr const char* kClusterOption = "cluster";  // the cluster file
inline constexpr const char* kEndOption = "end";          // as last asked for: a stop moves the log's
inline constexpr const char* kRoverOption = "rover";      // present if the run has the rover
inline constexpr const char* kArchiveInodeOption = "archive_inode";  // of the folder that --archive named
inline constexpr const char* kGatheredOption = "gathered";           // present in a folder that `gather` made

// What `run.json` holds beside the format's version and the run's id.
struct RunManifest {
  bool local = true;
  std::string key_file = "key";                // absolute, or relative to the folder
  std::string source;                          // of a replay: the folder of the run that it repeats
  std::vector<std::uint16_t> ports;            // by node; if empty, those of the setup
  std::vector<std::int64_t> pids;              // by node, as last started; may be empty
  std::map<std::string, std::string> options;  // of the command that started the run, for a resume

  bool has_own_nodes() const { return local && !options.contains(kGatheredOption); }
  std::filesystem::path cluster_file() const;  // empty if none is known
  Tick ordered_end() const;                    // kMaxTick if none is known
};

// A key of RunManifest::options: when the run was made, in UTC and as ISO 8601. Version 0.1.0 left it out.
inline constexpr const char* kStartedOption = "started";

// Durably makes a folder that the user has named. Throws InputError.
void make_output_folder(const std::filesystem::path& folder);

// Held by the command that starts a run's nodes, from before the folder opens until they have exited.
// While it stands, clients wait for the nodes and do not turn to their disks.
class RunClaim {
 public:
  // Creates the folder if need be. Throws InputError if it cannot, or if another command holds the claim.
  explicit RunClaim(const std::filesystem::path& folder);

  static bool stands(const std::filesystem::path& folder) { return data_in_use(folder); }

 private:
  std::shared_ptr<void> lock_;
};

class RunFolder {
 public:
  static bool holds_run(const std::filesystem::path& path);
  // The folder of a run that keeps this name, or one above it, for files of its own.
  static std::optional<std::filesystem::path> reserving(const std::filesystem::path& file);
  // Durably writes the setup, a fresh key if the run is local, and last of all the manifest. Throws
  // InputError if `path` holds a run.
  static RunFolder create(const std::filesystem::path& path, Setup setup, RunManifest manifest);
  // Writes nothing. Throws InputError if `path` holds no run, and RunError if it is damaged. The setup gets
  // the cluster's present addresses, and its other nodes as outsiders.
  static RunFolder open(const std::filesystem::path& path);

  const std::filesystem::path& path() const { return path_; }  // absolute
  const std::shared_ptr<const Setup>& setup() const { return setup_; }
  const RunManifest& manifest() const { return manifest_; }
  bool gathered() const { return manifest_.options.contains(kGatheredOption); }
  // A line for each of the folder's two copies of the setup that cannot be read.
  std::vector<std::string> damaged_setups() const;
  // Writes both again, if either is damaged.
  void mend_setups() const;
  // Into the present format. An earlier release then refuses the run, before it acts on the files that it
  // knows.
  void upgrade_setups() const;
  void write_manifest(RunManifest manifest);
  void reread_manifest();
  // With the ports, processes and end of the run's latest start, unless the folder is gone.
  RunFolder as_it_is_now() const;
  // With those nodes given up by the operator, as if they were retired. Throws InputError.
  RunFolder without(const std::vector<std::string>& names) const;
  // With those as the run's own nodes.
  RunFolder with(const msg::Roster& roster) const;
  // Nodes of the run that the cluster file lacks, as other nodes have told of them.
  void meet(const std::vector<NodeSpec>& nodes);
  // For a resume. Those that are drained count as retired, and none of the `others` is taken in.
  struct KeptOff {
    std::vector<std::string> drained;
    std::vector<std::string> others;
  };
  void keep_off(KeptOff nodes);
  // Stores the nodes that the run has now, if they are later than the folder's, and opens the folder again.
  void adopt(const msg::Roster& roster);
  // Stores an earlier generation, to which the nodes have been taken back.
  void set_back_to(const Setup& setup);

  // Whether writing that file would harm the run.
  bool owns(const std::filesystem::path& file) const;

  std::vector<Address> addresses() const;
  std::filesystem::path key_file() const { return path_ / manifest_.key_file; }
  // The next two are for local runs. A copy of the folder has no running nodes, whatever the original has.
  std::filesystem::path node_data(NodeId node) const {
    return path_ / run_file::kNodes / setup_->nodes[node].name;
  }
  bool any_node_running() const;

 private:
  RunFolder() = default;

  std::filesystem::path path_;
  std::shared_ptr<const Setup> setup_;
  RunManifest manifest_;
  KeptOff kept_off_;
  std::vector<NodeSpec> met_;
};

}  // namespace myelin
