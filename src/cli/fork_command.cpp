#include "cli/fork_command.h"

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <numeric>
#include <ranges>

#include "cli/edited_fork.h"
#include "cli/launch.h"
#include "cli/number_option.h"
#include "cli/planned_interventions.h"
#include "cli/split_option.h"
#include "client/cluster/archive_survey.h"
#include "client/cluster/key_file.h"
#include "client/connection.h"
#include "client/folder/archive_files.h"
#include "client/reading/open_ticks.h"
#include "client/reading/work_meter.h"
#include "client/reports/fork_facts.h"
#include "fork/inheritance.h"
#include "fork/later_snapshots.h"
#include "fork/snapshot_search.h"
#include "launch/feeder.h"
#include "launch/interrupts.h"
#include "launch/life_cycle.h"
#include "launch/this_machine.h"
#include "model/load.h"
#include "model/toml_field.h"
#include "rover/inherited_drive.h"
#include "rover/rover_files.h"
#include "store/ancestors.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

constexpr Tick kLongPast = 16 * kChunkTicks;

struct ForkArguments {
  fs::path parent;
  Tick at = 0;
  fs::path model;  // an edited one
  LaunchOptions options;
  PlannedInterventions interventions;
};

// Shows how many of that many positions have been read, in all streams together.
ParentRecord metered(ParentRecord record, std::string job, std::int64_t positions) {
  const auto count_chunk = [meter = printing_meter(std::move(job)), done = std::make_shared<std::int64_t>(),
                            positions] { meter(*done += kChunkPositions, positions); };
  record.read = [read = record.read, count_chunk](StreamId stream, std::int64_t from, std::int64_t to) {
    return [next = read(stream, from, to), count_chunk] {
      count_chunk();
      return next();
    };
  };
  return record;
}

// A run to fork from, and the state that has been found of it.
class Parent {
 public:
  explicit Parent(const fs::path& folder) : run_(RunFolder::open(folder)), record_(run_) {}

  const RunFolder& run() const { return run_; }
  const Progress& progress() const { return record_.progress(); }
  Tick saved() const { return progress().saved; }
  ForkOrigin origin_at(Tick at) {
    const ParentRecord log =
        metered(record_of(record_, interrupted), "reading the parent's input log", progress().entries);
    return {at, run_.setup()->id, run_.path().string(),
            count_later_interventions(run_.setup()->model, log, at)};
  }

  // Whether a fork can begin there without recomputing.
  bool seek(Tick at) {
    auto found =
        find_snapshots(*run_.setup(), disks_, record_of(record_, interrupted), round_down(at, kBlockTicks));
    if (!found) return false;
    at_ = at;
    snapshots_ = std::move(*found);
    return true;
  }
  // To the latest snapshot before that tick, or else to the run's first tick.
  Tick seek_before(Tick at) {
    const RunOptions& options = run_.setup()->options;
    for (const Tick tick : std::views::reverse(options.snapshots)) {
      if (tick < round_down(at, kBlockTicks) && seek(tick)) return tick;
    }
    seek(options.first_tick);
    return at_;
  }

  // Whether it has got there by recomputing in this process. That spares a scratch run its copy of a long
  // past, but a cluster computes a large brain sooner.
  bool reach(Tick at) {
    constexpr double kLongestMs = 20'000;
    const Setup& setup = *run_.setup();
    const Plan& plan = setup.plan;
    if (at - setup.options.first_tick < kLongPast || plan.bytes.empty() ||
        std::reduce(plan.bytes.begin(), plan.bytes.end()) > memory_limit() / 4)
      return false;
    const Tick from = seek_before(at);
    const unsigned threads = default_threads(1);
    const double tick_ms = std::reduce(plan.work.begin(), plan.work.end()) / threads;
    if (snapshots_.empty() || tick_ms * static_cast<double>(at - from) > kLongestMs) return false;
    snapshots_ =
        later_snapshots(run_, snapshots_, from, round_down(at, kBlockTicks), threads,
                        printing_meter(fmt::format("recomputing ticks {} to {}", from, at - 1)), interrupted);
    at_ = at;
    return true;
  }

