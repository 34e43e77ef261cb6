// The options of the commands that plan or start a run, and the nodes that they choose.
#pragma once

#include <CLI/App.hpp>
#include <filesystem>
#include <optional>
#include <string>

#include "client/cluster/cluster_file.h"
#include "placement/placement.h"
#include "protocol/setup.h"

namespace myelin {

// Where a model runs.
struct MachineOptions {
  std::optional<unsigned> nodes;  // local processes, or so many of a cluster's
  std::filesystem::path cluster;  // the cluster file
  unsigned threads = 0;           // of each node; 0: the cluster file's, or a share of this machine's cores
  unsigned copies = 2;
  Fill fill = Fill::kFitted;
  bool full = false;                      // without headroom
  std::vector<std::string> split;         // as given
  std::optional<unsigned> compute_nodes;  // the most that may compute
  std::vector<Part> parts;                // in place of that, if any
  std::optional<Nanos> round_trip;        // that `check` is to assume
  Nanos link_delay = 0;
  Nanos link_jitter = 0;
  double link_loss_percent = 0;

  unsigned local_nodes() const { return nodes.value_or(3); }
  // What those add to the way from one usual node to another.
  Nanos added_delay() const;
};

struct LaunchOptions {
  MachineOptions machines;
  std::filesystem::path out;  // the run's folder
  std::optional<Tick> ticks;  // counted from first_tick; launch() needs it
  Tick first_tick = 0;
  std::optional<bool> paced;  // by default it is
  bool lockstep = false;
  Nanos lead = RunOptions().lead;
  std::optional<std::uint64_t> seed;  // replaces the model's
  Nanos random_moves = 0;
  bool no_reserves = false;
  bool no_default_snapshots = false;
  std::string archive;  // an absolute path, or empty
  bool archive_replicated = false;
  Tick keep = 0;
  bool stay = false;  // modules move only for failures
  Arms arms;
  bool rover = false;  // keeps `myelin rover RUN` running beside the nodes
  std::vector<Tick> snapshots;
  bool view = false;                 // serves the view for as long as the command runs
  bool json = false;                 // of `check`
  std::vector<std::string> without;  // of `resume` and `stop`
  bool wait = false;                 // for a cluster's nodes
  std::string name;                  // both for the run's label
  std::string model_name;
};

// Both bind to `options`, which must outlive the parse. Neither makes an option required: for that, call
// command.get_option("--out")->required().
void add_machine_options(CLI::App& command, MachineOptions& options);
void add_launch_options(CLI::App& command, LaunchOptions& options);  // includes the machine options

// Single ones, for commands without the others.
CLI::Option* add_threads_option(CLI::App& command, unsigned& threads);
CLI::Option* add_ticks_option(CLI::App& command, std::optional<Tick>& ticks, const std::string& help);
void add_wait_option(CLI::App& command, bool& wait);

// What `check` alone has.
void add_round_trip_option(CLI::App& command, MachineOptions& options);

// Local nodes are planned for their link delay, and a cluster for its own on top of that: as
// measured, or a usual one.
PlanOptions plan_options(const MachineOptions& options, const std::vector<NodeSpec>& nodes);

// The compute threads that each local node gets.
unsigned local_threads(const MachineOptions& options);

// The local nodes, or those of the cluster file. Running nodes are asked for their threads, and surveyed.
// Throws InputError.
ClusterFile choose_nodes(const MachineOptions& options);

}  // namespace myelin
