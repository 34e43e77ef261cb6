// What a connection remembers of its steps across a resume.
#pragma once

#include <vector>

#include "base/types.h"

namespace myelin {

// Where the next step begins, unless the input log has lost earlier ones.
struct StepPlace {
  Tick least = 0;
  Tick most = 0;                // more if the last was cut short: then the log says how far that got
  std::vector<bool> elsewhere;  // by sensor, in the last
  std::vector<Tick> sent_to;    // by sensor: the end of what it has sent outside steps
};

// A step that the run ended in.
struct CutStep {
  Tick closes_from = 0;  // before `begin` if it also closes skipped ticks
  Tick begin = 0;
  Tick logged_to = 0;  // the input log has accepted all that it offered for earlier ticks
};

}  // namespace myelin
