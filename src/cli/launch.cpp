#include "cli/launch.h"

#include <fmt/format.h>

#include <iostream>
#include <random>
#include <set>

#include "base/errors.h"
#include "base/text.h"
#include "cli/cluster_share.h"
#include "cli/disk_report.h"
#include "cli/own_files.h"
#include "cli/planning.h"
#include "client/cluster/archive_survey.h"
#include "client/cluster/roll_call.h"
#include "client/folder/archive_files.h"
#include "client/reports/fork_facts.h"
#include "engine/engine.h"
#include "launch/gathered_run.h"
#include "launch/interrupts.h"
#include "launch/known_clusters.h"
#include "launch/life_cycle.h"
#include "launch/mending.h"
#include "launch/missed_ends.h"
#include "launch/received_folder.h"
#include "launch/remote_nodes.h"
#include "launch/snapshot_schedule.h"
#include "launch/supervisor.h"
#include "launch/this_machine.h"
#include "model/intervention.h"
#include "model/wording.h"
#include "platform/posix/posix_files.h"
#include "rover/inherited_drive.h"
#include "rover/rover.h"
#include "view/view_server.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

RunOptions run_options(const Model& model, const LaunchOptions& options, bool replay) {
  if (options.first_tick % kChunkTicks != 0) {
    throw InputError(fmt::format("--first-tick must be a multiple of {}", kChunkTicks));
  }
  RunOptions run{.first_tick = options.first_tick,
                 .end = end_after(options.first_tick, options.ticks.value()),
                 .copies = options.machines.copies,
                 .paced = options.paced.value_or(true),
                 .lead = options.lead,
                 .link_delay = options.machines.link_delay,
                 .link_jitter = options.machines.link_jitter,
                 .link_loss = options.machines.link_loss_percent / 100,
                 .lockstep = options.lockstep,
                 .stay = options.stay,
                 .random_moves = options.random_moves};
  run.keep = options.keep;
  run.archive = options.archive;
  run.archive_replicated = options.archive_replicated;
  run.arms = options.arms;
  const SensorMode live = run.lockstep ? SensorMode::kLockstep : SensorMode::kLive;
  run.sensor_modes.assign(model.sensors.size(), replay ? SensorMode::kReplay : live);
  for (const Sensor& sensor : model.sensors) {
    if (sensor.delay > 0 || !run.paced) continue;
    throw InputError(describe_interventions(sensor, model) +
                     " have no delay, which only --pace lockstep allows");
  }
  if (options.rover) {
    if (run.keep > 0 && !run.paced)
      throw InputError(
          "--keep needs a paced rover: an unpaced one drives again from the first tick when it restarts");
    for (const std::optional<std::uint32_t> sensor :
         {std::optional(rover_sensor(model)), rover_bumper(model)}) {
      if (sensor && !run.paced) run.sensor_modes[*sensor] = SensorMode::kLockstep;
    }
  }
  run.exact_end = std::ranges::any_of(
      run.sensor_modes, [&](SensorMode mode) { return run.paced || mode != SensorMode::kLive; });
  // An own cell or rule that becomes NaN past the end must not fail the run.
  for (const ModuleSpec& module : model.modules) {
    for (const Population& population : module.populations) run.exact_end |= population.own != nullptr;
  }
  for (const Projection& projection : model.projections)
    run.exact_end |= projection.plasticity && projection.plasticity->own;
  return run;
}

// Without reserves, the tails of so many neurons take over 50 ms to reach a stand-in.
bool has_heavy_node(const Setup& setup) {
  constexpr std::size_t kFewNeurons = 25'000;
  std::vector<std::size_t> neurons(setup.nodes.size());
  for (ModuleId module = 0; module < setup.model.part_count(); ++module) {
    for (const NodeId home : setup.plan.homes[module])
      neurons[home] += setup.model.part(module).neurons.size();
  }
  return std::ranges::max(neurons) > kFewNeurons;
}

void plan_reserves(Setup& setup, bool allowed) {
  // A third disk reports each block, and 400 of them made ticks late.
  constexpr std::size_t kMostModules = 100;
  // Few nodes seldom fail two at once, and the past of a young and small brain is recomputed in a moment.
  constexpr std::size_t kFewNodes = 16;
  constexpr Tick kYouth = 16 * kChunkTicks;
  RunOptions& options = setup.options;
  const auto is_local = [](const NodeSpec& node) { return node.host == kLoopback; };
  allowed &= !std::ranges::all_of(setup.nodes, is_local);
  const bool is_heavy = has_heavy_node(setup);
  options.reserves =
      allowed && options.paced && options.copies == 2 && setup.model.part_count() <= kMostModules && is_heavy;
  options.quiet_reserves_from = kMaxTick;
  if (allowed && !options.reserves)
    options.quiet_reserves_from =
        is_heavy || setup.nodes.size() > kFewNodes ? 0 : options.first_tick + kYouth;
}

