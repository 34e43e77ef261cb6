// Ten brains on 200 machines, against one on 20: the production nodes, with modules of a few neurons.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "client/client.h"
#include "control/relay_tree.h"
#include "engine/engine.h"
#include "model/load.h"
#include "node/node.h"
#include "sim/world/world.h"

namespace myelin::sim {
namespace {

constexpr std::uint32_t kModulesInBrain = 40;
constexpr NodeId kNodesForBrain = 20;

std::string module_text(ModuleId module) {
  return fmt::format(
      "[[module]]\nname = 'm{}'\npopulation = [{{name = 'p', size = 2, cell = 'IF_curr_exp'}}]\n", module);
}

// Wired like the lab: 15 links from each module, of which two lead to other brains if there are any.
std::string brains_model(std::uint32_t brains) {
  Random random(brains);
  const std::uint32_t modules = brains * kModulesInBrain;
  std::string text =
      "sensor = [{name = 'range', to = 'm0', channels = 2, gain = 0.1, deadline = 5, delay = 20}]\n";
  for (std::uint32_t module = 0; module < modules; ++module) {
    text += module_text(module);
    std::set<std::uint32_t> linked{module};
    while (linked.size() <= 15) {
      const bool far = brains > 1 && linked.size() > 13;
      const std::uint32_t target =
          far ? random.below(modules) : module - module % kModulesInBrain + random.below(kModulesInBrain);
      if (!linked.insert(target).second) continue;
      text += fmt::format(
          "[[projection]]\nfrom = 'm{}'\nto = 'm{}'\nconnect = {{fixed_outdegree = 1}}\nweight = 0.1\ndelay "
          "= {}\n",
          module, target, random.between(far ? 10 : 2, 20));
    }
  }
  return text;
}

Setup brains_setup(std::uint32_t brains, std::uint32_t fan_out) {
  Setup setup{.id = 1, .numerics = kNumericsVersion, .model = parse_model(brains_model(brains))};
  setup.options = {.end = 100'000, .sensor_modes = {SensorMode::kLive}, .fan_out = fan_out};
  for (NodeId node = 0; node < brains * kNodesForBrain; ++node)
    setup.nodes.push_back({.name = fmt::format("n{}", node), .threads = 3, .machine = node});
  // Four modules on each node of a brain's two mirror sides, whatever the planner would make of so few
  // neurons.
  for (ModuleId module = 0; module < setup.model.part_count(); ++module)
    setup.plan.homes.push_back({module / 4 * 2, module / 4 * 2 + 1});
  setup.plan.work.assign(setup.model.part_count(), 0.1);
  setup.plan.members = {0, 3, 4};
  return setup;
}

struct Traffic {
  std::int64_t all = 0;
  std::int64_t steering = 0;  // reports, bulletins and invitations
};

// Counts a node's messages to and from other nodes.
class CountedNode final : public Actor {
 public:
  CountedNode(Host& host, NodeId id, const Setup& setup, std::vector<Traffic>& traffic)
      : id_(id), traffic_(traffic) {
    NodeIdentity identity{.id = id};
    for (const NodeSpec& spec : setup.nodes) identity.names.push_back(spec.name);
    node_ = Node::open(host, std::move(identity));
  }
  void receive(Peer from, ByteView bytes) override {
    node_->receive(from, bytes);
    if (is_client(from)) return;
    const Message message = decode_envelope(bytes).message;
    const bool steers = std::holds_alternative<msg::Reports>(message) ||
                        std::holds_alternative<msg::Bulletin>(message) ||
                        std::holds_alternative<msg::Invite>(message);
    for (const NodeId end : {from, id_}) {
      ++traffic_[end].all;
      traffic_[end].steering += steers ? 1 : 0;
    }
  }
  void disconnected(Peer peer) override { node_->disconnected(peer); }
  Nanos poll() override { return node_->poll(); }

 private:
  NodeId id_;
  std::vector<Traffic>& traffic_;
  std::unique_ptr<Node> node_;
};

class Brains {
 public:
  explicit Brains(std::uint32_t brains, std::uint32_t fan_out = RunOptions().fan_out)
      : Brains(brains_setup(brains, fan_out), {.compute = 20 * kMicrosecond, .compute_threads = 3}) {}

  Brains(Setup planned, const Speed& speed)
      : setup(std::make_shared<Setup>(std::move(planned))),
        traffic_(setup->nodes.size()),
        world(1, setup->nodes.size()) {
    world.network().wires = {.delay = 600 * kMicrosecond, .jitter = 200 * kMicrosecond};
    for (NodeId node = 0; node < traffic_.size(); ++node) {
      world[node].speed = speed;
      world[node].start(
          [&](Host& host) { return std::make_unique<CountedNode>(host, node, *setup, traffic_); });
    }
    Machine& command = world.add_client();
    command.start([&](Host& host) { return std::make_unique<Client>(host, setup); });
    client_ = static_cast<Client*>(command.actor());
    client_->commands().open(true);
    EXPECT_TRUE(world.run_until([&] { return saved() > 0; }, kSecond));
  }

  ClusterView& view() const { return client_->cluster(); }
  Tick saved() const { return view().progress().saved; }

  Tick unsaved_ticks() {
    const Nanos time = view().time(world[world.size() - 1].now()).value();
    return (time - view().progress().origin) / kTickLength - saved();
  }

  // The most messages that any node has in half a second.
  Traffic busiest() {
    constexpr Tick kTicks = 512;
    std::ranges::fill(traffic_, Traffic());
    Tick unsaved = 0;
    for (Tick tick = 0; tick < kTicks; ++tick) {
      world.run_for(kTickLength);
      unsaved = std::max(unsaved, unsaved_ticks());
    }
    const Traffic most{std::ranges::max(traffic_, {}, &Traffic::all).all,
                       std::ranges::max(traffic_, {}, &Traffic::steering).steering};
    fmt::print(
        "{} nodes, fan-out {}: at most {:.2f} messages a tick, {:.2f} for steering; a client sees the mark "
        "{} ticks back\n",
        traffic_.size(), setup->options.fan_out, 1.0 * static_cast<double>(most.all) / kTicks,
        1.0 * static_cast<double>(most.steering) / kTicks, unsaved);
    EXPECT_LT(unsaved, 100);
    EXPECT_EQ(view().progress().totals.overrun_ticks, 0);
    return most;
  }

  const std::shared_ptr<const Setup> setup;

 private:
  std::vector<Traffic> traffic_;
  Client* client_ = nullptr;

 public:
  World world;
};

TEST(Growth, TheBusiestNodeOfTenBrainsHasUnderTwiceTheMessagesOfOne) {
  const Traffic one = Brains(1).busiest();
  const Traffic ten = Brains(10).busiest();
  EXPECT_LT(ten.all, 2 * one.all);
  EXPECT_LT(ten.steering, 2 * one.steering);
}

TEST(Growth, WithoutRelaysTheLeadersMessagesGrowWithTheCluster) {
  EXPECT_GT(Brains(3, UINT32_MAX).busiest().steering, 2 * Brains(1, UINT32_MAX).busiest().steering);
}

// Each Save then lists every tick of every module.
TEST(Growth, TheInputLogOfARunThatStaysLateIsCutIntoSmallChunks) {
  constexpr std::size_t kLargestFile = 6 << 20;
  constexpr NodeId kNodes = 8;
  std::string model;
  for (ModuleId module = 0; module < 200; ++module) model += module_text(module);
  myelin::Setup setup{.id = 1, .numerics = kNumericsVersion, .model = parse_model(model)};
  setup.options = {.end = 6000, .copies = 1};
  for (NodeId node = 0; node < kNodes; ++node)
    setup.nodes.push_back({.name = fmt::format("n{}", node), .threads = 1, .machine = node});
  for (ModuleId module = 0; module < setup.model.part_count(); ++module)
    setup.plan.homes.push_back({module % kNodes, (module + 1) % kNodes});
  setup.plan.work.assign(setup.model.part_count(), 0.05);
  setup.plan.members = {0, 1, 2};

  Brains late(std::move(setup), {.compute = 600 * kMicrosecond, .compute_threads = 1});
  std::size_t largest = 0;
  for (int look = 0; look < 600 && !late.view().progress().over(); ++look) {
    late.world.run_for(100 * kMillisecond);
    for (const auto& [path, bytes] : late.world[0].files().sizes()) {
      if (path.find("input") != std::string::npos) largest = std::max(largest, bytes);
    }
  }
  ASSERT_EQ(late.saved(), 6000);
  EXPECT_GT(late.view().progress().totals.overrun_ticks, 5900);
  EXPECT_GT(largest, kLargestFile / 2);
  EXPECT_LT(largest, kLargestFile);
}

class FailedRelay : public ::testing::TestWithParam<void (Machine::*)()> {};

TEST_P(FailedRelay, IsTheOnlyNodeThatLooksDownAndSavingGoesOn) {
  Brains brains(2, 2);
  brains.view().survey(true);
  const RelayTree tree(*brains.setup);
  const NodeId top = tree.relay_of(39, [&](NodeId above) { return tree.depth(above) == 0; });
  ASSERT_GE(tree.depth(39), 3);
  (brains.world[top].*GetParam())();
  for (Nanos time = 0; time < 2 * kSecond; time += 10 * kMillisecond) {
    brains.world.run_for(10 * kMillisecond);
    for (NodeId node = 0; const NodeHealth& health : brains.view().health())
      ASSERT_TRUE(node++ == top || (health.up && health.trouble.empty())) << node - 1 << health.trouble;
  }
  EXPECT_EQ(brains.view().health()[top].trouble, "silent");
  EXPECT_LT(brains.unsaved_ticks(), 200);
}

std::string fault_name(const ::testing::TestParamInfo<void (Machine::*)()>& fault) {
  constexpr std::array kNames{"Killed", "SwitchedOff", "Paused"};
  return kNames.at(fault.index);
}

INSTANTIATE_TEST_SUITE_P(Growth, FailedRelay,
                         ::testing::Values(&Machine::kill, &Machine::lose_power, &Machine::pause),
                         fault_name);

}  // namespace
}  // namespace myelin::sim
