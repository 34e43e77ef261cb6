// Synapses that are kept in memory: that they are the listed ones, and how much room they take.
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "engine/wiring/bundle.h"
#include "unit/engine/simulation.h"

namespace myelin {
namespace {

constexpr NeuronId kNeurons = 70'000;

struct Shape {
  NeuronId sources;
  std::uint32_t degree;
  std::uint32_t delays;
};

void PrintTo(const Shape& shape, std::ostream* out) {
  *out << shape.sources << " x " << shape.degree << ", delays " << shape.delays;
}

class LongList : public testing::TestWithParam<Shape> {
 protected:
  LongList() {
    const auto [sources, degree, delays] = GetParam();
    std::mt19937 random(1);
    std::lognormal_distribution<float> lognormal(-5, 1);
    // The ends of a band, and of its octaves.
    const std::array edges = {0.0F, 1.0F, std::nextafter(1.0F, 0.0F), std::nextafter(2.0F, 0.0F), 0x1p-6F};
    std::vector<ListedRow> rows;
    for (std::uint32_t row = 0; row < sources * degree; ++row) {
      const Synapse& synapse =
          expected.emplace_back(Synapse{static_cast<NeuronId>(random() % sources), row % kNeurons,
                                        row < edges.size() ? edges[row] : lognormal(random),
                                        static_cast<std::uint8_t>(1 + random() % delays)});
      rows.push_back({synapse.source, {synapse.target, synapse.delay, synapse.weight}});
    }
    model = seeded(
        module("m") + integrator("p", kNeurons) +
        listed(fmt::format("m.p[0:{}]", sources), "m", fmt::format("[0, 0, 1, 1], [0, 0, 1, {}]", delays)));
    model.projections[0].list = sort_by_source({rows});
  }

  std::vector<Synapse> expected;
  Model model;
};

TEST_P(LongList, KeepsEverySynapse) {
  std::vector<Synapse> actual = synapses_of(model);
  const auto order = [](const Synapse& s) { return std::tuple(s.source, s.target, s.delay, s.weight); };
  std::ranges::sort(actual, {}, order);
  std::ranges::sort(expected, {}, order);
  ASSERT_EQ(actual.size(), expected.size());
  for (std::size_t index = 0; index < actual.size(); ++index) {
    ASSERT_NEAR(actual[index].weight, expected[index].weight, 8e-6 * expected[index].weight);
    actual[index].weight = expected[index].weight;
    ASSERT_EQ(order(actual[index]), order(expected[index]));
  }
}

TEST_P(LongList, TakesAtMostSixBytesASynapse) {
  Threads threads;
  double bytes = 0;
  for (const engine::Bundle& bundle :
       engine::build_bundles(model, 0, engine::SlotLayout(model.modules[0]), threads)) {
    const engine::StoredSynapses& stored = bundle.stored;
    bytes += 8.0 * stored.first.size() + 2.0 * (stored.target.size() + stored.weight_low.size()) +
             stored.weight_high.size() + stored.wait.size() +
             1.0 * bundle.rows() * bundle.strips * std::popcount(bundle.subrows.reader(0).mask) / 8;
  }
  RecordProperty("bytes", fmt::format("{:.2f}", bytes / expected.size()));
  EXPECT_LE(bytes / expected.size(), 6);
}

INSTANTIATE_TEST_SUITE_P(Shapes, LongList,
                         testing::Values(Shape{20'000, 10, 1}, Shape{20'000, 10, 32}, Shape{4000, 50, 20},
                                         Shape{200, 1000, 3}, Shape{200, 1000, 20}));

}  // namespace
}  // namespace myelin
