// Gives a replay the inputs that another run logged.
#pragma once

#include "client/folder/run_folder.h"
#include "protocol/state.h"

namespace myelin {

// Throws InputError unless a run with this progress has logged all the inputs of the ticks before `end`.
void check_inputs_reach(const Setup& source, const Progress& progress, Tick end);

// Throws InputError if a replay with sensors has sealed a tick without an input that its source now has.
void check_extensible(const RunFolder& replay);

// The run whose inputs a replay takes. Throws InputError if that is no longer in its folder.
RunFolder source_of(const RunFolder& replay);

// From wherever the replay stands, until it is over. Throws RunError.
void feed_replay(const RunFolder& replay);

}  // namespace myelin
