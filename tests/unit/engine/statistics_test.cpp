// Each test computes statistics that are standard normal if the draws are what they claim to be.
#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <numeric>
#include <random>

#include "unit/engine/simulation.h"
#include "unit/engine/statistics.h"

namespace myelin {
namespace {

class Correlation {
 public:
  void add(double x, double y) {
    const std::array terms = {1.0, x, y, x * x, y * y, x * y};
    for (std::size_t index = 0; index < terms.size(); ++index) sums_[index] += terms[index];
  }
  double deviations() const {
    const auto [n, x, y, xx, yy, xy] = sums_;
    return std::abs(n * xy - x * y) / std::sqrt((n * xx - x * x) * (n * yy - y * y) / n);
  }

 private:
  std::array<double, 6> sums_{};
};

// As many targets as a region has, and 1,000 synapses from each source.
constexpr NeuronId kSources = 4000;
constexpr NeuronId kTargets = 200'000;

std::vector<Synapse> network(std::string_view rule, std::string_view weight = "{normal = [1, 0.1]}") {
  return synapses_of(seeded(module("m") + integrator("s", kSources) + integrator("t", kTargets) +
                            projection("m.s", "m.t", rule, weight, "{uniform = [2, 4]}")));
}

class RandomGraphs : public testing::TestWithParam<std::string> {
 protected:
  bool is(const std::string& rule) const { return GetParam().starts_with(rule); }
  std::vector<Synapse> synapses = network("{" + GetParam() + "}");
};

TEST_P(RandomGraphs, HaveTheRightDegreesAndDelays) {
  std::vector<double> out(kSources);
  std::vector<double> in(kTargets);
  std::vector<double> delays(3);
  std::vector<double> local(kSources * 3 * 10);  // a source's synapses by delay and tenth of the targets
  for (const Synapse& synapse : synapses) {
    ++out.at(synapse.source);
    ++in.at(synapse.target);
    ++delays.at(synapse.delay - 2);
    ++local[(synapse.source * 3 + synapse.delay - 2) * 10 + synapse.target / (kTargets / 10)];
  }
  EXPECT_NEAR(synapses.size(), 4e6, is("probability") ? kDeviations * 2000 : 0);
  EXPECT_TRUE(is("fixed_outdegree") ? std::ranges::count(out, 1000) == kSources
                                    : unevenness(out) < kDeviations);
  EXPECT_TRUE(is("fixed_indegree") ? std::ranges::count(in, 20) == kTargets : unevenness(in) < kDeviations);
  EXPECT_LT(unevenness(delays), kDeviations);
  // Synapses dealt out evenly would have far less than a multinomial's variance.
  double squares = 0;
  for (const double count : local) squares += std::pow(count - 1000 / 30.0, 2) / (1000 / 30.0) / local.size();
  EXPECT_NEAR(squares, is("fixed_outdegree") ? 29 / 30.0 : 1, 0.025);
}

TEST_P(RandomGraphs, ShareTargetsAndRepeatPairsByChanceAlone) {
  std::vector<std::vector<NeuronId>> inputs(kTargets);
  for (const Synapse& synapse : synapses) inputs[synapse.target].push_back(synapse.source);
  constexpr NeuronId kCompared = 400;
  std::vector<int> shared(kCompared * kCompared);
  double repeats = 0;
  for (const std::vector<NeuronId>& sources : inputs) {
    for (std::size_t b = 0; b < sources.size(); ++b) {
      for (std::size_t a = 0; a < b; ++a) {
        repeats += sources[a] == sources[b];
        if (sources[b] < kCompared) ++shared[sources[a] * kCompared + sources[b]];
      }
    }
  }
  const double pairs = is("fixed_indegree") ? 20 * 19 : 20 * 20;  // of a target's inputs, in order
  EXPECT_NEAR(repeats, is("probability") ? 0 : pairs / 2 * kTargets / kSources,
              is("probability") ? 0 : kDeviations * 100);
  std::vector<double> histogram(40);
  for (NeuronId b = 0; b < kCompared; ++b) {
    for (NeuronId a = 0; a < b; ++a) ++histogram.at(shared[a * kCompared + b]);
  }
  const double mean = pairs * kTargets / kSources / kSources;
  EXPECT_LT(
      misfit(histogram, [&](std::size_t n) { return poisson(mean, n) * kCompared * (kCompared - 1) / 2; }),
      kDeviations);
}

TEST_P(RandomGraphs, DrawEachWeightIndependently) {
  std::array<Correlation, 4> with;
  for (std::size_t index = 1; index < synapses.size(); ++index) {
    const Synapse& synapse = synapses[index];
    with[0].add(synapse.weight, synapses[index - 1].weight);
    with[1].add(synapse.weight, synapse.target);
    with[2].add(synapse.weight, synapse.target % 2);
    with[3].add(synapse.weight, synapse.delay);
  }
  for (const Correlation& correlation : with) EXPECT_LT(correlation.deviations(), kDeviations);
}

INSTANTIATE_TEST_SUITE_P(Rules, RandomGraphs,
                         testing::Values("fixed_outdegree = 1000", "fixed_indegree = 20",
                                         "fixed_total = 4000000", "probability = 0.005"),
                         [](const auto& test) { return test.param.substr(0, test.param.find(' ')); });

// Distributions, and the share of each that lies below a value.
const std::map<std::string, std::function<double(double)>>& distributions() {
  static const std::map<std::string, std::function<double(double)>> all = {
      {"{uniform = [1, 3]}", [](double x) { return (x - 1) / 2; }},
      {"{normal = [-5, 0.5]}", [](double x) { return normal_below((x + 5) / 0.5); }},
      {"{lognormal = [2, 2]}",
       [](double x) { return normal_below((std::log(x / 2) + std::log(2) / 2) / std::sqrt(std::log(2))); }},
      {"{lognormal = [-1, 3]}",
       [](double x) { return normal_below(-(std::log(-x) + std::log(10) / 2) / std::sqrt(std::log(10))); }}};
  return all;
}

// Kolmogorov's statistic, which passes 2.5 once in 100,000 times.
double distance(std::vector<float> values, const std::function<double(double)>& below) {
  std::ranges::sort(values);
  double largest = 0;
  for (std::size_t rank = 0; rank < values.size(); ++rank) {
    largest = std::max(largest, std::abs(below(values[rank]) - (rank + 0.5) / values.size()));
  }
  return largest * std::sqrt(values.size());
}

TEST(Distributions, OfWeightsAreAsDeclared) {
  // The last are coarse: each stands for all that round to it, in steps of 2^-6.
  std::vector<std::tuple<std::string, std::string, float>> cases;
  for (const auto& [text, below] : distributions())
    cases.emplace_back(text.starts_with("{normal") ? "{fixed_indegree = 20}" : "{fixed_outdegree = 1000}",
                       text, 0);
  cases.emplace_back("{fixed_outdegree = 1000}", "{normal = [-5, 0.5]}", 0x1p-6F);
  std::mt19937 random(1);
  for (const auto& [rule, text, step] : cases) {
    const std::function<double(double)>& below = distributions().at(text);
    std::vector<float> weights;
    for (const Synapse& synapse : network(rule, text))
      weights.push_back(synapse.weight + step * (random() * 0x1p-32F - 0.5F));
    EXPECT_LT(distance(weights, below), 2.5) << text;
    const double tails =
        std::ranges::count_if(weights, [&](float w) { return std::abs(below(w) - 0.5) > 0.4999; });
    EXPECT_NEAR(tails, 800, kDeviations * std::sqrt(800)) << text;
  }
}

// With a deviation that is too small for coarse weights, these come from the same words as their targets.
TEST(Distributions, OfFineNormalWeightsAreAsDeclaredWithRedrawnTargets) {
  const auto below = [](double x) { return normal_below((x + 5) / 0.02); };
  std::vector<float> weights;
  Correlation with_target;
  for (const Synapse& synapse : network("{fixed_outdegree = 1000}", "{normal = [-5, 0.02]}")) {
    weights.push_back(synapse.weight);
    with_target.add(synapse.weight + 5, synapse.target);
  }
  EXPECT_LT(distance(weights, below), 2.5);
  EXPECT_LT(with_target.deviations(), kDeviations);
  const double tails =
      std::ranges::count_if(weights, [&](float w) { return std::abs(below(w) - 0.5) > 0.4999; });
  EXPECT_NEAR(tails, 800, kDeviations * std::sqrt(800));
}

TEST(Distributions, OfParametersAndInitialValuesAreAsDeclaredAndIndependent) {
  for (const auto& [text, below] : distributions()) {
    const std::string params = "tau_m = 1e12, v_rest = 0, v_thresh = 1e9, i_offset = " + text;
    const Trace trace = simulate(
        module("m") + population("p", 16'000, "IF_curr_delta", params, "v = " + text) + probe("m"), 2);
    std::vector<float> offsets;
    std::vector<float> initial;
    Correlation correlation;
    for (std::size_t neuron = 0; neuron < 16'000; ++neuron) {
      offsets.push_back(trace.probed(1, neuron) - trace.probed(0, neuron));
      initial.push_back(trace.probed(0, neuron) - offsets.back());
      correlation.add(offsets.back(), initial.back());
    }
    EXPECT_LT(distance(offsets, below), 2.5) << text;
    EXPECT_LT(distance(initial, below), 2.5) << text;
    EXPECT_LT(correlation.deviations(), kDeviations) << text;
  }
}

TEST(Distributions, OfWeightsAreClippedAtZero) {
  for (const auto& [text, zeros] :
       {std::pair("{normal = [-1, 1]}", normal_below(-1)), {"{uniform = [-3, 1]}", 0.25}}) {
    const std::vector<Synapse> synapses = network("{fixed_outdegree = 100}", text);
    EXPECT_EQ(std::ranges::max(synapses, {}, &Synapse::weight).weight, 0);
    EXPECT_NEAR(std::ranges::count(synapses, 0, &Synapse::weight) / 4e5, zeros, 0.004);
  }
}

// Its `v` is its input of this tick.
std::string counters(double rate) {
  return module("m") + population("p", 16'000, "IF_curr_delta", "tau_m = 1e-6, v_rest = 0, v_thresh = 1e9") +
         probe("m") + stimulus("m", fmt::format("poisson = {{rate = {}, weight = 1}}", rate));
}

TEST(Noise, IsPoissonAndIndependentAcrossNeuronsAndTicks) {
  for (const double mean : {0.01, 4.66, 8.0, 23.0, 64.0, 65.0, 1e5}) {
    const Trace trace = simulate(counters(mean * 1000), 100);
    std::vector<double> histogram(2 * mean + 40);
    std::array<Correlation, 5> with;
    for (std::size_t tick = 1; tick < 100; ++tick) {
      for (std::size_t neuron = 16; neuron < 16'000; ++neuron) {
        const float count = trace.probed(tick, neuron);
        ++histogram.at(count);
        with[0].add(count, trace.probed(tick - 1, neuron));
        with[1].add(count, trace.probed(tick, neuron - 1));
        with[2].add(count, trace.probed(tick, neuron - 4));
        with[3].add(count, trace.probed(tick, neuron - 16));
        with[4].add(count, trace.probed(tick - 1, neuron - 4));
      }
    }
    EXPECT_LT(misfit(histogram, [&](std::size_t n) { return poisson(mean, n) * 99 * 15'984; }), kDeviations)
        << mean;
    for (const Correlation& correlation : with) EXPECT_LT(correlation.deviations(), kDeviations) << mean;
  }
}

TEST(Noise, DoesNotRepeatAfter32BitsOfTicks) {
  EXPECT_NE(simulate(counters(5000), 1).ticks[0].probes,
            simulate(counters(5000), 1, Tick{1} << 32).ticks[0].probes);
}

TEST(Noise, OfSourcesIsBinomial) {
  const Trace trace =
      simulate(module("m") + population("p", 10'001, "SpikeSourcePoisson", "rate = 10"), 3000);
  std::vector<double> by_neuron(10'001);
  std::vector<double> by_tick;
  for (const TickOutput& output : trace.ticks) {
    by_tick.push_back(output.fired.size());
    for (const NeuronId neuron : output.fired) ++by_neuron.at(neuron);
  }
  EXPECT_NEAR(std::reduce(by_tick.begin(), by_tick.end()), 300'030, kDeviations * 550);
  EXPECT_LT(unevenness(by_neuron), kDeviations);
  EXPECT_LT(unevenness(by_tick), kDeviations);
}

}  // namespace
}  // namespace myelin
