// The one rule for which input log is the run's. docs/input-log.md says why it is safe.
#pragma once

#include <optional>
#include <span>

#include "protocol/witness.h"

namespace myelin {

// A node that the cluster lists. A member that is not among them has been retired.
struct Testimony {
  std::string_view node;
  const Witness* witness = nullptr;
};

// What the run's folder knows. It may be an old copy.
struct Recollection {
  std::uint32_t generation = 0;
  Tick saved = 0;        // the last mark that its command saw, in that generation
  Tick ordered_end = 0;  // where that command meant the run to end
  // A founding that the asking command has itself just begun, after which the nodes have stayed out of the
  // run.
  std::optional<std::uint32_t> begun{};
  std::uint32_t tried = 0;  // the last that it has given any order for
  Tick goal = INT64_MAX;    // where the asking command is to take the run
};

// It points into the testimony.
struct Finding {
  std::uint32_t generation = 0;
  Testimony newest;  // the log with the greatest position in that generation; no witness if there is none
  std::uint64_t epoch = 0;
  std::span<const std::string> members;
  // The most that any node knows to be committed.
  std::int64_t entries = 0;
  Tick saved = 0;
  std::vector<std::string_view> needed;  // the silent members, or else all silent nodes
  std::vector<std::string_view> voters;  // two or three members that can go on by themselves, or none
  std::string doubt;                     // why the run may have more than that log; empty if it cannot
  bool shown = false;                    // that rests on the members' logs, and not just on the run's end
  bool whole = false;                    // nor on trust that only one member has lost its data
  bool relisted = false;                 // a member that some log has written off is listed again
};

Finding weigh(std::span<const Testimony> nodes, const Recollection& folder);

}  // namespace myelin
