#pragma once

#include "client/session.h"

namespace myelin {

// Waits until the progress cannot be a stale node's, or has the ticks before `to` anyway. False if that
// does not come about: later if the nodes are `expected` to be on their way. Throws RunError if none answers.
bool await_certainty(Session& session, bool expected, Tick to = kNoEnd);
// The progress after that wait. Throws RunError, with the reason, if it was in vain.
Progress certain_progress(Session& session, bool expected, Tick to = kNoEnd);

}  // namespace myelin
