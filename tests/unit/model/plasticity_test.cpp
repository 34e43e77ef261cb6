#include <gmock/gmock.h>

#include <cmath>

#include "base/codec.h"
#include "model/wiring.h"
#include "unit/model/example.h"
#include "unit/model/learning_example.h"

namespace myelin {
namespace {

using testing::HasSubstr;

std::string learning_with(std::string_view old_text, std::string_view new_text) {
  std::string text(kLearningExample);
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

Plasticity rule_of(const Model& model, std::size_t projection) {
  return model.projections.at(projection).plasticity.value_or(Plasticity{});
}

TEST(Plasticity, KeysAndDefaults) {
  const Model model = decode<Model>(encode(parse_model(kLearningExample)));
  check_decoded(model);
  EXPECT_EQ(encode(rule_of(model, 0)), encode(Plasticity{.delay_is = Plasticity::DelayIs::kDendritic,
                                                         .w_max = 0.04,
                                                         .a_plus = 0.01,
                                                         .a_minus = 0.01,
                                                         .tau_plus = 20,
                                                         .tau_minus = 20,
                                                         .mu_minus = 1}));
  EXPECT_EQ(encode(rule_of(model, 1)), encode(Plasticity{.rule = Plasticity::Rule::kDopamine,
                                                         .w_min = -0.1,
                                                         .w_max = -1,
                                                         .a_plus = 1,
                                                         .a_minus = 1.5,
                                                         .tau_plus = 20,
                                                         .tau_minus = 20,
                                                         .tau_c = 1000,
                                                         .tau_n = 200,
                                                         .modulator = Modulator{.sensor = 0}}));
  EXPECT_EQ(encode(rule_of(model, 2).modulator), encode(Modulator{{1, {{0, 4}}}, 6, 4}));
  EXPECT_EQ(encode(rule_of(model, 4).modulator), encode(Modulator{{0, {{12, 14}}}, 3, 1}));
}

TEST(Plasticity, TsodyksTakesItsTargetsTimeConstant) {
  EXPECT_EQ(rule_of(parse_model(kLearningExample), 3).tau_psc, 7);
  EXPECT_EQ(rule_of(parse_model(learning_with("-0.25", "0.25")), 3).tau_psc, 2);
  EXPECT_EQ(rule_of(parse_model(learning_with("U = 0.2", "tau_psc = 0")), 3).tau_psc, 0);
  const std::string onto_delta = learning_with("to = \"brain.out\"\nconnect = \"one_to_one\"",
                                               "to = \"olive\"\nconnect = \"all_to_all\"");
  EXPECT_EQ(rule_of(parse_model(onto_delta), 3).tau_psc, 0);
}

TEST(Plasticity, ASensorThatModulatesIsALevelOverTheProjectionsTargets) {
  const Sensor sensor = parse_model(kLearningExample).sensors.at(0);
  EXPECT_EQ(sensor.kind, Sensor::Kind::kLevel);
  EXPECT_EQ(encode(sensor.to), encode(Group{0, {{14, 18}}}));
  const std::string wider = learning_with("channels = 2", "channels = 2\nto = \"brain\"\nkind = \"level\"");
  EXPECT_EQ(encode(parse_model(wider).sensors.at(0).to), encode(Group{0, {{12, 20}}}));
}

TEST(Plasticity, AModulatorIsALinkIntoEveryPartWithTargets) {
  Model model = parse_model(kLearningExample);
  model.parts = {{0, {0, 12}}, {0, {12, 16}}, {0, {16, 20}}, {1, {0, 4}}};
  std::vector<std::tuple<ModuleId, ModuleId, Tick, Tick, NeuronId>> links;
  for (const Link& link : Wiring(model).links) {
    if (link.source == 3 || link.target == 3)
      links.emplace_back(link.source, link.target, link.lookahead, link.reach, Group{0, link.senders}.size());
  }
  EXPECT_EQ(links, (decltype(links){{1, 3, 3, 3, 2}, {3, 1, 6, 6, 4}, {3, 2, 6, 6, 4}}));
}

TEST(Plasticity, AStaticProjectionIsEncodedWithoutIt) {
  const Bytes bytes = encode(parse_model(kExample).projections.at(0));
  EXPECT_EQ(codec::elements(codec::parse(bytes).get()).size(), 13);
}

TEST(Plasticity, SlipsAreRefusedByTheirCause) {
  const std::vector<std::array<std::string_view, 3>> slips = {
      {R"(, delay_is = "dendritic")", "", ":31: plasticity needs delay_is"},
      {R"("dendritic")", R"("dendrite")", R"(did you mean "dendritic"?)"},
      {R"(rule = "stdp")", R"(rule = "STDP")", R"(unknown plasticity rule "STDP"; did you mean "stdp"?)"},
      {R"(rule = "stdp", )", "", R"(plasticity is missing "rule")"},
      {"w_max = 0.04, ", "", R"(plasticity is missing "w_max")"},
      {"w_max = 0.04", "Wmax = 0.04", R"(unknown stdp key "Wmax")"},
      {"w_max = 0.04", "w_max = 0", "w_max must be at least"},
      {"w_max = 0.04", "w_max = 0.02", "the initial weight 0.03 is not between w_min (0) and w_max (0.02)"},
      {"w_max = 0.04", "w_max = 0.04, w_min = 0.02", "the initial weight 0.01 is not between"},
      {"w_max = 0.04", "w_max = -0.04", "w_max must have the weights' sign"},
      {"w_max = 0.04", "w_max = 0.04, w_min = -0.04", "a weight keeps its sign"},
      {"w_min = -0.1, w_max = -1", "w_min = -1, w_max = -0.1", "w_max is the bound further from 0"},
      {"w_min = -0.1, w_max = -1", "w_min = -1, w_max = 0", "w_max is the bound further from 0"},
      {"mu_minus = 1", "mu_minus = 2", "mu_minus must be from 0 to 1"},
      {"mu_minus = 1", "A_minus = -1.01", "A_minus must be from -1 to 1"},
      {"mu_minus = 1", "pre_offset = 2", "pre_offset must be from -1 to 1"},
      {"peak = 9", "A_minus = -0.01", "A_minus must be from 0 to 1"},
      {"U = 0.2", "U = { uniform = [0.5, 2] }", "U must be from 0 to 1"},
      {"U = 0.2", "tau_psc = { uniform = [1, 2] }", "tau_psc must be a finite number"},
      {"mu_minus = 1", "tau_plus = { uniform = [1, 2] }", "tau_plus must be a finite number"},
      {"mu_minus = 1", R"(modulator = { sensor = "reward" })", R"(unknown stdp key "modulator")"},
      {R"({ rule = "tsodyks", U = 0.2 })", R"("tsodyks")", "plasticity must be a table such as"},
      {"[0, 1, 0.1, 3]", "[0, 1, 0.11, 3]", "the initial weight 0.11 is not between"},
      {"[5, 7, 0, 9]", "[5, 7, -0.01, 9]", "w_max must have the weights' sign"},
      {"peak = 9", "peak = 2", "peak (2) must be at least 1 after onset (2)"},
      {"onset = 2", "onset = 2.5", "onset must be whole ticks"},
      {"delay = 6", "delay = 0", "delay must be a whole number from 1 to 255"},
      {"delay = 6", "delay = 6, channels = 8", "channels (8) must divide both the 4 neurons"},
      {R"(from = "olive.cells", delay = 6)", R"(sensor = "reward")", "a teacher is spikes"},
      {R"(, teacher = { from = "olive.cells", delay = 6 })", "", R"(plasticity is missing "teacher")"},
      {R"(sensor = "reward")", R"(sensor = "rewards")", "not among the modulators: rewards"},
      {R"(from = "brain.out[0:2]", delay = 3)", R"(sensor = "rewards")",
       R"(unknown sensor "rewards"; did you mean "reward"?)"},
      {R"(sensor = "reward")", R"(sensor = "reward", delay = 1)", "a modulator with a sensor takes no delay"},
      {R"({ from = "brain.out[0:2]", delay = 3 })", R"("reward")", "modulator must be a table such as"},
      {"channels = 2", "kind = \"current\"", R"(the sensor "reward" must be of kind "level")"},
      {"channels = 2", "to = \"brain.out[0:4]\"",
       "needs a `to` that includes all of this projection's targets"},
      {"channels = 2", "channels = 3", "channels (3) must divide the group's 4 neurons"},
      {"[[sensor]]", "[[sensor]]\nname = \"idle\"\nkind = \"level\"\n[[sensor]]", "would have no effect"},
      {"fixed_outdegree = 3", "fixed_total = 5e9", "synapses in a plastic projection"},
      {"U = 0.2", "tau_rec = 7", "tau_rec must differ from tau_psc"},
      {"tau_syn_I = 7", "tau_syn_I = { uniform = [1, 2] }", "so tsodyks needs tau_psc"},
      {"\"one_to_one\"\nweight = -0.25\ndelay = 2", "{ list = [[0, 0, 1, 1], [0, 1, -1, 1]] }", "one sign"},
  };
  for (const auto& [old_text, new_text, cause] : slips)
    EXPECT_THAT(refusal_of(learning_with(old_text, new_text)), HasSubstr(cause)) << new_text;
}

TEST(Plasticity, EachBrokenPromiseOfADecodedModelIsRefused) {
  const Model sound = parse_model(kLearningExample);
  const std::vector<std::pair<std::size_t, void (*)(Plasticity&)>> damages = {
      {0, [](Plasticity& p) { p.rule = Plasticity::Rule{4}; }},
      {0, [](Plasticity& p) { p.delay_is = Plasticity::DelayIs{2}; }},
      {0, [](Plasticity& p) { p.w_max = NAN; }},
      {0, [](Plasticity& p) { p.w_max = 0.02; }},
      {0, [](Plasticity& p) { p.tau_plus = 0; }},
      {0, [](Plasticity& p) { p.tau_c = 1; }},
      {0, [](Plasticity& p) { p.modulator = Modulator{.sensor = 0}; }},
      {1, [](Plasticity& p) { p.modulator.reset(); }},
      {1, [](Plasticity& p) { p.modulator = Modulator{.sensor = 1}; }},
      {2, [](Plasticity& p) { p.modulator = Modulator{.sensor = 0}; }},
      {2, [](Plasticity& p) { p.modulator = Modulator{{2, {{0, 4}}}}; }},
      {2, [](Plasticity& p) { p.modulator = Modulator{{1, {{0, 4}}}, 0}; }},
      {2, [](Plasticity& p) { p.modulator = Modulator{{1, {{0, 4}}}, 1, 0}; }},
      {2, [](Plasticity& p) { p.modulator = Modulator{{1, {{0, 4}}}, 1, 3}; }},
      {2, [](Plasticity& p) { p.w_max = 0.05; }},
      {0, [](Plasticity& p) { p.drawn["A_plus"] = {}; }},
      {3, [](Plasticity& p) { p.drawn["U"] = {.a = 2}; }},
      {3, [](Plasticity& p) { p.tau_psc = p.tau_rec; }},
  };
  for (std::size_t index = 0; const auto& [projection, damage] : damages) {
    Model model = sound;
    Plasticity rule = rule_of(model, projection);
    damage(rule);
    model.projections[projection].plasticity = rule;
    EXPECT_THROW(check_decoded(model), DecodeError) << index;
    ++index;
  }
}

}  // namespace
}  // namespace myelin
