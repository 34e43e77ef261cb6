#pragma once

#include "client/reading/work_meter.h"
#include "client/stream_reader.h"
#include "store/snapshots.h"

namespace myelin {

// Computes all modules in this process, from their snapshots at `from`, and gives what find_snapshots() would
// for the later saved block at `tick`. Throws RunError, also if `interrupted`.
std::vector<Snapshot> later_snapshots(const RunFolder& run, const std::vector<Snapshot>& snapshots, Tick from,
                                      Tick tick, unsigned threads, const WorkMeter& meter,
                                      const std::function<bool()>& interrupted);

}  // namespace myelin
