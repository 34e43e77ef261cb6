#include "sim/fork/fork_line.h"

#include <spdlog/spdlog.h>

#include "placement/placement.h"
#include "sim/cluster/violation.h"
#include "store/ancestors.h"
#include "store/layout.h"
#include "unit/placement/assumed_costs.h"

namespace myelin::sim {
namespace {

using Inputs = std::vector<InputLog::Sensor>;

Inputs before(Inputs inputs, Tick tick) {
  for (InputLog::Sensor& sensor : inputs) {
    sensor.accepted.erase(sensor.accepted.lower_bound(tick), sensor.accepted.end());
    sensor.late.erase(sensor.late.lower_bound(tick), sensor.late.end());
    sensor.interventions.erase(sensor.interventions.lower_bound({tick, 0}), sensor.interventions.end());
    sensor.order.erase(sensor.order.lower_bound(tick), sensor.order.end());
  }
  return inputs;
}

std::size_t count_interventions(const Inputs& inputs) {
  std::size_t count = 0;
  for (const InputLog::Sensor& sensor : inputs) count += sensor.interventions.size();
  return count;
}

// An intervention's bytes may read as NaN.
bool same_inputs(const InputLog::Sensor& one, const InputLog::Sensor& other) {
  const auto same_bytes = [](const auto& left, const auto& right) {
    return left.first == right.first && std::ranges::equal(bytes_of(left.second), bytes_of(right.second));
  };
  return one.accepted == other.accepted && one.late == other.late && one.order == other.order &&
         std::ranges::equal(one.interventions, other.interventions, same_bytes);
}

}  // namespace

ForkLine::ForkLine(std::uint64_t seed, Tally& tally) : random_(seed ^ 0xf02cU), tally_(tally) {
  Scenario scenario = draw_scenario(seed, Mode::kStorm);
  Setup setup = *scenario.setup;
  // Only a parent of several chunks has any to share.
  if (seed / 10'000'000 == 8) setup.options.end += random_.between(2, 3) * kChunkTicks;
  draw_snapshots(setup.options);
  scenario.setup = std::make_shared<const Setup>(std::move(setup));
  trial_ = std::make_unique<Trial>(seed, Mode::kStorm, std::move(scenario), Plant::kNone, tally);
}

void ForkLine::run() {
  spdlog::info("{}", describe(trial_->scenario()));
  trial_->run();
  fork();
  fork();
}

void ForkLine::draw_snapshots(RunOptions& options) {
  std::set<Tick> ticks;
  for (auto left = random_.between(1, 3); left > 0; --left)
    ticks.insert(round_down(random_.between(options.forked_at.value_or(options.first_tick), options.end),
                            kBlockTicks));
  ticks.erase(options.first_tick);
  options.snapshots.assign(ticks.begin(), ticks.end());
}

// With two machines left, a run has been unable to make up for its last loss, and loses no more.
std::vector<Files*> ForkLine::disks_but_one() {
  Cluster& cluster = trial_->cluster();
  const std::vector<NodeSpec>& nodes = cluster.setup().nodes;
  const std::uint32_t lost = random_.pick(nodes).machine;
  std::vector<Files*> disks;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    world()[node].lose_power();
    const bool left = !cluster.gone(node) && (nodes[node].machine != lost || cluster.machines_left() < 3);
    disks.push_back(left ? &world()[node].files() : nullptr);
  }
  return disks;
}

// Only at its first tick and at its end is a run's state sure to be there.
Tick ForkLine::draw_tick(Tick saved, bool promised) {
  const RunOptions& options = trial_->scenario().setup->options;
  if (promised) return random_.chance(0.1) ? options.first_tick : saved;
  Tick near = random_.one_of({saved, round_down(saved, kChunkTicks), options.forked_at.value_or(saved)});
  if (!options.snapshots.empty() && random_.chance(0.7)) near = random_.pick(options.snapshots);
  const Tick off = random_.chance(0.8) ? random_.between(-1, kBlockTicks) : random_.between(-1000, 300);
  return std::clamp(near + off, options.first_tick, saved);
}

Setup ForkLine::draw_fork(Tick at) {
  Setup fork = *trial_->scenario().setup;
  fork.id = random_.next() | RunId{1} << 63U;
  if (random_.chance(0.5)) {
    std::erase_if(fork.model.reseedings, [&](const Reseeding& later) { return later.tick >= at; });
    fork.model.reseedings.push_back({at, random_.next()});
  }
  RunOptions& options = fork.options;
  options.forked_at = at;
  options.ancestors = ancestors_of_fork(*trial_->scenario().setup, at);
  options.end = at + (random_.chance(0.1) ? kChunkTicks : 0) + random_.spread(1, 2000);
  options.copies = random_.one_of({1, 2, 2});
  options.paced = random_.chance(0.6);
  options.lockstep = !options.paced && random_.chance(0.5);
  std::ranges::fill(options.sensor_modes, options.lockstep ? SensorMode::kLockstep : SensorMode::kLive);
  draw_snapshots(options);
  fork.plan =
      plan_placement(fork.model, Wiring(fork.model), assumed_costs(fork.model), fork.nodes, options.copies);
  return fork;
}

void ForkLine::fork() {
  Scenario scenario = trial_->scenario();
  const Inputs inputs = trial_->cluster().history().log().sensors();
  Timeline idle(0);
  std::vector<Disk> past(scenario.setup->nodes.size(), Disk(idle));
  std::vector<Files*> disks;
  disks.reserve(past.size());
  for (Disk& disk : past) disks.push_back(&disk);

  const std::string parent_folder = layout::run_folder(scenario.setup->id);
  Tick at = 0;
  {
    const std::vector<Files*> left = disks_but_one();
    const ForkSource parent(scenario.setup, left);
    // The fork's nodes are its parent's machines, and share the chunks that they have.
    for (NodeId node = 0; node < past.size(); ++node) {
      if (left[node] != nullptr) past[node].set_back(parent_folder, world()[node].files());
    }
    require(parent.saved() == trial_->cluster().history().saved(), "saved ticks are lost with one machine");
    for (bool promised = random_.chance(0.2);; promised = true) {
      at = draw_tick(parent.saved(), promised);
      scenario.setup = std::make_shared<const Setup>(draw_fork(at));
      if (parent.bequeath(*scenario.setup, disks)) break;
      require(!promised, "the state at tick {} is lost with one machine", at);
    }
    require(parent.interventions_from(at) ==
                count_interventions(inputs) - count_interventions(before(inputs, at)),
            "the fork miscounts the interventions that it leaves behind");
  }

  ++tally_.counts["forks"];
  spdlog::info("** fork at tick {}: {}", at, describe(scenario));
  trial_.reset();
  trial_ = std::make_unique<Trial>(random_.next(), Mode::kStorm, std::move(scenario), Plant::kNone, tally_);
  for (NodeId node = 0; node < past.size(); ++node) {
    tally_.counts["chunks shared"] += static_cast<std::int64_t>(past[node].links());
    past[node].remove_folder(parent_folder);
    Disk synced = past[node].durable();
    for (const auto& [path, size] : synced.sizes()) world()[node].files().replace(path, synced.read(path));
  }
  trial_->run();
  const Inputs inherited = before(trial_->cluster().history().log().sensors(), at);
  require(std::ranges::equal(inherited, before(inputs, at), same_inputs),
          "the fork's inputs before tick {} are not its parent's", at);
}

}  // namespace myelin::sim
