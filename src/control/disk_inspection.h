#pragma once

#include "platform/files.h"
#include "protocol/inspection.h"

namespace myelin {

// Reads those files afresh, and changes nothing. What cannot be read is among the answer's problems.
msg::Inspection inspect_disk(Files& files, RunId run, const msg::Inspect& request);

}  // namespace myelin