  // For a new run from where the last seek ended.
  Lineage lineage(MachineOptions& machines, std::span<const entry::Seal> planned = {}) {
    const Model& model = run_.setup()->model;
    if (!snapshots_.empty()) machines.parts.clear();
    for (ModuleId part = 0; !snapshots_.empty() && part < model.part_count(); ++part)
      machines.parts.push_back(model.part(part));
    // With a short past, a plan for the machines as they are now is worth the copying.
    const bool stays = !run_.manifest().local && at_ - run_.setup()->options.first_tick >= kLongPast &&
                       !machines.compute_nodes && machines.fill == Fill::kFitted && !machines.full;
    return {.forked_at = at_,
            .numerics = run_.setup()->numerics,
            .ancestors = ancestors_of_fork(*run_.setup(), at_),
            .replan =
                [this, stays](Setup& fork) {
                  if (stays) stay_beside(fork);
                },
            .inherit =
                [this, planned](const Setup& fork, const NodeDisks& disks) {
                  inherit(fork, disks, past(), {run_.setup(), disks_}, std::exchange(snapshots_, {}),
                          planned);
                }};
  }

 private:
  void stay_beside(Setup& fork) const {
    std::optional<Placement> placement;
    std::vector<NodeSpec> nodes;
    const auto is_known = [&](const ClusterView& view) {
      if (view.progress().saved >= at_) std::tie(placement, nodes) = std::tie(view.placement(), view.specs());
      return placement.has_value();
    };
    Connection(run_).wait_until(is_known, 2 * kSecond);
    if (placement) plan_beside_parent(*run_.setup(), *placement, nodes, fork);
  }

  ParentRecord past() {
    const Setup& setup = *run_.setup();
    const Tick ticks = (at_ - setup.options.first_tick) * static_cast<Tick>(setup.model.part_count());
    return metered(record_of(record_, interrupted), "copying the parent's record",
                   ticks + progress().entries);
  }

  const RunFolder run_;
  StreamReader record_;
  const NodeDisks disks_ = disks_of(run_);  // they remember who is silent
  Tick at_ = 0;
  std::vector<Snapshot> snapshots_;
};

// Whether two machines know of it, and so will tell the others.
bool erase_from_nodes(const RunFolder& run) {
  ArchiveSurvey survey(run.setup()->nodes, read_key(run.key_file()));
  return !(impatient() && survey.is_live(run.setup()->id)) && survey.erase(run.setup()->id) >= 2;
}

// The folder of a run that only recomputes a state. The run goes with it.
class ScratchRun {
 public:
  explicit ScratchRun(const fs::path& beside)
      : path(fmt::format("{}.past-{}",
                         (fs::weakly_canonical(fs::absolute(beside)) / "").parent_path().string(),
                         getpid())) {
    check_folder(path);
  }
  ScratchRun(const ScratchRun&) = delete;
  ~ScratchRun() {
    try {
      if (RunFolder::holds_run(path)) {
        const RunFolder run = RunFolder::open(path);
        if (!run.manifest().local && !erase_from_nodes(run)) {
          fmt::print(
              stderr,
              "{0} is left over, and may keep the cluster from other runs. Once the nodes answer, give "
              "it to `myelin stop` and `myelin delete`\n",
              path.string());
          return;
        }
        if (const std::string left = remove_archive(ArchivePlace::of(*run.setup())); !left.empty())
          fmt::print(stderr, "{}\n", left);
      }
      fs::remove_all(path);
    } catch (const std::exception& error) {
      fmt::print(stderr, "{} is left over, and can be deleted: {}\n", path.string(), error.what());
    }
  }

  const fs::path path;
};

void check_ticks(const ForkArguments& arguments, const Parent& parent) {
  const Tick first = first_counted_tick(*parent.run().setup());
  const Tick least = first_live_tick(*parent.run().setup());
  const LaunchOptions& options = arguments.options;
  if (options.first_tick != 0 && options.first_tick != first)
    throw InputError(fmt::format("a fork keeps the run's first tick, {}", first));
  if (arguments.at < least || arguments.at > parent.saved()) {
    throw InputError(fmt::format("--at must be from {} to {}, where the saved ticks of {} end, not {}", least,
                                 parent.saved(), arguments.parent.string(), arguments.at));
  }
  if (end_after(first, *options.ticks) < arguments.at) {
    throw InputError(fmt::format("--ticks counts the {} inherited ticks too, so it cannot be {}",
                                 arguments.at - first, *options.ticks));
  }
}

