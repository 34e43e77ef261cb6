// Times differ from run to run, so these check what does not: rates, phases and memory.
#include "trial/trial.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "engine/lockstep.h"
#include "model/load.h"
#include "placement/memory.h"
#include "trial/bench.h"
#include "trial/firing.h"
#include "trial/phases.h"
#include "trial/pooling.h"
#include "unit/placement/networks.h"

namespace myelin::trial {
namespace {

Model network(NeuronId size, std::string_view more = "") {
  return parse_model(fmt::format(R"(
    [[module]]
    name = 'in'
    population = [{{ name = 'p', size = {0}, cell = 'SpikeSourcePoisson', params = {{ rate = 10 }} }}]
    [[module]]
    name = 'out'
    population = [{{ name = 'p', size = {0}, cell = 'IF_curr_exp', initial = {{ v = {{ uniform = [-65, -50] }} }} }}]
    [[projection]]
    from = 'in'
    to = 'out'
    connect = {{ fixed_indegree = 50 }}
    weight = 0.35
    delay = {{ uniform = [2, 5] }}
    [[projection]]
    from = 'out'
    to = 'out'
    connect = {{ fixed_outdegree = 20 }}
    weight = -0.1
    delay = 1
    {1})",
                                 size, more));
}

// The stretch in which the last segment fires most.
Stretch busiest(const Model& model) {
  Serial serial;
  return std::ranges::max(observe_firing(model, Segments(model), serial, [](double) {}).stretches, {},
                          [](const Stretch& stretch) { return stretch.rates.back(); });
}

TEST(Trial, AMiniatureGivesTheEventsOfTheWholeModel) {
  const Model model = network(50'000);
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  double events = 0;
  double spikes = 0;
  while (run.tick() < 400) {
    run.step();
    if (run.tick() <= 150) continue;
    events += 4.0 * static_cast<double>(run.outputs()[1].synaptic_events);
    spikes += 4.0 * static_cast<double>(run.outputs()[1].fired.size());
  }
  ASSERT_GT(spikes, 100'000);
  const MeanActivity activity = run_trial(model, {.threads = 2}).activity;
  EXPECT_NEAR(std::reduce(activity.events.begin(), activity.events.end()) / events, 1, 0.05);
  EXPECT_NEAR(activity.spikes[1][0] / spikes, 1, 0.1);
  EXPECT_NEAR(activity.link_spikes[0] / 500'000, 1, 0.05);
}

TEST(Trial, FindsABurstThatComesAfterAnHour) {
  const Stretch peak =
      busiest(network(200, "[[stimulus]]\nto = 'out'\ncurrent = 20\nstart = 3600000\nstop = 3600100"));
  EXPECT_NEAR(peak.first, 3'600'025, 25);
  EXPECT_GT(peak.rates.back(), 0.3);
}

// Eleven different stimuli in turn, which make a trial long enough to be cut into spans.
std::string weak_stimuli() {
  std::string text;
  for (int start = 500; start < 4900; start += 400)
    text +=
        fmt::format("[[stimulus]]\nto = 'm'\ncurrent = 0.01\nstart = {}\nstop = {}\n", start, start + 400);
  return text;
}

TEST(Trial, ALongOneSeesEachTickOnceAndActivityThatOutlastsItsCause) {
  for (const int weight : {0, 20}) {
    const Model model = parse_model(fmt::format(R"(
      [[module]]
      name = 'm'
      population = [{{ name = 'p', size = 100000, cell = 'IF_curr_exp', params = {{ tau_refrac = 4 }} }}]
      [[projection]]
      from = 'm'
      to = 'm'
      connect = 'one_to_one'
      weight = {}
      delay = 5
      [[stimulus]]
      to = 'm'
      current = 20
      start = 1000
      stop = 1010
      {})",
                                                weight, weak_stimuli()));
    Serial serial;
    const std::vector<Stretch> seen = observe_firing(model, Segments(model), serial, [](double) {}).stretches;
    ASSERT_GT(seen.size(), 90);
    for (std::size_t index = 1; index < 90; ++index) EXPECT_EQ(seen[index].first, seen[index - 1].first + 50);
    EXPECT_GT(seen[17].rates[0], 0);
    EXPECT_EQ(seen.back().rates[0] > 0, weight > 0);
  }
}

TEST(Trial, FindsSpikeSourcesThatBeginLate) {
  Model model = network(200);
  Population& sources = model.modules[0].populations[0];
  sources.params["start"].a = 70'000;
  sources.params["duration"].a = 200;
  EXPECT_NEAR(busiest(model).first, 70'100, 100);

  sources = {.neurons = sources.neurons, .cell = Cell::kArraySource};
  sources.spike_ticks.assign(200, {90'000, 90'005, 90'010});
  EXPECT_NEAR(busiest(model).middle, 90'000, 50);
}

TEST(Trial, MeasuresStoredSynapsesAlsoOfAModuleThatIsTooLargeToBuild) {
  Model model = network(2000);
  model.projections[0].count = 10'000;
  model.projections[0].weight.a = 0.001;
  for (const double most_bytes : {1e9, 1e7}) {
    const Costs costs = run_trial(model, {.most_bytes = most_bytes});
    EXPECT_GE(costs.modules[1].bytes, 4e7);
    EXPECT_GT(costs.modules[1].cores, 0);
  }
}

TEST(Trial, TinyPopulationsTakeMoreMemoryThanTheirNeurons) {
  const auto bytes_of_cells_in = [](int populations) {
    std::string text = "[[module]]\nname = 'm'\n";
    for (int index = 0; index < populations; ++index) {
      text += fmt::format("[[module.population]]\nname = 'p{}'\nsize = {}\ncell = 'IF_curr_exp'\n", index,
                          10'000 / populations);
    }
    return run_trial(parse_model(text), {}).modules[0].bytes;
  };
  const double together = bytes_of_cells_in(1);
  EXPECT_GT(bytes_of_cells_in(10'000), together + 5e7);
}

TEST(Trial, MakesDoWithWhatItHasSeenWhenItsTimeIsUp) {
  Model model = network(2000);
  model.modules[0].populations[0].params["rate"].a = 1000;
  Serial serial;
  const Firing firing =
      observe_firing(model, Segments(model), serial, [](double) {}, std::chrono::seconds(0));
  ASSERT_EQ(firing.stretches.size(), 1);
  EXPECT_EQ(firing.stretches[0].share, 1);
  EXPECT_EQ(firing.stretches[0].rates.front(), 1);
  EXPECT_EQ(firing.mean.front(), 1);
}

TEST(Trial, StillCostsEveryModuleWhenItCannotAffordTheirFullSize) {
  for (const ModuleCost& module : run_trial(network(2000), {.most_work = 1000}).modules) {
    EXPECT_GT(module.cores, 0);
    EXPECT_TRUE(std::isfinite(module.cores));
  }
}

TEST(Trial, TimesAStaticModuleInMiniatureOnlyIfItsTicksTakeTooLong) {
  const Model model = network(10'000);
  const Wiring wiring(model);
  const Segments segments(model);
  Serial serial;
  Yardstick yardstick;
  const Stretch stretch{.rates = {0.01, 0.01}};
  const auto within = [&](Nanos time) {
    return time_module({model, wiring, segments, serial, yardstick, 1e9, 1e9, time}, 1, {}, {&stretch});
  };
  EXPECT_EQ(within(3600 * kSecond).scale, 1);
  const Timings hurried = within(0);
  EXPECT_NEAR(hurried.scale, 0.1, 0.01);
  ASSERT_EQ(hurried.cores.size(), 1);
  EXPECT_GT(hurried.cores[0], 0);
}

Model plastic(std::string_view rule, std::string_view connect, NeuronId size, int longest_delay) {
  return parse_model(fmt::format(R"(
    seed = 1
    [[module]]
    name = 'm'
    population = [{{ name = 'a', size = {0}, cell = 'SpikeSourcePoisson', params = {{ rate = 5 }} }},
                  {{ name = 'b', size = {0}, cell = 'IF_curr_exp' }}]
    [[projection]]
    from = 'm.a'
    to = 'm.b'
    connect = {1}
    weight = 0.001
    delay = {{ uniform = [1, {2}] }}
    plasticity = {{ {3} }})",
                                 size, connect, longest_delay, rule));
}

constexpr std::array kPlasticRules = {
    "rule = 'stdp', w_max = 1, delay_is = 'axonal'",
    "rule = 'stdp', w_max = 1, mu_plus = 1, mu_minus = 1, delay_is = 'axonal'",
    "rule = 'dopamine', w_max = 1, delay_is = 'axonal', modulator = { from = 'm.a[0:1]', delay = 1 }",
    "rule = 'teacher', w_max = 1, teacher = { from = 'm.a', delay = 1 }", "rule = 'tsodyks'"};

TEST(Trial, KnowsWhatLearntWeightsTakeBeforeTheyAreBuilt) {
  for (const char* rule : std::span(kPlasticRules).first(4)) {
    const Model model = plastic(rule, "{ fixed_outdegree = 4200 }", 1000, 1);
    const Wiring wiring(model);
    Serial serial;
    const auto learnt = static_cast<double>(Engine::build(model, wiring, 0, {}, serial)->learnt().bytes());
    const double targets = 2 * model.projections[0].synapses();
    EXPECT_NEAR(least_bytes(model, wiring, 0) / (learnt + targets), 1, 0.01) << rule;
  }
}

TEST(Trial, TimesASparsePlasticModuleWithFewerSourcesToo) {
  const Model model = plastic(kPlasticRules[0], "'one_to_one'", 100'000, 200);
  const ModuleCost cost = run_trial(model, {.most_bytes = 1e7}).modules[0];
  EXPECT_GT(cost.bytes, 1.6e8) << "its table";
  // A sanitizer's own memory counts, and is scaled up with the table's.
#ifdef __SANITIZE_THREAD__
  EXPECT_LT(cost.bytes, 1e10);
#elif !defined(MYELIN_SANITIZED)
  EXPECT_LT(cost.bytes, 1e9);
#endif
  EXPECT_GT(cost.cores, 0);
}

TEST(Trial, GivesSynapsesAShorterPastIfTheirSourcesAreFast) {
  const Model model = plastic(kPlasticRules[0], "'all_to_all'", 300, 3);
  const Segments segments(model);
  const auto at_hz = [&](float rate) {
    return learning_lead_in(model, Wiring(model).modules[0], segments,
                            {.rates = std::vector(segments.size(), rate / 1000)});
  };
  EXPECT_EQ(at_hz(0), 640);
  EXPECT_EQ(at_hz(20), 150);
  EXPECT_EQ(at_hz(1000), 64);
}

TEST(Trial, CostsAPlasticModuleWhenThereIsNoTimeToGiveItAPast) {
  for (const char* rule : kPlasticRules) {
    const double cores = run_trial(plastic(rule, "'all_to_all'", 300, 3), {.most_time = 0}).modules[0].cores;
    EXPECT_TRUE(cores > 0 && std::isfinite(cores)) << rule;
  }
}

TEST(Pooling, EvensOutNoiseButNotRealDifferences) {
  const Model model = modules_of({100, 100, 100, 100, 100, 200});
  Costs costs = costs_by_phase({{0.875}, {1}, {1.875}, {1.125}, {5}, {1.25}});
  pool_like_modules(model, Wiring(model), {1, 1, 2, 1, 1, 1}, costs.modules);
  for (ModuleId module = 0; const double cores : {1.0, 1.0, 2.0, 1.0, 5.0, 1.25})
    EXPECT_NEAR(costs.modules[module++].peak(), cores, 1e-6);
}

TEST(Phases, AlikeStretchesShareOneAndModulesKeepTheirPeaks) {
  const std::vector<Stretch> stretches = {{0, 25, 0.5}, {50, 75, 0.2}, {100, 125, 0.3}};
  Costs costs{.modules = {{}, {}}};
  find_phases(stretches, {{4, 1}, {1, 4}, {4.25, 1}}, costs);
  ASSERT_EQ(costs.phases.size(), 2);
  EXPECT_DOUBLE_EQ(costs.phases[0].share, 0.8);
  EXPECT_EQ(costs.phases[1].first, 50);
  EXPECT_EQ(costs.modules[0].by_phase, (std::vector<float>{4.25, 1}));
  EXPECT_EQ(costs.modules[1].by_phase, (std::vector<float>{1, 4}));
}

}  // namespace
}  // namespace myelin::trial
