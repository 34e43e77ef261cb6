// The noise of a whole region. Probes cannot reach so many neurons, so each one reports by firing when its
// count of the tick reaches a threshold.
#include <gtest/gtest.h>

#include <bit>

#include "unit/engine/simulation.h"
#include "unit/engine/statistics.h"

namespace myelin {
namespace {

constexpr NeuronId kNoisyNeurons = 200'000;
constexpr Tick kNoisyTicks = 512;

std::string detectors(unsigned least) {
  return population(
      "p", kNoisyNeurons, "IF_curr_delta",
      fmt::format("tau_m = 1e-6, tau_refrac = 0, v_rest = 0, v_reset = 0, v_thresh = {}", least - 0.5));
}

std::string noise(std::string_view to, double mean) {
  return stimulus(to, fmt::format("poisson = {{rate = {}, weight = 1}}", mean * 1000));
}

double chance_of_at_least(unsigned least, double mean) {
  double chance = 1;
  for (unsigned count = 0; count < least; ++count) chance -= poisson(mean, count);
  return chance;
}

// For each neuron, a bit for each tick.
class Raster {
 public:
  Raster(const std::string& text, double chance) : chance_(chance) {
    const Trace trace = simulate(text, kNoisyTicks);
    for (Tick tick = 0; tick < kNoisyTicks; ++tick) {
      by_tick.push_back(trace.ticks[tick].fired.size());
      for (const NeuronId neuron : trace.ticks[tick].fired) {
        trains_[neuron][tick / 64] |= std::uint64_t{1} << tick % 64;
        ++by_neuron[neuron];
      }
    }
  }

  bool fired(NeuronId neuron, Tick tick) const { return (trains_[neuron][tick / 64] >> tick % 64 & 1U) != 0; }

  // Of `a` with `b` so many ticks later, around a ring of 64 ticks. Standard normal if they are independent.
  double correlation(NeuronId a, NeuronId b, int later) const {
    int both = 0;
    for (std::size_t word = 0; word < kNoisyTicks / 64; ++word) {
      both += std::popcount(trains_[a][word] & std::rotr(trains_[b][word], later));
    }
    const double centred = both - chance_ * (by_neuron[a] + by_neuron[b]) + chance_ * chance_ * kNoisyTicks;
    return centred / (chance_ * (1 - chance_) * std::sqrt(kNoisyTicks));
  }

  std::vector<double> by_neuron = std::vector<double>(kNoisyNeurons);
  std::vector<double> by_tick;

 private:
  double chance_;
  std::vector<std::array<std::uint64_t, kNoisyTicks / 64>> trains_{kNoisyNeurons};
};

// The bits of 64 cells in a line are 64 tosses of a coin, so no line may occur twice, wherever it starts.
void expect_no_repeats(const Raster& raster, Tick ticks, bool along_ticks) {
  std::vector<std::uint64_t> lines;
  for (Tick across = 0; across < (along_ticks ? kNoisyNeurons : ticks); ++across) {
    std::uint64_t line = 0;
    for (Tick along = 0; along < (along_ticks ? ticks : kNoisyNeurons); ++along) {
      const bool fired = along_ticks ? raster.fired(across, along) : raster.fired(along, across);
      line = line << 1U | (fired ? 1 : 0);
      if (along >= 63) lines.push_back(line);
    }
  }
  std::ranges::sort(lines);
  EXPECT_EQ(std::ranges::unique(lines).size(), 0);
}

// Whether the correlation at this distance is positive, negative, or either by neuron.
void expect_uncorrelated(const Raster& raster, NeuronId apart, int later) {
  double sum = 0;
  double squares = 0;
  const NeuronId pairs = kNoisyNeurons - apart;
  for (NeuronId neuron = 0; neuron < pairs; ++neuron) {
    const double correlation = raster.correlation(neuron, neuron + apart, later);
    sum += correlation;
    squares += correlation * correlation;
  }
  EXPECT_LT(std::abs(sum) / std::sqrt(pairs), kDeviations) << apart << " neurons and " << later << " ticks";
  EXPECT_LT(chi_square(squares, pairs), kDeviations) << apart << " neurons and " << later << " ticks";
}

// Each neuron fires about half the time, which makes the most of its bit.
struct Coin {
  std::string name;
  std::string text;
  double chance = 0;
  friend void PrintTo(const Coin& coin, std::ostream* out) { *out << coin.name; }
};

Coin counted(const std::string& name, unsigned least, double mean, unsigned stimuli = 1) {
  std::string text = module("m") + detectors(least);
  for (unsigned index = 0; index < stimuli; ++index) text += noise("m", mean / stimuli);
  return {name, text, chance_of_at_least(least, mean)};
}

class FullSizeNoise : public testing::TestWithParam<Coin> {};

TEST_P(FullSizeNoise, IsIndependentAcrossNeuronsAndTicks) {
  const double chance = GetParam().chance;
  const Raster raster(GetParam().text, chance);
  const double draws = 1.0 * kNoisyNeurons * kNoisyTicks;
  EXPECT_NEAR(std::reduce(raster.by_tick.begin(), raster.by_tick.end()), chance * draws,
              kDeviations * std::sqrt(chance * (1 - chance) * draws));
  EXPECT_LT(unevenness(raster.by_neuron, chance), kDeviations);
  EXPECT_LT(unevenness(raster.by_tick, chance), kDeviations);

  expect_no_repeats(raster, 32, false);
  expect_no_repeats(raster, 96, true);

  for (int later = 1; later < 32; ++later) expect_uncorrelated(raster, 0, later);
  for (NeuronId apart = 1; apart < kNoisyNeurons; apart += apart < 32 ? 1 : apart) {
    for (const int later : {-1, 0, 1}) expect_uncorrelated(raster, apart, later);
  }
}

INSTANTIATE_TEST_SUITE_P(Drives, FullSizeNoise,
                         testing::Values(counted("region", 5, 4.66), counted("microcircuit", 24, 23.2),
                                         counted("heavy", 201, 200), counted("two_stimuli", 5, 4.66, 2),
                                         Coin{"sources",
                                              module("m") + population("p", kNoisyNeurons,
                                                                       "SpikeSourcePoisson", "rate = 500"),
                                              0.5}),
                         testing::PrintToStringParamName());

// Rare large counts are what makes a quiet neuron fire.
TEST(Noise, HasAPoissonTail) {
  for (const auto& [least, mean] : {std::pair(1U, 1e-5), {17, 4.66}, {20, 4.66}, {47, 23.2}, {264, 200}}) {
    const Coin coin = counted("", least, mean);
    double fired = 0;
    for (const TickOutput& output : simulate(coin.text, 2000).ticks) fired += output.fired.size();
    const double expected = coin.chance * kNoisyNeurons * 2000;
    EXPECT_NEAR(fired, expected, kDeviations * std::sqrt(expected)) << least << " with a mean of " << mean;
  }
}

}  // namespace
}  // namespace myelin
