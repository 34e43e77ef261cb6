#pragma once

#include "store/module_log.h"

namespace myelin {

// What the leader needs in order to save a tail's next blocks before `durable`, at most `most` of them.
// `saved_at` is when the saved mark last moved.
std::vector<BlockSummary> summarize_unsaved(const RunContext& context, const Tail& tail, Tick durable,
                                            Nanos saved_at, std::size_t most);

}  // namespace myelin
