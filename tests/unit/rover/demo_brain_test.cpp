#include "rover/demo_brain.h"

#include <gtest/gtest.h>

#include "base/errors.h"
#include "model/load.h"
#include "model/wiring.h"
#include "rover/rover.h"

namespace myelin {
namespace {

TEST(DemoBrain, HasFortyModulesAndSixHundredLinksAtEverySize) {
  for (const std::uint32_t neurons : {demo_neurons_for(1), 777U, demo_neurons_for(256)}) {
    const Model model = parse_model(demo_model({.neurons = neurons}));
    const Wiring wiring(model);
    EXPECT_EQ(model.modules.size(), 40);
    EXPECT_EQ(model.modules.back().size(), neurons);
    EXPECT_EQ(wiring.links.size(), 600);
    const auto [shortest, longest] = std::ranges::minmax(wiring.links, {}, &Link::lookahead);
    EXPECT_EQ(shortest.lookahead, 2);
    EXPECT_EQ(longest.lookahead, 20);
  }
}

TEST(DemoBrain, CuttingRemovesOnlyTheRelayToTheCortex) {
  const Model intact = parse_model(demo_model({}));
  const std::size_t kept = parse_model(demo_model({.cut = true})).projections.size();
  EXPECT_TRUE(demo_model({}).starts_with(demo_model({.cut = true})));
  ASSERT_EQ(intact.projections.size() - kept, 32);
  for (const Projection& projection : std::span(intact.projections.plain).subspan(kept)) {
    EXPECT_EQ(intact.modules[projection.from.module].name, "thalamus0");
    EXPECT_EQ(intact.modules[projection.to.module].name, "visual0");
  }
}

TEST(Rover, NeedsARangeSensorAndTwoWheels) {
  Model model = parse_model(demo_model({}));
  EXPECT_EQ(rover_sensor(model), 0);
  model.actuators[0].channels = 4;
  EXPECT_THROW(rover_sensor(model), InputError);
  model.actuators[0].channels = 2;
  model.sensors[0].name = "sonar";
  EXPECT_THROW(rover_sensor(model), InputError);
}

}  // namespace
}  // namespace myelin
