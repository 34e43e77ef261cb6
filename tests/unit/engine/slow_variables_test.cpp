// Variables that move by less than a rounding in a step, against closed forms.
#include <gmock/gmock.h>

#include <cmath>

#include "unit/engine/simulation.h"

namespace myelin {
namespace {

float after_a_second(std::string_view equations, std::string_view more, const std::string& input = "") {
  return simulate("step = 0.1\n" + own_population(1, equations, more) + input + probe("m.p", "x"), 1000)
      .probed(999);
}

TEST(SlowVariable, MovesUnderAnyAssignment) {
  for (const char* change : {"x += 2e-8", "x = min(x + 2e-8, 3)", "x *= 1 + 1e-8", "x = max(x, 0)*exp(1e-8)",
                             "y = x; x = y + 2e-8"}) {
    for (const char* key : {"each_step", "threshold = 'x > 0'\nreset"}) {
      EXPECT_NEAR(
          after_a_second("dx/dt = -x/2e7; y : 1", fmt::format("{} = '{}'\ninitial.x = 2", key, change)),
          2.0001, 3e-7)
          << key << change;
    }
  }
}

TEST(SlowVariable, KeepsSmallWeights) {
  std::string times = "1";
  for (int time = 2; time <= 500; ++time) times += fmt::format(", {}", time);
  const std::string input = firing_at("in", times) + projection("m.in", "m.p", "'all_to_all'", 1e-6, 1);
  for (const char* equations : {"x : 1", "dx/dt = (-50 - x)/1e9 : unless refractory"}) {
    for (const std::string firing : {"", "threshold = 'x > 0'\nrefractory = 1\n"})
      EXPECT_NEAR(after_a_second(equations, firing + "receptors.r = 'x'\ninitial.x = -50", input), -49.9995,
                  4e-6);
  }
}

TEST(SlowVariable, DecaysBesideAFastExchange) {
  for (const char* method : {"exact", "euler", "rk4"}) {
    EXPECT_NEAR(after_a_second("dx/dt = b/5 - x*(1/5 + 1/5e6); db/dt = (x - b)/5",
                               fmt::format("method = '{}'\ninitial = {{x = 1.5, b = 1.5}}", method)),
                1.5 * std::exp(-1e-4), 1e-6)
        << method;
  }
}

TEST(SlowVariable, AClosedSchemeKeepsItsSum) {
  for (const char* method : {"exact", "euler", "rk4"}) {
    EXPECT_EQ(after_a_second("dc/dt = 0.3*o - 0.7*c; do/dt = 0.7*c - (0.3 + 0.11)*o + 0.13*i; di/dt = 0.11*o "
                             "- 0.13*i; x = c + o + i",
                             fmt::format("method = '{}'\ninitial.c = 1", method)),
              1)
        << method;
  }
}

TEST(SlowVariable, ABuiltInCellReachesItsGoalAtAnyStep) {
  for (const std::string cell : {"IF_curr_exp", "IF_curr_alpha", "IF_curr_delta", "IF_cond_exp",
                                 "IF_cond_alpha", "EIF_cond_exp_isfa_ista"}) {
    for (const auto& [step, tau] : {std::pair{0.01, 20}, {0.1, 20}, {1.0, 1000}}) {
      const std::string params = fmt::format("tau_m = {0}, cm = {0}, i_offset = 10, v_rest = -65{1}", tau,
                                             cell.starts_with("EIF") ? ", delta_T = 0, a = 0" : "");
      const Trace trace = simulate(
          fmt::format("step = {}\n", step) + module("m") + population("p", 1, cell, params) + probe("m.p"),
          Tick{16} * tau);
      for (int taus = cell.starts_with("IF_curr") ? 1 : 4; taus <= 16; ++taus)
        ASSERT_NEAR(trace.probed(taus * tau - 1), -55 - 10 * std::exp(-taus), 1e-5) << cell << " at " << step;
    }
  }
}

// Such cells keep no remainder, and it is not even read if they are the whole population.
TEST(SlowVariable, AStrongDriveActsAlikeOnSomeCellsAndOnAll) {
  for (const std::string cell :
       {"IF_curr_exp", "IF_curr_alpha", "IF_curr_delta", "IF_cond_exp", "IF_cond_alpha"}) {
    const auto under = [&](const char* driven) {
      const std::string drive = fmt::format("poisson = {{rate = 9000, weight = {}}}\nstart = 5\nstop = 60",
                                            cell.starts_with("IF_cond") ? 0.01 : 0.3);
      return simulate("step = 0.1\n" + module("m") + population("p", 70, cell, "i_offset = 0.5") +
                          stimulus(driven, drive) + probe("m.p[3:40]"),
                      500);
    };
    const Trace all = under("m.p");
    const Trace some = under("m.p[3:40]");
    std::size_t spikes = 0;
    for (std::size_t tick = 0; tick < all.ticks.size(); spikes += some.ticks[tick++].fired.size())
      ASSERT_TRUE(all.ticks[tick].probes == some.ticks[tick].probes) << cell << ", tick " << tick;
    EXPECT_GT(spikes, 37) << cell;
    EXPECT_NEAR(all.probed(499), -55, 1e-5) << cell;
  }
}

TEST(SlowVariable, AdaptationDecaysAtAFineStep) {
  const Trace trace = simulate(
      "step = 0.01\n" + module("m") +
          population("e", 1, "EIF_cond_exp_isfa_ista", "a = 0, tau_w = 1e6", "w = 0.1") +
          population("i", 1, "Izhikevich", "a = 1e-6, b = 0") + probe("m.e", "w") + probe("m.i", "u"),
      1000);
  EXPECT_FLOAT_EQ(trace.probed(999, 0), 0.1 * std::exp(-1e-3));
  EXPECT_FLOAT_EQ(trace.probed(999, 1), -14 * std::exp(-1e-3));
}

}  // namespace
}  // namespace myelin
