#pragma once

#include "node/saving_rhythm.h"
#include "store/module_log.h"

namespace myelin {

// For each copy, so that those of all modules together are what a few moves of the mark take in when late.
std::size_t few_summaries(const Setup& run);

// What the leader needs in order to save a tail's next blocks before `durable`, at most `most` of them.
std::vector<BlockSummary> summarize_unsaved(const RunContext& context, const Tail& tail, Tick durable,
                                            const SavingRhythm& rhythm, std::size_t most);

}  // namespace myelin