void refuse_for(const std::string& shortage) {
  if (!shortage.empty()) throw InputError(shortage);
}

void leave_out(ClusterFile& cluster, const std::vector<std::string>& names) {
  std::erase_if(cluster.nodes,
                [&](const NodeSpec& node) { return std::ranges::count(names, node.name) > 0; });
}

// A fork's past must be on two machines before it begins, so it does without the nodes that are down.
// Gives those of them that have a zone: as the fork's spares, they take seats and copies when that returns.
std::vector<NodeSpec> keep_answering_nodes(ClusterFile& cluster, const std::vector<std::string>& unfit) {
  leave_out(cluster, unfit);
  const ArchiveSurvey survey(cluster.nodes, cluster.key, 3);
  std::vector<std::string> silent = survey.silent();
  silent.insert(silent.end(), unfit.begin(), unfit.end());
  if (survey.machines_answering() < 3)
    throw RunError(fmt::format("a fork needs three machines; not answering: {}", fmt::join(silent, ", ")));
  std::vector<NodeSpec> spares;
  std::ranges::copy_if(cluster.nodes, std::back_inserter(spares), [&](const NodeSpec& node) {
    return !node.zone.empty() && !node.conditions.measured() && std::ranges::count(silent, node.name) > 0;
  });
  leave_out(cluster, silent);
  return spares;
}

// Gives the costs of the parts.
Costs plan(Setup& setup, const Costs& costs, const ClusterFile& cluster, const LaunchOptions& options) {
  setup.nodes = cluster.nodes;
  Planning planning = plan_model(setup.model, costs, cluster, options.machines, setup.options.paced);
  refuse_for(planning.shortage);
  setup.plan = std::move(planning.plan);
  plan_reserves(setup, !options.no_reserves);
  setup.options.snapshots = snapshot_blocks(options, setup.options.forked_at.value_or(options.first_tick));
  setup.options.unasked_snapshots.clear();
  if (options.machines.cluster.empty()) {
    for (NodeSpec& node : setup.nodes) node.free_disk = free_space_at(options.out);
  }
  if (!options.no_default_snapshots) schedule_snapshots(setup, planning.splitting.costs.modules);
  return std::move(planning.splitting.costs);
}

// Leaves only the run's nodes in `cluster`.
std::unique_ptr<ClusterShare> plan_on_cluster(Setup& setup, ClusterFile& cluster,
                                              const LaunchOptions& options) {
  const bool is_fork = setup.options.forked_at.has_value();
  // What not even all nodes can run is refused before any is started or waited for.
  const auto try_all_nodes = [&](const Costs& costs) {
    plan(setup, costs, cluster, options);
    setup.model.parts.clear();
  };
  check_node_count(cluster, options.machines);
  if (!is_fork && cluster.can_launch()) {
    const bool all_answer = std::ranges::all_of(cluster.nodes, &Conditions::measured, &NodeSpec::conditions);
    if (!all_answer) try_all_nodes(measure_model(setup.model, cluster));
    start_absent_nodes(cluster);
    if (!all_answer) cluster = choose_nodes(options.machines);
  }
  auto share = std::make_unique<ClusterShare>(cluster, setup);
  if (is_fork) drop_pins_outside(share->answering(cluster, options), setup.model);
  const Costs costs = measure_model(setup.model, cluster);
  if (options.wait && share->has_rivals()) try_all_nodes(costs);
  for (;;) {
    try {
      setup.allotment = share->take(cluster, setup.model, costs, options);
      break;
    } catch (const ClusterShare::Outgrown&) {
      cluster = choose_nodes(options.machines);
      share = std::make_unique<ClusterShare>(cluster, setup, share.get());
    }
  }
  std::vector<NodeSpec> spares;
  if (is_fork) {
    spares = keep_answering_nodes(cluster, options.without);
    drop_pins_outside(cluster.nodes, setup.model);
  }
  warn_of_full_disks(setup, plan(setup, costs, cluster, options));
  std::ranges::copy(spares, std::back_inserter(setup.nodes));
  return share;
}

// Says which node's disk a failure came from.
class NamedDisk final : public NodeDisk {
 public:
  NamedDisk(std::shared_ptr<NodeDisk> disk, std::string node)
      : disk_(std::move(disk)), node_(std::move(node)) {}

  archive::ForkAnswer call(RunId run, const archive::ForkRequest& request) override {
    try {
      return disk_->call(run, request);
    } catch (const RunError& error) {
      if (interrupted()) throw RunError("stopped before the run began");
      throw UnfitNode(error.what(), node_);
    }
  }
  std::launch launch() const override { return disk_->launch(); }

 private:
  std::shared_ptr<NodeDisk> disk_;
  std::string node_;
};

