// Tails that are copied to a disk after their run has ended. They are laid out as a segment of the module
// log, under a name that the log never writes, and recover_log reads them with the others.
#pragma once

#include "store/log_segments.h"
#include "store/transfer.h"

namespace myelin {

// Replaces that file. Throws DiskError, as does the next.
void write_tails(Files& files, const std::string& path, RunId run, const std::map<ModuleId, Tail>& tails);
// The same bytes for a log that was recovered in outline. Its records stay in their files.
Payload kept_tails_payload(Files& files, RunId run, const RecoveredLog& outline);
// Unless the file is damaged, or is not the payload with that digest, if one is given. Throws DiskError.
void keep_tails(Files& files, RunId run, TemporaryFile& file, std::optional<Digest> digest);

// Every record of the module that can be read. Logs that are damaged in different places may add up to a
// whole tail.
Bytes fragments_file(Files& files, RunId run, ModuleId module);
// Stores those that this disk lacks. They never displace a tail that it has. Throws as keep_tails does.
void keep_fragments(Files& files, RunId run, ByteView file);

// Leaves of each damaged file in the module log the records that are intact. Throws DiskError, and cuts no
// further, if a file cannot be read.
void cut_damaged_segments(Files& files, const Setup& setup);
// Renames the files of the module log that cannot be read or are damaged, but for those in `spared`. They are
// then no problem of the disk's, and are still read, as fragments, for whatever they give.
void set_faulty_segments_aside(Files& files, RunId run,
                               const std::function<bool(const std::string&)>& spared);

}  // namespace myelin
