// Rules that a model defines. They also go through every test of EachRule.
#include "unit/engine/learning_rig.h"

namespace myelin::learning_rig {
namespace {

const std::map<std::string, std::string> kOwnRules = {
    {"Triplet", "rule = 'triplet'"},
    {"Mixed", "rule = 'mixed'"},
    {"ThreeFactor",
     "rule = 'three-factor', modulator = {from = 'a.third', delay = 3, channels = 2, tau = 50}"},
    {"ThreeFactorLevel", "rule = 'three-factor', modulator = {sensor = 'reward'}"},
};

INSTANTIATE_TEST_SUITE_P(OwnRules, EachRule, testing::ValuesIn(kOwnRules),
                         [](const auto& each) { return each.param.first; });

std::string own_rule(std::string_view keys) {
  return fmt::format("plasticity = 'r'\n[[synapse]]\nname = 'r'\n{}\n", keys);
}

// One source that fires in these ticks, onto integrators.
std::string own_fan(std::string_view ticks, std::size_t targets, double weight, std::string_view keys) {
  return module("m") + firing_at("in", ticks) + integrator("out", targets) + probe("m.out") +
         projection("m.in", "m.out", "'all_to_all'", weight, 1) + own_rule(keys);
}

std::vector<float> weights_after(const Model& model, Tick ticks) {
  Recording recording(model);
  while (recording.run.tick() < ticks) recording.step();
  return weights_of(recording, model);
}

TEST(OwnRules, AreAsExactAsTheReferenceAndTheFloatsThatAreRead) {
  for (const auto& [name, rule] : kOwnRules) {
    const Model model = small_network(rule);
    Recording recording(model);
    while (recording.run.tick() < 2600) recording.step();
    EXPECT_LT(recording.worst_error(), 3e-6) << name;
  }
}

TEST(OwnRules, SendWeightsOfAnySizeAndSign) {
  for (const double weight : {1e-20, -3e-7, 0.7, 5e4}) {
    const Trace trace = simulate(own_fan("0, 2, 4", 1, weight, "on_pre = 'post += w; w *= -100'"), 7);
    EXPECT_NEAR(trace.probed(1) / weight, 1, 2e-6);
    EXPECT_NEAR(trace.probed(3) / weight, -99, 2e-4);
    if (weight < 1) {
      EXPECT_NEAR(trace.probed(5) / weight, 9901, 2e-2);
    }
  }
}

TEST(OwnRules, SumAVolleyPastThirtyTwoBits) {
  const Trace trace =
      simulate(module("m") + population("in", 3000, "SpikeSourcePoisson", "rate = 1000") +
                   integrator("out", 2) + probe("m.out") +
                   projection("m.in", "m.out", "'all_to_all'", 0.5, 1) + own_rule("on_pre = 'post -= 3*w'"),
               2);
  EXPECT_EQ(trace.probed(1, 1), -4500);
}

TEST(OwnRules, FollowATargetForEverWithoutAnInput) {
  const Model model = seeded(
      module("m") + firing_at("in", "") + population("out", 1, "IF_curr_exp", "i_offset = 2") +
      projection("m.in", "m.out", "'all_to_all'", 1, "{uniform = [1, 9]}") + own_rule("on_post = 'w += 1'"));
  Recording recording(model);
  std::size_t spikes = 0;
  while (recording.run.tick() < 5000) {
    recording.step();
    spikes += recording.run.outputs().back().fired.size();
  }
  EXPECT_GT(spikes, 300U);
  EXPECT_EQ(weights_of(recording, model).front(), 1 + spikes);
}

TEST(OwnRules, DrawForEachSynapseAndEachSpike) {
  constexpr std::size_t kTargets = 4000;
  const Trace trace = simulate(own_fan("0, 1, 2, 3", kTargets, 1, "on_pre = 'post += w*(rand() < 0.5)'"), 6);
  std::array<double, 5> counts{};
  for (std::size_t target = 0; target < kTargets; ++target) ++counts.at(std::lround(trace.probed(5, target)));
  for (std::size_t released = 0; const double ways : {1, 4, 6, 4, 1})
    EXPECT_NEAR(counts[released++], ways / 16 * kTargets, 4 * std::sqrt(ways / 16 * kTargets));
}

TEST(OwnRules, DrawInitialValuesWithTheirMeansAndDeviations) {
  for (const char* drawn :
       {"{uniform = [1.134, 2.866]}", "{normal = [2, 0.5]}", "{lognormal = [2, 0.5]}", "'2 + randn()/2'"}) {
    const std::vector<float> values = weights_after(
        seeded(own_fan("0", 10'000, 1,
                       fmt::format("equations = 'x : 1'\non_pre = 'w = x'\ninitial.x = {}", drawn))),
        3);
    double sum = 0;
    double squares = 0;
    for (const double value : values) {
      sum += value;
      squares += (value - 2) * (value - 2);
    }
    EXPECT_NEAR(sum / 1e4, 2, 0.02) << drawn;
    EXPECT_NEAR(std::sqrt(squares / 1e4), 0.5, 0.02) << drawn;
  }
}

TEST(OwnRules, DrawTheSameHoweverTheyAreComputed) {
  const std::string text =
      module("a") + cells(6) + module("b") + cells(12) + drive("a") + drive("b") +
      projection("a", "b", "{fixed_outdegree = 30}", 0.3, "{uniform = [1, 2]}") +
      own_rule(
          "equations = 'p : 1'\non_pre = 'post += w*(rand() < p)'\non_post = 'w += 0.01*randn()'\n"
          "initial.p = {uniform = [0.2, 0.9]}");
  Model model = seeded(text);
  expect_the_same_bits(model, 0, 700, 20);
  expect_to_be_relearnt(model);
}

TEST(OwnRules, DrawAnewFromAReseeding) {
  const Model model = seeded(own_fan("0, 10", 50, 1, "on_pre = 'w = rand()'"));
  Model forked = model;
  forked.reseedings.push_back({5, 99});
  EXPECT_EQ(weights_after(forked, 5), weights_after(model, 5));
  EXPECT_NE(weights_after(forked, 20), weights_after(model, 20));
  forked.reseedings.push_back({8, model.seed});
  EXPECT_EQ(weights_after(forked, 20), weights_after(model, 20));
}

TEST(OwnRules, DivideExactly) {
  for (const auto& [on_pre, right] : {std::pair{"w = (49*w) % 49", 0},
                                      {"w = (49*w) // 49", 1},
                                      {"w = 3*w / 10 <= 0.3", 1},
                                      {"w = 35*w / 100 > 0.35", 0}}) {
    const Model model = seeded(own_fan("0", 1, 1, fmt::format("on_pre = '{}'", on_pre)));
    EXPECT_EQ(weights_after(model, 3).front(), right) << on_pre;
  }
}

TEST(OwnRules, AreScaledWithoutABound) {
  const Model model =
      seeded(module("m") + "interventions = {deadline = 0, delay = 0}\n" + firing_at("in", "0") +
             integrator("out", 1) + projection("m.in", "m.out", "'all_to_all'", 1, 1) +
             own_rule("on_pre = 'w = 1e12'"));
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  while (run.tick() < 4) run.step();
  run.samples(0).back() = pack_intervention({.kind = Intervention::Kind::kProjection,
                                             .group = model.projections[0].to,
                                             .change = ProjectionChange{.scale = 0.5}},
                                            0);
  run.step();
  float weight = 0;
  run.engine(0)->for_each_synapse(0, {0, 1},
                                  [&](std::span<const Synapse> some) { weight = some.front().weight; });
  EXPECT_EQ(weight, 5e11F);
}

TEST(OwnRules, FollowARhythmForAYear) {
  for (const double since : {0.0, 3.6e6, 8.64e7, 3.2e10, -3.6e6}) {
    const double angle = 2 * std::numbers::pi * 3 / 25;
    for (const auto& [function, right] :
         {std::pair{"sin", std::sin(angle)}, {"cos", std::cos(angle)}, {"tan", std::tan(angle)}}) {
      const std::string keys = fmt::format("on_pre = 'w = {}(2*pi*40*(t + {})/1000)'", function, since);
      EXPECT_NEAR(weights_after(seeded(own_fan("2", 1, 1, keys)), 5).front(), right, 1e-5) << keys;
    }
  }
}

TEST(OwnRules, FailTheRunOnceAValueIsNotFinite) {
  for (const auto& [keys, what] :
       {std::pair{"on_pre = 'post += 1; w = log(w - 2)'",
                  "the variable w had become NaN or infinite by tick 6"},
        {"on_pre = 'post += 1/(w - 1)'", "what is sent had become NaN or infinite by tick 5"},
        {"equations = 'x : 1'\non_pre = 'x += 1/x'", "the variable x had become NaN or infinite by tick 5"},
        {"equations = 'x : 1'\ninitial.x = 'sqrt(-w)'",
         "the variable x had become NaN or infinite by tick 0"}}) {
    try {
      simulate(own_fan("4", 3, 1, keys), 20);
      ADD_FAILURE() << keys;
    } catch (const RunError& error) {
      EXPECT_TRUE(std::string_view(error.what()).starts_with(what)) << error.what();
      EXPECT_NE(std::string_view(error.what()).find("projection 0 with the rule \"r\""),
                std::string_view::npos);
    }
  }
}

TEST(OwnRules, RefuseOrSurviveADamagedCheckpoint) {
  const Model model = summing_network(kOwnRules.at("Triplet"));
  Recording recording(model, {.fails_unless_finite = false});
  while (recording.run.tick() < 600) recording.step();
  Engine& engine = *recording.run.engine(1);
  const Bytes saved = engine.save({});
  std::size_t refused = 0;
  for (std::size_t at = 0; at < saved.size(); ++at) {
    Bytes damaged = saved;
    damaged[at] ^= 1U << (at % 8);
    try {
      engine.load(damaged);
      engine.for_each_synapse(0, {0, 5}, [](std::span<const Synapse> some) { EXPECT_EQ(some.size(), 40U); });
    } catch (const DecodeError&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 100U);
  engine.load(saved);
  EXPECT_TRUE(engine.save({}) == saved);
}

}  // namespace
}  // namespace myelin::learning_rig
