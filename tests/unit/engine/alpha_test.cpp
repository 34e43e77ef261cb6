// Alpha synapses, and probes of conductances, against their closed forms and the reference.
#include <gtest/gtest.h>

#include <cmath>

#include "unit/engine/random_model.h"
#include "unit/engine/reference.h"
#include "unit/engine/simulation.h"

namespace myelin {
namespace {

double alpha(double time, double tau) { return time <= 0 ? 0 : time / tau * std::exp(1 - time / tau); }

// A spike that is taken in during tick 3.
std::string kicked(std::string_view cell, const std::string& params, double weight) {
  return module("in") + firing_at("spike", "1") + module("m") + population("cell", 1, cell, params) +
         projection("in", "m", "'one_to_one'", weight, 2);
}

TEST(AlphaCurrent, MovesThePotentialExactlyWhateverTheTimeConstants) {
  for (const auto& [tau_syn, tau_m] :
       {std::pair(0.05, 20.0), {0.5, 20}, {5, 5}, {5, 5.0001}, {30, 0.3}, {1e5, 9}}) {
    SCOPED_TRACE(fmt::format("{} and {}", tau_syn, tau_m));
    const std::string params =
        fmt::format("tau_syn_I = {}, tau_m = {}, cm = 0.5, v_rest = 0, v_thresh = inf", tau_syn, tau_m);
    const Trace trace = simulate(kicked("IF_curr_alpha", params, -2) + probe("m"), 20);
    constexpr int kSteps = 20'000;
    for (Tick tick = 0; tick < 20; ++tick) {
      const double elapsed = std::max<double>(tick - 3, 0);
      double expected = 0;
      for (int step = 0; step < kSteps; ++step) {
        const double time = (step + 0.5) * elapsed / kSteps;
        expected -= 2 / 0.5 * alpha(time, tau_syn) * std::exp((time - elapsed) / tau_m) * elapsed / kSteps;
      }
      EXPECT_NEAR(trace.probed(tick), expected, 3e-5 * std::abs(expected));
    }
  }
}

TEST(ConductanceProbes, FollowEachSynapsesCourse) {
  for (const std::string cell : {"IF_cond_alpha", "IF_cond_exp", "EIF_cond_exp_isfa_ista"}) {
    for (const double weight : {0.01, -0.02, 30.0}) {  // the last takes substeps
      SCOPED_TRACE(fmt::format("{}, {}", cell, weight));
      const Trace trace = simulate(kicked(cell, "tau_syn_E = 2, tau_syn_I = 4", weight) +
                                       probe("m", "gsyn_exc") + probe("m", "gsyn_inh"),
                                   20);
      const double tau = weight > 0 ? 2 : 4;
      for (Tick tick = 0; tick < 20; ++tick) {
        const double decayed = tick < 3 ? 0 : std::exp((3 - tick) / tau);
        const double expected = std::abs(weight) * (cell == "IF_cond_alpha" ? alpha(tick - 3, tau) : decayed);
        EXPECT_NEAR(trace.probed(tick, weight > 0 ? 0 : 1), expected, 2e-5 * expected);
        EXPECT_EQ(trace.probed(tick, weight > 0 ? 1 : 0), 0);
      }
    }
  }
}

// Only such probes, on a few cells at both ends of each population that has conductances.
Model with_conductance_probes(Model model) {
  model.probes.clear();
  for (ModuleId module = 0; module < model.modules.size(); ++module) {
    for (const Population& population : model.modules[module].populations) {
      if (population.cell != Cell::kIfCondExp && population.cell != Cell::kEifCondExp) continue;
      const auto [first, last] = population.neurons;
      model.probes.push_back({{module, {{first, first + 3}}}, "gsyn_exc"});
      model.probes.push_back({{module, {{last - 4, last}}}, "gsyn_inh"});
    }
  }
  return model;
}

TEST(ConductanceProbes, MatchTheReferenceAcrossCheckpointsAndChangeNoSpike) {
  for (const NeuronId largest : {300, 30'000}) {
    const Model plain = random_model(largest, largest, 0, true);
    const Model model = with_conductance_probes(plain);
    Serial serial;
    Threads threads;
    Lockstep unprobed(plain, {}, serial, serial);
    Lockstep probed(model, {0, 3}, serial, threads);
    engine::Reference reference(model, 0);
    double total = 0;
    for (Tick tick = 0; tick < 40; ++tick) {
      probed.engine(tick % 3)->load(probed.engine(tick % 3)->save({}));
      unprobed.step();
      probed.step();
      for (ModuleId module = 0; const TickOutput& expected : reference.step()) {
        ASSERT_EQ(probed.outputs()[module].fired, unprobed.outputs()[module].fired);
        const std::vector<float>& values = probed.outputs()[module++].probes;
        ASSERT_EQ(values.size(), expected.probes.size());
        for (std::size_t index = 0; index < values.size(); total += values[index++])
          ASSERT_NEAR(values[index], expected.probes[index], 1e-6 * values[index]) << "tick " << tick;
      }
    }
    EXPECT_GT(total, 0.1);
  }
}

}  // namespace
}  // namespace myelin
