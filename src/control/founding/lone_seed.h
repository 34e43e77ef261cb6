// A founding that dies halfway may leave its log on one disk. Without that disk the run goes by the
// generation before, whose members may have lost a log already.
#pragma once

#include "control/founding/quorum.h"

namespace myelin {

// The node with a founding's log whose loss would leave the run in doubt, though all others answer. Empty if
// there is none.
std::string_view indispensable_seed(std::vector<Replica> nodes);

}  // namespace myelin
