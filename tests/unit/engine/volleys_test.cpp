// Steps in which most sources fire, whose input comes from the sums of all less the silent ones'.
#include "engine/delivery/volleys.h"

#include <gtest/gtest.h>

#include <random>

#include "unit/engine/simulation.h"

namespace myelin::engine {
namespace {

constexpr std::array kSharesThatFire = {0.9, 0.7, 1.0, 1.0, 0.1, 0.65, 0.0, 0.0, 0.0, 0.0, 0.97, 0.55, 0.8};
constexpr Tick kVolleyTicks = kSharesThatFire.size() + 5;

std::string volley_sources() {
  std::mt19937 random(1);
  std::string ticks;
  for (int source = 0; source < 1500; ++source) {
    ticks += "[";
    for (std::size_t tick = 0; tick < kSharesThatFire.size(); ++tick)
      ticks += random() < kSharesThatFire[tick] * 0x1p32 ? fmt::format("{},", tick) : "";
    ticks += "],";
  }
  return module("a") + population("s", 1500, "SpikeSourceArray", fmt::format("spike_ticks = [{}]", ticks));
}

// Short and wide sums of both signs, both lags, strips that end within bands, and bundles with no volleys.
Model volley_model() {
  std::string text = volley_sources() + module("b") + integrator("t", 30'001) +
                     population("u", 6000, "IF_curr_exp", "v_thresh = 1e9");
  for (const auto& [from, to, rule, weight, delay] :
       {std::tuple("a", "b", "{fixed_outdegree = 500}", "{normal = [0.02, 0.002]}", "{uniform = [2, 4]}"),
        {"a.s[100:1300]", "b.t[5:29000]", "{fixed_total = 200000}", "0.03", "3"},
        {"a", "b", "{probability = 0.005}", "{uniform = [-0.02, -0.01]}", "2"},
        {"a", "b.t[9000:9700]", "{fixed_outdegree = 50}", "{normal = [0.011, 0.001]}", "4"},
        {"a", "b", "{fixed_outdegree = 20}", "{lognormal = [0.02, 0.01]}", "{uniform = [2, 3]}"},
        {"a", "b", "{fixed_indegree = 7}", "-0.01", "2"}})
    text += projection(from, to, rule, weight, delay);
  return seeded(text + probe("b.t[0:30001:7]") + probe("b.u[0:6000:7]"));
}

// With more threads than strips, every spike takes the usual way.
std::vector<TickOutput> usual_outputs(const Model& model) {
  Serial serial;
  Lockstep run(model, {.threads = 1000}, serial, serial);
  std::vector<TickOutput> ticks;
  for (Tick tick = 0; tick < kVolleyTicks; ++tick) {
    run.step();
    ticks.push_back(run.outputs()[1]);
  }
  return ticks;
}

TEST(Volleys, BringTheListedWeights) {
  const Model model = volley_model();
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  std::vector<int> spikes(model.modules[0].size());
  while (run.tick() < kVolleyTicks) {
    run.step();
    for (const NeuronId source : run.outputs()[0].fired) ++spikes[source];
  }
  std::vector<double> sums(model.modules[1].size());
  for (std::uint32_t index = 0; const Projection& each : model.projections) {
    for (const Synapse& synapse : synapses_of(model, index++)) {
      sums[extent(each.to).first + synapse.target] +=
          1.0 * spikes[extent(each.from).first + synapse.source] * synapse.weight;
    }
  }
  for (NeuronId cell = 0; cell < model.modules[1].populations[0].neurons.last; cell += 7)
    ASSERT_NEAR(run.outputs()[1].probes[cell / 7], sums[cell], 1e-4) << cell;
}

TEST(Volleys, GiveTheUsualBitsOnAnyThreadsAndAfterACheckpoint) {
  const Model model = volley_model();
  const std::vector<TickOutput> expected = usual_outputs(model);
  Serial serial;
  Threads threads;
  for (const unsigned count : {1, 2, 3, 7}) {
    Lockstep run(model, {.threads = count}, serial, threads);
    for (Tick tick = 0; tick < kVolleyTicks; ++tick) {
      if (count > 1 && tick % (count + 2) == 0) {
        const Bytes saved = run.engine(1)->save({});
        if (count == 3) run.engine(1) = Engine::build(model, run.wiring(), 1, {}, serial);
        run.engine(1)->load(saved);
      }
      run.step();
      ASSERT_TRUE(run.outputs()[1].probes == expected[tick].probes) << count << " threads, tick " << tick;
      ASSERT_EQ(run.outputs()[1].synaptic_events, expected[tick].synaptic_events);
    }
  }
}

TEST(Volleys, GiveTheUsualBitsInParts) {
  Model model = volley_model();
  const std::vector<TickOutput> expected = usual_outputs(model);
  model.parts = {
      {0, {0, 1200}}, {0, {1200, 1500}}, {1, {0, 9333}}, {1, {9333, 31'000}}, {1, {31'000, 36'001}}};
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  for (Tick tick = 0; tick < kVolleyTicks; ++tick) {
    run.step();
    std::uint64_t events = 0;
    std::vector<float> probes;
    for (const TickOutput& output : run.outputs()) {
      std::ranges::copy(output.probes, std::back_inserter(probes));
      events += output.synaptic_events;
    }
    ASSERT_TRUE(probes == expected[tick].probes) << "tick " << tick;
    ASSERT_EQ(events, expected[tick].synaptic_events);
  }
}

TEST(Volleys, KeepTotalsFromTheSecondOnAndNoMoreThanSixteenForACell) {
  constexpr std::size_t kCells = 16'000;
  std::string text = volley_sources() + module("b") + integrator("t", kCells);
  for (int each = 0; each < 40; ++each)
    text += projection("a", "b", "{fixed_outdegree = 70}", "{normal = [0.02, 0.002]}", 2);
  const Model model = seeded(text);
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  const std::size_t at_first = allocated_bytes();
  while (run.outputs()[1].synaptic_events == 0) run.step();
  const std::size_t after_one = allocated_bytes();
  EXPECT_LT(after_one - at_first, 8 * kCells * sizeof(std::uint32_t));
  while (run.tick() < kVolleyTicks) run.step();
  EXPECT_EQ((allocated_bytes() - after_one) / (kCells * sizeof(std::uint32_t)), 16U);
}

TEST(Volleys, AreNoStepsInWhichASourceFiresTwice) {
  const Bundle bundle{.sources = {10, 15}};
  EXPECT_TRUE(Volleys::is_one(bundle, std::vector<NeuronId>{10, 11, 13, 14}));
  EXPECT_FALSE(Volleys::is_one(bundle, std::vector<NeuronId>{10, 11, 11, 13, 14}));
  EXPECT_FALSE(Volleys::is_one(bundle, std::vector<NeuronId>{10, 11, 13}));
}

}  // namespace
}  // namespace myelin::engine
