#pragma once

#include "fork/node_disk.h"
#include "fork/parent_record.h"

namespace myelin {

// Every module's snapshot at the start of a saved block, each of which matches the record. Nothing unless the
// disks that answer have them all. At the run's first tick none is needed, and the list is empty. The
// setup must outlive their page sources.
// With `parts`, which ascend, it gives only theirs, and copies at once the pages that a running node may
// remove. `trouble`, if given, is set if a disk could not tell what it has.
std::optional<std::vector<Snapshot>> find_snapshots(const Setup& run, const NodeDisks& disks,
                                                    const ParentRecord& record, Tick tick,
                                                    std::span<const ModuleId> parts = {},
                                                    std::string* trouble = nullptr);
std::optional<std::vector<Snapshot>> find_snapshots(const RunFolder& run, StreamReader& record, Tick tick,
                                                    std::span<const ModuleId> parts = {});

}  // namespace myelin
