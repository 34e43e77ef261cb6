// Brings together again the copies that have one keeper. The plan put them on one machine for their loops and
// messages, and a move that is called off halfway, or that found no one machine for all, leaves them apart.
#pragma once

#include "control/balancing/mover.h"

namespace myelin {

// Those in a short loop, at once. Such a loop cannot keep time over a bad machine's wires.
void mend_cut_loops(Mover& mover);
// Whoever has cut a short loop, it is made whole on a good machine that has the room, once round trips leave
// it little to spare.
void join_cut_loops(Mover& mover);
// All of one keeper's, once they have rested and a good machine is free. That also frees spares.
void reunite_copies(Mover& mover);

}  // namespace myelin
