// Makes again all that the disks had of modules whose holders are lost: the record, the snapshots, the
// synapse lists and the state at the saved mark.
#pragma once

#include <map>

#include "base/errors.h"
#include "client/reading/work_meter.h"
#include "fork/node_disk.h"

namespace myelin {

struct Restoration {
  std::map<ModuleId, NodeId> targets;  // the node that is to have each part
  Tick saved = 0;                      // a mark that the input log has
  unsigned threads = 1;
};

// Computes in this process, from the run's first tick. No tick is stored before it has matched a digest in
// the input log. Throws RunError, also if `interrupted`.
void restore_modules(const RunFolder& run, const Restoration& order, const WorkMeter& meter,
                     const std::function<bool()>& interrupted);

}  // namespace myelin
