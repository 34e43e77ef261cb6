#include "platform/posix/interruption.h"

#include <atomic>

namespace myelin {
namespace {

std::atomic<int> caught = 0;

}  // namespace

void note_interrupt() { ++caught; }

bool interrupted() { return caught > 0; }

bool impatient() { return caught > 1; }

}  // namespace myelin
