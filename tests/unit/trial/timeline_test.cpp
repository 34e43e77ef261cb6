#include "trial/timeline.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "model/load.h"

namespace myelin::trial {
namespace {

constexpr Tick kFollow = 500;

Model with_stimuli(const std::vector<std::string>& timings) {
  std::string text =
      "[[module]]\nname = 'm'\npopulation = [{ name = 'p', size = 1, cell = 'IF_curr_exp' }]\n";
  for (std::size_t index = 0; index < timings.size(); ++index)
    text += fmt::format("[[stimulus]]\nto = 'm'\ncurrent = {}\n{}\n", 1U << index, timings[index]);
  return parse_model(text);
}

double current_at(const Model& model, Tick tick) {
  double current = 0;
  for (const Stimulus& stimulus : model.stimuli) current += stimulus.is_on(tick) ? stimulus.amplitude : 0;
  return current;
}

Tick length_of(const std::vector<Window>& windows) {
  Tick ticks = 0;
  for (const Window& window : windows) ticks += window.ticks;
  return ticks;
}

// The share of a run's ticks that the windows give to each current.
std::map<double, double> shares_of(const Model& model) {
  std::map<double, double> shares;
  double all = 0;
  for (const Window& window : choose_windows(model, kFollow)) {
    shares[current_at(model, window.first)] += window.weight * static_cast<double>(window.ticks);
    all += window.weight * static_cast<double>(window.ticks);
  }
  for (auto& [current, share] : shares) share /= all;
  return shares;
}

TEST(Timeline, ASteadyModelSettlesAndIsThenFollowed) {
  const std::vector<Window> windows = choose_windows(with_stimuli({""}), kFollow);
  ASSERT_EQ(windows.size(), 2);
  EXPECT_EQ(windows[0].weight, 0);
  EXPECT_EQ(windows[1].ticks, kFollow);
}

TEST(Timeline, ALateBurstIsReachedWithoutTheTimeBeforeIt) {
  const Model model = with_stimuli({"start = 3600000\nstop = 3600100"});
  EXPECT_LT(length_of(choose_windows(model, kFollow)), 2 * kFollow);
  EXPECT_GT(shares_of(model)[1], 0);
}

TEST(Timeline, ARepeatedBurstWeighsAsItsShareOfThePeriod) {
  EXPECT_NEAR(shares_of(with_stimuli({"start = 5000\nstop = 5100\nevery = 10000"}))[1], 0.01, 0.001);
}

TEST(Timeline, StimuliThatOverlapAreTriedTogether) {
  const Model model = with_stimuli({"start = 9000\nstop = 20000", "start = 19000\nstop = 30000"});
  EXPECT_EQ(shares_of(model).size(), 4);
}

TEST(Timeline, AStimulusThatNoRunReachesIsLeftOut) {
  EXPECT_EQ(shares_of(with_stimuli({"start = 1000000000000000000"})).size(), 1);
}

TEST(Timeline, ASplicedModelGetsTheSameDriveInEveryWindow) {
  std::mt19937 random(5);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  for (int round = 0; round < 50; ++round) {
    std::vector<std::string> timings;
    for (int index = 0; index < 5; ++index) {
      const Tick start = random() % 50'000;
      const Tick length = 1 + random() % 2000;
      const Tick every = length + 300 + random() % 9000;
      timings.push_back(fmt::format("start = {}\nstop = {}\n{}", start, start + length,
                                    random() % 2 == 0 ? "" : fmt::format("every = {}", every)));
    }
    const Model model = with_stimuli(timings);
    const std::vector<Window> windows = choose_windows(model, kFollow);
    Model spliced = model;
    splice(spliced, windows);
    for (Tick at = 0; const Window& window : windows) {
      for (Tick tick = window.first; tick < window.first + window.ticks; ++tick)
        ASSERT_EQ(current_at(spliced, at++), current_at(model, tick))
            << "round " << round << ", tick " << tick;
    }
  }
}

}  // namespace
}  // namespace myelin::trial
