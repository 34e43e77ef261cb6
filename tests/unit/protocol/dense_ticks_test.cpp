#include "protocol/dense_ticks.h"

#include <gmock/gmock.h>

#include <random>

namespace myelin {
namespace {

TEST(DenseTicks, ComeBackTheSameAndTakeAboutABitForEachNeuronAtMost) {
  constexpr NeuronId kNeurons = 3200;
  std::mt19937 random(1);
  std::vector<NeuronId> scratch;
  for (const double share : {0.0, 0.001, 0.03, 0.035, 0.5, 1.0, 0.1}) {
    std::vector<NeuronId> fired;
    for (NeuronId neuron = 0; neuron < kNeurons; ++neuron) {
      if (std::bernoulli_distribution(share)(random)) fired.push_back(neuron);
    }
    std::vector<std::uint32_t> bitmap;
    const auto tick = packed(fired, bitmap);
    EXPECT_LE(tick.size(), std::min<std::size_t>(fired.size(), 1 + kNeurons / 32));
    EXPECT_THAT(unpacked(tick, scratch), ::testing::ElementsAreArray(fired));
  }
}

}  // namespace
}  // namespace myelin