void inherit_on_cluster(const Lineage& lineage, const Setup& setup, ClusterFile& cluster) {
  NodeDisks disks = remote_disks(addresses_of(cluster.nodes), cluster.key);
  for (NodeId node = 0; node < disks.size(); ++node)
    disks[node] = std::make_shared<NamedDisk>(std::move(disks[node]), cluster.nodes[node].name);
  try {
    lineage.inherit(setup, disks);
  } catch (const UnfitNode& unfit) {
    leave_out(cluster, {unfit.node});  // taking the past back must not wait for it
    throw;
  }
}

RunId random_id() {
  std::random_device source;
  return std::uniform_int_distribution<RunId>(1)(source);
}

RunManifest manifest_for(const Setup& setup, const LaunchOptions& options, const ClusterFile& cluster,
                         const RunFolder* replayed) {
  RunManifest manifest{.local = options.machines.cluster.empty()};
  if (!manifest.local) manifest.key_file = cluster.key_file;
  manifest.options[kStartedOption] = setup.label.started;
  manifest.options[kEndOption] = std::to_string(setup.options.end);
  if (!manifest.local) manifest.options[kClusterOption] = cluster.file;
  if (options.rover) manifest.options[kRoverOption] = "on";
  if (replayed != nullptr) {
    manifest.source = replayed->path();
    manifest.options[kSourceNearbyOption] =
        replayed->path().lexically_relative(fs::weakly_canonical(fs::absolute(options.out)));
    manifest.options[kSourceIdOption] = std::to_string(replayed->setup()->id);
  }
  return manifest;
}

// Takes away a run that never started, so that the same command can be tried again.
class Undo {
 public:
  Undo(fs::path folder, bool existed, OwnFiles files)
      : folder_(std::move(folder)), existed_(existed), files_(std::move(files)) {}
  Undo(const Undo&) = delete;
  ~Undo() {
    if (keep) return;
    try {
      if (on_nodes) on_nodes();
      if (const std::string left = remove_archive(archive); !left.empty()) std::cerr << left << '\n';
      files_.remove_from(folder_);
    } catch (const std::exception& error) {
      std::cerr << "some of the run's files stay: " << error.what() << '\n';
    }
    std::error_code ignored;
    fs::remove(folder_ / kLockFile, ignored);
    if (!existed_) fs::remove(folder_, ignored);
  }

  bool keep = false;
  std::function<void()> on_nodes;
  ArchivePlace archive;

 private:
  fs::path folder_;
  bool existed_;
  OwnFiles files_;
};

}  // namespace

void check_folder(const fs::path& out) {
  if (RunFolder::holds_run(out)) {
    throw InputError(out.string() +
                     " already holds a run: choose another folder, or go on with `myelin resume`");
  }
  check_new_folder(out);
}

void drop_pins_outside(const std::vector<NodeSpec>& nodes, Model& model) {
  const auto is_node = [&](const std::string& name) {
    return std::ranges::count(nodes, name, &NodeSpec::name) > 0;
  };
  for (ModuleSpec& module : model.modules) {
    if (!std::ranges::all_of(module.nodes, is_node)) module.nodes.clear();
  }
}

void check_numerics(const RunFolder& folder) {
  if (knows_numerics(folder.setup()->numerics)) return;
  throw InputError(
      fmt::format("{} was computed with numerics version {}, and this program has version {}, which may give "
                  "other spikes",
                  folder.path().string(), folder.setup()->numerics, kNumericsVersion));
}

std::string model_text_of(const RunFolder& folder) {
  const Bytes text = read_to_pass_on(folder, run_file::kModel).value_or(Bytes());
  return {text.begin(), text.end()};
}

Tick end_after(Tick first_tick, Tick ticks) {
  if (first_tick + ticks > kMaxTick) throw InputError(fmt::format("a run cannot go past tick {}", kMaxTick));
  return first_tick + ticks;
}

std::vector<Tick> snapshot_blocks(const LaunchOptions& options, Tick least) {
  const Tick end = end_after(options.first_tick, options.ticks.value());
  std::set<Tick> blocks;
  for (const Tick tick : options.snapshots) {
    if (tick < least || tick > end)
      throw InputError(
          fmt::format("--snapshot-at must be from {} to {} in this run, not {}", least, end, tick));
    if (tick >= options.first_tick + kBlockTicks) blocks.insert(round_down(tick, kBlockTicks));
  }
  if (blocks.size() > kMaxSnapshots) throw InputError(past_limit(kMaxSnapshots, "snapshots in a run"));
  return {blocks.begin(), blocks.end()};
}

void start_absent_nodes(const ClusterFile& cluster) {
  for (const std::string& failure : start_nodes(cluster)) fmt::print(stderr, "{}\n", failure);
  if (interrupted()) throw RunError("stopped before the run began");
}

