#include <gmock/gmock.h>

#include <cmath>

#include "unit/engine/simulation.h"

namespace myelin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr double kVolts = 2e-5;  // a few roundings of a float near -70
constexpr std::string_view kNestDefaults =
    "cm = 0.25, tau_m = 10, tau_refrac = 2, v_rest = -70, v_reset = -70, v_thresh = -55";

// Neuron 0 is the cell, and neuron 1 a source that fires in `ticks`.
std::string driven(std::string_view cell, std::string_view params, std::string_view ticks, double weight,
                   int delay) {
  return module("m") + population("cell", 1, cell, params) + firing_at("source", ticks) +
         projection("m.source", "m.cell", "'one_to_one'", weight, delay) + probe("m.cell");
}

std::string alone(std::string_view cell, std::string_view params, std::string_view initial = "") {
  return module("m") + population("cell", 1, cell, params, initial) + probe("m.cell");
}

TEST(IfCurrExp, FollowsTheExactSolutionFromTheTickAfterASpikeArrives) {
  const Trace trace =
      simulate(driven("IF_curr_exp", fmt::format("{}, tau_syn_E = 2", kNestDefaults), "9", 0.1, 3), 17);
  EXPECT_EQ(trace.probed(12), -70);
  EXPECT_NEAR(trace.probed(13), -69.701693242, kVolts);
  EXPECT_NEAR(trace.probed(14), -69.549148688, kVolts);
  EXPECT_NEAR(trace.probed(15), -69.482311939, kVolts);
  EXPECT_NEAR(trace.probed(16), -69.465015237, kVolts);
}

TEST(IfCurrExp, FiresRegularlyUnderAConstantCurrent) {
  const Trace trace = simulate(alone("IF_curr_exp", fmt::format("{}, i_offset = 0.5", kNestDefaults)), 70);
  EXPECT_THAT(trace.spikes_of(0), ElementsAre(13, 29, 45, 61));
}

TEST(AnInfiniteThreshold, LeavesALeakyMembraneThatNeverFires) {
  const std::string leaky = "cm = 1, tau_m = 10, v_rest = -70, i_offset = 20, v_thresh = ";
  for (const auto& [cell, more] : {std::pair("IF_curr_exp", ""),
                                   {"IF_curr_delta", ""},
                                   {"IF_cond_exp", ""},
                                   {"EIF_cond_exp_isfa_ista", ", a = 0"},
                                   {"EIF_cond_exp_isfa_ista", ", a = 0, tau_w = 1"}}) {
    SCOPED_TRACE(cell);
    const Trace all = simulate(alone(cell, leaky + "inf" + more), 200);
    const Trace one = simulate(
        module("m") + population("cell", 2, cell, leaky + "{values = [inf, -50]}" + more) + probe("m.cell"),
        200);
    for (const Trace& trace : {all, one}) {
      EXPECT_THAT(trace.spikes_of(0), IsEmpty());
      EXPECT_NEAR(trace.probed(9), -70 + 200 * (1 - std::exp(-1)), 0.01);
      EXPECT_NEAR(trace.probed(199), 130, 0.01);
    }
    EXPECT_GT(one.spikes_of(1).size(), 10U);
  }
}

TEST(IfCurrExp, AllowsASynapseAsSlowAsTheMembrane) {
  for (const char* tau : {"20", "20.0000001"}) {
    const Trace trace = simulate(driven("IF_curr_exp", fmt::format("tau_syn_I = {}", tau), "0", -1, 1), 12);
    EXPECT_NEAR(trace.probed(11), -65 - 10 * std::exp(-10 / 20.0), kVolts);
  }
}

TEST(IfCurrExp, KeepsInputWhileRefractory) {
  const Trace trace = simulate(driven("IF_curr_exp", "tau_refrac = 5, tau_syn_E = 10", "0", 20, 1), 9);
  EXPECT_THAT(trace.spikes_of(0), ElementsAre(2));
  EXPECT_EQ(trace.probed(7), -65);
  EXPECT_NEAR(trace.probed(8), -65 + 20 * std::exp(-0.6) * 20 * (std::exp(-0.05) - std::exp(-0.1)), 1e-4);
}

TEST(IfCurrDelta, FiresOnArrivalAtTheThresholdAndLosesInputWhileRefractory) {
  const Trace trace = simulate(driven("IF_curr_delta", "tau_refrac = 2", "0, 1, 2, 3", 15, 4), 12);
  EXPECT_THAT(trace.spikes_of(0), ElementsAre(4, 7));
  EXPECT_EQ(trace.probed(4), -65);
  EXPECT_THAT(simulate(driven("IF_curr_delta", "", "0", 14.9999, 4), 12).spikes_of(0), IsEmpty());
}

