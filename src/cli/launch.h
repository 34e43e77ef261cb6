// Creating a run and seeing it to its end: what `run`, `replay` and `demo` share.
#pragma once

#include <string_view>

#include "base/errors.h"
#include "cli/launch_options.h"
#include "engine/engine.h"
#include "fork/node_disk.h"

namespace myelin {

// A cluster's node could not store its part of a fork's past. LaunchOptions::without leaves it out.
struct UnfitNode : RunError {
  UnfitNode(const std::string& reason, std::string name) : RunError(reason), node(std::move(name)) {}
  std::string node;
};

// Throws InputError past the last possible tick.
Tick end_after(Tick first_tick, Tick ticks);

// For RunOptions::snapshots. Throws InputError for one before `least` or past the end.
std::vector<Tick> snapshot_blocks(const LaunchOptions& options, Tick least);

// Only warns of those that fail: a run needs no more than two members of its input log.
void start_absent_nodes(const ClusterFile& cluster);
// The same for the cluster file that a run's folder names, if the user has had its template run before.
void start_nodes_again(const RunFolder& folder);
// For a new run that reads another: the nodes of both.
void start_nodes_for(const RunFolder& source, const MachineOptions& machines);

// What a run takes from others.
struct Lineage {
  const RunFolder* replayed = nullptr;  // its inputs
  std::optional<Tick> forked_at;
  std::uint32_t numerics = kNumericsVersion;  // unless it is a replay, which has its source's
  std::optional<ForkOrigin> origin;
  bool edited = false;              // as in RunOptions
  std::vector<Ancestor> ancestors;  // likewise
  // Of a fork on a cluster: may change its plan.
  std::function<void(Setup&)> replan;
  // Of a fork: puts its past on these disks, once it is planned.
  std::function<void(const Setup&, const NodeDisks&)> inherit;
};

// Throws InputError unless this program gives the run's spikes.
void check_numerics(const RunFolder& folder);
// Throws InputError unless a new run can go there.
void check_folder(const std::filesystem::path& out);
// The run's copy of its model file, if it has one.
std::string model_text_of(const RunFolder& folder);

// Returns once every tick is saved, or once Ctrl-C has stopped the run at a saved tick: then false.
// `model_text` is the model file, of which the run keeps a copy.
// Throws InputError before anything is created or started, and RunError if the run fails.
bool launch(Model model, std::string_view model_text, const LaunchOptions& options,
            const Lineage& lineage = {});

// Ends the command with status 1 and no more words: a script must not take a run that was stopped early for a
// whole one.
void exit_unless(bool complete);

// A module that is pinned to any other node is left to the planner.
void drop_pins_outside(const std::vector<NodeSpec>& nodes, Model& model);

}  // namespace myelin
