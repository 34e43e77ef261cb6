#include "cli/run_commands.h"

#include <fmt/format.h>

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <iostream>

#include "base/errors.h"
#include "base/printable.h"
#include "cli/added_probes.h"
#include "cli/check_json.h"
#include "cli/check_report.h"
#include "cli/cluster_share.h"
#include "cli/edited_fork.h"
#include "cli/launch.h"
#include "cli/reading_options.h"
#include "cli/run_id.h"
#include "client/cluster/key_file.h"
#include "client/cluster/roll_call.h"
#include "client/folder/archive_files.h"
#include "client/folder/run_hints.h"
#include "client/reports/run_status.h"
#include "launch/feeder.h"
#include "launch/gathered_run.h"
#include "launch/interrupts.h"
#include "launch/life_cycle.h"
#include "launch/lost_folder.h"
#include "launch/mending.h"
#include "launch/missed_ends.h"
#include "launch/nodes_to_resume.h"
#include "launch/received_folder.h"
#include "launch/run_log.h"
#include "launch/supervision.h"
#include "model/load.h"
#include "model/toml_field.h"
#include "placement/delays.h"
#include "rover/drive.h"

namespace myelin {
namespace {

struct Arguments {
  std::filesystem::path subject;  // a model file or a run's folder
  LaunchOptions options;
};

CLI::App& add_command(CLI::App& app, const char* name, const char* subject, const char* help,
                      const std::function<void(CLI::App&, LaunchOptions&)>& add_options,
                      const std::function<void(Arguments&)>& perform) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand(name, help);
  command.add_option(subject, arguments->subject)->type_name("")->required();
  add_options(command, arguments->options);
  command.callback([=] { perform(*arguments); });
  return command;
}

RoundTrip round_trip_of(const MachineOptions& machines, const ClusterFile& cluster) {
  const auto with_link_delay = [&](Nanos network) {
    return static_cast<double>(network + 2 * machines.added_delay()) / kMillisecond;
  };
  if (machines.round_trip) return {with_link_delay(*machines.round_trip)};
  if (machines.cluster.empty()) return {with_link_delay(0), "on one machine"};
  return {2 * plan_options(machines, cluster.nodes).one_way_ms,
          usual_conditions(cluster.nodes) ? "measured under load"
                                          : "assumed, since no node answers; see --round-trip"};
}

void check(Arguments& arguments) {
  const MachineOptions& machines = arguments.options.machines;
  Setup setup{.model = load_model(arguments.subject)};
  check_packed_size(setup);
  ClusterFile cluster = choose_nodes(machines);
  const Costs costs = measure_model(setup.model, cluster);
  if (!machines.cluster.empty()) keep_best_nodes(cluster, setup.model, costs, machines);
  Planning planning = plan_model(setup.model, costs, cluster, machines, true);
  const Checked checked(setup.model, cluster.nodes, machines, std::move(planning),
                        round_trip_of(machines, cluster));
  arguments.options.json ? print_json(check_json(checked)) : print_check(checked, std::cout);
}

void run(Arguments& arguments) {
  const std::string text = read_toml_text(arguments.subject);
  arguments.options.model_name = arguments.subject.filename();
  exit_unless(launch(parse_model(text, arguments.subject), text, arguments.options));
}

void replay(Arguments& arguments, const std::vector<std::string>& probes) {
  LaunchOptions& options = arguments.options;
  if (options.out.empty() && probes.empty()) throw CLI::RequiredError("--out");
  const RunFolder source = RunFolder::open(arguments.subject);
  const Setup& setup = *source.setup();
  check_numerics(source);
  if (options.rover) throw InputError("a replay takes its inputs from the log, so it cannot have --rover");
  if (options.paced.value_or(false) || options.lockstep) throw InputError("a replay is never paced");
  if (options.seed.value_or(setup.model.seed) != setup.model.seed) {
    throw InputError(fmt::format("a replay keeps the run's seed, {}", setup.model.seed));
  }
  if (options.first_tick != 0 && options.first_tick != setup.options.first_tick) {
    throw InputError(fmt::format("a replay keeps the run's first tick, {}", setup.options.first_tick));
  }
  Model model = setup.model;
  std::string model_text = model_text_of(source);
  add_probes(probes, model, model_text);
  if (model.carried) keep_shape_of_states(setup.model, model, options.machines);
  if (options.out.empty()) {
    options.out = folder_for_probes(source.path());
    std::cerr << "replaying into " << options.out.string() << '\n';
  }
  check_folder(options.out);
  start_nodes_for(source, options.machines);
  const Progress progress = progress_of_source(source);
  options.paced = false;
  options.model_name = setup.label.model;
  if (options.machines.copies == 0) {
    options.machines.copies = setup.options.copies;
  }
  options.first_tick = setup.options.first_tick;
  options.ticks =
      (options.ticks ? first_counted_tick(setup) + *options.ticks : progress.saved) - options.first_tick;
  if (options.first_tick + *options.ticks <= first_live_tick(setup))
    throw InputError(arguments.subject.string() + " has no saved ticks to replay");
  check_inputs_reach(setup, progress, options.first_tick + *options.ticks);

  for (ModuleSpec& module : model.modules) module.nodes.clear();  // these nodes may be others
  exit_unless(launch(std::move(model), model_text, options, {.replayed = &source}));
}

void resume(Arguments& arguments) {
  const CallOffWatch stops(arguments.subject);
  RunFolder folder = RunFolder::open(arguments.subject);
  if (folder.gathered()) {
    throw InputError(arguments.subject.string() +
                     " was gathered and has no checkpoints: resume the original, or replay this");
  }
  check_numerics(folder);
  check_stays_inside(folder);
  if (stops.has_rival() || RunClaim::stands(folder.path())) {
    throw InputError(arguments.subject.string() +
                     " is still running under another command; `myelin stop` ends it");
  }
  const Setup& setup = *folder.setup();
  const std::optional<Tick>& ticks = arguments.options.ticks;
  const Tick end = ticks ? end_after(first_counted_tick(setup), *ticks)
                         : std::stoll(folder.manifest().options.at(kEndOption));
  folder.mend_setups();
  const std::string archive_away = renew_lost_archive(folder);
  // With no tick to add, a resume is for the sake of the record.
  const auto tell_of_archive = [&](bool at_end) {
    if (archive_away.empty()) return;
    if (at_end) throw RunError(archive_away);
    std::cerr << printable(archive_away) << '\n';
  };
  bool at_end = hints_of(folder).saved == end;
  // A cluster's nodes may not answer for the run until they are told to open it.
  if (folder.manifest().local) {
    const Progress progress = Connection(folder).progress();
    check_not_past(setup, progress, end);
    at_end = progress.saved == end;
    // The repair reads what `status` had no time for. What is uncounted from the first tick on is in doubt.
    const auto unread = [&](const auto& range) {
      return range["copies"].is_null() && range["from"] != setup.options.first_tick;
    };
    if (at_end && std::ranges::all_of(run_status(folder)["short_of_copies"], unread)) {
      complete_run_log(folder);
      const RunClaim claim(folder.path());
      // Otherwise it takes the nodes, and perhaps recomputing.
      if (repair_local_run(folder, true)) {
        std::cerr << summary(progress, setup) << '\n';
        return tell_of_archive(at_end);
      }
    }
  }
  if (!at_end && !folder.manifest().source.empty() && !setup.model.sensors.empty()) {
    start_nodes_again(source_of(folder));
    check_inputs_reach(setup, progress_of_source(source_of(folder)), end);
    check_extensible(folder);
  }
  catch_interrupts();
  const RunClaim claim(folder.path());
  start_nodes_again(folder);
  std::unique_ptr<NodeQueue> held;
  if (!folder.manifest().local) {
    tell_of_missed_ends(setup.nodes, read_key(folder.key_file()));
    meet_named_nodes(folder, arguments.options.without);
    held = take_nodes_to_resume(folder, arguments.options.without, arguments.options.wait);
  }
  fit_to_nodes(folder, arguments.options.without, end);
  if (!at_end && folder.manifest().local) adopt_archive(folder);
  const auto go_on = [&](bool mended) {
    const bool complete = supervise_resumed(
        folder, end, {.gone = arguments.options.without, .mended = mended}, &stops, [&] { held.reset(); });
    if (!complete && RunFolder::holds_run(folder.path())) secure_snapshots(folder);
    exit_unless(complete);
  };
  try {
    go_on(false);
  } catch (const RunError& failure) {
    if (!mend_after(failure, folder)) throw;
    go_on(true);
  }
  // Nodes that went on have checked the chunks, but have not stayed long enough for the rest.
  if (at_end) {
    repair_local_run(folder, true);
  } else {
    repair_after_nodes(folder);
  }
  tell_of_archive(at_end);
}

Stopped stop_by_folder(const Arguments& arguments) {
  const RunFolder folder = RunFolder::open(arguments.subject);
  check_stays_inside(folder);
  const bool watched = RunClaim::stands(folder.path());
  Stopped stopped = stop_run(folder, arguments.options.without);
  if (!watched) complete_run_log(RunFolder::open(folder.path()));
  drop_undone_path(folder.path(), stopped.saved);
  return stopped;
}

void stop(Arguments& arguments) {
  const std::filesystem::path& cluster = arguments.options.machines.cluster;
  const Stopped stopped = cluster.empty()
                              ? stop_by_folder(arguments)
                              : stop_run(parse_run_id(arguments.subject), cluster, arguments.options.without);
  std::cerr << "stopped at saved tick " << stopped.saved << '\n';
  if (!stopped.caveat.empty()) std::cerr << stopped.caveat << '\n';
  if (!stopped.failure.empty()) throw RunError(stopped.failure);
}

}  // namespace

