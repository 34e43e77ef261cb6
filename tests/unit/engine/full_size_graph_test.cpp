// Projections as large as a region's. A generator that saves work by using few bits, or by reusing or
// shifting a pattern, can pass on a small graph and still change what each neuron takes in.
#include <gtest/gtest.h>

#include <map>

#include "unit/engine/simulation.h"
#include "unit/engine/statistics.h"

namespace myelin {
namespace {

constexpr NeuronId kGraphNeurons = 200'000;
#ifdef MYELIN_SANITIZED
constexpr int kGraphDegree = 100;  // a sanitizer would take ten minutes for each graph of the full degree
#else
constexpr int kGraphDegree = 1000;
#endif

struct Graph {
  std::string name;
  std::string rule;
  double degree = 0;
  unsigned delays = 0;

  bool is(std::string_view kind) const { return rule.starts_with(kind); }
  double density() const { return degree / kGraphNeurons; }
  std::string text() const {
    return projection("m", "m", "{" + rule + "}", "{normal = [1, 0.1]}",
                      fmt::format("{{uniform = [1, {}]}}", delays));
  }
  friend void PrintTo(const Graph& graph, std::ostream* out) { *out << graph.name; }
};

// For each neuron, those of a sample that it is joined to. The sample has both neighbours and far neurons.
class SampledPartners {
 public:
  static constexpr NeuronId kRun = 40;
  static constexpr NeuronId kPeriod = 8192;
  static constexpr NeuronId kSampled = (kGraphNeurons / kPeriod + 1) * kRun;

  void add(NeuronId neuron, NeuronId partner) {
    if (partner % kPeriod < kRun) partners_[neuron].push_back(partner / kPeriod * kRun + partner % kPeriod);
  }

  // For each pair of the sample, the number of neurons that are joined to both.
  std::vector<double> shared() {
    std::vector<double> counts(kSampled * (kSampled - 1) / 2);
    for (std::vector<NeuronId>& partners : partners_) {
      std::ranges::sort(partners);
      partners.erase(std::ranges::unique(partners).begin(), partners.end());
      for (std::size_t b = 0; b < partners.size(); ++b) {
        for (std::size_t a = 0; a < b; ++a) ++counts[partners[b] * (partners[b] - 1) / 2 + partners[a]];
      }
    }
    return counts;
  }

  // Pearson's statistic for those counts, given each sampled neuron's own degree.
  double deviations() {
    const std::vector<double> counts = shared();
    std::vector<double> degrees(kSampled);
    for (const std::vector<NeuronId>& partners : partners_) {
      for (const NeuronId partner : partners) ++degrees[partner];
    }
    double excess = 0;
    double variance = 0;
    const double* count = counts.data();
    for (NeuronId b = 0; b < kSampled; ++b) {
      for (NeuronId a = 0; a < b; ++a, ++count) {
        const double mean = degrees[a] * degrees[b] / kGraphNeurons;
        const double spread = mean * (1 - degrees[a] / kGraphNeurons) * (1 - degrees[b] / kGraphNeurons);
        excess += (*count - mean) * (*count - mean) - spread;
        variance += spread + 2 * spread * spread;
      }
    }
    return std::abs(excess) / std::sqrt(variance);
  }

 private:
  std::vector<std::vector<NeuronId>> partners_{kGraphNeurons};
};

// How often two targets of one source lie each distance apart, with the neurons on a ring. This is the input
// that neurons share, for every distance at once.
class Distances {
 public:
  explicit Distances(double degree) : every_(std::max(1.0, degree * degree / 5000)) {}

  void add(const Synapse& synapse) {
    if (synapse.source % every_ == 0) targets_[synapse.source].push_back(synapse.target);
  }

  double deviations() const {
    std::vector<double> counts(kGraphNeurons / 2 + 1);
    for (const std::vector<NeuronId>& targets : targets_) {
      for (std::size_t b = 0; b < targets.size(); ++b) {
        for (std::size_t a = 0; a < b; ++a) {
          const NeuronId apart = std::max(targets[a], targets[b]) - std::min(targets[a], targets[b]);
          ++counts[std::min(apart, kGraphNeurons - apart)];
        }
      }
    }
    // The two ends are half as likely as the rest.
    return unevenness({counts.begin() + 1, counts.end() - 1});
  }

