// A node tells of a run that it has left only from its disk. If that hangs, the node would pass for dead.
#pragma once

#include "client/cluster/roll_call.h"
#include "client/repair/record_check.h"

namespace myelin {

using HungNodes = std::map<NodeId, Presence>;

// The nodes of a cluster's run at rest that answer a roll call, and no question about the run.
HungNodes find_hung_nodes(const RunFolder& folder, Session& session);

// As check_record(), which then says that their disks may have what it does not find.
RecordCheck check_record_beside(const HungNodes& hung, const Setup& setup, Session& session,
                                Nanos reading_time);

}  // namespace myelin
