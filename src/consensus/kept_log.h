// A log that is copied to a disk while its run is not going. It lies beside the member's own file, if there
// is one, and counts in its place once it has committed more. All calls block, and throw RunError.
#pragma once

#include <optional>

#include "consensus/log_file.h"
#include "platform/files.h"

namespace myelin {

// Nothing unless the disk's log has that many committed entries.
std::optional<Bytes> kept_log_file(Files& files, const std::string& folder, Digest salt,
                                   std::int64_t entries);
// The disk's log with every entry committed, as the next leader would have it. It must be the newest of all
// three members'. Nothing unless it is still at that position.
std::optional<Bytes> committed_log_file(Files& files, const std::string& folder, Digest salt,
                                        const consensus::Position& position);
void keep_log(Files& files, const std::string& folder, Digest salt, ByteView file);

// For entries that the disk has, and that the caller knows to be committed.
void keep_commit_mark(Files& files, const std::string& folder, Digest salt, std::int64_t entries);
// Makes the log count as intact, with at least that commit mark, if it is still at the position at which it
// was found to lack nothing. No member may have it open.
void admit_log(Files& files, const std::string& folder, Digest salt, const consensus::Position& position,
               LogIndex commit);
// Leaves of a damaged log what is intact. No member may have it open. A read that fails changes nothing.
void cut_damaged_log(Files& files, const std::string& folder, Digest salt);
// Renames the files that cannot be read. Two other disks must be known to have every committed entry.
void set_unreadable_log_aside(Files& files, const std::string& folder, Digest salt);
// Undoes that if the log can be read again, and the disk has no other of its own.
void bring_back_unreadable_log(Files& files, const std::string& folder, Digest salt);
// For a member that has just stored `state` whole. Otherwise every restart would find damage.
void drop_damaged_kept_log(Files& files, const consensus::LogFile& log, const consensus::LogState& state);

}  // namespace myelin
