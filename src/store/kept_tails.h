// Tails that are copied to a disk after their run has ended. They are laid out as a segment of the module
// log, under a name that the log never writes, and recover_log reads them with the others.
#pragma once

#include "store/log_segments.h"

namespace myelin {

Bytes kept_tails_file(RunId run, const std::map<ModuleId, Tail>& tails);
// Throws DecodeError and DiskError.
void keep_tails(Files& files, RunId run, ByteView file);

// Leaves of each damaged file in the module log the records that can be read.
void cut_damaged_segments(Files& files, const Setup& setup);

}  // namespace myelin
