#pragma once

#include "control/health/failure_detector.h"
#include "control/input_log/ledger.h"

namespace myelin {

// What the run's log does not say yet: who has failed, come back, restarted or joined the input log.
std::vector<entry::Note> next_notes(const Setup& setup, const Ledger& ledger, const FailureDetector& detector,
                                    const std::vector<NodeId>& members);

// Answers StatusRequest::notes_from.
void tell_notes(const Ledger& ledger, std::int64_t from, msg::Status& status);

}  // namespace myelin
