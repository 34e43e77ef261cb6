// Brings a run that no command is looking after to a state from which it can go on, or to its end.
#pragma once

#include "client/folder/run_folder.h"

namespace myelin {

// Names of nodes that the operator has given up.
using GoneNodes = std::vector<std::string>;

// The operator may name nodes that only the other nodes know of.
void meet_named_nodes(RunFolder& folder, const GoneNodes& gone);

// Before a run is resumed: makes sure of its input log, and fits a cluster's run to the present nodes and to
// where its copies lie. The caller has claimed the folder. Throws RunError, and InputError if the run is past
// that end. It is `stuck` if its nodes have just failed to go on as they are.
void fit_to_nodes(RunFolder& folder, const GoneNodes& gone, Tick end, bool stuck = false);

// Of a run that is to be replayed or forked. Those have no `--without`, so in doubt the RunError names a
// stop.
Progress progress_of_source(const RunFolder& source);

// Repairs the data folders of a local run, unless a node has one open. The caller has claimed
// the folder. Throws RunError.
// Gives whether it has done so, and found a copy of everything.
bool repair_local_run(const RunFolder& folder, bool read_chunks);

// Gives zones that have returned their seats in the input log of an ended run, which no leader is there to
// do. Does nothing, and gives false, unless all its members answer with sound logs. Throws RunError.
bool spread_seats(RunFolder folder);

struct Stopped {
  Tick saved = 0;
  std::string caveat;   // for the user, or empty
  std::string failure;  // the run has ended, but short of what a stop promises
};

// Ends the run, through its input log if that has a leader, and otherwise with what all members hold. Throws
// RunError.
Stopped stop_run(RunFolder folder, const GoneNodes& gone = {});

}  // namespace myelin
