#pragma once

#include <sys/types.h>

#include "platform/posix/interruption.h"

namespace myelin {

// From now on SIGINT, SIGTERM and SIGHUP are only counted, and a closed pipe does not end the process.
void catch_interrupts();

// This process gets one SIGTERM when `parent` is no longer its parent, however that ended.
void end_with(pid_t parent);

}  // namespace myelin