// Without pins to nodes that these machines lack.
Model model_for(Model model, const MachineOptions& machines) {
  drop_pins_outside(choose_nodes(machines).nodes, model);
  return model;
}

// Replays the parent up to the fork's tick, from as late as it can.
void recompute(Parent& parent, const Model& model, const ForkArguments& arguments, const fs::path& out) {
  const Tick first = parent.run().setup()->options.first_tick;
  LaunchOptions options{.machines = arguments.options.machines,
                        .out = out,
                        .ticks = arguments.at - first,
                        .first_tick = first,
                        .paced = false};
  options.without = arguments.options.without;
  options.no_default_snapshots = true;
  options.archive = arguments.options.archive;
  options.archive_replicated = arguments.options.archive_replicated;
  // The fork also reads the chunk before its checkpoint's, which must not have to be recomputed.
  if (arguments.options.keep > 0) options.keep = arguments.options.keep + 3 * kChunkTicks;
  options.wait = arguments.options.wait;
  options.name = arguments.options.name;
  options.model_name = arguments.options.model_name;
  // A state fits only the parts that it was saved in.
  const bool same_parts = keeps_parts(model, options.machines);
  const Tick from = parent.seek_before(same_parts ? arguments.at : first);
  fmt::print(stderr, "recomputing ticks {} to {}; {}\n", from, arguments.at - 1,
             same_parts ? fmt::format("a run with --snapshot-at {} would spare that", arguments.at)
                        : "no snapshot fits, since --split asks for other parts than the parent has");
  Lineage lineage = parent.lineage(options.machines);
  lineage.replayed = &parent.run();
  if (!launch(model, {}, options, lineage)) throw RunError("no fork was made");
}

// A replay has its source's drive only as far as it was first asked to go, and an older one not at all.
RunFolder first_of_replays(RunFolder run) {
  try {
    for (int step = 0; step < 100 && !run.manifest().source.empty(); ++step) run = source_of(run);
  } catch (const InputError&) {
    return run;
  }
  return run;
}

void tell_of_short_path(const std::filesystem::path& fork, Tick at) {
  // With inherited figures, the rover drives its parent's way again.
  if (exists(fork / run_file::kRoverFigures)) return;
  const std::vector<Waypoint> path = read_path_between(fork, 0, at);
  if (path.empty()) {
    fmt::print(stderr, "the parent has no rover's path, so the rover begins at the arena's start\n");
  } else if (path.back().tick + kWaypointTicks < at) {
    fmt::print(stderr, "the parent's path ends at tick {}, so the rover begins where it was then\n",
               path.back().tick);
  }
}

void reseed(Model& model, Tick at, std::optional<std::uint64_t> seed) {
  if (!seed) return;
  std::erase_if(model.reseedings, [&](const Reseeding& later) { return later.tick >= at; });
  model.reseedings.push_back({at, *seed});
}

// None if the parent's model will do. `text` is that of the fork's.
std::optional<ModelEdit> edit_for(const ForkArguments& arguments, const Setup& parent, Tick end,
                                  std::string& text) {
  const bool is_given = !arguments.model.empty();
  if (is_given) text = read_toml_text(arguments.model);
  Model model = is_given ? model_for(parse_model(text, arguments.model), arguments.options.machines)
                         : model_for(parent.model, arguments.options.machines);
  const auto declare = [&](Model& edited) {
    return arguments.interventions.declare(edited, arguments.at, end, arguments.options.paced.value_or(true));
  };
  if (!is_given && !declare(model)) return std::nullopt;
  if (model.seed != parent.model.seed)
    fmt::print(stderr, "the fork keeps the parent's seed, {}; --seed gives it new noise\n",
               parent.model.seed);
  ModelEdit edit = compare_models(parent.model, std::move(model), arguments.at, first_counted_tick(parent));
  // Only now does the model have the declarations that it keeps of the parent's.
  if (declare(edit.model))
    edit = compare_models(parent.model, std::move(edit.model), arguments.at, first_counted_tick(parent));
  return edit.changes_nothing ? std::nullopt : std::optional(std::move(edit));
}