 private:
  NeuronId every_;
  std::vector<std::vector<NeuronId>> targets_{kGraphNeurons};
};

// The gaps between eight successive targets of one source and delay. By chance, a graph repeats such a run
// less than once in 10,000 times. A reused pattern repeats them however it is shifted.
class Patterns {
 public:
  void add(const Synapse& synapse) {
    // One source in 20, at no fixed stride.
    if (synapse.source * 0x9e3779b1U > UINT32_MAX / 20) return;
    rows_[{synapse.source, synapse.delay}].push_back(synapse.target);
  }

  std::size_t repeats() {
    std::vector<std::array<NeuronId, 7>> runs;
    for (auto& [row, targets] : rows_) {
      std::ranges::sort(targets);
      std::adjacent_difference(targets.begin(), targets.end(), targets.begin());
      for (std::size_t first = 1; first + 7 <= targets.size(); ++first) {
        std::copy_n(&targets[first], 7, runs.emplace_back().begin());
      }
    }
    std::ranges::sort(runs);
    return std::ranges::unique(runs).size();
  }

 private:
  std::map<std::pair<NeuronId, std::uint8_t>, std::vector<NeuronId>> rows_;
};

// All in one pass, since the synapses would take gigabytes to keep.
struct Tally {
  explicit Tally(const Graph& of) : graph(of) {}

  void add(const Synapse& synapse) {
    const double weight = (synapse.weight - 1) / 0.1;
    const unsigned delay = synapse.delay - 1;
    by_source.add(synapse.source, weight);
    by_target.add(synapse.target, weight);
    spread_by_target.add(synapse.target, (weight * weight - 1) / std::sqrt(2));
    by_delay.add(delay, weight);
    by_offset.add((kGraphNeurons + synapse.target - synapse.source) % kGraphNeurons, weight);
    by_delay_and_target.add(synapse.target % 1000 * graph.delays + delay, weight);
    by_delay_and_source.add(synapse.source % 1000 * graph.delays + delay, weight);
    sampled_targets.add(synapse.source, synapse.target);
    sampled_sources.add(synapse.target, synapse.source);
    distances.add(synapse);
    patterns.add(synapse);
  }

