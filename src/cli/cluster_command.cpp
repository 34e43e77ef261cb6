#include "cli/cluster_command.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "base/errors.h"
#include "cli/stored_runs.h"
#include "client/cluster/roll_call.h"
#include "launch/added_nodes.h"
#include "launch/drain.h"
#include "launch/interrupts.h"
#include "launch/launch_order.h"
#include "launch/remote_nodes.h"
#include "launch/unlisted_nodes.h"

namespace myelin {
namespace {

void fail_for_nodes(const std::vector<std::string>& failures) {
  if (!failures.empty()) throw RunError(fmt::format("{}", fmt::join(failures, "\n")));
}

void up(const ClusterFile& cluster) {
  catch_interrupts();
  const std::vector<std::string> failures = start_nodes(cluster);
  introduce_nodes(cluster);
  retire_unlisted_nodes(cluster);
  offer_added_nodes(cluster);
  fail_for_nodes(failures);
}

void down(const ClusterFile& cluster) {
  catch_interrupts();
  fail_for_nodes(stop_nodes(cluster));
}

void status(const ClusterFile& cluster) {
  const std::vector<Presence> nodes = call_roll(cluster);
  for (NodeId node = 0; node < nodes.size(); ++node) {
    const Presence& presence = nodes[node];
    fmt::print("{}: {}\n", cluster.nodes[node].name,
               presence.up ? fmt::format("up, process {}, data in {}", presence.pid, presence.data)
                           : "down, " + presence.error);
  }
  if (!std::ranges::all_of(nodes, &Presence::up)) throw CLI::RuntimeError(1);
}

CLI::App& add_action(CLI::App& group, const char* name, const char* help,
                     const std::function<void(const ClusterFile&)>& perform) {
  const auto file = std::make_shared<std::filesystem::path>();
  CLI::App& command = *group.add_subcommand(name, help);
  command.add_option("FILE", *file, "The cluster file")->type_name("")->required();
  command.callback([=] { perform(read_cluster_file(*file)); });
  return command;
}

void add_drain(CLI::App& group) {
  const auto name = std::make_shared<std::string>();
  const auto undo = std::make_shared<bool>(false);
  CLI::App& command =
      add_action(group, "drain", "Hand all that a node holds over to others, so that it can go",
                 [=](const ClusterFile& cluster) {
                   catch_interrupts();
                   *undo ? undo_drain(cluster, *name) : drain_node(cluster, *name);
                 });
  command.add_option("NAME", *name, "The node")->type_name("")->required();
  command.add_flag("--undo", *undo, "Put a drained node back into service");
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  CLI::App& group =
      *app.add_subcommand("cluster", "Start, drain or stop a cluster's nodes, or list them or its runs");
  group.require_subcommand(1);
  add_action(group, "up", "Start the nodes that are not running, and offer newly listed ones to live runs",
             up);
  add_drain(group);
  add_action(group, "down", "Stop the nodes that were started in that way", down);
  add_action(group, "status", "Say which nodes answer", status);
  const auto json = std::make_shared<bool>(false);
  add_action(group, "runs", "List the runs that the nodes hold, and whether each has two good copies",
             [json](const ClusterFile& cluster) { print_stored_runs(cluster, *json); })
      .add_flag("--json", *json, "As JSON");
  app.add_subcommand(kLaunchedCommand, "Carry out the order on standard input")->group("")->callback([] {
    spdlog::set_level(spdlog::level::info);
    obey_order();
  });
}

}  // namespace myelin
