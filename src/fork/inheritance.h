// A fork begins as a run that has saved the whole blocks before its tick, and sealed every sample before it.
// Its nodes find that on their disks when they open it, and go on as after a restart.
#pragma once

#include "client/stream_reader.h"
#include "fork/node_disk.h"

namespace myelin {

// Copies the parent's record, samples and snapshots to the homes and members in the fork's plan. Throws
// RunError.
void inherit(const Setup& fork, const NodeDisks& disks, StreamReader& parent,
             const std::vector<Snapshot>& snapshots, const std::function<bool()>& interrupted);

}  // namespace myelin
