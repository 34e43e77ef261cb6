#pragma once

#include "control/balancing/mover.h"

namespace myelin {

// Gives the copies whose two machines have the worst records a better one, before both turn bad. If no spare
// is better, a good machine whose twin is good too is vacated for them.
//
// Only the lever `anchors` turns it on. In a model of real machines' stolen time it took a quarter off the
// time in which both twins were bad, but only with few spares, and for half as many moves again. Make it the
// rule if separate machines show that gain. See journal/bad-weather.md.
void anchor_modules(Mover& mover);

}  // namespace myelin
