// Coarse weights, and the sums of 16 bits that they allow.
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "engine/isa.h"
#include "engine/wiring/bundle.h"
#include "unit/engine/simulation.h"

namespace myelin::engine {
namespace {

constexpr const char* kSpread = "{normal = [0.02, 0.002]}";

std::optional<Weights> coarse_normal(double mean, double deviation) {
  return coarse_weights_of({Distribution::Kind::kNormal, mean, deviation});
}

bool is_coarse(const Model& model, std::uint32_t numerics = kNumericsVersion) {
  Serial serial;
  const SlotLayout layout(model.modules[model.projections[0].to.module]);
  return build_bundles(model, 0, layout, serial, nullptr, numerics).at(0).weights.kind ==
         Weights::Kind::kCoarse;
}

std::string sources_firing_once(const std::vector<bool>& fires) {
  std::string ticks;
  for (const bool each : fires) ticks += each ? "[0]," : "[],";
  return module("m") +
         population("s", fires.size(), "SpikeSourceArray", fmt::format("spike_ticks = [{}]", ticks));
}

// The model's sources fire at once onto m.t, whose cells must then hold the sums of the listed weights.
void expect_listed_input(const std::vector<bool>& fires, const std::string& rest,
                         const char* probed = "m.t") {
  const Model model = seeded(sources_firing_once(fires) + rest + probe(probed));
  const NeuronRange cells = extent(model.probes[0].of);
  std::vector<double> sums(model.modules[0].size());
  for (std::uint32_t index = 0; index < model.projections.size(); ++index) {
    const NeuronId first = extent(model.projections[index].to).first;
    for (const Synapse& synapse : synapses_of(model, index))
      sums[first + synapse.target] += fires[synapse.source] ? synapse.weight : 0;
  }
  Serial serial;
  Threads threads;
  std::vector<float> first;
  for (unsigned count = 1;
       const char* set : {"scalar", "sse4", "avx2", "avx2-vaes", "avx512", "avx512-vaes"}) {
    limit_instruction_set(set);
    Lockstep run(model, {0, count++ % 3 * 2 + 1}, serial, threads);
    run.step();
    run.step();
    const std::vector<float>& probes = run.outputs()[0].probes;
    for (std::size_t cell = 0; cell < cells.size(); ++cell)
      ASSERT_NEAR(probes[cell], sums[cells.first + cell], 3e-7 * sums[cells.first + cell])
          << set << ", cell " << cell;
    if (first.empty()) first = probes;
    EXPECT_TRUE(probes == first) << set;
  }
}

TEST(CoarseWeights, HaveTheirMeanDeviationAndShape) {
  for (int step = 0; step < 400; ++step) {
    const double mean = 1e-4 * std::pow(1.037, step);
    const double deviation = mean / (4.5 + step % 53 / 2.0);
    const std::optional<Weights> weights = coarse_normal(step % 2 == 0 ? mean : -mean, deviation);
    if (!weights) {
      EXPECT_GT(std::abs(mean / deviation - 15), 10) << mean << " " << deviation;
      continue;
    }
    EXPECT_EQ(weights->inhibitory, step % 2 != 0);
    std::vector<double> shares(1U << Coarse::kBits);
    for (std::uint32_t bits = 0; bits <= UINT16_MAX; ++bits) shares.at(weights->coarse.at(bits)) += 0x1p-16;
    const auto score = [&](double units) {
      return (std::ldexp(units, weights->exponent) - mean) / deviation;
    };
    double below = 0;
    double first = 0;
    double second = 0;
    for (std::size_t units = 0; units < shares.size(); ++units) {
      first += shares[units] * score(units);
      second += shares[units] * score(units) * score(units);
      ASSERT_NEAR(below += shares[units], std::erfc(-score(units + 0.5) / std::sqrt(2)) / 2, 1e-3);
    }
    EXPECT_LT(std::abs(first) * deviation / mean, 1e-4);
    EXPECT_NEAR(std::sqrt(second - first * first), 1, 5e-3);
    EXPECT_LT(score(weights->coarse.at(0)), -4);
    EXPECT_GT(score(weights->largest), 4);
  }
}

TEST(CoarseWeights, AreOnlyNormalOnesThatNeedNoCutAndNoFinerSteps) {
  EXPECT_TRUE(coarse_normal(0.02, 0.002));
  for (const double deviation : {0.0, 1e-9, 0.0001, 0.005, 0.02, 5.0})
    EXPECT_FALSE(coarse_normal(0.02, deviation));
  EXPECT_FALSE(coarse_normal(0, 0.002));
  EXPECT_FALSE(coarse_normal(1e-40, 1e-41));
  EXPECT_FALSE(coarse_weights_of({Distribution::Kind::kLognormal, 0.02, 0.002}));
  EXPECT_FALSE(coarse_weights_of({Distribution::Kind::kUniform, 0.002, 0.02}));
}

TEST(CoarseWeights, AreOnlyForManyStaticSynapsesUnderNumerics4) {
  const auto model = [](const char* rule, const char* more = "") {
    return seeded(module("m") + integrator("t", 1000) + projection("m", "m", rule, kSpread, 2) + more);
  };
  EXPECT_TRUE(is_coarse(model("{fixed_outdegree = 100}")));
  EXPECT_TRUE(is_coarse(model("{fixed_total = 100000}")));
  EXPECT_FALSE(is_coarse(model("{fixed_outdegree = 100}"), 3));
  EXPECT_FALSE(is_coarse(model("{fixed_outdegree = 60}")));
  EXPECT_FALSE(is_coarse(model("{fixed_indegree = 100}")));
  EXPECT_FALSE(is_coarse(
      model("{fixed_outdegree = 100}", "plasticity = {rule = 'stdp', w_max = 0.04, delay_is = 'axonal'}\n")));
}

TEST(CoarseWeights, LeaveTheTargetsAndDelaysAsTheyAre) {
  const auto pairs = [](const char* weight) {
    std::vector<std::tuple<NeuronId, NeuronId, int>> found;
    const Model model =
        seeded(module("m") + integrator("t", 40'000) +
               projection("m.t[0:300]", "m", "{fixed_outdegree = 300}", weight, "{uniform = [1, 3]}"));
    EXPECT_EQ(is_coarse(model), weight == kSpread);
    for (const Synapse& each : synapses_of(model)) found.emplace_back(each.source, each.target, each.delay);
    return found;
  };
  EXPECT_TRUE(pairs(kSpread) == pairs("0.02"));
}

// Both come from one word. A bias of 1% of the deviation, differing by target, would raise this by a tenth.
TEST(CoarseWeights, DoNotDependOnTheTarget) {
  for (const NeuronId targets : {12'512U, 16'384U, 14'563U}) {
    const Model model = seeded(module("m") + integrator("t", targets) +
                               projection("m", "m", "{fixed_outdegree = 1000}", kSpread, 1));
    std::vector<double> sums(targets);
    for_each_synapse(model, 0, [&](std::span<const Synapse> some) {
      for (const Synapse& each : some) sums[each.target] += (each.weight - 0.02) / 0.002;
    });
    EXPECT_NEAR(std::inner_product(sums.begin(), sums.end(), sums.begin(), 0.0) / targets / 1000, 1, 0.05);
  }
}

TEST(ShortSums, HoldAVolleyOfAllSources) {
  expect_listed_input(std::vector(3000, true),
                      integrator("t", 700) + projection("m.s", "m.t", "{fixed_outdegree = 300}", kSpread, 1));
}

TEST(ShortSums, TakeNoMoreMemoryForALargerVolley) {
  const Model model = seeded(sources_firing_once(std::vector(30'000, true)) + integrator("t", 16'000) +
                             projection("m.s", "m.t[0:300]", "{fixed_outdegree = 300}", kSpread, 1));
  ASSERT_TRUE(is_coarse(model));
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  run.step();
  const std::size_t before = allocated_bytes();
  run.step();
  EXPECT_EQ(run.outputs()[0].synaptic_events, 9'000'000U);
  EXPECT_LT(allocated_bytes(), before + 500'000);
}

// Such a volley is light on average, so that nothing foresees the overflow.
TEST(ShortSums, HoldAVolleyOfTheSourcesOfOneCell) {
  const std::string rest =
      integrator("t", 4000) + projection("m.s", "m.t", "{fixed_outdegree = 100}", kSpread, 1);
  std::vector<bool> fires(20'000);
  double sum = 0;
  for (const Synapse& synapse : synapses_of(seeded(sources_firing_once(fires) + rest))) {
    if (synapse.target != 77) continue;
    fires[synapse.source] = true;
    sum += synapse.weight;
  }
  ASSERT_GT(sum, std::ldexp(2 * 65'536, coarse_normal(0.02, 0.002)->exponent));
  expect_listed_input(fires, rest);
}

TEST(ShortSums, JoinThoseOfOtherUnitsStripsAndPrecisions) {
  std::string rest = integrator("t", 35'001);
  for (const auto& [to, degree, weight] : {std::tuple("m.t", 400, kSpread),
                                           {"m.t", 200, "{normal = [0.011, 0.001]}"},
                                           {"m.t", 40, "{normal = [0.007, 0.001]}"},
                                           {"m.t[5:30001]", 300, "{normal = [0.03, 0.002]}"},
                                           {"m.t[6:30001]", 300, kSpread},
                                           {"m.t[9000:9333]", 50, kSpread},
                                           {"m.t", 500, "{normal = [0.3, 0.02]}"},
                                           {"m.t[0:20000]", 100, "0.0123457"}})
    rest += projection("m.s", to, fmt::format("{{fixed_outdegree = {}}}", degree), weight, 1);
  std::vector<bool> fires(2000);
  for (std::size_t source = 0; source < fires.size(); source += 3) fires[source] = true;
  for (const char* probed : {"m.t[0:16000]", "m.t[19001:35001]"}) expect_listed_input(fires, rest, probed);
}

// Each count of pieces, with subrows that outgrow it, and bundles that have fewer rows than the loop looks
// ahead.
TEST(ShortSums, TakeSubrowsOfEverySizeAndBundlesOfAnyLength) {
  for (const int cells : {32'000, 31'999}) {
    std::string rest = integrator("t", cells);
    for (const int degree : {40, 48, 90, 104, 160, 166, 300})
      rest += projection("m.s", "m.t", fmt::format("{{fixed_outdegree = {}}}", degree), kSpread, 1);
    ASSERT_TRUE(is_coarse(seeded(sources_firing_once(std::vector(2000, true)) + rest)));
    for (const std::size_t due : {1, 2, 3, 4, 5, 300}) {
      std::vector<bool> fires(2000);
      std::fill_n(fires.begin(), due, true);
      expect_listed_input(fires, rest, "m.t[15999:31999]");
    }
  }
}

}  // namespace
}  // namespace myelin::engine