void add_check_command(CLI::App& app) {
  add_command(
      app, "check", "MODEL", "Validate a model, and say whether it can run in real time",
      [](CLI::App& command, LaunchOptions& options) {
        add_machine_options(command, options.machines);
        add_round_trip_option(command, options.machines);
        command.add_flag("--json", options.json, "As one JSON object");
      },
      check);
}

void add_run_command(CLI::App& app) {
  CLI::App& command =
      add_command(app, "run", "MODEL", "Run a model until every tick is saved", add_launch_options, run);
  command.get_option("--out")->required();
  command.get_option("--ticks")->required();
}

void add_replay_command(CLI::App& app) {
  const auto probes = std::make_shared<std::vector<std::string>>();
  const auto add_options = [&](CLI::App& command, LaunchOptions& options) {
    add_launch_options(command, options);
    options.machines.copies = 0;
    command.get_option("--copies")->description("Computing copies of each module (default: as in the run)");
    command.add_option("--probe", *probes, "Also record that variable; --out is then RUN-probed by default")
        ->type_name("GROUP:VARIABLE[@MS]")
        ->allow_extra_args(false);
  };
  add_command(app, "replay", "RUN", "Run the same model on the logged inputs, unpaced", add_options,
              [probes](Arguments& arguments) { replay(arguments, *probes); });
}

void add_resume_command(CLI::App& app) {
  const auto add_options = [](CLI::App& command, LaunchOptions& options) {
    add_ticks_option(command, options.ticks, "How many ticks in all (default: as last asked for)");
    add_wait_option(command, options.wait);
    add_without_option(command, options.without);
  };
  add_command(app, "resume", "RUN", "Go on from the last saved tick", add_options, resume);
}

void add_stop_command(CLI::App& app) {
  const auto add_options = [](CLI::App& command, LaunchOptions& options) {
    add_without_option(command, options.without);
    add_lost_folder_option(command, options.machines.cluster);
  };
  add_command(app, "stop", "RUN", "End a run at a saved tick, as Ctrl-C does", add_options, stop);
}

}  // namespace myelin
