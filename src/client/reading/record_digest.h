#pragma once

#include "client/stream_reader.h"

namespace myelin {

// A hash of which neurons fired in which of the selected ticks, and of where those ticks end.
Digest record_digest(const RunFolder& folder, const Selection& selection);

}  // namespace myelin
