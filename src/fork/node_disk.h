#pragma once

#include <future>

#include "archive/fork_calls.h"
#include "client/folder/run_folder.h"

namespace myelin {

// A node's data folder: on this machine, or reached through the node.
class NodeDisk {
 public:
  virtual ~NodeDisk() = default;
  // Blocks, and may be called from several threads. Throws RunError.
  virtual archive::ForkAnswer call(RunId run, const archive::ForkRequest& request) = 0;
  // Null unless this process has the folder itself.
  virtual Files* files() { return nullptr; }
  // For calls that need not wait for each other.
  virtual std::launch launch() const { return std::launch::async; }
};

using NodeDisks = std::vector<std::shared_ptr<NodeDisk>>;  // by node

// Of a new run, to be written.
NodeDisks local_disks(const std::filesystem::path& run_folder, const Setup& setup);
NodeDisks remote_disks(const std::vector<Address>& nodes, const Bytes& key);
NodeDisks disks_of(const RunFolder& run);
// For snapshots to be read and chunks to be stored, as this machine sees it. Its calls throw while it is
// away.
std::shared_ptr<NodeDisk> archive_disk(const Setup& run);

}  // namespace myelin
