#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/errors.h"
#include "model/equations/synapse_system.h"
#include "model/load.h"

namespace myelin {
namespace {

Model with_own_synapse(std::string_view keys, std::string_view plasticity = "'r'") {
  return parse_model(fmt::format(R"([[synapse]]
name = 'r'
{}
[[module]]
name = 'm'
[[module.population]]
name = 'p'
size = 4
cell = 'IF_curr_exp'
[[projection]]
from = 'm'
to = 'm'
connect = 'all_to_all'
weight = -3
delay = 1
plasticity = {}
)",
                                 keys, plasticity));
}

// The first letters of "synapse", "from" and "to", by variable.
std::string sides_in(std::string_view keys, bool has_one_delay = false) {
  const Plasticity rule = with_own_synapse(keys).projections[0].plasticity.value();
  std::string sides;
  for (const equations::Side side : sides_of(*rule.own, rule.parameters, has_one_delay))
    sides += "sft"[static_cast<int>(side)];
  return sides;
}

TEST(OwnSynapse, KeepsWithANeuronWhatFollowsFromItAlone) {
  EXPECT_EQ(
      sides_in(
          "equations = 'dx/dt = -x; dy/dt = -y; dc/dt = -c'\non_pre = 'x += 1; c -= y'\non_post = 'y += 1'"),
      "sfts");
  EXPECT_EQ(sides_in("equations = 'dx/dt = -x'\non_pre = 'x = 1'\non_post = 'x = 0'"), "ss");
  EXPECT_EQ(sides_in("equations = 'dx/dt = -x; dy/dt = x - y'\non_pre = 'x += 1'"), "sff");
  EXPECT_EQ(sides_in("equations = 'dx/dt = -x; dw/dt = x'\non_pre = 'x += 1'"), "ss");
  EXPECT_EQ(sides_in("equations = 'x : 1; y : 1'\non_pre = 'x += y; y += w'"), "sss");
  EXPECT_EQ(sides_in("equations = 'x : 1; y : 1'\non_post = 'x = rand(); y = t'"), "sst");
  EXPECT_EQ(sides_in("equations = 'x : 1'\ninitial.x = {uniform = [0, 1]}"), "ss");
}

TEST(OwnSynapse, SharesAcrossDelaysOnlyWhatNoDelayChanges) {
  const std::string recovering = "equations = 'dx/dt = (U - x)/9'\non_pre = 'x = 0'\nparams.U = 0.3\n";
  EXPECT_EQ(sides_in(recovering + "initial.x = 'U'"), "sf");
  EXPECT_EQ(sides_in(recovering), "ss");
  EXPECT_EQ(sides_in(recovering, true), "sf");
  EXPECT_EQ(sides_in("equations = 'last : 1'\non_pre = 'last = t'"), "ss");
}

TEST(OwnSynapse, TakesAProjectionsParametersAndSurvivesEncoding) {
  const Model model = with_own_synapse("params = {a = 1, b = 2}\non_pre = 'w += a*b*M*rand()'",
                                       "{rule = 'r', b = 5, modulator = {from = 'm', delay = 2, tau = 30}}");
  const auto again = decode<Model>(encode(model));
  check_decoded(again);
  const Plasticity rule = again.projections[0].plasticity.value();
  EXPECT_EQ(rule.parameters, (std::vector<double>{1, 5}));
  EXPECT_EQ(rule.tau_n, 30);
  EXPECT_EQ(name_of(rule), "r");
}

TEST(OwnSynapse, IsRefusedIfItWasDecodedUnsound) {
  using equations::OwnSynapse;
  const Model model = with_own_synapse("equations = 'dx/dt = -x/tau'\nparams.tau = 2\non_pre = 'w += x*x*t'");
  const std::vector<std::function<void(Plasticity&, OwnSynapse&)>> damages = {
      [](Plasticity& rule, OwnSynapse&) { rule.parameters.clear(); },
      [](Plasticity& rule, OwnSynapse&) { rule.parameters = {0}; },
      [](Plasticity& rule, OwnSynapse&) { rule.rule = Plasticity::Rule::kStdp; },
      [](Plasticity&, OwnSynapse& own) { own.variables.clear(); },
      [](Plasticity&, OwnSynapse& own) { own.sent = own.nodes.size(); },
      [](Plasticity&, OwnSynapse& own) { own.on_pre[0].variable = 2; },
      [](Plasticity&, OwnSynapse& own) { own.variables[1].slope = own.sent; },
      [](Plasticity&, OwnSynapse& own) { own.variables[1].initial = own.variables[1].slope; },
  };
  for (std::size_t index = 0; const auto& damage : damages) {
    Model damaged = model;
    Plasticity& rule = damaged.projections[0].plasticity.value();
    const auto own = std::make_shared<OwnSynapse>(*rule.own);
    rule.own = own;
    damage(rule, *own);
    EXPECT_THROW(check_decoded(damaged), DecodeError) << index++;
  }
}

TEST(OwnSynapse, NamesTheCauseOfEachRefusal) {
  std::string chain = "equations = 'dx0/dt = -x0";
  for (int index = 1; index <= 16; ++index) chain += fmt::format("; dx{}/dt = x{}", index, index - 1);
  const std::vector<std::array<std::string, 3>> cases = {
      {"on_pre = 'w += v_post'", "'r'",
       ":3: in synapse \"r\", line 1, column 6 of on_pre: unknown name \"v_post\"; a rule cannot read or set "
       "a cell's variables, such as its potential"},
      {"equations = 'dx/dt = v - x'", "'r'", "such as its potential"},
      {"on_pre = 'ge += w'", "'r'", "A rule sets only its own variables, and sends with post += w"},
      {"on_pre = 'post = w'", "'r'", "post takes only += and -="},
      {"on_pre = 'w = post'", "'r'", "post cannot be read"},
      {"on_post = 'post += w'", "'r'", "only on_pre can add to it"},
      {"on_post = 'w = lastupdate'", "'r'", "last = t"},
      {"equations = 'dx/dt = -x*x'", "'r'",
       "the equation of x cannot be solved exactly from spike to spike: it must be linear"},
      {"equations = 'dx/dt = -x/tau; tau : 1'", "'r'", "it must be linear"},
      {"equations = 'dx/dt = sin(t)'", "'r'", "it depends on t"},
      {"equations = 'dx/dt = xi'", "'r'", "a synapse has no white noise"},
      {"equations = 'dx/dt = rand()'", "'r'", "rand() belongs in on_pre, on_post or an initial value"},
      {"equations = 'dw/dt = M*(1 - w)'", "'r'", "M may multiply only a variable that decays to 0"},
      {"equations = 'dx/dt = M - x; dw/dt = x'", "'r'", "it has M, so the equation of w cannot read it"},
      {chain + "'", "'r'", "more than 16 variables that are coupled"},
      {"equations = 'dx/dt = -x : unless refractory'", "'r'", "a synapse is never refractory"},
      {"equations = 'dw/dt = -w : 1 (clock-driven)'", "'r'", "Brian2's clock-driven ones are a step ahead"},
      {"equations = 'w = 3'", "'r'", "w is the weight"},
      {"equations = 'M : 1'", "'r'", "has a meaning of its own"},
      {"params.w = 1", "'r'", "cannot be called \"w\""},
      {"params.U = {uniform = [0, 1]}", "'r'", "write \"U : 1\" in its equations"},
      {"initial.w = 1", "'r'", "w begins as the weight of the projection"},
      {"equations = 'x : 1'\ninitial.x = 'M'", "'r'", "cannot depend on M or t"},
      {"threshold = 'w > 1'", "'r'", "unknown synapse key \"threshold\""},
      {"", "'s'", "unknown plasticity rule \"s\""},
      {"", "'stdp'", "must be a table"},
      {"[[synapse]]\nname = 'stdp'", "'r'", "is the name of a built-in rule"},
      {"params.tau = 1", "{rule = 'r', taus = 2}", "unknown r key \"taus\"; did you mean \"tau\"?"},
      {"equations = 'dx/dt = -x/tau'\nparams.tau = 1", "{rule = 'r', tau = 0}",
       "the equation of x divides by 0"},
      {"on_pre = 'w += M'", "'r'", "reads M, so it needs a modulator"},
      {"", "{rule = 'r', modulator = {from = 'm', delay = 1}}", "does not read M"},
      {"on_pre = 'w += M'", "{rule = 'r', modulator = {from = 'm', delay = 1, channels = 3}}", "must divide"},
  };
  for (const auto& [keys, plasticity, cause] : cases) {
    try {
      with_own_synapse(keys, plasticity);
      ADD_FAILURE() << keys << " " << plasticity;
    } catch (const InputError& error) {
      EXPECT_NE(std::string_view(error.what()).find(cause), std::string_view::npos) << error.what();
    }
  }
}

}  // namespace
}  // namespace myelin
