#include "cli/launch_options.h"

#include <fmt/format.h>

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <cmath>

#include "base/errors.h"
#include "cli/arms_option.h"
#include "cli/number_option.h"
#include "launch/reserved_port.h"
#include "launch/survey.h"
#include "launch/this_machine.h"
#include "model/wording.h"
#include "placement/delays.h"

namespace myelin {
namespace {

constexpr unsigned kMaxLocalNodes = 256;
constexpr std::size_t kMaxNameBytes = 200;
constexpr double kMaxMilliseconds = static_cast<double>(kMaxOptionTime) / kMillisecond;

Nanos parse_milliseconds(const std::string& option, std::string_view text) {
  return std::llround(number_within(option, text, 0.0, kMaxMilliseconds) * kMillisecond);
}

template <class Target>
void add_milliseconds(CLI::App& command, const std::string& option, Target& target, const std::string& help) {
  const auto store = [=, &target](const std::string& text) { target = parse_milliseconds(option, text); };
  command.add_option_function<std::string>(option, store, help)->type_name("MS");
}

}  // namespace

CLI::Option* add_threads_option(CLI::App& command, unsigned& threads) {
  return add_number(command, "--threads", threads, 1U, kMaxThreads,
                    "Compute threads of a node (default: a share of its machine's cores)");
}

CLI::Option* add_ticks_option(CLI::App& command, std::optional<Tick>& ticks, const std::string& help) {
  return add_number(command, "--ticks", ticks, Tick{1}, kMaxTick, help);
}

void add_wait_option(CLI::App& command, bool& wait) {
  command.add_flag("--wait", wait,
                   "Wait for a cluster's nodes if other runs have them; first come, first served");
}

void add_machine_options(CLI::App& command, MachineOptions& options) {
  add_number(command, "--nodes", options.nodes, 3U, kMaxNodes,
             "Local node processes (default and least: 3), or how many of a cluster's nodes to take");
  command.add_option("--cluster", options.cluster, "Use the nodes of this cluster file")
      ->type_name("FILE")
      ->check(CLI::ExistingPath.description(""));
  add_threads_option(command, options.threads);
  add_number(command, "--copies", options.copies, 1U, 2U, "Computing copies of each module (default: 2)");
  command.add_flag_callback(
      "--even", [&options] { options.fill = Fill::kEven; },
      "Give every node its share of the work, even where fuller nodes would be faster");
  command.add_flag(
      "--full", options.full,
      "Fill a cluster's nodes to three quarters, and not half: for machines that keep their speed");
  command.add_option("--split", options.split, "Into how many parts to cut modules (default: auto)")
      ->type_name("auto|off|[MODULE=]N,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_number(command, "--compute-nodes", options.compute_nodes, 2U, unsigned{kNoNode},
             "Compute on at most this many nodes, the best ones, and keep the run's others as spares");
  const auto store_delay = [&options](const std::string& text) {
    const std::size_t plus = text.find('+');
    options.link_delay = parse_milliseconds("--link-delay", text.substr(0, plus));
    if (plus == std::string::npos) return;
    options.link_jitter = parse_milliseconds("the jitter of --link-delay", text.substr(plus + 1));
  };
  command.add_option_function<std::string>("--link-delay", store_delay, "Added one way between nodes")
      ->type_name("MS[+JITTER]");
  add_number(command, "--link-loss", options.link_loss_percent, 0.0, 100 * kMaxLinkLoss,
             "The share of UDP packets between nodes to drop")
      ->type_name("PERCENT");
}

Nanos MachineOptions::added_delay() const { return link_delay + link_jitter; }

void add_launch_options(CLI::App& command, LaunchOptions& options) {
  command.add_option("--out", options.out, "The run's folder, which must be new or empty")->type_name("RUN");
  add_ticks_option(command, options.ticks, "How many ticks of 1 ms to run");
  add_machine_options(command, options.machines);
  add_wait_option(command, options.wait);
  const auto store_name = [&options](const std::string& text) {
    if (text.size() > kMaxNameBytes) throw InputError(past_limit(kMaxNameBytes, "bytes in a --name"));
    options.name = text;
  };
  command.add_option_function<std::string>("--name", store_name, "What `cluster runs` calls the run")
      ->type_name("TEXT");
  const auto store_pace = [&options](const std::string& text) {
    options.paced = text == "on";
    options.lockstep = text == "lockstep";
    if (!*options.paced && !options.lockstep && text != "off")
      throw InputError("--pace must be on or off, or lockstep, not " + in_quotes(text));
  };
  command
      .add_option_function<std::string>(
          "--pace", store_pace, "off: as fast as possible; lockstep: the same, but waiting for every sample")
      ->type_name("on|off|lockstep");
  add_milliseconds(command, "--lead", options.lead,
                   "How far a module may be ahead of the clock (default: 8)");
  add_number(command, "--seed", options.seed, std::uint64_t{0}, UINT64_MAX, "Replaces the model's seed");
  command.add_flag("--stay", options.stay, "Move modules only when a node fails, and never for their load");
  add_milliseconds(command, "--random-moves", options.random_moves,
                   "As a test, move copies to random nodes about so often");
  command.add_flag("--no-reserves", options.no_reserves,
                   "Spare the network a third copy of recent ticks; readers wait longer in a failure");
  command.add_flag("--no-default-snapshots", options.no_default_snapshots,
                   "Keep only those of --snapshot-at; forks from elsewhere take longer");
  // A folder that is not there may be a share that is not mounted.
  const auto store_archive = [&options](const std::string& folder) {
    if (std::error_code missing; !std::filesystem::is_directory(folder, missing))
      throw InputError("--archive needs a folder that exists, not " + in_quotes(folder));
    // The working folder may go, and nodes may lack it. Links are kept, since they may differ between nodes.
    std::filesystem::path path = std::filesystem::current_path();
    bool is_leading = true;
    for (const std::filesystem::path& part : std::filesystem::path(folder)) {
      if (part == ".") continue;
      is_leading &= part == "..";
      path = is_leading ? path.parent_path() : path / part;
    }
    options.archive = (path / "").parent_path();
  };
  CLI::Option* archive =
      command
          .add_option_function<std::string>(
              "--archive", store_archive,
              "Move finished chunks to this folder, which all nodes share; it counts as one copy")
          ->type_name("DIR");
  command
      .add_flag("--archive-replicated", options.archive_replicated,
                "The archive outlasts the loss of a disk or machine, so it counts as both copies")
      ->needs(archive);
  const auto store_keep = [&options](const std::string& text) {
    constexpr double kTicksInAMinute = 60'000;
    options.keep = std::llround(number_within("--keep", text, 0.001, 1e7) * kTicksInAMinute);
  };
  command
      .add_option_function<std::string>("--keep", store_keep,
                                        "Keep only so many minutes of spikes; readers recompute older ones")
      ->type_name("MINUTES")
      ->excludes(archive);
  const auto store_snapshots = [&options](const std::vector<std::string>& ticks) {
    for (const std::string& tick : ticks)
      options.snapshots.push_back(number_within("--snapshot-at", tick, Tick{0}, kMaxTick));
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--snapshot-at", store_snapshots, "Keep the whole state at this tick, for forks; may be repeated")
      ->type_name("TICK")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_arms_option(command, options.arms);
  command.add_flag("--rover", options.rover, "Connect the rover to sensor `range` and actuator `wheels`");
  command.add_flag("--view", options.view, "Show the run in the browser, at an address that is printed");
  add_number(command, "--first-tick", options.first_tick, Tick{0}, kMaxTick,
             fmt::format("Number the ticks from this multiple of {}", kChunkTicks));
}

void add_round_trip_option(CLI::App& command, MachineOptions& options) {
  add_milliseconds(command, "--round-trip", options.round_trip,
                   "Between nodes (default: measured, if a cluster's nodes are running)");
}

PlanOptions plan_options(const MachineOptions& options, const std::vector<NodeSpec>& nodes) {
  PlanOptions plan{.fill = options.fill, .most_computing = options.compute_nodes.value_or(kNoNode)};
  if (options.cluster.empty()) plan.one_way_ms = 0;
  if (const auto usual = usual_conditions(nodes)) plan.one_way_ms = usual->round_trip_ms / 2;
  plan.headroom = !options.full && !options.cluster.empty();
  if (options.round_trip) plan.one_way_ms = static_cast<double>(*options.round_trip) / kMillisecond / 2;
  plan.one_way_ms += static_cast<double>(options.added_delay()) / kMillisecond;
  return plan;
}

unsigned local_threads(const MachineOptions& options) {
  return options.threads != 0 ? options.threads
                              : default_threads(options.cluster.empty() ? options.local_nodes() : 1);
}

ClusterFile choose_nodes(const MachineOptions& options) {
  ClusterFile cluster;
  if (options.cluster.empty()) {
    if (options.local_nodes() > kMaxLocalNodes)
      throw InputError(fmt::format("--nodes must be from 3 to {} without --cluster, not {}", kMaxLocalNodes,
                                   *options.nodes));
    for (unsigned node = 0; node < options.local_nodes(); ++node) {
      cluster.nodes.push_back(
          {.name = fmt::format("node{}", node), .host = kLoopback, .threads = 0, .machine = node});
    }
  } else {
    cluster = read_cluster_file(options.cluster);
    if (!cluster.key.empty()) cluster.usual_speed = take_survey(call_roll(cluster, true), cluster.nodes);
  }
  std::set<std::uint32_t> machines;
  for (NodeSpec& node : cluster.nodes) {
    if (node.threads == 0) node.threads = local_threads(options);
    machines.insert(node.machine);
  }
  if (machines.size() < 3) {
    throw InputError(fmt::format(
        "{}: a cluster needs three machines, and this has {}. Nodes whose hosts share a name or an "
        "address count as one",
        options.cluster.string(), machines.size()));
  }
  return cluster;
}

}  // namespace myelin
