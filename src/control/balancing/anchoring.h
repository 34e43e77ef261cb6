#pragma once

#include "control/balancing/mover.h"

namespace myelin {

// Gives the copies whose two machines have the worst records a better one. If no spare is better, a good
// machine is vacated whose copies need it less: their twins are good too, or they are in no cut loop.
//
// It waits until both records are bad, unless the lever `anchors` is on. In a model of real machines' stolen
// time, acting sooner took a quarter off the time in which both twins were bad, but only with few spares, and
// for half as many moves again. Make that the rule if separate machines show the gain. See
// journal/bad-weather.md.
void anchor_modules(Mover& mover);

}  // namespace myelin
