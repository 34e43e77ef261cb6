// The small files of a data folder, each replaced whole.
#pragma once

#include <map>
#include <optional>

#include "platform/files.h"
#include "protocol/state.h"

namespace myelin {

// Stores a run's setup file, and makes that run the current one.
void write_setup(Files& files, RunId run, ByteView setup_file);
// Nothing if the file is missing or damaged.
std::optional<Setup> read_setup(Files& files, RunId run);
std::optional<RunId> read_current_run(Files& files);
void write_current_run(Files& files, RunId run);  // 0 for none

// The last that a node knew of a run, so that it can serve the record without the input log.
struct Outcome {
  Progress progress;
  Placement placement;
  std::vector<NodeId> members;
  std::map<ModuleId, SavedDigest> confirmed;  // of this node's copies
  MYELIN_FIELDS(progress, placement, members, confirmed)
};

Bytes outcome_file(RunId run, const Outcome& outcome);
std::optional<Outcome> read_outcome_file(ByteView file, RunId run);
void write_outcome(Files& files, RunId run, const Outcome& outcome);
std::optional<Outcome> read_outcome(Files& files, RunId run);

}  // namespace myelin
