#include "base/errors.h"
#include "unit/engine/learning_rig.h"

namespace myelin {
namespace {

constexpr NeuronId kAmmeters = 2000;

// Each cell's potential is its current in that step.
std::string ammeters(const std::string& noise) {
  return module("a") + "step = 0.25\n" +
         population("cells", kAmmeters, "IF_curr_delta",
                    "tau_m = 1e-3, cm = 1e-3, v_rest = 0, v_thresh = 1e6") +
         probe("a.cells") + "every = 0.25\n" + stimulus("a.cells[3:1990]", noise);
}

TEST(NoiseCurrent, HoldsForItsIntervalWithinEachWindow) {
  const Trace trace =
      simulate(ammeters("noise = {sd = 1, interval = 0.75}\nstart = 1.25\nstop = 3.25\nevery = 2.5"), 7);
  const auto at = [&](Step step, NeuronId cell) {
    return trace.probed(step / 4, step % 4 * kAmmeters + cell);
  };
  for (const NeuronId cell : {2, 3, 1030, 1989, 1990}) {
    std::string course;
    for (Step step = 0; step < 28; ++step)
      course += at(step, cell) == 0 ? '.' : std::abs(at(step, cell) - at(step - 1, cell)) < 1e-5 ? '-' : 'x';
    EXPECT_EQ(course, cell == 2 || cell == 1990 ? std::string(28, '.') : ".....x--x--x-..x--x--x-..x--")
        << cell;
  }
}

TEST(NoiseCurrent, IsNormalAndIndependentAcrossCellsAndIntervals) {
  constexpr Tick kIntervals = 100;
  const Trace trace = simulate(ammeters("noise = {mean = -3, sd = 2}"), kIntervals + 1);
  const auto at = [&](Tick tick, NeuronId cell) { return (trace.probed(tick, cell) + 3.0) / 2; };
  std::array<double, 5> deviations{};
  for (Tick tick = 0; tick < kIntervals; ++tick) {
    for (NeuronId cell = 3; cell < 1003; ++cell) {
      const double x = at(tick, cell);
      ASSERT_NEAR(x, at(tick, 3 * kAmmeters + cell), 1e-5) << "the interval is a tick by default";
      for (std::size_t index = 0;
           const double term : {x, (x * x - 1) / std::sqrt(2), (x * x * x * x - 3) / std::sqrt(96),
                                x * at(tick + 1, cell), x * at(tick, cell + 1)})
        deviations[index++] += term / std::sqrt(1000 * kIntervals);
    }
  }
  for (const double deviation : deviations) EXPECT_LT(std::abs(deviation), 4);
}

TEST(NoiseCurrent, GivesTheSameBitsHoweverItIsComputed) {
  learning_rig::expect_the_same_bits(
      seeded(module("a") + integrator("idle", 5) + module("b") + population("regular", 1500, "Izhikevich") +
             population("leaky", 1500, "IF_cond_exp") + probe("b") +
             stimulus("b", "noise = {mean = 0.002, sd = 0.005, interval = 3}")),
      0, 60, 5);
}

TEST(NoiseCurrent, RefusesSlips) {
  for (const char* slip : {"noise = {mean = 1}", "noise = {sd = -1}", "noise = {sd = 1, interval = 0.3}",
                           "noise = {sd = 1, interval = 0}", "noise = {sd = 1, dt = 1}", "noise = 1",
                           "noise = {sd = 1}\ncurrent = 1", "noise = {sd = 1}\nreceptor = 'ampa'"})
    EXPECT_THROW(seeded(ammeters(slip)), InputError) << slip;
}

}  // namespace
}  // namespace myelin
