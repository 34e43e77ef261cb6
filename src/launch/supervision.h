#pragma once

#include "launch/supervisor.h"

namespace myelin {

// Supervises a run that exists, and founds its input log anew whenever it cannot go on otherwise.
// Gives what Supervisor::run() does.
bool supervise_resumed(RunFolder& folder, Tick end, Supervisor::Attempt attempt, const CallOffWatch* stops,
                       const std::function<void()>& on_root);
// For the supervisor of a new run, which has asked for that.
bool supervise_founded_anew(RunFolder folder, Tick end, const NeedsFounding& reason);

}  // namespace myelin
