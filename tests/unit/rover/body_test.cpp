#include "rover/body.h"

#include <gmock/gmock.h>

#include <numbers>
#include <random>

namespace myelin {
namespace {

using std::numbers::pi;

const Arena kEmptyRoom{10, 10, {}};

void drive(Body& body, WheelRates rates, Tick ticks) {
  for (Tick tick = 0; tick < ticks; ++tick) body.step(rates);
}

TEST(Arena, RaysStopAtTheFirstSurface) {
  const Arena arena{10, 6, {{{5, 3}, 1}}};
  EXPECT_DOUBLE_EQ(arena.cast_ray({1, 3}, {1, 0}), 3);
  EXPECT_DOUBLE_EQ(arena.cast_ray({1, 3}, {-1, 0}), 1);
  EXPECT_DOUBLE_EQ(arena.cast_ray({1, 4.5}, {1, 0}), 9);
  EXPECT_DOUBLE_EQ(arena.cast_ray({1, 3.6}, {1, 0}), 3.2);
  EXPECT_DOUBLE_EQ(arena.cast_ray({7, 3}, {0, 1}), 3);
}

TEST(Body, EqualWheelsDriveStraight) {
  Body body(kEmptyRoom, {.position = {2, 5}, .heading = 0});
  drive(body, {20, 20}, 3000);
  EXPECT_NEAR(body.state().position.real(), 5, 1e-9);
  EXPECT_NEAR(body.state().position.imag(), 5, 1e-9);
  EXPECT_NEAR(body.state().distance, 3, 1e-9);
  EXPECT_EQ(body.state().collisions, 0);
}

TEST(Body, PivotsAboutAStoppedWheel) {
  Body body(kEmptyRoom, {.position = {5, 5}, .heading = 0});
  drive(body, {0, 20}, 471);  // the right wheel covers a quarter of a circle of 0.3 m
  EXPECT_NEAR(body.state().heading, pi / 2, 2e-3);
  EXPECT_NEAR(body.state().position.real(), 5.15, 1e-3);
  EXPECT_NEAR(body.state().position.imag(), 5.15, 1e-3);
}

TEST(Body, RaysRunFromLeftToRight) {
  const Body body(kEmptyRoom, {.position = {5, 9.5}, .heading = 0});
  const double gap = 0.5 * std::sqrt(2) - kBodyRadius;
  EXPECT_THAT(body.sense(2), testing::ElementsAre(testing::FloatEq(1 - gap / kSensorReach), 0));
}

TEST(Body, ReadsOneWhenTouching) {
  const Body body(kEmptyRoom, {.position = {10 - kBodyRadius, 5}, .heading = 0});
  EXPECT_THAT(body.sense(1), testing::ElementsAre(testing::FloatEq(1)));
}

TEST(Body, OneBumpIsOneCollisionAndItGetsAway) {
  Body body(kEmptyRoom, {.position = {9, 5}, .heading = 0});
  drive(body, {20, 20}, 3000);
  EXPECT_EQ(body.state().collisions, 1);
  EXPECT_THAT(body.state().contact_ticks, testing::AllOf(testing::Gt(200), testing::Lt(1000)));
  EXPECT_LT(body.state().position.real(), 9.5);
}

TEST(Body, TheBumperRewardsTheWheelOnTheSideOfAContactWhileItPushes) {
  for (const float left : {1.0F, -1.0F}) {
    Body body(kEmptyRoom, {.position = {9.5, 5}, .heading = -0.5 * left});
    Tick pushing = 0;
    for (Tick tick = 0; tick < 2000; ++tick) {
      body.step({20, 20});
      if (body.bumper() == std::vector<float>{0, 0}) continue;
      EXPECT_THAT(body.bumper(), testing::ElementsAre(left > 0 ? 0.25 : -1, left > 0 ? -1 : 0.25));
      ++pushing;
    }
    EXPECT_EQ(body.state().collisions, 1);
    EXPECT_NEAR(pushing, 200, 1);
  }
}

TEST(Body, GetsOutOfACorner) {
  for (double heading = 0.05; heading < pi / 2; heading += 0.05) {
    Body body(kEmptyRoom, {.position = Point(9.85, 9.85) - std::polar(0.1, heading), .heading = heading});
    drive(body, {20, 20}, 4000);
    EXPECT_GT(std::abs(body.state().position - Point(10, 10)), 1) << heading;
  }
}

TEST(Body, NeverEntersASurfaceNorStaysStuck) {
  const Arena arena = standard_arena();
  Body body(arena, {});
  std::mt19937 random(1);
  std::uniform_real_distribution<float> rate(4, 100);
  for (int leg = 0; leg < 200; ++leg) {
    const WheelRates rates{rate(random), rate(random)};
    const double before = body.state().distance;
    for (Tick tick = 0; tick < 5000; ++tick) {
      body.step(rates);
      ASSERT_GE(arena.nearest_surface(body.state().position).distance, kBodyRadius);
    }
    ASSERT_GT(body.state().distance - before, 0.1) << leg;
  }
  EXPECT_GT(body.state().collisions, 100);
}

}  // namespace
}  // namespace myelin
