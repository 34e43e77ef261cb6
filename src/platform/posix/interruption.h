// Whether the user has asked this command to end. Never so in a process that does not catch such signals.
#pragma once

namespace myelin {

// Safe in a signal handler.
void note_interrupt();
bool interrupted();
// There was a second one.
bool impatient();

}  // namespace myelin
