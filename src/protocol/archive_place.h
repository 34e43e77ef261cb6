// Where the files are that a run has moved to the storage which its user gave to `--archive`.
#pragma once

#include "protocol/setup.h"

namespace myelin {

struct ArchivePlace {
  // A founding may give ticks up, which then come out otherwise. So a file is kept under the oldest
  // generation whose history has all its ticks, and nothing in an archive is ever set aside.
  struct History {
    std::uint32_t generation = 0;
    Tick end = kMaxTick;          // that history is the run's own up to here,
    std::uint32_t snapshots = 0;  // and so for that many snapshots
    MYELIN_FIELDS(generation, end, snapshots)
    bool operator==(const History&) const = default;
  };

  RunId run = 0;
  std::string folder;              // the run's own; empty if it has no archive
  bool replicated = false;         // it counts as both copies, and not just one
  std::vector<History> histories;  // the oldest first
  std::vector<Ancestor> ancestors{};
  MYELIN_FIELDS(run, folder, replicated, histories, ancestors)
  bool operator==(const ArchivePlace&) const = default;

  static ArchivePlace of(const Setup& setup);
  explicit operator bool() const { return !folder.empty(); }
};

// Of two holders that have a chunk which is in an unreplicated archive too, the one of higher rank keeps it.
// The order depends on no placement, so the highest that has the chunk never lets it go.
bool outranks(const std::string& node, const std::string& other, ModuleId module, Tick chunk);

}  // namespace myelin
