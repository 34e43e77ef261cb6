#include <gtest/gtest.h>

#include <cmath>

#include "base/errors.h"
#include "unit/engine/simulation.h"

namespace myelin {
namespace {

std::string sheet(std::string_view name, Shape shape) {
  return population(name, std::size_t{shape.rows} * shape.columns, "IF_curr_delta") +
         fmt::format("shape = [{}, {}]\n", shape.rows, shape.columns);
}

std::string gaussian(std::string_view from, std::string_view to, double sigma, int outdegree) {
  return projection(from, to, fmt::format("{{gaussian = {{sigma = {}, outdegree = {}}}}}", sigma, outdegree),
                    0.5, "{uniform = [1, 4]}");
}

// Of a normal distribution that is cut off at 0 and 1.
double share_of_field(double place, double sigma, std::uint32_t field, std::uint32_t fields) {
  const auto below = [&](double edge) { return std::erf((edge - place) / sigma / std::sqrt(2.0)); };
  return (below((field + 1.0) / fields) - below(1.0 * field / fields)) / (below(1) - below(0));
}

TEST(GaussianRule, DrawsTargetsAroundTheSourcesPlace) {
  constexpr int kDegree = 200'000;
  constexpr Shape kFrom{3, 5};
  constexpr Shape kTo{40, 24};
  for (const double sigma : {0.01, 0.08, 0.5, 1e12}) {
    SCOPED_TRACE(sigma);
    const Model model = seeded(module("m") + sheet("to", kTo) + sheet("from", kFrom) +
                               gaussian("m.from[4:8]", "m.to", sigma, kDegree));
    std::vector counts(4, std::vector<int>(std::size_t{kTo.rows} * kTo.columns));
    for (const Synapse& synapse : synapses_of(model)) ++counts.at(synapse.source).at(synapse.target);
    for (std::uint32_t source = 4; const std::vector<int>& of_source : counts) {
      const std::uint32_t row = source / kFrom.columns;
      const std::uint32_t column = source++ % kFrom.columns;
      int degree = 0;
      for (std::uint32_t target = 0; target < of_source.size(); degree += of_source[target++]) {
        const double expected =
            kDegree * share_of_field((row + 0.5) / kFrom.rows, sigma, target / kTo.columns, kTo.rows) *
            share_of_field((column + 0.5) / kFrom.columns, sigma, target % kTo.columns, kTo.columns);
        ASSERT_NEAR(of_source[target], expected, 5 * std::sqrt(expected) + 3);
      }
      EXPECT_EQ(degree, kDegree);
    }
  }
}

TEST(GaussianRule, WithATinySigmaJoinsEqualPlaces) {
  const Model model =
      seeded(module("m") + sheet("a", {300, 250}) + sheet("b", {300, 250}) + gaussian("m.a", "m.b", 1e-6, 2));
  const std::vector<Synapse> synapses = synapses_of(model);
  EXPECT_EQ(synapses.size(), 150'000U);
  for (const Synapse& synapse : synapses) ASSERT_EQ(synapse.source, synapse.target);
}

TEST(GaussianRule, NeedsPlacesOnBothSides) {
  const std::string sheets = module("m") + sheet("a", {2, 3}) + population("plain", 6, "IF_curr_exp");
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {gaussian("m.plain", "m.a", 0.1, 5), "needs shape = [rows, columns] in population \"m.plain\""},
           {gaussian("m.a", "m.plain", 0.1, 5), "in population \"m.plain\""},
           {gaussian("m.a", "m", 0.1, 5), "module \"m\" has several"},
           {gaussian("m.a", "m.a[0:3]", 0.1, 5), "not from a slice"},
           {gaussian("m.a", "m.a", 0, 5), "sigma must be"},
           {projection("m.a", "m.a", "{gaussian = 0.1}", 1, 1), "such as { sigma"},
           {projection("m.a", "m.a", "{gaussian = {sigma = 0.1}}", 1, 1), "outdegree"},
           {"shape = [2, 4]", "2 x 4 = 8 places, but size is 6"},
           {"shape = [6]", "[rows, columns]"}}) {
    try {
      seeded(sheets + text);
      ADD_FAILURE() << text;
    } catch (const InputError& error) {
      EXPECT_NE(std::string(error.what()).find(cause), std::string::npos) << error.what();
    }
  }
}

}  // namespace
}  // namespace myelin
