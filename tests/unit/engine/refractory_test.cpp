// How long cells are refractory, and what stands still meanwhile, by Brian2's and NEST's rules.
#include <gmock/gmock.h>

#include "model/intervention.h"
#include "unit/engine/simulation.h"

namespace myelin {
namespace {

TEST(Refractory, EachStepLeavesAHeldVariableAndWhatReadsIt) {
  for (const char* refractory : {"3", "'t < 5'"}) {
    const Trace trace = simulate(
        own_population(
            1, "dv/dt = 0 : unless refractory; seen : 1",
            fmt::format(
                "each_step = 'v += 1; seen = v'\nthreshold = 'v >= 3'\nreset = 'v = 0'\nrefractory = {}",
                refractory)) +
            probe("m.p", "seen"),
        9);
    EXPECT_THAT(trace.spikes_of(0), testing::ElementsAre(2, 8));
    for (const Tick tick : {3, 4, 5}) EXPECT_EQ(trace.probed(tick), 0);
  }
}

std::vector<Tick> spikes_if_refractory_for(std::string_view time) {
  return simulate(
             own_population(1, "n : 1; pause = int(n >= 0)",
                            fmt::format("threshold = 't >= 2'\nrefractory = '{}'\nparams.p = 1e30", time)),
             5)
      .spikes_of(0);
}

TEST(Refractory, AnEndlessPeriodBeginsWithTheFirstSpike) {
  for (const char* time : {"inf", "p", "inf + n"})
    EXPECT_THAT(spikes_if_refractory_for(time), testing::ElementsAre(2)) << time;
}

TEST(Refractory, ANumberMadeOfAConditionIsATime) {
  for (const char* time : {"int(n >= 0)", "pause", "+(n >= 0)", "(n >= 0)**1"})
    EXPECT_THAT(spikes_if_refractory_for(time), testing::ElementsAre(2, 3, 4)) << time;
}

TEST(Refractory, APeriodIsFirstTakenToItsMicrosecond) {
  for (const char* cell : {"IF_curr_exp", "IF_cond_ampa_nmda_gaba"}) {
    const Trace trace = simulate(
        module("m") + population("p", 2, cell, "i_offset = 100, tau_refrac.values = [2.0004, 2.0006]"), 6);
    EXPECT_THAT(trace.spikes_of(0), testing::ElementsAre(0, 3)) << cell;
    EXPECT_THAT(trace.spikes_of(1), testing::ElementsAre(0, 4)) << cell;
  }
}

TEST(Refractory, TheLibrarysCellsEndARunningPeriodAsItBegan) {
  for (const auto& [cell, time, drive] :
       {std::tuple{"IF_cond_ampa_nmda_gaba", "tau_refrac", "i_offset = 1000"},
        {"GLIF", "t_ref", "I_e = 1e5"},
        {"E-GLIF", "t_ref", "I_e = 1e5"}}) {
    const Model model = seeded("step = 0.25\n" + module("m") + "interventions = {deadline = 0, delay = 0}\n" +
                               population("p", 1, cell, fmt::format("{} = 10, {}", time, drive)));
    Serial serial;
    Lockstep run(model, {}, serial, serial);
    std::vector<Tick> fired;
    for (Tick tick = 0; tick < 13; ++tick) {
      if (tick == 3)
        run.samples(0).back() = pack_intervention({.group = {0, {{0, 1}}}, .values = {{time, {1}}}}, 0);
      run.step();
      if (!run.outputs()[0].fired.empty()) fired.push_back(tick);
    }
    EXPECT_THAT(fired, testing::ElementsAre(0, 10, 11, 12)) << cell;
  }
}

}  // namespace
}  // namespace myelin
