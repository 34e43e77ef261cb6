// A disk's foundings, kept apart from its setup. It then still knows which it has seen if that is lost.
#pragma once

#include "platform/files.h"
#include "platform/reading.h"
#include "protocol/setup.h"

namespace myelin {

// Replacing the setup is the one step by which a disk changes its generation. The lineage follows, so it
// never names a founding that the disk has not taken. Throws DiskError.
void replace_setup(Files& files, const Setup& setup, ByteView its_file);
// Brings it up to the setup that the disk has, as after a crash between the two. A full disk does without.
void mend_lineage(Files& files, const Setup& setup);
// Never empty. It is absent if the disk has seen no founding, or has lost the file.
Reading<std::vector<Founding>> read_lineage(Files& files, RunId run);

}  // namespace myelin
