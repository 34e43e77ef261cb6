#pragma once

#include "base/errors.h"
#include "client/run_folder.h"

namespace myelin {

// For a run that has failed for want of a good copy: has its damaged copies put together. False if that was
// not the failure, or nothing came of it. The caller has claimed the folder.
bool mend_after(const RunError& failure, const RunFolder& folder);

// The nodes of a local run may have ended before they had written and copied every snapshot. The caller has
// claimed the folder. A bad disk is reported and is no failure, since a snapshot can be recomputed.
void secure_snapshots(const RunFolder& folder);

}  // namespace myelin
