#include "placement/short_loops.h"

#include <gmock/gmock.h>

#include "unit/placement/networks.h"

namespace myelin {
namespace {

using testing::Field;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

ShortLoops loops_of(const Model& model) {
  return {Wiring(model), [](const Link& /*link*/) { return Cadence(); }};
}

TEST(ShortLoops, AreThoseOfTwoOrThreeLinksWithLittleReach) {
  Model model = equal_modules(6, 10);
  for (const auto& [source, target, delay] : std::vector<std::array<unsigned, 3>>{
           {0, 1, 2}, {1, 0, 3}, {1, 2, 4}, {2, 0, 9}, {3, 4, 2}, {4, 3, 11}, {4, 5, 1}})
    connect(model, source, target, delay);
  const ShortLoops loops = loops_of(model);
  EXPECT_THAT(loops.all(),
              UnorderedElementsAre(Field(&ShortLoops::Loop::reach, 5), Field(&ShortLoops::Loop::reach, 15)));
  EXPECT_THAT(loops.through(3), IsEmpty());
  EXPECT_THAT(loops.tied_to(1, [](ModuleId /*module*/) { return true; }), UnorderedElementsAre(0, 1));
}

TEST(ShortLoops, OfVeryManyOnlyThoseThatStandOutAreKept) {
  Model model = equal_modules(60, 10);
  for (ModuleId link = 0; link < 60 * 60; ++link) connect(model, link / 60, link % 60, 3);
  EXPECT_THAT(loops_of(model).all(), IsEmpty());
  connect(model, 7, 9, 1);
  EXPECT_THAT(loops_of(model).all(), UnorderedElementsAre(Field(&ShortLoops::Loop::reach, 4)));
}

TEST(ShortLoops, OnlyACutOneHasARiskAndItGrowsSteeplyWithTheWay) {
  const ShortLoops::Loop loop{{{0, 1}, {1, 0}}, 6};
  const auto ends_of = [](double ms) { return [ms](NodeId /*node*/) { return ms; }; };
  EXPECT_EQ(risk_of(loop, [](ModuleId /*module*/) { return NodeId{0}; }, ends_of(9)), 0);
  EXPECT_LT(risk_of(loop, std::identity(), ends_of(0.25)), 0.01);
  EXPECT_NEAR(risk_of(loop, std::identity(), ends_of(1.1)), 0.5, 0.01);
}

}  // namespace
}  // namespace myelin
