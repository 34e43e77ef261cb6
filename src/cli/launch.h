// Creating a run and seeing it to its end: what `run`, `replay` and `demo` share.
#pragma once

#include <string_view>

#include "cli/launch_options.h"
#include "client/run_folder.h"

namespace myelin {

// Throws InputError past the last possible tick.
Tick end_after(Tick first_tick, Tick ticks);

// Only warns of those that fail: a run needs no more than two members of its input log.
void start_absent_nodes(const ClusterFile& cluster);

// Returns once every tick is saved, or once Ctrl-C has stopped the run at a saved tick: then false.
// `model_text` is the model file, of which the run keeps a copy. A replay takes its inputs from `replayed`.
// Throws InputError before anything is created or started, and RunError if the run fails.
bool launch(Model model, std::string_view model_text, const LaunchOptions& options,
            const RunFolder* replayed = nullptr);

// Ends the command with status 1 and no more words: a script must not take a run that was stopped early for a
// whole one.
void exit_unless(bool complete);

}  // namespace myelin
