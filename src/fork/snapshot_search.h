#pragma once

#include "client/stream_reader.h"
#include "store/snapshots.h"

namespace myelin {

// Every module's snapshot at the start of a saved block, each of which matches the record. Nothing unless the
// disks that answer have them all. At the run's first tick none is needed, and the list is empty.
std::optional<std::vector<Snapshot>> find_snapshots(const RunFolder& run, StreamReader& record, Tick tick);

}  // namespace myelin
