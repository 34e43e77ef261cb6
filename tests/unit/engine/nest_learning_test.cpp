// Against what NEST's synapses send, as benchmarks/peers/nest_learning.py has recorded it.
#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "unit/engine/simulation.h"

namespace myelin {
namespace {

using Json = nlohmann::json;

// The target keeps nothing from tick to tick, so its potential is what it has just been sent.
std::string model_of(const Json& its, const Json& trains) {
  const auto train = [&](const char* name, Tick later) {
    std::vector<Tick> ticks = trains.at(name);
    for (Tick& tick : ticks) tick += later;
    return firing_at(name, fmt::format("{}", fmt::join(ticks, ", ")));
  };
  return module("a") + train("pre", 1) + train("post", 0) + train("dopamine", 1) + module("b") +
         population("t", 1, "IF_curr_delta",
                    "tau_m = 1e-3, v_rest = 0, v_reset = 0, v_thresh = 1000, tau_refrac = 0") +
         probe("b.t") + projection("a.post", "b.t", "'one_to_one'", 1e4, 1) +
         projection("a.pre", "b.t", "'one_to_one'", its.at("weight").get<double>(),
                    its.at("delay").get<int>()) +
         fmt::format("plasticity = {{{}}}\n", its.at("plasticity").get<std::string>());
}

TEST(NestsSynapses, SendTheSameWeights) {
  const Json nest = Json::parse(std::ifstream(MYELIN_FIXTURES "/nest_learning.json"));
  double worst = 0;
  std::size_t compared = 0;
  for (const Json& its : nest.at("cases")) {
    for (const auto& [name, trains] : nest.at("trains").items()) {
      SCOPED_TRACE(fmt::format("{} on {}", its.at("plasticity").dump(), name));
      const std::vector<Tick> pre = trains.at("pre");
      const std::vector<double> sent = its.at("sent").at(name);
      ASSERT_EQ(sent.size(), pre.size());
      const Tick later = its.at("delay").get<Tick>() + 1;
      const Trace trace = simulate(model_of(its, trains), pre.back() + later + 1);
      ASSERT_EQ(trace.spikes_of(0).size(), trains.at("post").size());
      double error = 0;
      for (std::size_t spike = 0; spike < pre.size(); ++spike) {
        // A spike's reset hides it.
        if (!trace.ticks[pre[spike] + later].fired.empty()) continue;
        error = std::max(error, std::abs(trace.probed(pre[spike] + later) - sent[spike]) / 100);
        ++compared;
      }
      EXPECT_LT(error, 1e-3) << "of w_max";
      worst = std::max(worst, error);
    }
  }
  EXPECT_GT(compared, 2500U);
  RecordProperty("worst_share_of_w_max", fmt::format("{:.1e}", worst));
}

}  // namespace
}  // namespace myelin
