// A local run's data folders, as a command opens them. Calls throw HungDisk for one that it does without.
#pragma once

#include "client/folder/hung_disks.h"
#include "client/folder/run_folder.h"

namespace myelin {

// Null if the folder is missing.
std::unique_ptr<Files> read_node_data(const RunFolder& folder, NodeId node);

// For a command that changes them, and so must not leave a call behind: it does without a disk that hangs
// now, and waits for one that begins to later. By node.
std::vector<std::unique_ptr<Files>> change_node_data(const RunFolder& folder);

// Likewise for any folder that is there, and is never made anew. Throws DiskError.
std::unique_ptr<Files> open_watched_folder(const std::filesystem::path& folder);

// As DiskCaller, for one call.
template <class Work>
auto on_node_data(const RunFolder& folder, NodeId node, Work work) {
  const auto on_path = [data = folder.node_data(node), work = std::move(work)] { return work(data); };
  // A gathered run is all on the disk of its folder.
  return folder.gathered() ? on_path() : DiskCaller(folder.node_data(node))(on_path);
}

}  // namespace myelin
