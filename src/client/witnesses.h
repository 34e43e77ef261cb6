// Whether enough nodes have spoken for the newest word among them to be the newest that there is. A node that
// died in a run, or missed a resume, tells of a shorter run and cannot know that it does.
#pragma once

#include "protocol/messages.h"

namespace myelin {

struct Testimony {
  // By node, as in msg::Status. kCannotTell also for a node that is silent, or whose folder is missing.
  std::vector<std::int64_t> entries_known;
  Progress progress;            // the newest of theirs
  std::vector<NodeId> members;  // that go with it
  Tick ordered_end = kMaxTick;  // where the last command that used this run's folder meant it to end
  bool from_disks = false;      // in that very folder, so no other command can have ordered another end
};

// Why the run may have saved more. Empty if it cannot have.
std::string doubt_about(const Testimony& testimony, const Setup& setup);

}  // namespace myelin