void start_nodes_for(const RunFolder& source, const MachineOptions& machines) {
  if (!machines.cluster.empty()) {
    if (const ClusterFile cluster = read_cluster_file(machines.cluster); cluster.can_launch())
      start_absent_nodes(cluster);
  }
  std::error_code unknown;
  if (!fs::equivalent(source.manifest().cluster_file(), machines.cluster, unknown)) start_nodes_again(source);
}

// A cluster file that has moved does not keep the run from nodes that are up.
void start_nodes_again(const RunFolder& folder) {
  const fs::path file = folder.manifest().cluster_file();
  if (folder.manifest().local || !exists(file)) return;
  const ClusterFile cluster = read_cluster_file(file);
  if (!cluster.can_launch()) return;
  if (is_known_cluster(cluster)) return start_absent_nodes(cluster);
  if (!cluster.key.empty() && std::ranges::all_of(call_roll(cluster), &Presence::up)) return;
  fmt::print(stderr,
             "no node is started, since only the run's folder names the launch template in {}. If you trust "
             "that file, give it to `myelin cluster up` once\n",
             file.string());
}

bool launch(Model model, std::string_view model_text, const LaunchOptions& options, const Lineage& lineage) {
  check_folder(options.out);
  ClusterFile cluster = choose_nodes(options.machines);
  const bool forks_on_cluster = lineage.forked_at && !options.machines.cluster.empty();
  if (!options.machines.cluster.empty() && !cluster.key.empty())
    tell_of_missed_ends(cluster.nodes, cluster.key);
  Setup setup{.id = random_id(),
              .numerics = lineage.replayed ? lineage.replayed->setup()->numerics : lineage.numerics,
              .model = std::move(model),
              .nodes = cluster.nodes,
              .lists_apart = true,
              .label = label_for(options)};
  check_packed_size(setup);
  setup.model.seed = options.seed.value_or(setup.model.seed);
  setup.options = run_options(setup.model, options, lineage.replayed != nullptr);
  setup.options.forked_at = lineage.forked_at;
  setup.options.edited = lineage.edited;
  setup.options.ancestors = lineage.ancestors;
  setup.options.origin = lineage.replayed ? origin_of(lineage.replayed->setup()->options) : lineage.origin;
  setup.options.snapshots = snapshot_blocks(options, lineage.forked_at.value_or(options.first_tick));
  setup.model.parts.clear();
  std::unique_ptr<ClusterShare> share;
  if (options.machines.cluster.empty()) {
    refuse_for(certain_shortage(setup.model, options.machines));
    warn_of_full_disks(setup, plan(setup, measure_model(setup.model, cluster), cluster, options));
  } else {
    share = plan_on_cluster(setup, cluster, options);
    if (lineage.replan) lineage.replan(setup);
  }
  setup.label = label_for(options);
  const RunManifest manifest = manifest_for(setup, options, cluster, lineage.replayed);

  catch_interrupts();
  const bool existed = fs::exists(options.out);
  const RunClaim claim(options.out);
  // Another command may have made a whole run here while this one was planning.
  if (RunFolder::holds_run(options.out)) check_folder(options.out);
  const OwnFiles own_files(setup, manifest);
  own_files.check_absent_from(options.out);
  Undo undo(options.out, existed, own_files);
  make_archive(setup);
  undo.archive = ArchivePlace::of(setup);
  if (manifest.local) note_user_of_archive(undo.archive, options.out);
  open_files(options.out)->replace(run_file::kModel, bytes_of(model_text));
  if (forks_on_cluster) {
    undo.on_nodes = [&cluster, id = setup.id] { ArchiveSurvey(cluster.nodes, cluster.key).erase(id); };
    inherit_on_cluster(lineage, setup, cluster);
  } else if (lineage.forked_at) {
    lineage.inherit(setup, local_disks(options.out, setup));
  }
  if (lineage.replayed != nullptr && !lineage.forked_at) inherit_drive(*lineage.replayed, setup, options.out);
  const Tick end = setup.options.end;
  Supervisor supervisor(RunFolder::create(options.out, std::move(setup), manifest), Supervisor::Mode::kFound,
                        end);
  std::optional<ViewServer> view;
  if (options.view) {
    view.emplace(Address{kLoopback, 0}).serve(RunFolder::open(options.out));
    fmt::print(stderr, "watch it at {}\n", view->url());
  }
  const bool complete = supervisor.run([&] {
    undo.keep = true;
    share.reset();
  });
  if (undo.keep && !options.snapshots.empty() && RunFolder::holds_run(options.out))
    secure_snapshots(RunFolder::open(options.out));
  return complete;
}

void exit_unless(bool complete) {
  if (!complete) throw CLI::RuntimeError(1);
}

}  // namespace myelin
