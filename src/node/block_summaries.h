#pragma once

#include "node/saving_rhythm.h"
#include "store/module_log.h"

namespace myelin {

// What the leader needs in order to save a tail's next blocks before `durable`, at most `most` of them.
std::vector<BlockSummary> summarize_unsaved(const RunContext& context, const Tail& tail, Tick durable,
                                            const SavingRhythm& rhythm, std::size_t most);

}  // namespace myelin
