// What founding the input log anew reads and writes on one disk, while no node takes part in the run from it.
#pragma once

#include <memory>

#include "platform/files.h"
#include "protocol/refounding_messages.h"

namespace myelin {

// Silent if the disk cannot be read. The `spare` setup stands in for one that the disk has lost.
ReplicaState read_replica(Files& files, RunId run, const std::shared_ptr<const Setup>& spare = nullptr);
// Whatever cannot be read is left out.
msg::Holdings read_holdings(Files& files, RunId run, const std::shared_ptr<const Setup>& spare = nullptr);

// The rest throw RunError. This one changes nothing if the disk has that generation already.
void obey_founding(Files& files, RunId run, const msg::Refound& order);
// For a generation whose members all have its log: sets aside what the disk has of earlier ones.
void enter_generation(Files& files, RunId run, const msg::Roster& roster);
// Whether the disk has only the first step of a founding that followed this generation.
bool is_half_founded(Files& files, RunId run, std::uint32_t generation);
// Takes that step back, for the setup of a generation that has gone on instead.
void undo_half_founding(Files& files, const Setup& setup);
// Whether the disk's log may be of another generation than this setup. It must then not vote.
bool has_other_generation(Files& files, const Setup& setup);
void dismiss(Files& files, RunId run, const msg::Dismiss& order);

// Stores the nodes that have joined the run, if the setup is of that generation.
void extend_roster(Files& files, RunId run, const msg::Roster& roster);

}  // namespace myelin
