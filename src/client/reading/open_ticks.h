// A running run saves ticks before their samples are in. Whoever copies its inputs has to wait for those.
#pragma once

#include "client/folder/run_folder.h"
#include "protocol/state.h"

namespace myelin {

// If `seen` leaves ticks before `end` open, waits until they are sealed or the run has stopped. True if the
// run must then be looked at again. Throws RunError if neither happens.
bool await_seals(const RunFolder& run, const Progress& seen, Tick end);

}  // namespace myelin
