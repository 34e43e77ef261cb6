#pragma once

#include "client/folder/run_folder.h"
#include "launch/node_queue.h"

namespace myelin {

// Gets a cluster's run its own nodes back, and idle ones in place of those that are gone. The folder then
// keeps off all others. They are held for as long as the result lives. Throws RunError.
std::unique_ptr<NodeQueue> take_nodes_to_resume(RunFolder& folder, const std::vector<std::string>& gone,
                                                bool wait);

}  // namespace myelin
