#pragma once

#include "archive/context.h"
#include "store/archive_folder.h"

namespace myelin::archive {

struct OfflineDisk {
  Machine machine;
  Files* files = nullptr;
};

// Does what the nodes' archive would do for a run, on data folders that no node has open. It
// blocks. What cannot be repaired is left for `verify` to name. Throws RunError if a disk cannot be listed,
// once the others have copied what they can.
// Gives whether the run has a copy of everything afterwards.
bool repair_offline(RunId run, const std::vector<OfflineDisk>& disks, bool read_chunks,
                    ArchiveFolder* archive = nullptr);

}  // namespace myelin::archive
