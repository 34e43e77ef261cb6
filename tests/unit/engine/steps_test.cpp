// What happens in which step, when a tick has several.
#include <gmock/gmock.h>

#include <cmath>

#include "model/intervention.h"
#include "unit/engine/simulation.h"

namespace myelin {
namespace {

using testing::ElementsAre;

std::string module_of_steps(std::string_view name, std::uint32_t n) {
  return module(name) + fmt::format("step = {}\n", 1.0 / n);
}

std::string probe_every(std::string_view of, double every, std::string_view variable = "v") {
  return probe(of, variable) + fmt::format("every = {}\n", every);
}

std::vector<Step> steps_fired(const Trace& trace, NeuronId neuron, std::uint32_t n) {
  std::vector<Step> steps;
  for (Step first = 0; const TickOutput& tick : trace.ticks) {
    for (const NeuronId spike : tick.fired) {
      if (neuron_of(spike, n) == neuron) steps.push_back(first + step_of(spike, n));
    }
    first += n;
  }
  return steps;
}

std::vector<float> all_probed(const Trace& trace) {
  std::vector<float> values;
  for (const TickOutput& tick : trace.ticks)
    values.insert(values.end(), tick.probes.begin(), tick.probes.end());
  return values;
}

// Its one sensor gets these samples.
Trace simulate_with(const Model& model, Tick ticks, const std::map<Tick, std::vector<float>>& samples) {
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  Trace trace;
  for (Tick tick = 0; tick < ticks; ++tick) {
    if (samples.contains(tick)) run.samples(0)[0] = samples.at(tick);
    run.step();
    trace.ticks.push_back(run.outputs()[0]);
  }
  return trace;
}

TEST(FineSteps, TakeASpikeInDuringTheFirstStepThatEndsAtItsArrivalOrLater) {
  for (const std::uint32_t from : {1, 3, 4, 10, 100}) {
    std::vector<double> times(from);
    for (std::uint32_t step = 0; step < from; ++step) times[step] = in_ms(step, from);
    for (const std::uint32_t to : {1, 3, 4, 10, 100}) {
      for (const std::uint32_t delay : {to, 2 * to - 1, 255 * to}) {
        SCOPED_TRACE(fmt::format("{} steps to {}, with a delay of {}", from, to, delay));
        const std::vector<float> sums = all_probed(simulate(
            module_of_steps("a", from) + firing_at("s", fmt::to_string(fmt::join(times, ", "))) +
                module_of_steps("b", to) + integrator("t", 1) +
                projection("a", "b", "'one_to_one'", 1, in_ms(delay, to)) + probe_every("b", in_ms(1, to)),
            delay / to + 3));
        for (std::uint32_t step = 0; step < sums.size(); ++step) {
          int arrived = 0;
          for (std::uint32_t sent = 0; sent < from; ++sent)
            arrived += (sent + 1) * to + delay * from <= (step + 1) * from ? 1 : 0;
          ASSERT_EQ(sums[step], arrived) << step;
        }
        EXPECT_EQ(sums.back(), from);
      }
    }
  }
}

TEST(FineSteps, LetASpikeGoRoundALoopWithinATick) {
  const Trace trace = simulate(module_of_steps("m", 10) + firing_at("s", "0.2") +
                                   population("c", 2, "IF_curr_delta", "tau_refrac = 0") +
                                   listed("m.s", "m.c", "[0, 0, 20, 0.1]") +
                                   listed("m.c", "m.c", "[0, 1, 20, 0.1], [1, 0, 20, 0.3]"),
                               2);
  EXPECT_THAT(trace.ticks[0].fired, ElementsAre(2, 13, 17, 24, 28));
  EXPECT_THAT(steps_fired(trace, 1, 10), ElementsAre(3, 7, 11, 15, 19));
}

// Each rule, with rows for each delay and with queues, and a list whose delays span several bundles.
TEST(FineSteps, DeliverExactlyTheSynapsesThatAreListed) {
  std::vector<std::string> projections;
  for (const char* delay :
       {"{normal = [1.5, 0.75]}", "{normal = [30, 15], min = 2}", "{uniform = [0.1, 255]}"}) {
    for (const char* rule : {"'all_to_all'", "{probability = 0.5}", "{fixed_indegree = 1}",
                             "{fixed_indegree = 900}", "{fixed_outdegree = 9}", "{fixed_total = 20000}"})
      projections.push_back(projection("m.s", "m.t", rule, 1, delay));
  }
  std::string rows;
  for (int row = 0; row < 300; ++row)
    rows += fmt::format("[{}, {}, {}, {}],", row % 3, row % 7, row % 2 == 0 ? 1 : -512,
                        in_ms(1 + row * row % 2550, 10));
  projections.push_back(listed("m.s", "m.t", rows));
  constexpr std::array kFired = {0, 4, 19};
  constexpr std::size_t kIntegrators = 20;
  for (const std::string& text : projections) {
    SCOPED_TRACE(text.substr(0, 140));
    const std::string model = module_of_steps("m", 10) +
                              population("s", 3, "SpikeSourceArray", "spike_ticks = [[0], [0.4], [1.9]]") +
                              integrator("t", kIntegrators) + probe_every("m.t", 0.1) + text;
    const std::vector<float> sums = all_probed(simulate(model, 258));
    std::vector<float> expected(sums.size());
    for (const Synapse& synapse : synapses_of(seeded(model)))
      expected.at((kFired.at(synapse.source) + synapse.delay) * kIntegrators + synapse.target) +=
          synapse.weight;
    for (std::size_t at = kIntegrators; at < expected.size(); ++at)
      expected[at] += expected[at - kIntegrators];
    EXPECT_TRUE(sums == expected);
    EXPECT_TRUE(std::ranges::any_of(sums, [](float sum) { return sum != 0; }));
  }
}

TEST(NormalDelays, AreDrawnAgainOutsideTheirEndsAndThenRounded) {
  const auto below = [](double ms) {
    return std::erfc((1.5 - std::clamp(ms, 0.12, 3.0)) / 0.75 / std::sqrt(2));
  };
  for (const char* rule : {"'all_to_all'", "{probability = 0.04}", "{fixed_indegree = 40}",
                           "{fixed_indegree = 500}", "{fixed_outdegree = 40}", "{fixed_total = 500000}"}) {
    SCOPED_TRACE(rule);
    const std::vector<Synapse> synapses = synapses_of(seeded(
        module_of_steps("m", 10) + integrator("t", 1000) +
        projection("m", "m", rule, "{normal = [1, 0.1]}", "{normal = [1.5, 0.75], min = 0.12, max = 3}")));
    // Nor may a delay depend on the weight, the source or the target.
    const std::array<bool (*)(const Synapse&), 3> halves = {
        [](const Synapse& synapse) { return synapse.weight > 1; },
        [](const Synapse& synapse) { return synapse.source < 500; },
        [](const Synapse& synapse) { return synapse.target >= 500; }};
    for (const auto is_in_half : halves) {
      std::array<double, 31> counts{};
      for (const Synapse& synapse : synapses) counts.at(synapse.delay) += is_in_half(synapse) ? 1 : 0;
      const double each =
          static_cast<double>(std::ranges::count_if(synapses, is_in_half)) / (below(3) - below(0));
      for (int delay = 0; delay < std::ssize(counts); ++delay) {
        const double expected = each * (below(delay / 10.0 + 0.05) - below(delay / 10.0 - 0.05));
        EXPECT_NEAR(counts[delay], expected, 5 * std::sqrt(expected)) << delay;
      }
    }
  }
}

TEST(NormalDelays, MayNearlyAllBeTheSame) {
  const std::vector<Synapse> synapses =
      synapses_of(seeded(module("m") + integrator("t", 4) +
                         projection("m", "m", "{fixed_outdegree = 2000}", 1, "{normal = [90, 0.01]}")));
  EXPECT_EQ(std::ranges::count(synapses, 90, &Synapse::delay), 8000);
}

TEST(FineSteps, RoundRefractoryPeriodsUp) {
  const Trace trace = simulate(
      module_of_steps("m", 100) +
          population("c", 4, "IF_curr_exp", "i_offset = 1e5, tau_refrac = {values = [0, 0.07, 1.1, 1.101]}"),
      2);
  for (NeuronId neuron = 0; const Step interval : {1, 8, 111, 112})
    EXPECT_EQ(steps_fired(trace, neuron++, 100).at(1), interval);
}

TEST(FineSteps, OpenAndCloseWindowsWithinATick) {
  const Trace trace =
      simulate(module_of_steps("m", 10) + population("c", 2, "IF_curr_delta", "tau_refrac = 0") +
                   stimulus("m.c[0:1]", "current = 1e4\nstart = 0.7\nstop = 0.9\nevery = 1.2") +
                   stimulus("m.c[1:2]", "poisson = {rate = 1e6, weight = 20}\nstart = 1.9\nstop = 2.2"),
               4);
  EXPECT_THAT(steps_fired(trace, 0, 10), ElementsAre(7, 8, 19, 20, 31, 32));
  EXPECT_THAT(steps_fired(trace, 1, 10), ElementsAre(19, 20, 21));
}

TEST(FineSteps, KeepTheRatesOfSourcesStimuliAndActuators) {
  const Trace trace =
      simulate(module_of_steps("m", 10) + integrator("t", 1) +
                   population("s", 50'000, "SpikeSourcePoisson", "rate = 200, start = 0.3, duration = 2.4") +
                   stimulus("m.t", "poisson = {rate = 1e7, weight = 1}") + probe("m.t") +
                   "[[actuator]]\nname = 'x'\nfrom = 'm.s'\nchannels = 2\ntau = 1e-3\n",
               4);
  std::array<int, 40> counts{};
  for (std::size_t tick = 0; tick < trace.ticks.size(); ++tick) {
    for (const NeuronId spike : trace.ticks[tick].fired) ++counts.at(tick * 10 + step_of(spike, 10));
  }
  for (int step = 0; step < std::ssize(counts); ++step) {
    const double expected = step >= 3 && step < 27 ? 1000 : 0;
    EXPECT_NEAR(counts[step], expected, 5 * std::sqrt(expected)) << step;
  }
  EXPECT_NEAR(trace.probed(3), 40'000, 1000);
  EXPECT_THAT(trace.ticks[1].actuators,
              ElementsAre(testing::FloatNear(200, 15), testing::FloatNear(200, 15)));
}

TEST(FineSteps, TakeANewSeedFromItsTick) {
  Model model =
      seeded(module_of_steps("m", 10) + population("s", 1000, "SpikeSourcePoisson", "rate = 100") +
             integrator("t", 20) + stimulus("m.t", "poisson = {rate = 1e4, weight = 1}") + probe("m.t"));
  const Trace before = simulate_with(model, 6, {});
  model.reseedings.push_back({5, 77});
  const Trace after = simulate_with(model, 6, {});
  for (std::size_t tick = 0; tick < 6; ++tick) {
    EXPECT_EQ(after.ticks[tick].fired == before.ticks[tick].fired, tick < 5);
    EXPECT_EQ(after.ticks[tick].probes == before.ticks[tick].probes, tick < 5);
  }
}

// The potential counts the steps that have ended.
TEST(FineSteps, AreProbedAsOftenAsAsked) {
  const Trace trace = simulate(module_of_steps("m", 4) + integrator("t", 1) + integrator("u", 1) +
                                   stimulus("m.t", "current = 4") + stimulus("m.u", "current = -4") +
                                   probe_every("m", 0.75) + probe("m.t") + probe_every("m.t", 1.5),
                               3);
  EXPECT_THAT(trace.ticks[0].probes, ElementsAre(3, -3, 0, 0, 4, 0));
  EXPECT_THAT(trace.ticks[1].probes, ElementsAre(6, -6, 0, 0, 8, 6));
  EXPECT_THAT(trace.ticks[2].probes, ElementsAre(9, -9, 12, -12, 12, 12));
}

TEST(FineSteps, ShowAConductanceInTheStepOfItsInput) {
  const Trace trace = simulate(
      module_of_steps("m", 4) + firing_at("s", "0.25") + population("c", 1, "IF_cond_exp", "tau_syn_E = 1") +
          projection("m.s", "m.c", "'one_to_one'", 0.5, 0.25) + probe_every("m.c", 0.25, "gsyn_exc"),
      1);
  EXPECT_THAT(trace.ticks[0].probes, ElementsAre(0, 0, 0.5, testing::FloatEq(0.5 * std::exp(-0.25))));
}

TEST(FineSteps, FireASensorsSpikesOnlyInTheFirstStep) {
  const Model model = seeded(module_of_steps("m", 10) + firing_at("s", "1.5") +
                             "[[sensor]]\nname = 'x'\nto = 'm'\nkind = 'spikes'\ndeadline = 0\ndelay = 1\n");
  EXPECT_THAT(steps_fired(simulate_with(model, 3, {{1, {0}}}), 0, 10), ElementsAre(10, 15));
}

TEST(FineSteps, CarryOutInterventionsFromTheirSteps) {
  const Model model = seeded(module_of_steps("m", 4) + "interventions = {deadline = 0, delay = 1}\n" +
                             population("c", 1, "IF_curr_delta", "tau_refrac = 0") + firing_at("s", ""));
  const Group cell{0, {{0, 1}}};
  const Trace trace = simulate_with(
      model, 6,
      {{0, pack_intervention({.group = {0, {{1, 2}}}, .spike_ticks = {{3, 13}}}, 0)},
       {1, pack_intervention({.group = cell, .values = {{"i_offset", {1e4}}}, .step = 2}, 0)},
       {2, pack_intervention({.kind = Intervention::Kind::kSilence, .group = cell, .duration = 1}, 0)},
       {4, pack_intervention({.group = cell, .values = {{"i_offset", {0}}}}, 0)}});
  EXPECT_THAT(steps_fired(trace, 0, 4), ElementsAre(6, 7, 12, 13, 14, 15));
  EXPECT_THAT(steps_fired(trace, 1, 4), ElementsAre(3, 13));
}

// Single precision holds the share that such a step leaves too coarsely for this.
TEST(FineSteps, FollowASlowMembraneClosely) {
  for (const char* cell : {"IF_curr_delta", "IF_curr_exp", "IF_curr_alpha", "IF_cond_exp", "IF_cond_alpha"}) {
    const Trace trace = simulate(
        module_of_steps("m", 100) +
            population("c", 1, cell, "tau_m = 90, i_offset = 0.2, v_rest = 0, v_thresh = 30") + probe("m"),
        100);
    EXPECT_NEAR(trace.probed(99), 18 * (1 - std::exp(-100.0 / 90)), 5e-5) << cell;
  }
}

}  // namespace
}  // namespace myelin
