// Brings a run that no command is looking after to a state from which it can go on, or to its end.
#pragma once

#include "client/run_folder.h"

namespace myelin {

// Before a cluster's run is resumed: fits it to the cluster's present nodes and to where its copies lie.
// Throws RunError.
void fit_to_cluster(RunFolder& folder);

// Repairs the data folders of a local run, unless a node has one open. The caller has claimed
// the folder. Throws RunError.
// Gives whether it has done so, and found a copy of everything.
bool repair_local_run(const RunFolder& folder, bool read_chunks);

struct Stopped {
  Tick saved = 0;
  std::string caveat;  // for the user, or empty
};

// Ends the run, through its input log if that has a leader, and otherwise with what the disks hold. Throws
// RunError.
Stopped stop_run(RunFolder folder);

}  // namespace myelin
