#pragma once

#include "client/folder/run_folder.h"

namespace myelin {

// The input log goes by the run's numbers for its nodes, and a folder lacks those that joined while no
// command had it. This asks the nodes, and writes nothing.
RunFolder with_later_nodes(const RunFolder& folder);

}  // namespace myelin
