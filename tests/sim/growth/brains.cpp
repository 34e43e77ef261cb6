#include "sim/growth/brains.h"

#include <fmt/format.h>

#include "engine/engine.h"
#include "model/load.h"
#include "node/node.h"

namespace myelin::sim {
namespace {

// 15 links from each module, of which two lead to other brains if there are any.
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

// Read from the bytes, since decoding it again would double the time that is measured.
bool steers(ByteView envelope) {
  constexpr std::size_t kPlaceOfKind = 3;  // in run 1
  const auto is = [&](const Message& kind) { return envelope[kPlaceOfKind] == kind.index(); };
  return is(msg::Reports{}) || is(msg::Bulletin{}) || is(msg::Invite{});
}

}  // namespace

std::string module_text(ModuleId module) {
  return fmt::format(
      "[[module]]\nname = 'm{}'\npopulation = [{{name = 'p', size = 2, cell = 'IF_curr_exp'}}]\n", module);
}

Setup brains_setup(std::uint32_t brains, NodeId nodes_for_brain, std::uint32_t fan_out) {
  Setup setup{.id = 1, .numerics = kNumericsVersion, .model = parse_model(brains_model(brains))};
  setup.options = {.end = 100'000, .sensor_modes = {SensorMode::kLive}, .fan_out = fan_out};
  for (NodeId node = 0; node < brains * nodes_for_brain; ++node)
    setup.nodes.push_back({.name = fmt::format("n{}", node), .threads = 3, .machine = node});
  // Whatever the planner would make of so few neurons.
  const ModuleId on_a_node = 2 * kModulesInBrain / nodes_for_brain;
  for (ModuleId module = 0; module < setup.model.part_count(); ++module)
    setup.plan.homes.push_back({module / on_a_node * 2, module / on_a_node * 2 + 1});
  setup.plan.work.assign(setup.model.part_count(), 0.1);
  setup.plan.bytes.assign(setup.model.part_count(), 3e6);
  setup.plan.members = {0, 3, 4};
  return setup;
}

Brains::Brains(std::shared_ptr<const Setup> planned, const Speed& speed, std::uint64_t seed)
    : setup(std::move(planned)), traffic(setup->nodes.size()), world(seed, setup->nodes.size()) {
  MYELIN_CHECK(setup->id == 1);
  world.network().wires = {.delay = 600 * kMicrosecond, .jitter = 200 * kMicrosecond};
  world.network().on_send = [this](NodeId from, NodeId to, ByteView message) {
    const bool steering = steers(message);
    for (const NodeId end : {from, to}) {
      ++traffic[end].messages;
      traffic[end].bytes += std::ssize(message);
      traffic[end].steering += steering ? 1 : 0;
      traffic[end].steering_bytes += steering ? std::ssize(message) : 0;
    }
  };
  NodeIdentity identity;
  for (const NodeSpec& spec : setup->nodes) identity.names.push_back(spec.name);
  for (identity.id = 0; identity.id < traffic.size(); ++identity.id) {
    world[identity.id].speed = speed;
    world[identity.id].memory = std::int64_t{16} << 30;
    world[identity.id].start([&](Host& host) { return Node::open(host, identity); });
  }
  Machine& command = world.add_client();
  command.start([&](Host& host) { return std::make_unique<Client>(host, setup); });
  client_ = static_cast<Client*>(command.actor());
}

Tick Brains::unsaved_ticks() {
  const Nanos time = view().time(world[world.size() - 1].now()).value();
  return (time - view().progress().origin) / kTickLength - saved();
}

}  // namespace myelin::sim
