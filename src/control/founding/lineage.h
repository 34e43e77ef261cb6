// A disk's foundings, kept apart from its setup. It then still knows which it has seen if that is lost.
#pragma once

#include "platform/files.h"
#include "protocol/setup.h"

namespace myelin {

// Before the disk takes that setup.
void write_lineage(Files& files, const Setup& setup);
// From the setup that the disk has. A full disk does without.
void mend_lineage(Files& files, const Setup& setup);
// Empty if the disk has seen no founding, or cannot tell.
std::vector<Founding> read_lineage(Files& files, RunId run);

}  // namespace myelin
