#pragma once

#include "base/errors.h"
#include "client/folder/run_folder.h"

namespace myelin {

// For a run that has failed for want of a good copy: has its damaged copies put together. False if that was
// not the failure, or nothing came of it and no recomputing would help. The caller has claimed the folder.
bool mend_after(const RunError& failure, const RunFolder& folder);

// For a local run whose nodes have ended, and whose folder the caller has claimed. A bad disk is reported and
// is no failure, since what is saved does not depend on this repair.
void repair_after_nodes(const RunFolder& folder);
// Likewise, if it has snapshots: the nodes may have ended before they had written and copied them all.
void secure_snapshots(const RunFolder& folder);

}  // namespace myelin
