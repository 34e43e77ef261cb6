// Large projections by `probability`, whose targets come from a permutation for each source.
#include <gtest/gtest.h>

#include "unit/engine/simulation.h"
#include "unit/engine/statistics.h"

namespace myelin::engine {
namespace {

struct Pairs {
  NeuronId sources;
  NeuronId targets;
  double chance;
  int delays;

  Model model(std::string_view more = "") const {
    return seeded(module("m") + population("s", sources, "SpikeSourcePoisson") + integrator("before", 5) +
                  integrator("t", targets) +
                  projection("m.s", "m.t", fmt::format("{{probability = {}}}", chance), "{uniform = [1, 2]}",
                             fmt::format("{{uniform = [1, {}]}}", delays)) +
                  std::string(more));
  }
};

std::vector<std::uint64_t> sorted_pairs(const Model& model) {
  std::vector<std::uint64_t> pairs;
  for (const Synapse& synapse : synapses_of(model))
    pairs.push_back(std::uint64_t{synapse.source} << 32U | synapse.target);
  std::ranges::sort(pairs);
  return pairs;
}

using Shuffled = testing::TestWithParam<Pairs>;

TEST_P(Shuffled, JoinsEachPairAtMostOnceAndIndependently) {
  const Pairs& shape = GetParam();
  const double chance = shape.chance;
  std::vector<bool> joined(std::size_t{shape.sources} * shape.targets);
  const auto place_of = [&](std::size_t source, NeuronId target) {
    return source % shape.sources * shape.targets + target % shape.targets;
  };
  GroupSums by_source(shape.sources);
  GroupSums by_target(shape.targets);
  GroupSums by_delay_and_place(std::size_t{4} * shape.delays);
  const std::vector<Synapse> synapses = synapses_of(shape.model());
  for (const auto& [source, target, weight, delay] : synapses) {
    ASSERT_LT(target, shape.targets);
    ASSERT_FALSE(joined[place_of(source, target)]);
    joined[place_of(source, target)] = true;
    const double standard = (weight - 1.5) * std::sqrt(12);
    by_source.add(source, standard);
    by_target.add(target, standard);
    by_delay_and_place.add((delay - 1) * 4 + target * 4 / shape.targets, standard);
  }
  const double pairs = joined.size();
  EXPECT_NEAR(synapses.size(), pairs * chance, kDeviations * std::sqrt(pairs * chance * (1 - chance)));
  for (const GroupSums* sums : {&by_source, &by_target}) {
    EXPECT_LT(unevenness(sums->counts(), chance), kDeviations);
    EXPECT_LT(sums->deviations(), kDeviations);
  }
  EXPECT_LT(unevenness(by_delay_and_place.counts(), chance / shape.delays), kDeviations);
  EXPECT_LT(by_delay_and_place.deviations(), kDeviations);

  // Flipping bits would show in targets that lie a power of two apart.
  const auto expect_independent = [&](NeuronId sources_on, NeuronId targets_on) {
    const double both = std::ranges::count_if(synapses, [&](const Synapse& each) -> bool {
      return joined[place_of(each.source + sources_on, each.target + targets_on)];
    });
    EXPECT_NEAR(both, synapses.size() / pairs * synapses.size(),
                kDeviations * std::sqrt(pairs) * chance * (1 - chance))
        << sources_on << " sources and " << targets_on << " targets on";
  };
  for (NeuronId apart = 1; apart < shape.targets; apart *= 2) expect_independent(0, apart);
  expect_independent(1, 0);
}

TEST_P(Shuffled, KeepsItsPairsWithAnotherWeightSeed) {
  EXPECT_TRUE(sorted_pairs(GetParam().model()) == sorted_pairs(GetParam().model("weight_seed = 3")));
}

// A multiplication keeps evenly spaced numbers so. Without the flips, a deck's few such triples would show.
TEST(ShuffledTriples, AreAsCommonAsByChance) {
  for (const Pairs& shape : {Pairs{20'000, 700, 0.05, 1}, Pairs{2000, 1500, 0.4, 1}}) {
    const std::vector<std::uint64_t> pairs = sorted_pairs(shape.model());
    for (const NeuronId third : {2, 3, 5}) {
      double triples = 0;
      for (auto first = pairs.begin(); first + third < pairs.end(); ++first)
        triples += first[1] == *first + 1 ? std::count(first, first + third + 1, *first + third) : 0;
      const double expected = std::pow(shape.chance, 3) * shape.sources * (shape.targets - third);
      // They overlap, which adds to the variance.
      EXPECT_NEAR(triples, expected, kDeviations * std::sqrt(2 * expected)) << shape.targets << ", " << third;
    }
  }
}

TEST(ListedSynapses, AreThoseThatARunOfTheSameNumericsHas) {
  const Model model =
      seeded(module("m") + population("s", 5000, "SpikeSourcePoisson", "rate = 1000, duration = 1") +
             integrator("t", 600) + probe("m.t") +
             projection("m.s", "m.t", "{probability = 0.1}", 1, "{uniform = [1, 3]}"));
  Serial serial;
  for (const std::uint32_t numerics : {2, 3}) {
    std::vector<float> inputs(600);
    const auto count = [&](std::span<const Synapse> some) {
      for (const Synapse& synapse : some) ++inputs[synapse.target];
    };
    for_each_synapse(model, 0, count, numerics);
    Lockstep run(model, {.numerics = numerics}, serial, serial);
    for (Tick tick = 0; tick < 6; ++tick) run.step();
    EXPECT_EQ(run.outputs()[0].probes, inputs) << numerics;
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, Shuffled,
                         testing::Values(Pairs{1000, 700, 0.4, 1}, Pairs{300, 1100, 0.97, 3},
                                         Pairs{40, 40'000, 0.2, 1}, Pairs{2000, 70'000, 0.003, 7},
                                         Pairs{1500, 131'067, 0.0005,
                                               1},  // four bands have more places than fit
                                         Pairs{2000, 20'000, 0.004, 200},  // queued
                                         Pairs{8000, 520, 0.2, 6}));       // summed ahead

}  // namespace
}  // namespace myelin::engine
