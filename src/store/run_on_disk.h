// What one disk holds of a run at this moment, for verifying, repairing and resuming it. Calls block.
#pragma once

#include "store/log_segments.h"
#include "store/node_files.h"

namespace myelin {

struct RunOnDisk {
  std::shared_ptr<const Setup> setup;  // null if it is missing or damaged, and the module log is then empty
  std::optional<Outcome> outcome;
  std::vector<std::string> problems;  // with those two
  RecoveredLog module_log;            // with nothing to compute from
};

// One file that cannot be read says nothing about the others. Neither these nor the input log, if it is read
// next, come from a cache.
RunOnDisk read_run_on_disk(Files& files, RunId run);

// Where the chunks begin that have a file, in order. Throws DiskError.
std::map<StreamId, std::vector<std::int64_t>> list_chunks(Files& files, RunId run);
// Likewise, but only the streams.
std::vector<StreamId> list_streams(Files& files, RunId run);

}  // namespace myelin
