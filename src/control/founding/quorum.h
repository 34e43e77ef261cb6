// The one rule for which input log is the run's. docs/internals/founding.md says why it is safe.
//
// No disk can show that it is current. A commit is on two members, and one disk may be old, so only all three
// members together are sure to have it.
#pragma once

#include <span>

#include "protocol/replica_state.h"

namespace myelin {

// A node that the cluster lists. A member that is not among them has been given up by the operator.
struct Replica {
  std::string_view node;
  const ReplicaState* state = nullptr;
};

// What the asking command and the run's folder know. The folder may be an old copy.
struct RunHints {
  std::uint32_t generation = 0;
  Tick saved = 0;               // the last mark that its command saw, in that generation
  Tick ordered_end = 0;         // where that command meant the run to end
  std::uint32_t tried = 0;      // the last generation that the asking command has begun to found
  Tick goal = INT64_MAX;        // where the asking command is to take the run
  bool tried_one_seed = false;  // it gave that generation up before it had ordered a second seed
};

// It points into the replicas that it was made from.
struct Quorum {
  std::uint32_t generation = 0;
  Replica newest;  // the log with the greatest position in that generation; null if there is none
  std::uint64_t epoch = 0;
  std::span<const std::string> members;
  // The most that any node knows to be committed.
  std::int64_t entries = 0;
  Tick saved = 0;
  // With the later entries of the newest log that may have been committed too. Readers get all of these.
  std::int64_t readable = 0;
  // The run is not over, and only one of three undamaged logs has the last entries. Either they were never
  // committed, or a disk was set back. A reader that has them copied first is right in both cases.
  bool lone_entries = false;
  // They are not among the readable ones, so a reader that cannot have them copied must not miss them.
  bool withheld() const { return lone_entries && readable < newest.state->readable; }

  std::vector<std::string_view> absent;  // silent members, without which no command goes on
  std::vector<std::string_view> needed;  // those, or else all silent nodes
  std::string doubt;                     // why the run may have more than that log; empty if it cannot
  bool rivals = false;                   // it is that nodes have two histories, so nothing may be founded
  bool shown = false;                    // that rests on a quorum, and not just on the run's end
  int intact = 0;                        // members that answer with an undamaged log
};

Quorum find_quorum(std::span<const Replica> nodes, const RunHints& folder);

// The end of a refusal: what to type so that `command` goes on without those nodes. It may be empty.
std::string how_to_give_up(std::string_view command, std::span<const std::string> needed);
// Its second half.
std::string only_if_gone(std::string_view command, std::span<const std::string> needed);

}  // namespace myelin
