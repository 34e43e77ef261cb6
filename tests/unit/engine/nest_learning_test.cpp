// Against what NEST's synapses send, as benchmarks/peers/nest_learning.py has recorded it.
#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "unit/engine/simulation.h"

namespace myelin {
namespace {

using Json = nlohmann::json;

// The target keeps nothing from step to step, so its potential is what it has just been sent.
std::string model_of(const Json& its, const Json& trains, std::uint32_t steps) {
  const auto train = [&](const char* name, Tick later) {
    std::vector<double> ticks = trains.at(name);
    for (double& tick : ticks) tick = (tick + later) / steps;
    return firing_at(name, fmt::format("{}", fmt::join(ticks, ", ")));
  };
  return fmt::format("step = {}\n", in_ms(1, steps)) + module("a") + train("pre", 1) + train("post", 0) +
         train("dopamine", 1) +
         population("t", 1, "IF_curr_delta",
                    "tau_m = 1e-3, v_rest = 0, v_reset = 0, v_thresh = 1000, tau_refrac = 0") +
         probe("a.t") + fmt::format("every = {}\n", in_ms(1, steps)) +
         projection("a.post", "a.t", "'one_to_one'", 1e4, in_ms(1, steps)) +
         projection("a.pre", "a.t", "'one_to_one'", its.at("weight").get<double>(),
                    in_ms(its.at("delay"), steps)) +
         fmt::format("plasticity = {{{}}}\n", its.at("plasticity").get<std::string>());
}

void expect_nests_weights(const char* fixture, std::uint32_t steps) {
  const Json nest = Json::parse(std::ifstream(fixture));
  constexpr NeuronId kTarget = 3;
  double worst = 0;
  std::size_t compared = 0;
  for (const Json& its : nest.at("cases")) {
    for (const auto& [name, trains] : nest.at("trains").items()) {
      SCOPED_TRACE(fmt::format("{} on {}", its.at("plasticity").dump(), name));
      const std::vector<Tick> pre = trains.at("pre");
      const std::vector<double> sent = its.at("sent").at(name);
      ASSERT_EQ(sent.size(), pre.size());
      const Tick later = its.at("delay").get<Tick>() + 1;
      const Trace trace = simulate(model_of(its, trains, steps), (pre.back() + later) / steps + 1);
      std::size_t fired = 0;
      for (const TickOutput& tick : trace.ticks)
        fired +=
            std::ranges::count(tick.fired, kTarget, [&](NeuronId spike) { return neuron_of(spike, steps); });
      ASSERT_EQ(fired, trains.at("post").size());
      double error = 0;
      for (std::size_t spike = 0; spike < pre.size(); ++spike) {
        const auto [tick, step] = std::div(pre[spike] + later, Tick{steps});
        // A spike's reset hides it.
        if (std::ranges::count(trace.ticks[tick].fired, spike_of(kTarget, step, steps)) > 0) continue;
        error = std::max(error, std::abs(trace.probed(tick, step) - sent[spike]) / 100);
        ++compared;
      }
      EXPECT_LT(error, 1e-3) << "of w_max";
      worst = std::max(worst, error);
    }
  }
  EXPECT_GT(compared, 2500U);
  testing::Test::RecordProperty("worst_share_of_w_max", fmt::format("{:.1e}", worst));
}

TEST(NestsSynapses, SendTheSameWeights) { expect_nests_weights(MYELIN_FIXTURES "/nest_learning.json", 1); }

TEST(NestsSynapses, SendTheSameWeightsAtATenthOfATick) {
  expect_nests_weights(MYELIN_FIXTURES "/nest_learning_steps.json", 10);
}

}  // namespace
}  // namespace myelin
