#pragma once

namespace myelin {

// From then on, this process's readers recompute the ticks that a run with `--keep` has dropped.
void recompute_dropped_ticks();

}  // namespace myelin
