// A small run with several chunks, for the tests of what its disks keep.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "engine/engine.h"
#include "model/load.h"
#include "placement/placement.h"
#include "sim/life_cycle/site.h"
#include "store/run_on_disk.h"
#include "unit/placement/assumed_costs.h"

namespace myelin::sim {

// With no samples, the record depends on nothing that happens.
inline Scenario run_with_chunks(std::uint64_t seed, NodeId nodes, int modules, Tick end) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  Random random(~seed);
  std::string model = fmt::format("seed = {}\n", seed);
  for (int module = 0; module < modules; ++module) {
    model += fmt::format(
        "[[module]]\nname = \"m{}\"\n"
        "population = [{{name = \"p\", size = 16, cell = \"SpikeSourcePoisson\", params = {{rate = "
        "20.0}}}}]\n",
        module);
  }
  Setup setup{.id = random.next() | 1U, .numerics = kNumericsVersion, .model = parse_model(model)};
  setup.options.end = end;
  for (NodeId node = 0; node < nodes; ++node)
    setup.nodes.push_back(
        {.name = Site::name_of(node), .host = Site::name_of(node), .threads = 2, .machine = node});
  setup.plan = plan_placement(setup.model, Wiring(setup.model), assumed_costs(setup.model), setup.nodes, 2);
  return {.setup = std::make_shared<const Setup>(std::move(setup)),
          .wires = {.delay = random.spread(20, 1000) * kMicrosecond, .jitter = 100 * kMicrosecond}};
}

using Items = std::map<std::pair<StreamId, Tick>, Digest>;

// Of the modules, as a reader gets them.
inline Items read_items(Site& site) {
  Items items;
  site.read_everything([&](StreamId stream, Tick position, ByteView item) {
    if (stream != kLogStream) items[{stream, position}] = hash(item);
  });
  return items;
}

// What `verify` still complains of after a minute.
inline std::string lasting_problem(Site& site) {
  std::string problem;
  for (int tries = 0; tries < 60 && !(problem = site.verify()).empty(); ++tries)
    site.world().run_for(kSecond);
  return problem;
}

}  // namespace myelin::sim
