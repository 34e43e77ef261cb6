// For a run whose inputs from some tick on have been given up, with all that was computed from them.
#pragma once

#include "store/log_segments.h"

namespace myelin {

// The tails as far as the saved mark `end`, without those that have no state by then. Nothing if no block
// passes it.
std::optional<std::map<ModuleId, Tail>> cut_tails(Files& files, const Setup& setup, const RecoveredLog& log,
                                                  Tick end);

}  // namespace myelin
