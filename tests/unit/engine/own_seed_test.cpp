// A projection's own `seed`.
#include <gtest/gtest.h>

#include <set>

#include "unit/engine/simulation.h"

namespace myelin {
namespace {

class OwnSeed : public testing::TestWithParam<const char*> {
 protected:
  static std::string drawn(std::string_view seed = "") {
    return projection("m.p", "m.p", GetParam(), "{normal = [1, 0.1]}", "{uniform = [1, 5]}") +
           (seed.empty() ? "" : fmt::format("seed = {}\n", seed));
  }

  static auto draws(const std::string& projections, std::uint32_t index, std::uint64_t model_seed = 1) {
    std::vector<std::tuple<NeuronId, NeuronId, float, int>> rows;
    const Model model = seeded(module("m") + integrator("p", 100) + projections, model_seed);
    for (const Synapse& s : synapses_of(model, index))
      rows.emplace_back(s.source, s.target, s.weight, s.delay);
    return rows;
  }
};

TEST_P(OwnSeed, IsAllThatItsDrawsDependOn) {
  const auto alone = draws(drawn("7"), 0);
  EXPECT_GE(alone.size(), 100U);
  EXPECT_EQ(draws(drawn() + drawn("8") + drawn("7"), 2), alone);
  EXPECT_EQ(draws(drawn("7"), 0, 2), alone);
  EXPECT_NE(draws(drawn("8"), 0), alone);
}

TEST_P(OwnSeed, DoesNotRepeatAProjectionWithoutOne) {
  EXPECT_NE(draws(drawn() + drawn("1"), 0), draws(drawn() + drawn("1"), 1));
}

using WeightSeed = OwnSeed;

TEST_P(WeightSeed, ChangesTheWeightsAndNoPair) {
  const auto pairs = [](const auto& rows) {
    std::multiset<std::pair<NeuronId, NeuronId>> joined;
    for (const auto& [source, target, weight, delay] : rows) joined.emplace(source, target);
    return joined;
  };
  const auto first = draws(drawn("7") + "weight_seed = 1\n", 0);
  const auto second = draws(drawn("7") + "weight_seed = 2\n", 0);
  EXPECT_NE(first, second);
  EXPECT_EQ(pairs(first), pairs(second));
}

INSTANTIATE_TEST_SUITE_P(Rules, WeightSeed,
                         testing::Values("'one_to_one'", "'all_to_all'", "{fixed_indegree = 9}",
                                         "{probability = 0.1}"));

INSTANTIATE_TEST_SUITE_P(Rules, OwnSeed,
                         testing::Values("'one_to_one'", "'all_to_all'", "{fixed_outdegree = 9}",
                                         "{fixed_indegree = 9}", "{fixed_total = 900}",
                                         "{probability = 0.1}"));

}  // namespace
}  // namespace myelin
