#include <gmock/gmock.h>

#include <regex>

#include "base/codec.h"
#include "model/wiring.h"
#include "unit/model/example.h"

namespace myelin {
namespace {

using Kind = Distribution::Kind;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

std::map<std::string, double> defaults_of(const std::string& cell) {
  const Model model = parse_model("module = [{ name = 'm', population = [{ name = 'p', size = 1, cell = '" +
                                  cell + "' }] }]");
  std::map<std::string, double> values;
  for (const auto& [name, value] : model.modules[0].populations[0].params) values[name] = value.a;
  return values;
}

TEST(Load, NumbersPopulationsInDeclaredOrder) {
  const Model model = parse_model(kExample);
  EXPECT_EQ(model.seed, 7);
  const ModuleSpec& eye = model.modules[0];
  EXPECT_EQ(eye.size(), 77);
  EXPECT_THAT(eye.populations[1].neurons, FieldsAre(4, 68));
  EXPECT_EQ(eye.populations[1].cell, Cell::kIfCurrDelta);
  EXPECT_TRUE(eye.populations[0].record);
  EXPECT_FALSE(eye.populations[1].record);
  EXPECT_THAT(model.modules[1].nodes, ElementsAre("left", "right"));
}

TEST(Load, ReadsParametersAndInitialValues) {
  const Population exc = parse_model(kExample).modules[1].populations[0];
  EXPECT_THAT(exc.params.at("cm"), FieldsAre(Kind::kConstant, 0.25, 0));
  EXPECT_THAT(exc.params.at("i_offset"), FieldsAre(Kind::kUniform, 0, 0.1));
  EXPECT_THAT(exc.initial.at("v"), FieldsAre(Kind::kNormal, -60, 2));
}

TEST(Load, ReadsAValueForEachNeuron) {
  const Model model = parse_model(example_with("rate = 20.0", "rate = { values = [5, 1, 9.5, 5] }"));
  const Population& noise = model.modules[0].populations[0];
  EXPECT_THAT(noise.listed.at("rate"), ElementsAre(5, 1, 9.5, 5));
  EXPECT_THAT(noise.params.at("rate"), FieldsAre(Kind::kUniform, 1, 9.5));
}

TEST(Load, ComparesListedResetsAndThresholdsNeuronByNeuron) {
  const auto model_of = [](const std::string& cell, const std::string& params) {
    return "[[module]]\nname = 'm'\n[[module.population]]\nname = 'p'\nsize = 3\ncell = '" + cell +
           "'\nparams = {v_thresh = {values = [-50, -30, -60]}, " + params + "}";
  };
  const std::string adaptive = "EIF_cond_exp_isfa_ista";
  EXPECT_NO_THROW(
      check_decoded(parse_model(model_of("IF_curr_exp", "v_reset = {values = [-65, -45, -61]}"))));
  EXPECT_NO_THROW(check_decoded(parse_model(model_of(adaptive, "v_spike = {values = [-40, -30, -55]}"))));
  EXPECT_EQ(refusal_of(model_of("IF_curr_exp", "v_reset = {values = [-65, -45, -60]}")),
            "model.toml:7: v_reset (-60) must be below v_thresh (-60)");
  EXPECT_EQ(refusal_of(model_of(adaptive, "v_spike = {values = [-40, -31, -55]}")),
            "model.toml:7: v_thresh (-30) must not be above v_spike (-31)");
}

TEST(Load, FillsInTheDefaultsOfPyNN) {
  using Values = std::map<std::string, double>;
  Values values = {{"cm", 1},         {"tau_m", 20},       {"v_rest", -65}, {"v_reset", -65},
                   {"v_thresh", -50}, {"tau_refrac", 0.1}, {"i_offset", 0}};
  EXPECT_EQ(defaults_of("IF_curr_delta"), values);
  values.insert({{"tau_syn_E", 5}, {"tau_syn_I", 5}});
  EXPECT_EQ(defaults_of("IF_curr_exp"), values);
  values.insert({{"e_rev_E", 0}, {"e_rev_I", -70}});
  EXPECT_EQ(defaults_of("IF_cond_exp"), values);
  Values adaptive = {{"cm", 0.281},       {"tau_m", 9.3667}, {"v_rest", -70.6}, {"v_reset", -70.6},
                     {"v_thresh", -50.4}, {"v_spike", -40},  {"delta_T", 2},    {"a", 4},
                     {"b", 0.0805},       {"tau_w", 144},    {"e_rev_I", -80}};
  adaptive.merge(values);
  EXPECT_EQ(defaults_of("EIF_cond_exp_isfa_ista"), adaptive);
  EXPECT_EQ(defaults_of("Izhikevich"),
            (Values{{"a", 0.02}, {"b", 0.2}, {"c", -65}, {"d", 2}, {"i_offset", 0}}));
  EXPECT_EQ(defaults_of("SpikeSourcePoisson"), (Values{{"rate", 1}, {"start", 0}, {"duration", 0x1p61}}));
}

TEST(Load, SortsSpikeTicksAndKeepsAll64Bits) {
  EXPECT_THAT(parse_model(kExample).modules[0].populations[2].spike_ticks,
              ElementsAre(ElementsAre(3, 9), IsEmpty(), ElementsAre(5'000'000'000)));
}

TEST(Load, ResolvesSlicesWithinTheModule) {
  const Model model = parse_model(kExample);
  EXPECT_THAT(model.projections[0].from, FieldsAre(0, ElementsAre(FieldsAre(6, 14)), false));
  EXPECT_THAT(model.actuators[0].from, FieldsAre(1, ElementsAre(FieldsAre(10, 100)), false));
  EXPECT_THAT(model.probes[0].of, FieldsAre(0, ElementsAre(FieldsAre(71, 73)), false));
}

TEST(Load, LeavesSourcesOutOfTargetsOnly) {
  const Model model = parse_model(example_with("eye.input[2:10]", "eye"));
  EXPECT_EQ(model.projections[0].from.size(), 77);
  EXPECT_THAT(model.projections[1].to.ranges, ElementsAre(FieldsAre(4, 68), FieldsAre(71, 77)));
}

TEST(Load, ReadsEveryDrawnRule) {
  const auto with_rule = [](std::string_view rule) {
    return parse_model(example_with("to = \"v1\"\nconnect = { fixed_outdegree = 50 }",
                                    "to = 'v1.exc[0:8]'\nconnect = " + std::string(rule)))
        .projections[0];
  };
  const std::vector<std::tuple<std::string_view, Rule, double>> cases = {
      {"'one_to_one'", Rule::kOneToOne, 8},
      {"'all_to_all'", Rule::kAllToAll, 64},
      {"{ fixed_outdegree = 3 }", Rule::kFixedOutdegree, 24},
      {"{ fixed_indegree = 0 }", Rule::kFixedIndegree, 0},
      {"{ fixed_total = 1e3 }", Rule::kFixedTotal, 1000},
      {"{ probability = 0.25 }", Rule::kProbability, 16}};
  for (const auto& [text, rule, synapses] : cases) {
    const Projection projection = with_rule(text);
    EXPECT_EQ(projection.rule, rule) << text;
    EXPECT_EQ(projection.synapses(), synapses) << text;
    EXPECT_THAT(projection.weight, FieldsAre(Kind::kLognormal, -0.02, 0.002));
    EXPECT_EQ(projection.min_delay, 2);
    EXPECT_EQ(projection.max_delay, 5);
  }
}

TEST(Load, TakesAListsDelaysFromItsRows) {
  const Projection listed = parse_model(kExample).projections[1];
  EXPECT_THAT(rows_of(listed.list), ElementsAre(Row(0, 1, -2, 3), Row(99, 69, 1.5, 7)));
  EXPECT_EQ(listed.min_delay, 3);
  EXPECT_EQ(listed.max_delay, 7);
}

TEST(Load, AnEmptyListHoldsNobodyUp) {
  const Model model = parse_model(example_with("[[99, 69, 1.5, 7], [0, 1, -2, 3.0]]", "[]"));
  EXPECT_EQ(Wiring(model).links[1].lookahead, kMaxDelay);
}

TEST(Load, ReadsStimuliSensorsAndActuators) {
  using testing::_;
  const Model model = parse_model(kExample);
  EXPECT_THAT(model.stimuli,
              ElementsAre(FieldsAre(_, Stimulus::Kind::kPoisson, 4660, 0.02, 0, INT64_MAX, 0, _, 0, 1),
                          FieldsAre(_, Stimulus::Kind::kCurrent, 0, 1.5, 1000, 1100, 5000, _, 0, 1)));
  EXPECT_THAT(model.sensors, ElementsAre(FieldsAre("range", _, 32, 0.5, 5, 20, Sensor::Kind::kCurrent)));
  EXPECT_THAT(model.actuators, ElementsAre(FieldsAre("wheels", _, 2, 30, "")));
}

TEST(Load, AcceptsValuesAtTheEdges) {
  const std::vector<std::pair<std::string_view, std::string_view>> changes = {
      {"cm = 0.25", "tau_refrac = 0, tau_syn_E = 20"},
      {"cm = 0.25", "tau_m = { normal = [20, 30] }"},
      {"{ uniform = [2, 5] }", "2.0"},
      {"[2, 5]", "[1, 255]"},
      {"every = 5000", "every = 100"},
      {"rate = 20.0", "rate = 1000"},
      {"delay = 20", "delay = 6"},
      {"seed = 7", "seed = 9223372036854775807"},
      {"[2:10]", "[ 0 : 64 ]"},
      {"\"IF_curr_exp\"\nparams = {", "'EIF_cond_exp_isfa_ista'\nparams = { v_reset = -46, delta_T = 0,"}};
  for (const auto& [old_text, new_text] : changes)
    EXPECT_EQ(refusal_of(example_with(old_text, new_text)), "accepted");
}

TEST(Load, ReadsTheSameFromWindows) {
  const std::string windows =
      "\xEF\xBB\xBF" + std::regex_replace(std::string(kExample), std::regex("\n"), "\r\n");
  EXPECT_EQ(encode(parse_model(windows)), encode(parse_model(kExample)));
}

TEST(Wiring, ReachIsOneMoreOnlyIfEveryTargetRespondsInTheNextTick) {
  const Wiring wiring(parse_model(kExample));
  EXPECT_THAT(wiring.links, ElementsAre(FieldsAre(0, 1, 2, 3, ElementsAre(FieldsAre(6, 14)), 3, 1),
                                        FieldsAre(1, 0, 3, 3, ElementsAre(FieldsAre(0, 100)), 3, 1)));
}

}  // namespace
}  // namespace myelin