void fork_run(ForkArguments arguments) {
  LaunchOptions& options = arguments.options;
  check_folder(options.out);
  start_nodes_for(RunFolder::open(arguments.parent), options.machines);
  progress_of_source(RunFolder::open(arguments.parent));
  std::optional<ScratchRun> scratch;
  std::optional<Parent> parent(arguments.parent);
  check_numerics(parent->run());
  check_ticks(arguments, *parent);
  while (await_seals(parent->run(), parent->progress(), arguments.at)) parent.emplace(arguments.parent);
  if (parent->run().owns(options.out))
    throw InputError(options.out.string() + " is among the run's own files");
  options.first_tick = first_counted_tick(*parent->run().setup());
  const Tick end = end_after(options.first_tick, *options.ticks);
  options.model_name = parent->run().setup()->label.model;
  snapshot_blocks(options, arguments.at);  // refuses bad ones before any recomputing
  std::string model_text = model_text_of(parent->run());
  std::optional<ModelEdit> edit = edit_for(arguments, *parent->run().setup(), end, model_text);
  const std::vector<entry::Seal> planned =
      arguments.interventions.seals(edit ? edit->model : parent->run().setup()->model, arguments.at, end);
  const ForkOrigin origin = parent->origin_at(arguments.at);
  const RunFolder driven = first_of_replays(parent->run());
  if (const std::uint64_t left = origin.interventions_left_behind; left == kUncounted) {
    fmt::print(stderr,
               "the fork cannot tell how many interventions it leaves behind, "
               "since the parent's input log cannot be read to its end\n");
  } else if (left > 0) {
    fmt::print(stderr, "the fork leaves behind {} intervention{} for tick {} or later\n", left,
               left == 1 ? "" : "s", arguments.at);
  }
  const std::optional<std::uint64_t> seed = std::exchange(options.seed, std::nullopt);
  if (edit) {
    reseed(edit->model, arguments.at, seed);
    return exit_unless(launch_edited(parent->run(), std::move(*edit), model_text, options, origin, planned));
  }

  options.first_tick = parent->run().setup()->options.first_tick;
  options.ticks = end - options.first_tick;
  Model model = model_for(parent->run().setup()->model, options.machines);
  if (model.carried) keep_shape_of_states(model, model, options.machines);
  const bool cuts_anew =
      !keeps_parts(model, options.machines) && arguments.at >= options.first_tick + kBlockTicks;
  if (cuts_anew || !(parent->seek(arguments.at) || parent->reach(arguments.at))) {
    recompute(*parent, model, arguments, scratch.emplace(options.out).path);
    if (!parent.emplace(scratch->path).seek(arguments.at))
      throw RunError("the recomputed state cannot be read");
  }
  reseed(model, arguments.at, seed);
  Lineage lineage = parent->lineage(options.machines, planned);
  lineage.origin = origin;
  lineage.inherit = [&, inherit = lineage.inherit](const Setup& setup, const NodeDisks& disks) {
    inherit(setup, disks);
    inherit_drive(driven, setup, options.out);
    if (options.rover && arguments.at > options.first_tick) tell_of_short_path(options.out, arguments.at);
    parent.reset();
    scratch.reset();
  };
  exit_unless(launch(std::move(model), model_text, options, lineage));
}

void fork_on_fit_nodes(ForkArguments& arguments) {
  for (;;) {
    try {
      return fork_run(arguments);
    } catch (const UnfitNode& unfit) {
      if (interrupted()) throw;
      fmt::print(stderr, "{}; the fork begins again without that node\n", unfit.what());
      arguments.options.without.push_back(unfit.node);
    }
  }
}

}  // namespace

void add_fork_command(CLI::App& app) {
  const auto arguments = std::make_shared<ForkArguments>();
  CLI::App& command = *app.add_subcommand("fork", "Begin a new run from a saved tick of another");
  command.add_option("RUN", arguments->parent)->type_name("")->required();
  add_number(command, "--at", arguments->at, Tick{0}, kMaxTick, "The first tick that is the fork's own")
      ->type_name("TICK")
      ->required();
  command.add_option("--model", arguments->model, "An edited model file, which takes the state over by name")
      ->type_name("FILE");
  add_launch_options(command, arguments->options);
  arguments->interventions.add_options(command);
  command.get_option("--out")->required();
  command.get_option("--ticks")->required()->description(
      "How many ticks in all, with those that it inherits");
  command.get_option("--seed")->description("For stimuli and Poisson sources, from that tick on");
  command.callback([=] { fork_on_fit_nodes(*arguments); });
}

}  // namespace myelin
