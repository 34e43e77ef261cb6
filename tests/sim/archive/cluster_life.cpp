#include "sim/archive/cluster_life.h"

#include <spdlog/spdlog.h>

#include "archive/disk_scan.h"
#include "archive/messages.h"
#include "archive/redundancy.h"
#include "engine/engine.h"
#include "model/load.h"
#include "placement/placement.h"
#include "sim/cluster/random_model.h"
#include "sim/cluster/violation.h"
#include "store/layout.h"
#include "unit/placement/assumed_costs.h"

namespace myelin::sim {
namespace {

struct Silent final : Actor {
  void receive(Peer /*from*/, ByteView /*message*/) override {}
  void disconnected(Peer /*peer*/) override {}
  Nanos poll() override { return kNever; }
};

Scenario cluster_without_runs(std::uint64_t seed) {
  Random random(seed);
  Setup setup;
  setup.nodes.resize(3 + seed % 4);
  return {.setup = std::make_shared<const Setup>(std::move(setup)),
          .wires = {.delay = random.spread(20, 1000) * kMicrosecond, .jitter = 100 * kMicrosecond}};
}

// What `cluster runs` says once every node has read its disk.
archive::Assessment assessment_of(RunId run, std::vector<HostedDisk>& disks) {
  std::vector<archive::Disk> scanned;
  for (auto& [host, disk] : disks) {
    archive::Disk& node = scanned.emplace_back();
    node.machine.name = std::to_string(scanned.size());
    node.machine.number = host;
    node.inventory = archive::scan_disk(disk, run, archive::find_damaged(disk, run, /*with_chunks=*/false));
  }
  return archive::assess(run, scanned);
}

}  // namespace

ClusterLife::ClusterLife(std::uint64_t seed)
    : site_(seed, cluster_without_runs(seed)), in_parts_(has_parts(seed)), learns_(has_learning(seed)) {}

void ClusterLife::live() {
  add_run();
  for (auto steps = random().between(6, 12); steps > 0; --steps) {
    await_repair();
    const double share = random().unit();
    if (share < 0.15) {
      add_run();
    } else if (share < 0.3) {
      resume_run(random().pick(runs_));
    } else if (share < 0.4) {
      delete_run();
    } else if (share < 0.45) {
      spdlog::info("** add a machine");
      site_.add_machine();
    } else {
      lose_data();
      disturb_repair();
    }
    if (random().chance(0.3)) rely_on_verify();
  }
  await_repair();
  site_.broken = kNoNode;
  start_all();
  await_repair();
  const std::string problem = shortfall(true);
  require(problem.empty(), "{}", problem);
}

std::vector<NodeId> ClusterLife::working() const {
  std::vector<NodeId> machines = site_.listed();
  std::erase(machines, site_.broken);
  return machines;
}

void ClusterLife::start_all() {
  for (const NodeId machine : working()) {
    if (!world_[machine].running()) site_.start(machine);
  }
}

void ClusterLife::note_end(SavedRun& run, const Progress& progress) {
  run.setup = std::make_shared<const Setup>(site_.folder());
  run.progress = progress;
  site_.end_command();
}

void ClusterLife::add_run() {
  Setup setup{.id = random().next() | 1U, .numerics = kNumericsVersion};
  std::string model = random_model(random(), 0, false);
  if (learns_) {
    model += random_learning(random(), parse_model(model), false);
    draw_paging(random(), setup.options);
  }
  setup.model = parse_model(model + random_lists(random(), parse_model(model)));
  if (in_parts_) setup.model.parts = random_parts(random(), setup.model);
  setup.lists_apart = random().chance(0.8);
  setup.options.end = random().chance(0.3) ? kChunkTicks + random().between(-1, 1) * random().spread(1, 600)
                                           : random().spread(1, 600);
  // A paced sensor gives the input log an entry in every tick, and so chunks.
  setup.options.paced = random().chance(0.2);
  setup.options.copies = random().between(1, 2);
  setup.options.sensor_modes.resize(setup.model.sensors.size(), SensorMode::kLive);
  if (const Tick tick = round_down(random().between(0, setup.options.end), kBlockTicks); tick > 0)
    setup.options.snapshots = {tick};
  setup.nodes = site_.specs();
  setup.plan = plan_placement(setup.model, Wiring(setup.model), assumed_costs(setup.model), setup.nodes,
                              setup.options.copies);
  spdlog::info("** run {} of {} ticks", layout::run_folder(setup.id), setup.options.end);
  const Tick end = setup.options.end;
  site_.folder() = std::move(setup);
  // With a machine gone, the others could not vote again.
  if (site_.broken == kNoNode && random().chance(0.3)) return interrupt_run();
  site_.found(end);
  site_.await_end();
  note_end(runs_.emplace_back(), site_.view().progress());
}

void ClusterLife::interrupt_run() {
  const Tick end = site_.folder().options.end;
  site_.found(random().between(1, end));
  const Tick saved = site_.view().progress().saved;
  if (random().chance(0.3)) move_machine();
  spdlog::info("** power cut with {} ticks saved", saved);
  site_.cut_power();
  if (random().chance(0.5)) site_.add_machine();
  // Unless the run has ended meanwhile, it is halted, and nothing repairs it.
  if (random().chance(0.5) && shortfall(false).empty()) {
    world_.run_for(random().spread(1, 3000) * kMillisecond);
    const std::vector<NodeId> before = site_.listed();
    if (site_.verify().empty()) lose_host();
    // No file gives up a member of a halted run.
    for (const NodeId machine : before) {
      if (std::ranges::count(site_.listed(), machine) == 0) site_.without.insert(machine);
    }
  }
  if (random().chance(0.5)) {
    site_.resume(end, end);
    note_end(runs_.emplace_back(), site_.view().progress());
  } else {
    spdlog::info("** stop");
    const Progress progress = site_.stop();
    require(progress.saved >= saved, "a stop kept {} of {} saved ticks", progress.saved, saved);
    note_end(runs_.emplace_back(), progress);
  }
  site_.without.clear();
}

void ClusterLife::resume_run(SavedRun& run) {
  // Going on without a listed member takes the supervisor, which is not simulated.
  if (site_.broken != kNoNode) return;
  spdlog::info("** resume {}", layout::run_folder(run.setup->id));
  site_.folder() = *run.setup;
  if (random().chance(0.3)) site_.attempt(Intent::kResume, random().spread(1, 60) * kMillisecond);
  const Tick end = run.progress.saved + random().spread(1, 600);
  site_.resume(end, end);
  note_end(run, site_.view().progress());
}

// Two nodes hear of it, and one other is down.
void ClusterLife::delete_run() {
  if (runs_.size() < 2) return add_run();
  std::swap(random().pick(runs_), runs_.back());
  const RunId run = deleted_.emplace_back(runs_.back().setup->id);
  runs_.pop_back();
  spdlog::info("** delete {}", layout::run_folder(run));
  std::vector<NodeId> machines = working();
  std::swap(random().pick(machines), machines.back());
  if (site_.broken == kNoNode) world_[machines.back()].lose_power();
  Machine& command = world_.add_client();
  command.start([](Host& /*host*/) { return std::make_unique<Silent>(); });
  for (const NodeId told : {machines[0], machines[1]}) {
    command.send(told, Channel::kUrgent, archive::encode_message(run, archive::Delete{}));
    require(world_.run_until([&] { return world_[told].files().exists(layout::tombstone(run)); }, kPatience),
            "waited in vain for a deletion");
  }
  command.kill();
  if (random().chance(0.5)) lose_data();
  world_.run_for(random().between(0, 3 * kSecond));
  start_all();
}

void ClusterLife::rot(Disk& disk) {
  for (auto files = random().spread(1, 8); files > 0; --files) {
    const auto sizes = disk.sizes();
    if (sizes.empty()) return;
    const std::string& path = random().pick(sizes).first;
    spdlog::info("**   {}", path);
    disk.damage(path,
                random().one_of({Disk::Damage::kFlipBit, Disk::Damage::kTruncate, Disk::Damage::kRemove}));
  }
}

// A cluster has three hosts at least.
void ClusterLife::retire(NodeId machine) {
  if (site_.hosts() == 3 || random().chance(0.7)) site_.add_machine();
  if (site_.hosts() == 3) return;
  site_.retire(machine);
  if (site_.broken == machine) site_.broken = kNoNode;
}

void ClusterLife::move_machine() {
  if (site_.hosts() == 3) site_.add_machine();
  if (site_.hosts() == 3 || site_.broken != kNoNode) return;
  const NodeId machine = any_machine();
  const NodeId beside = any_machine();
  spdlog::info("** move n{} beside n{}", machine, beside);
  site_.move(machine, beside);
}

void ClusterLife::lose_data() {
  const NodeId node = any_machine();
  Machine& machine = world_[node];
  const std::size_t kind = random().below(5);
  spdlog::info("** loss of kind {} on n{}", kind, node);
  if (kind == 0) {
    machine.lose_power();
    machine.files() = Disk(world_);
    site_.start(node);
  } else if (kind == 1) {
    const std::string folder = layout::run_folder(random().pick(runs_).setup->id);
    for (const auto& [path, size] : machine.files().sizes()) {
      if (path.starts_with(folder)) machine.files().damage(path, Disk::Damage::kRemove);
    }
  } else if (kind == 2) {
    rot(machine.files());
  } else if (kind == 3 && site_.broken == kNoNode && site_.hosts() > 3) {
    machine.lose_power();
    site_.broken = node;
  } else {
    retire(site_.broken == kNoNode ? node : site_.broken);
  }
}

void ClusterLife::disturb_repair() {
  world_.run_for(random().spread(1, 5000) * kMillisecond);
  if (random().chance(0.3)) add_run();
  if (random().chance(0.5)) return;
  const NodeId node = any_machine();
  spdlog::info("** power cut in a write on n{}", node);
  world_[node].strike_mid_write(random().between(0, 6), [this, node] { world_[node].lose_power(); });
  world_.run_for(random().between(0, 5 * kSecond));
  world_[node].call_off_strike();
  start_all();
}

std::vector<HostedDisk> ClusterLife::durable_disks() {
  std::vector<HostedDisk> disks;
  for (const NodeId machine : working())
    disks.push_back({site_.host_of(machine), world_[machine].files().durable()});
  return disks;
}

std::string ClusterLife::shortfall(bool rebuild) {
  std::vector<HostedDisk> disks = durable_disks();
  for (const RunId run : deleted_) {
    const auto holds = [&](Disk& disk) { return disk.exists(layout::run_folder(run)); };
    const auto knows = [&](Disk& disk) { return disk.exists(layout::tombstone(run)); };
    if (std::ranges::any_of(disks, holds, &HostedDisk::disk) ||
        !std::ranges::all_of(disks, knows, &HostedDisk::disk))
      return fmt::format("run {} is not deleted on every disk", layout::run_folder(run));
  }
  for (SavedRun& run : runs_) {
    const std::string problem = sim::shortfall(run, disks, rebuild);
    if (!problem.empty()) return fmt::format("run {}: {}", layout::run_folder(run.setup->id), problem);
  }
  return "";
}

void ClusterLife::await_repair() {
  const Nanos give_up = world_.now() + kPatience;
  for (std::string problem; !(problem = shortfall(false)).empty(); world_.run_for(2 * kSecond))
    require(world_.now() < give_up, "never repaired: {}", problem);
  note_exposed_snapshots();
}

// The next loss does not wait for a snapshot's second copy, since nothing that was saved may depend on it. It
// may then take the only one, but the product must have counted that as the only one.
void ClusterLife::note_exposed_snapshots() {
  std::vector<HostedDisk> disks = durable_disks();
  for (const SavedRun& run : runs_) {
    const RunId id = run.setup->id;
    if (site_.without_snapshots.contains(id)) continue;
    const std::size_t copies = snapshot_copies(run, disks);
    if (copies == 2) site_.with_exposed_snapshots.erase(id);
    if (copies != 1) continue;
    require(assessment_of(id, disks).copies < 2, "run {} passes for two good copies, but a snapshot has one",
            layout::run_folder(id));
    spdlog::info("** a snapshot of run {} has one copy", layout::run_folder(id));
    site_.with_exposed_snapshots.insert(id);
  }
}

}  // namespace myelin::sim
