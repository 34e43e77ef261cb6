// Both holders of some modules go for good. Their reserves carry on, and storms rage while the nodes refill
// the record. No reader may be refused meanwhile.
#include "sim/cluster/lost_pair.h"

#include "sim/cluster/trial.h"

namespace myelin::sim {

Scenario lost_pair_scenario(std::uint64_t seed) {
  Scenario scenario = draw_scenario(seed, Mode::kStorm);
  Random random(seed ^ 0x10571U);
  Setup setup = *scenario.setup;
  setup.nodes.resize(random.between(6, 9));
  for (NodeId node = 0; node < setup.nodes.size(); ++node) {
    const std::string name = fmt::format("n{}", node);
    setup.nodes[node] = {.name = name, .host = name, .threads = 2, .machine = node};
  }
  scenario.has_zones = false;
  setup.plan.members = {0, 1, static_cast<NodeId>(random.between(2, 3))};
  for (Homes& homes : setup.plan.homes)
    homes = random.one_of({Homes{3, 4}, Homes{4, 3}, Homes{2, 5}, Homes{4, 5}});
  setup.plan.homes[random.below(setup.plan.homes.size())] = {3, 4};
  // Only the command has lists that the nodes keep apart.
  setup.lists_apart = false;
  RunOptions& options = setup.options;
  options.end = options.first_tick + random.between(2, 4) * kChunkTicks + random.between(0, kChunkTicks);
  if (!options.reserves) options.quiet_reserves_from = 0;
  for (Tick tick = options.first_tick; random.chance(0.8);)
    options.snapshots.push_back(tick += random.between(10, 150) * kBlockTicks);
  // An unpaced run is not over before it has reserves, and one node can still recompute every tail in a
  // second.
  if (!options.paced)
    scenario.speed.step =
        random.between(150, 250) * kMicrosecond * scenario.speed.compute_threads / setup.model.part_count();
  scenario.setup = std::make_shared<const Setup>(std::move(setup));
  return scenario;
}

void Trial::lose_a_pair() {
  constexpr std::array<NodeId, 2> kPair{3, 4};
  Random& random = cluster_.random();
  const Tick first = cluster_.setup().options.first_tick;
  cluster_.await("reserves", 5 * kSecond,
                 [&] { return cluster_.placement().reserves.size() == cluster_.placement().holders.size(); });
  world().run_for(kSecond / 2);
  await_ticks(random.between(first + kChunkTicks / 2, operator_.wanted - kChunkTicks / 2));
  if (finished()) return finish();

  cluster_.note("both holders lost");
  const Nanos lost_at = world().now();
  for (const NodeId node : kPair) world()[node].lose_power();
  // Blocks that they had vouched for may still be saved.
  world().run_for(800 * kMillisecond);
  const Tick stalled = cluster_.progress().saved;
  cluster_.await("saving without both holders", 5 * kSecond,
                 [&] { return cluster_.progress().saved > stalled || finished(); });
  if (cluster_.progress().saved > stalled) {
    cluster_.tally().times["saving again without both holders"].push_back(world().now() - lost_at);
    for (const NodeId node : kPair) cluster_.destroy(node);
  }
  cluster_.start_all();
  cluster_.degraded = kPair[0];
  add_user<Reader>(all_streams());

  Nemesis nemesis(cluster_, operator_, users_);
  for (auto storms = random.between(0, 4); storms > 0; --storms) {
    world().run_for(random.between(0, 4 * kSecond));
    nemesis.storm(random.spread(200, 3000) * kMillisecond, false);
    nemesis.heal();
  }
  await_redundancy();
  finish();
}

}  // namespace myelin::sim
