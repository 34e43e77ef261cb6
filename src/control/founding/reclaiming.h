// The way back for what a disk has set aside, as releases up to 0.3.0 did with good ticks. No node may have
// the disk open. Calls that are cut short can be repeated, and all throw RunError.
#pragma once

#include "platform/files.h"
#include "protocol/setup.h"

namespace myelin {

struct Reclaimed {
  std::size_t files = 0;
  std::vector<Founding> given_up_by;  // the foundings for whose sake later ticks stay aside
};

// Puts back the files that belong to the history of the disk's setup.
Reclaimed reclaim(Files& files, RunId run);

// The range of ticks that may have been saved since that founding, which may be empty.
std::pair<Tick, Tick> saved_since(Files& files, RunId run, std::uint32_t generation);
// Takes that founding, and all after it, out of a setup. False if it has none such.
bool drop_founding(Setup& setup, std::uint32_t generation);
// Takes the disk back to the history that it had before that founding, and sets aside what it has saved
// since. `folder` is the setup of the run's folder, which is needed if the founding did not descend from that
// history.
void undo_founding(Files& files, const Setup& folder, std::uint32_t generation);

}  // namespace myelin
