#include "launch/call_off.h"

#include <fcntl.h>

#include "base/text.h"
#include "client/cluster/key_file.h"
#include "launch/node_round.h"
#include "launch/this_machine.h"
#include "platform/posix/descriptor.h"

namespace myelin {

void call_off_resumes(const RunFolder& folder) {
  if (!folder.manifest().local) {
    const Setup& setup = *folder.setup();
    NodeRound(setup.nodes, read_key(folder.key_file()))
        .ask<msg::CallOff>(encode_envelope({setup.id, msg::CallOff{}}), setup.nodes.size() / 2 + 1);
  }
  try {
    if (!data_in_use(folder.path(), run_file::kResumeLock)) return;
    posix::Descriptor(folder.path() / run_file::kResumeLock, O_WRONLY | O_APPEND | O_NOFOLLOW)
        .write(bytes_of("stop\n"));
  } catch (const DiskError&) {
    // Nodes that are up stop the run without that file, as they must on a full disk.
    if (folder.manifest().local && data_in_use(folder.path(), run_file::kResumeLock) &&
        !folder.any_node_running())
      throw;
  }
}

bool is_being_resumed(const RunFolder& folder) {
  try {
    return data_in_use(folder.path(), run_file::kResumeLock);
  } catch (const DiskError&) {
    return false;
  }
}

CallOffWatch::CallOffWatch(const std::filesystem::path& folder)
    : began_(monotonic_now()), files_(open_files(folder)) {
  if (!RunFolder::holds_run(folder)) return;
  try {
    // Before the lock, since a `stop` writes only once it sees that.
    if (files_->exists(run_file::kResumeLock)) first_size_ = files_->size(run_file::kResumeLock);
    lock_ = lock_path(folder, run_file::kResumeLock);
    has_rival_ = !lock_;
  } catch (const DiskError&) {
    return;  // the folder cannot be claimed either, and that says why
  }
}

bool CallOffWatch::called_off(const ClusterView& cluster) const {
  const auto was_told = [&](const NodeView& node) {
    return node.status && node.status->since_call_off &&
           *node.status->since_call_off < node.status->request_sent - began_;
  };
  // One node alone may have been paused, and read an earlier stop's word late.
  return std::ranges::count_if(cluster.nodes(), was_told) > 1 ||
         (lock_ && files_->size(run_file::kResumeLock) > first_size_);
}

}  // namespace myelin
