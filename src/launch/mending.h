#pragma once

#include "base/errors.h"
#include "client/run_folder.h"

namespace myelin {

// For a run that has failed for want of a good copy: has its damaged copies put together. False if that was
// not the failure, or nothing came of it. The caller has claimed the folder.
bool mend_after(const RunError& failure, const RunFolder& folder);

}  // namespace myelin
