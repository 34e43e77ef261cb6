#include "sim/archive/cluster_life.h"

#include <spdlog/spdlog.h>

#include "archive/messages.h"
#include "engine/engine.h"
#include "model/load.h"
#include "node/node.h"
#include "placement/placement.h"
#include "sim/cluster/random_model.h"
#include "sim/cluster/violation.h"
#include "store/layout.h"
#include "unit/placement/assumed_costs.h"

namespace myelin::sim {
namespace {

constexpr Nanos kPatience = 60 * kSecond;

struct Silent final : Actor {
  void receive(Peer /*from*/, ByteView /*message*/) override {}
  void disconnected(Peer /*peer*/) override {}
  Nanos poll() override { return kNever; }
};

}  // namespace

ClusterLife::ClusterLife(std::uint64_t seed)
    : names_(3 + seed % 4), world_(seed, names_.size()), machines_bought_(names_.size()) {
  for (NodeId node = 0; node < nodes(); ++node) names_[node] = fmt::format("n{}", node);
  world_.network().wires = {.delay = random().spread(20, 1000) * kMicrosecond, .jitter = 100 * kMicrosecond};
  world_.network().on_refusal = [](const Machine& from, const Machine& to, const DecodeError& error) {
    require(false, "machine {} refused a message from {}: {}", to.id(), from.id(), error.what());
  };
}

void ClusterLife::live() {
  start_all();
  add_run();
  for (auto steps = random().between(6, 12); steps > 0; --steps) {
    await_repair();
    const double share = random().unit();
    if (share < 0.15) {
      add_run();
    } else if (share < 0.3) {
      resume_run();
    } else if (share < 0.4) {
      delete_run();
    } else {
      lose_data();
      disturb_repair();
    }
  }
  await_repair();
  absent_ = kNoNode;
  start_all();
  await_repair();
  const std::string problem = shortfall(true);
  require(problem.empty(), "{}", problem);
}

NodeId ClusterLife::any_node() {
  const NodeId node = random().below(nodes());
  return node == absent_ ? (node + 1) % nodes() : node;
}

void ClusterLife::start(NodeId node) {
  if (node == absent_ || world_[node].running()) return;
  world_[node].start([&](Host& host) { return Node::open(host, {.id = node, .names = names_}); });
}

void ClusterLife::start_all() {
  for (NodeId node = 0; node < nodes(); ++node) start(node);
}

void ClusterLife::await(const std::string& what, const std::function<bool()>& done) {
  require(world_.run_until(done, kPatience), "waited in vain for {}", what);
}

void ClusterLife::run_to(SavedRun& run, Tick end) {
  Machine& command = world_.add_client();
  command.start([&](Host& host) { return std::make_unique<Client>(host, run.setup); });
  auto& client = static_cast<Client&>(*command.actor());
  const bool is_new = run.progress.clock == 0;
  client.commands().open(is_new);
  if (!is_new) client.commands().resume({run.progress.clock, end});
  const Progress& progress = client.cluster().progress();
  await("a run's end", [&] { return progress.over() && progress.clock != run.progress.clock; });
  require(progress.saved == end, "a run ended at tick {} of {}: {}", progress.saved, end, progress.failure);
  run.progress = progress;
  command.kill();
}

void ClusterLife::add_run() {
  Setup setup{.id = random().next() | 1U, .numerics = kNumericsVersion};
  setup.model = parse_model(random_model(random(), 0, false));
  setup.options.end = random().chance(0.3) ? kChunkTicks + random().between(-1, 1) * random().spread(1, 600)
                                           : random().spread(1, 600);
  // A paced sensor gives the input log an entry in every tick, and so chunks.
  setup.options.paced = random().chance(0.2);
  setup.options.copies = random().between(1, 2);
  setup.options.sensor_modes.resize(setup.model.sensors.size(), SensorMode::kLive);
  for (NodeId node = 0; node < nodes(); ++node)
    setup.nodes.push_back({.name = names_[node], .host = names_[node], .threads = 2, .machine = node});
  setup.plan = plan_placement(setup.model, Wiring(setup.model), assumed_costs(setup.model), setup.nodes,
                              setup.options.copies);
  spdlog::info("** run {} of {} ticks", layout::run_folder(setup.id), setup.options.end);
  SavedRun& run = runs_.emplace_back(SavedRun{std::make_shared<Setup>(std::move(setup))});
  run_to(run, run.setup->options.end);
}

// On other machines than its own, a run is resumed by the command, which is not simulated.
void ClusterLife::resume_run() {
  SavedRun& run = random().pick(runs_);
  if (absent_ != kNoNode || !std::ranges::equal(run.setup->nodes, names_, {}, &NodeSpec::name)) return;
  spdlog::info("** resume {}", layout::run_folder(run.setup->id));
  run_to(run, run.progress.saved + random().spread(1, 600));
}

// Two nodes hear of it, and one other is down.
void ClusterLife::delete_run() {
  if (runs_.size() < 2) return add_run();
  std::swap(random().pick(runs_), runs_.back());
  const RunId run = deleted_.emplace_back(runs_.back().setup->id);
  runs_.pop_back();
  spdlog::info("** delete {}", layout::run_folder(run));
  const NodeId down = absent_ == kNoNode ? any_node() : absent_;
  world_[down].lose_power();
  Machine& command = world_.add_client();
  command.start([](Host& /*host*/) { return std::make_unique<Silent>(); });
  for (const NodeId told : {(down + 1) % nodes(), (down + 2) % nodes()}) {
    command.send(told, Channel::kUrgent, archive::encode_message(run, archive::Delete{}));
    await("a deletion", [&] { return world_[told].files().exists(layout::tombstone(run)); });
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

void ClusterLife::replace_machine(NodeId node) {
  world_[node].lose_power();
  world_[node].files() = Disk(world_);
  names_[node] = fmt::format("{}{}", random().one_of({'a', 'z'}), machines_bought_++);
  if (absent_ == node) absent_ = kNoNode;
  for (NodeId other = 0; other < nodes(); ++other) world_[other].kill();
  start_all();
}

void ClusterLife::lose_data() {
  const NodeId node = any_node();
  Machine& machine = world_[node];
  const std::size_t kind = random().below(5);
  spdlog::info("** loss of kind {} on {}", kind, names_[node]);
  if (kind == 0) {
    machine.lose_power();
    machine.files() = Disk(world_);
    start(node);
  } else if (kind == 1) {
    const std::string folder = layout::run_folder(random().pick(runs_).setup->id);
    for (const auto& [path, size] : machine.files().sizes()) {
      if (path.starts_with(folder)) machine.files().damage(path, Disk::Damage::kRemove);
    }
  } else if (kind == 2) {
    rot(machine.files());
  } else if (kind == 3 && absent_ == kNoNode && nodes() > 3) {
    machine.lose_power();
    absent_ = node;
  } else {
    replace_machine(absent_ == kNoNode ? node : absent_);
  }
}

void ClusterLife::disturb_repair() {
  world_.run_for(random().spread(1, 5000) * kMillisecond);
  if (random().chance(0.3)) add_run();
  if (random().chance(0.5)) return;
  const NodeId node = any_node();
  spdlog::info("** power cut in a write on {}", names_[node]);
  world_[node].strike_mid_write(random().between(0, 6), [this, node] { world_[node].lose_power(); });
  world_.run_for(random().between(0, 5 * kSecond));
  world_[node].call_off_strike();
  start(node);
}

std::string ClusterLife::shortfall(bool rebuild) {
  std::vector<Disk> disks;
  for (NodeId node = 0; node < nodes(); ++node) {
    if (node != absent_) disks.push_back(world_[node].files().durable());
  }
  for (const RunId run : deleted_) {
    const auto holds = [&](Disk& disk) { return disk.exists(layout::run_folder(run)); };
    const auto knows = [&](Disk& disk) { return disk.exists(layout::tombstone(run)); };
    if (std::ranges::any_of(disks, holds) || !std::ranges::all_of(disks, knows))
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
}

}  // namespace myelin::sim