TEST(IfCurrDelta, DecaysBeforeItAddsInput) {
  const Trace trace = simulate(driven("IF_curr_delta", "", "0, 1", -2, 1), 3);
  EXPECT_NEAR(trace.probed(2), -65 - 2 * std::exp(-1 / 20.0) - 2, kVolts);
}

TEST(Cells, RoundTheRefractoryTimeUpToWholeTicks) {
  for (const char* cell : {"IF_curr_exp", "IF_curr_delta", "IF_cond_exp", "EIF_cond_exp_isfa_ista"}) {
    for (const auto& [refractory, interval] :
         {std::pair(0.0, 1), {0.1, 2}, {2.0, 3}, {2.01, 4}, {300, 301}}) {
      const Trace trace = simulate(alone(cell, fmt::format("i_offset = 1000, tau_refrac = {}", refractory)),
                                   2 * interval + 1);
      EXPECT_THAT(trace.spikes_of(0), ElementsAre(0, interval, 2 * interval)) << cell;
    }
  }
}

TEST(Cells, StartAtRestUnlessToldOtherwise) {
  EXPECT_EQ(simulate(alone("IF_curr_exp", "v_rest = -60"), 1).probed(0), -60);
  EXPECT_NEAR(simulate(alone("IF_curr_exp", "", "v = -55"), 1).probed(0), -65 + 10 * std::exp(-0.05), kVolts);
  const Trace adaptive =
      simulate(alone("EIF_cond_exp_isfa_ista", "a = 0", "w = 0.1") + probe("m.cell", "w"), 1);
  EXPECT_NEAR(adaptive.probed(0, 1), 0.1 * std::exp(-1 / 144.0), 1e-6);
}

TEST(Cells, StayFiniteWhenParametersAreDrawnOutOfRange) {
  for (const char* cell : {"IF_curr_exp", "IF_cond_exp", "EIF_cond_exp_isfa_ista"}) {
    const Trace trace = simulate(
        module("m") +
            population("p", 500, cell,
                       "cm = {normal = [1, 2]}, tau_m = {normal = [1, 2]}, tau_syn_E = {normal = [1, 2]}, "
                       "tau_refrac = {normal = [1, 2]}") +
            stimulus("m", "poisson = {rate = 1000, weight = 0.1}") + probe("m"),
        100);
    for (const float v : trace.ticks.back().probes) ASSERT_TRUE(std::isfinite(v)) << cell;
  }
}

TEST(Izhikevich, TakesOneEulerStepFromTheOldValuesThenAddsInput) {
  const Trace trace = simulate(driven("Izhikevich", "i_offset = 0.01", "1", 3, 1) + probe("m.cell", "u"), 20);
  double v = -70;
  double u = -14;
  for (std::size_t tick = 0; tick < 20; ++tick) {
    const double old = v;
    v += 0.04 * v * v + 5 * v + 140 - u + 10 + (tick == 2 ? 3 : 0);
    u += 0.02 * (0.2 * old - u);
    if (v >= 30) std::tie(v, u) = std::pair(-65, u + 2);
    ASSERT_NEAR(trace.probed(tick, 0), v, 0.01);
    ASSERT_NEAR(trace.probed(tick, 1), u, 0.001);
  }
  EXPECT_GE(trace.spikes_of(0).size(), 2U);
}

TEST(ConductanceCells, TakeANegativeWeightAsAnInhibitoryConductance) {
  for (const char* cell : {"IF_cond_exp", "EIF_cond_exp_isfa_ista"}) {
    const Trace trace = simulate(driven(cell, "e_rev_I = -90, v_rest = -80", "0", -1000, 1), 3);
    EXPECT_NEAR(trace.probed(1), -80, 1e-4) << cell;
    EXPECT_NEAR(trace.probed(2), -90, 0.01) << cell;
  }
}

TEST(Sources, FireInTheListedTicks) {
  const Trace trace = simulate(
      module("m") + population("p", 3, "SpikeSourceArray", "spike_ticks = [[9, 0, 3], [], [3]]"), 12);
  EXPECT_THAT(trace.spikes_of(0), ElementsAre(0, 3, 9));
  EXPECT_THAT(trace.spikes_of(1), IsEmpty());
  EXPECT_THAT(trace.ticks[3].fired, ElementsAre(0, 2));
}

TEST(Sources, FireAlwaysAt1000HzAndNeverAt0) {
  const Trace trace =
      simulate(module("m") + population("never", 1, "SpikeSourcePoisson", "rate = 0") +
                   population("always", 1, "SpikeSourcePoisson", "rate = 1000, start = 2, duration = 3"),
               9);
  EXPECT_THAT(trace.spikes_of(0), IsEmpty());
  EXPECT_THAT(trace.spikes_of(1), ElementsAre(2, 3, 4));
}

}  // namespace
}  // namespace myelin
