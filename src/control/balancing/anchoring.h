#pragma once

#include "control/balancing/mover.h"

namespace myelin {

// Gives the copies whose two machines have the worst records a better one. If no spare is better, a good
// machine is vacated whose copies need it less: their twins are good too, or they are in no cut loop.
//
// It waits until both records are bad, or until one is middling and a cut loop has little to spare there. See
// journal/bad-weather.md.
void anchor_modules(Mover& mover);

}  // namespace myelin
