#pragma once

#include "protocol/entries.h"

namespace myelin {

void apply_move(const entry::Move& move, Placement& placement);
// Gives the module what it has in `placement`, whatever it had in an earlier one.
entry::Move move_into(const Placement& placement, ModuleId module);

}  // namespace myelin
