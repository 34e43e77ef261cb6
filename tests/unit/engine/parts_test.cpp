#include <gtest/gtest.h>

#include <random>
#include <set>

#include "unit/engine/random_model.h"
#include "unit/engine/simulation.h"

namespace myelin::engine {
namespace {

constexpr Tick kPartedTicks = 30;

// Anywhere but within an actuator: at random, at the edge of a population, and next to one.
Model cut_at_random(Model model, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  for (ModuleId module = 0; module < model.modules.size(); ++module) {
    const ModuleSpec& spec = model.modules[module];
    std::set<NeuronId> cuts{spec.size()};
    for (NeuronId count = 0; count <= seed % 3; ++count) {
      cuts.insert(random() % spec.size());
      cuts.insert(spec.populations[random() % spec.populations.size()].neurons.first + count * 2);
    }
    const NeuronRange moved = model.actuators[module].from.ranges.front();
    std::erase_if(cuts, [&](NeuronId cut) { return cut == 0 || (cut > moved.first && cut < moved.last); });
    for (NeuronId first = 0; const NeuronId cut : cuts) {
      if (cut <= spec.size()) model.parts.push_back({module, {std::exchange(first, cut), cut}});
    }
  }
  check_decoded(model);
  return model;
}

void step(Lockstep& run) {
  for (ModuleId part = 0; part < run.outputs().size(); ++part) {
    for (std::vector<float>& sample : run.samples(part)) sample = {0.1F * (run.tick() % 11), -1, 2};
  }
  run.step();
}

void expect_the_same(const Model& model, const Lockstep& whole, const Lockstep& split) {
  for (ModuleId module = 0; module < model.modules.size(); ++module) {
    SCOPED_TRACE(fmt::format("tick {}, module {}", whole.tick() - 1, module));
    TickOutput joined;
    for (const ModuleId part : parts_of(model, module)) {
      const TickOutput& output = split.outputs()[part];
      std::ranges::copy(output.fired, std::back_inserter(joined.fired));
      std::ranges::copy(output.actuators, std::back_inserter(joined.actuators));
      joined.synaptic_events += output.synaptic_events;
    }
    std::vector<std::size_t> taken(model.part_count());
    for (const std::uint32_t probe : whole.wiring().modules[module].probes) {
      for (std::uint32_t row = 0; row < model.probes[probe].rows(model.modules[module].steps); ++row) {
        for (const auto& [part, neurons] : shares_of(model, model.probes[probe].of)) {
          for (NeuronId index = 0; index < neurons.size(); ++index)
            joined.probes.push_back(split.outputs()[part].probes.at(taken[part]++));
        }
      }
    }
    const TickOutput& expected = whole.outputs()[module];
    ASSERT_EQ(joined.fired, expected.fired);
    ASSERT_TRUE(std::ranges::equal(bytes_of(joined.probes), bytes_of(expected.probes)));
    ASSERT_EQ(joined.actuators, expected.actuators);
    ASSERT_EQ(joined.synaptic_events, expected.synaptic_events);
  }
}

void expect_the_same_ticks(const Model& uncut, const Model& model) {
  Serial serial;
  Lockstep whole(uncut, {}, serial, serial);
  Lockstep split(model, {}, serial, serial);
  for (Tick tick = 0; tick < kPartedTicks && !testing::Test::HasFailure(); ++tick) {
    whole.step();
    split.step();
    expect_the_same(model, whole, split);
  }
  EXPECT_GT(std::ranges::max(whole.outputs()[0].probes), 1);
}

class Parts : public testing::TestWithParam<std::pair<std::uint64_t, NeuronId>> {};

void expect_the_same_also_after_loading(const Model& uncut, std::uint64_t seed) {
  const Model model = cut_at_random(uncut, seed);
  Serial serial;
  Threads threads;
  Lockstep whole(uncut, {}, serial, serial);
  Lockstep split(model, {.threads = 1 + static_cast<unsigned>(seed % 3)}, serial, threads);
  for (Tick tick = 0; tick < kPartedTicks && !testing::Test::HasFailure(); ++tick) {
    step(whole);
    step(split);
    expect_the_same(model, whole, split);
    if (tick != kPartedTicks / 2) continue;
    const std::vector<Digest> digests = split.digests();
    for (ModuleId part = 0; part < model.part_count(); ++part) {
      const Bytes state = split.engine(part)->save({});
      split.engine(part) = Engine::build(model, split.wiring(), part, {.threads = 2}, serial);
      split.engine(part)->load(state);
    }
    EXPECT_EQ(split.digests(), digests);
  }
}

TEST_P(Parts, GiveTheWholeModulesBitsAlsoAfterLoading) {
  const auto [seed, largest] = GetParam();
  expect_the_same_also_after_loading(random_model(seed, largest, 0, seed % 2 == 0), seed);
}

TEST(Part, GivesTheWholeModulesBitsAtFineSteps) {
  for (const NeuronId largest : {201, 2001, 70'002})
    expect_the_same_also_after_loading(
        in_finer_steps(random_model(largest, largest, 0, true), {4, 30, 1}, false), largest);
}

INSTANTIATE_TEST_SUITE_P(Sizes, Parts,
                         testing::Values(std::pair(1, 200), std::pair(2, 200), std::pair(3, 2000),
                                         std::pair(4, 2000), std::pair(5, 30'000), std::pair(6, 70'000),
                                         std::pair(7, 150'000), std::pair(8, 300'000)));

// So many that their weights are stored compactly, which a part's share alone would not be.
TEST(Part, RoundsALongListAsTheWholeModuleDoes) {
  std::string rows;
  for (std::uint64_t row = 0; row < 70'000; ++row)
    rows += fmt::format("[{}, {}, {}, {}],", row % 50'000, row * 7919 % 140'000, 1 + 1e-5 * row, 1 + row % 9);
  const Model uncut = seeded(module("m") + integrator("cells", 140'000) +
                             population("noise", 50'000, "SpikeSourcePoisson", "rate = 100") +
                             listed("m.noise", "m.cells", rows) + probe("m.cells[135000:140000]"));
  Model model = uncut;
  model.parts = {{0, {0, 137'000}}, {0, {137'000, 190'000}}};
  expect_the_same_ticks(uncut, model);
}

// Subrows of hundreds of synapses and of few, in targets that lie across the edge of a band.
TEST(Part, TakesItsShareOfAStripWithTheWholeModulesWeights) {
  std::string text = module("m") + population("noise", 300, "SpikeSourcePoisson", "rate = 100") +
                     integrator("before", 11'000) + integrator("few", 3000) + integrator("after", 11'000) +
                     probe("m.few");
  for (const char* rule :
       {"'all_to_all'", "{probability = 0.3}", "{probability = 0.004}", "{fixed_indegree = 40}"}) {
    text += projection("m.noise", "m.few", rule, "{lognormal = [0.01, 0.007]}", "{uniform = [1, 3]}");
    text += projection("m.noise", "m.few", rule, -0.003, 2);
  }
  const Model uncut = seeded(text);
  Model model = uncut;
  model.parts = {{0, {0, 11'301}}, {0, {11'301, 12'002}}, {0, {12'002, 13'503}}, {0, {13'503, 25'300}}};
  expect_the_same_ticks(uncut, model);
}

TEST(Part, TakesOnlyItsOwnStripsWithinABand) {
  std::string text = module("m") + population("noise", 17'000, "SpikeSourcePoisson", "rate = 5") +
                     integrator("before", 37) + integrator("few", 2100) + probe("m.few");
  for (const char* rule : {"{probability = 0.2}", "{fixed_indegree = 2000}", "{fixed_outdegree = 300}"})
    text += projection("m.noise", "m.few", rule, "{lognormal = [0.01, 0.007]}", "{uniform = [1, 4]}");
  const Model uncut = seeded(text + projection("m.noise", "m.few", "{probability = 0.9}", -0.003, 2));
  Model model = uncut;
  model.parts = {{0, {0, 17'701}}, {0, {17'701, 18'320}}, {0, {18'320, 19'137}}};
  expect_the_same_ticks(uncut, model);
}

TEST(Part, TakesItsShareOfInputThatIsSummedAhead) {
  const Model uncut = seeded(
      module("m") + population("noise", 20'000, "SpikeSourcePoisson", "rate = 20") + integrator("few", 100) +
      probe("m.few") +
      projection("m.noise", "m.few", "'all_to_all'", "{lognormal = [0.01, 0.007]}", "{uniform = [1, 3]}"));
  Model model = uncut;
  model.parts = {{0, {0, 9000}}, {0, {9000, 20'041}}, {0, {20'041, 20'100}}};
  expect_the_same_ticks(uncut, model);
}

// Nearly all synapses have one of the delays, so that row is far longer than the mean, and than 2^16.
TEST(Part, TakesItsShareOfAnUnusuallyLongRow) {
  const Model uncut = seeded(module("m") + firing_at("s", "0") + integrator("few", 100) + probe("m.few") +
                             projection("m.s", "m.few", "{fixed_indegree = 1500}",
                                        "{lognormal = [0.01, 0.007]}", "{normal = [9, 0.1]}"));
  Model model = uncut;
  model.parts = {{0, {0, 70}}, {0, {70, 101}}};
  expect_the_same_ticks(uncut, model);
}

TEST(Part, HasItsShareOfAMap) {
  const Model uncut = seeded(module("m") + population("noise", 900, "SpikeSourcePoisson", "rate = 100") +
                             "shape = [30, 30]\n" + integrator("cells", 90'000) + "shape = [300, 300]\n" +
                             probe("m.cells[40000:50000]") +
                             projection("m.noise", "m.cells", "{gaussian = {sigma = 0.1, outdegree = 400}}",
                                        "{normal = [0.3, 0.1]}", "{uniform = [1, 2]}"));
  Model model = uncut;
  model.parts = {{0, {0, 500}}, {0, {500, 45'001}}, {0, {45'001, 90'900}}};
  expect_the_same_ticks(uncut, model);
}

TEST(Part, SavesOnlyItsOwnState) {
  Model model = seeded(module("m") + population("cells", 40'000, "IF_curr_delta"));
  model.parts = {{0, {0, 10'000}}, {0, {10'000, 40'000}}};
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  EXPECT_NEAR(run.engine(0)->save({}).size(), 10'000 * 3 * sizeof(float), 100);
}

}  // namespace
}  // namespace myelin::engine
