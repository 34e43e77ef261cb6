#pragma once

#include "client/session.h"

namespace myelin {

// Asks these nodes, and waits for as long as any is at work on its answer. Leaves out those that are silent.
std::map<NodeId, msg::Inspection> await_inspections(Session& session, const std::vector<NodeId>& nodes,
                                                    const msg::Inspect& request);

}  // namespace myelin