  const Graph& graph;
  GroupSums by_source{kGraphNeurons};
  GroupSums by_target{kGraphNeurons};
  GroupSums spread_by_target{kGraphNeurons};
  GroupSums by_offset{kGraphNeurons};
  GroupSums by_delay{graph.delays};
  GroupSums by_delay_and_target{std::size_t{1000} * graph.delays};
  GroupSums by_delay_and_source{std::size_t{1000} * graph.delays};
  SampledPartners sampled_targets;
  SampledPartners sampled_sources;
  Distances distances{graph.degree};
  Patterns patterns;
};

void expect_degrees(const std::vector<double>& degrees, const Graph& graph, bool fixed) {
  if (fixed) {
    EXPECT_EQ(std::ranges::count(degrees, graph.degree), kGraphNeurons);
    return;
  }
  EXPECT_LT(unevenness(degrees, graph.is("probability") ? graph.density() : 0), kDeviations);
  std::vector<double> histogram(3 * graph.degree);
  for (const double degree : degrees) ++histogram.at(degree);
  EXPECT_LT(misfit(histogram, [&](std::size_t n) { return poisson(graph.degree, n) * kGraphNeurons; }),
            kDeviations);
}

// Each of a thousand groups of neurons has every delay equally often, whatever its number of synapses.
double delay_misfit(const GroupSums& cells, unsigned delays) {
  const std::vector<double> counts = cells.counts();
  double sum = 0;
  for (auto group = counts.begin(); group != counts.end(); group += delays) {
    const double mean = std::reduce(group, group + delays) / delays;
    for (unsigned delay = 0; delay < delays; ++delay) sum += std::pow(group[delay] - mean, 2) / mean;
  }
  return chi_square(sum, 1000.0 * (delays - 1));
}

class FullSizeGraphs : public testing::TestWithParam<Graph> {};

TEST_P(FullSizeGraphs, AreRandomInDegreesDelaysWeightsAndSharedInputs) {
  const Graph& graph = GetParam();
  Tally tally(graph);
  for_each_synapse(seeded(module("m") + integrator("p", kGraphNeurons) + graph.text()), 0,
                   [&](std::span<const Synapse> synapses) {
                     for (const Synapse& synapse : synapses) tally.add(synapse);
                   });

  expect_degrees(tally.by_source.counts(), graph, graph.is("fixed_outdegree"));
  expect_degrees(tally.by_target.counts(), graph, graph.is("fixed_indegree"));
  EXPECT_LT(unevenness(tally.by_offset.counts(), graph.is("probability") ? graph.density() : 0), kDeviations);

  if (graph.delays > 1) {
    EXPECT_LT(unevenness(tally.by_delay.counts()), kDeviations);
    EXPECT_LT(delay_misfit(tally.by_delay_and_target, graph.delays), kDeviations);
    EXPECT_LT(delay_misfit(tally.by_delay_and_source, graph.delays), kDeviations);
  }

  EXPECT_LT(tally.by_source.deviations(), kDeviations);
  EXPECT_LT(tally.by_target.deviations(), kDeviations);
  EXPECT_LT(tally.spread_by_target.deviations(), kDeviations);
  EXPECT_LT(tally.by_offset.deviations(), kDeviations);
  EXPECT_LT(tally.by_delay.deviations(), kDeviations);
  EXPECT_LT(tally.by_delay_and_target.deviations(), kDeviations);

  EXPECT_LT(tally.sampled_targets.deviations(), kDeviations);
  EXPECT_LT(tally.sampled_sources.deviations(), kDeviations);
  EXPECT_LT(tally.distances.deviations(), kDeviations);
  EXPECT_EQ(tally.patterns.repeats(), 0);
}

Graph graph_of(const char* name, const char* rule, auto value, unsigned delays) {
  return {name, fmt::format("{} = {}", rule, value), kGraphDegree, delays};
}

INSTANTIATE_TEST_SUITE_P(
    Rules, FullSizeGraphs,
    testing::Values(graph_of("fixed_outdegree", "fixed_outdegree", kGraphDegree, 3),
                    graph_of("one_delay", "fixed_outdegree", kGraphDegree, 1),
                    graph_of("many_delays", "fixed_outdegree", kGraphDegree, 100),
                    Graph{"sparse", "fixed_outdegree = 100", 100, 20},
                    graph_of("fixed_total", "fixed_total", kGraphDegree* kGraphNeurons, 3),
                    graph_of("fixed_indegree", "fixed_indegree", kGraphDegree, 3),
                    graph_of("probability", "probability", 1.0 * kGraphDegree / kGraphNeurons, 3)),
    testing::PrintToStringParamName());

// As many as chance gives, of the pairs that the first joins, are in the second too.
void expect_unrelated(const std::vector<Synapse>& first, const std::vector<Synapse>& second, double pairs) {
  const auto pair_of = [](const Synapse& synapse) { return std::pair(synapse.source, synapse.target); };
  std::vector<Synapse> sorted = first;
  std::ranges::sort(sorted, {}, pair_of);
  double common = 0;
  for (const Synapse& synapse : second) {
    common += std::ranges::equal_range(sorted, pair_of(synapse), {}, pair_of).size();
  }
  const double expected = first.size() / pairs * second.size();
  EXPECT_NEAR(common, expected, kDeviations * std::sqrt(expected));

  GroupSums products(1);
  for (std::size_t index = 0; index < std::min(first.size(), second.size()); ++index) {
    products.add(0, (first[index].weight - 1) * (second[index].weight - 1) / 0.01);
  }
  EXPECT_LT(products.deviations(), kDeviations);
}

TEST(Projections, ThatAreAlikeOrOfTheNextSeedAreUnrelated) {
  for (const char* rule : {"{fixed_outdegree = 1000}", "{fixed_indegree = 5}", "{fixed_total = 1000000}",
                           "{probability = 0.005}"}) {
    SCOPED_TRACE(rule);
    const std::string one = projection("m.p[:1000]", "m", rule, "{normal = [1, 0.1]}", "{uniform = [1, 3]}");
    const std::string text = fmt::format("{}{}{}{}", module("m"), integrator("p", kGraphNeurons), one, one);
    const std::vector<Synapse> second = synapses_of(seeded(text), 1);
    expect_unrelated(synapses_of(seeded(text), 0), second, 1000.0 * kGraphNeurons);
    expect_unrelated(synapses_of(seeded(text, 2), 0), second, 1000.0 * kGraphNeurons);
    expect_unrelated(synapses_of(seeded(text, 2), 1), second, 1000.0 * kGraphNeurons);
  }
}

}  // namespace
}  // namespace myelin
