#pragma once

#include <map>

#include "node/copy.h"

namespace myelin {

// The modules of a move share their source's wire. If all asked for their states at once, each would be old
// by the time it came. So the next asks when the last has nearly all of its own. Returns whether one got its
// turn.
bool give_turns(std::map<ModuleId, Copy>& copies);

}  // namespace myelin
