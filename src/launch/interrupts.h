#pragma once

#include <sys/types.h>

namespace myelin {

// From now on SIGINT, SIGTERM and SIGHUP are only counted, and a closed pipe does not end the process.
void catch_interrupts();
bool interrupted();
// There was a second one.
bool impatient();

// This process gets one SIGTERM when `parent` is no longer its parent, however that ended.
void end_with(pid_t parent);

}  // namespace myelin
