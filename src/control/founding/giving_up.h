// The only code by which a disk leaves the history that it has: it sets saved ticks aside, or takes another
// generation's setup. It goes by what the disk shows, and throws DiskError if that cannot be read.
#pragma once

#include "consensus/log_copy.h"
#include "protocol/refounding_messages.h"
#include "store/log_segments.h"

namespace myelin {

// In the name of a file that is set aside, before the generation that the disk had, if that is known.
inline constexpr std::string_view kGivenUpInfix = ".given-up-";

ReplicaState require_replica(Files& files, RunId run);
std::optional<LogCopy> input_log_on(Files& files, RunId run);
// By module: the end of the last block or chunk.
std::map<ModuleId, Tick> furthest_ticks(Files& files, RunId run, const RecoveredLog& log);

// For a disk that missed a founding, before it takes the new roster. Throws RunError, and keeps all, if it
// has a rival history.
void set_aside_what_was_given_up(Files& files, const Setup& old, const msg::Roster& roster);
// Throws RunError if a founding would drop committed entries unawares, as one whose command was paused.
void check_keeps_commits(const LogCopy& own, const msg::Roster& roster);
// Where the disk's module log ends, or the founding's saved mark if nothing was computed after it. A holder
// without a seat cannot tell how much of that was saved.
Tick computed_since(Files& files, const Setup& own, const Founding& founding);
// On the operator's word that foundings are to be undone: the input log, and what was computed after the
// first. The disk gives no ticks up to them again.
void set_aside_all_since(Files& files, const Setup& own, std::span<const Founding> undone);
bool was_undone(Files& files, RunId run, std::uint32_t generation);
std::vector<std::uint32_t> undone_generations(Files& files, RunId run);
// Gives that setup to a disk whose own is lost or cannot be read, after the same. If it has also lost all
// that shows which foundings it has seen, its ticks are set aside, and it counts as an empty disk.
void replace_lost_setup(Files& files, const Setup& setup, ByteView its_file);

}  // namespace myelin
