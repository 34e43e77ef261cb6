// Which copies should leave a bad or full machine, and where to. See journal/bad-weather.md.
#pragma once

#include "control/balancing/mover.h"

namespace myelin {

// Makes the moves that are worth their cost.
void relieve_machines(Mover& mover);

}  // namespace myelin
