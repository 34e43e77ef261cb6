#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/codec.h"
#include "model/intervention.h"
#include "model/load.h"
#include "unit/model/example.h"
#include "unit/model/own_cell_example.h"

namespace myelin {
namespace {

using equations::Method;
using equations::Op;
using equations::OwnCell;

std::string own_example_with(std::string_view old_text, std::string_view new_text) {
  std::string text(kOwnCellExample);
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

std::string model_of_equations(std::string_view equations, std::string_view more = "") {
  return fmt::format(
      "[[cell]]\nname = 'c'\nequations = '''{}'''\n{}\n[[module]]\nname = 'm'\n"
      "[[module.population]]\nname = 'p'\nsize = 1\ncell = 'c'\n",
      equations, more);
}

OwnCell cell_of(const std::string& text) { return *parse_model(text).modules[0].populations.back().own; }

std::string times(std::size_t count, std::string_view text) {
  return fmt::to_string(fmt::join(std::vector(count, text), ""));
}

TEST(Equations, AreRefusedWithTheFilesLineAndTheTextsLineAndColumn) {
  const std::vector<std::array<std::string_view, 3>> slips = {
      {"mg*exp", "mgg*exp",
       R"(model.toml:5: in cell "pyramidal", line 2, column 18 of equations: unknown name "mgg"; did you mean "mg"?)"},
      {"mg*exp", "block*exp",
       "line 2, column 18 of equations: these definitions form a cycle: block -> block"},
      {"\"rk2\"", "\"exact\"", "line 1, column 9 of equations: the method exact does not fit dv/dt"},
      {"\"rk2\"", "\"exponential_euler\"", "it is not linear in v"},
      {"-rise / 2", "-rise / 2 + xi",
       "line 5, column 12 of equations: the method rk2 does not fit drise/dt: it has noise"},
      {"-rise / 2", "-rise / ",
       "line 6, column 12 of equations: expected an operator or the end of the line"},
      {"-rise / 2", "-rise ^ 2", "a power is written **"},
      {"-rise / 2", "−rise / 2", "not ASCII"},
      {"-rise / 2", "-rise / 2 : volt", "numbers have no units"},
      {"-rise / 2", "-rise / (2*ms)", "column 23 of equations: unknown name \"ms\"; numbers have no units"},
      {"-rise / 2", "rand()", "rand() belongs in a threshold or a reset"},
      {"-rise / 2", "1e999", "out of range"},
      {"-rise / 2", "min(rise)", "min takes 2 arguments, not 1"},
      {"-rise / 2", "system(1)", "unknown function \"system\""},
      {"drise/dt", "dv/dt", "\"v\" is defined twice"},
      {"drise/dt", "dI/dt", "has a meaning of its own"},
      {"drise/dt", "dcm/dt", "is in params too"},
      {"v >= -50", "v + 50",
       R"(model.toml:11: in cell "pyramidal", line 1, column 1 of threshold: a threshold must be a condition)"},
      {"v >= -50", "v >= (-50", "column 10 of threshold: expected an operator or ), but found nothing"},
      {"v >= -50", "v > 0 and v", "takes conditions"},
      {"v >= -50", "v > xi", "white noise belongs in a differential equation"},
      {"v = -58;", "v = -58; mg = 1;", "column 10 of reset: only variables can be assigned"},
      {"refractory = 2.0", "refractory = 'tau'", "column 1 of refractory: unknown name"},
      {"v = -70.0", "v = 'rise', rise = 'mg'", "the initial value of v needs this one"},
      {"nmda = \"rise\"", "nmda = \"block\"", "unknown variable \"block\""},
      {"nmda = 0.5", "nmdaa = 0.5", "unknown receptor \"nmdaa\""},
      {"receptor = \"gaba\"", "", "receptor must say which of ampa, gaba, nmda is meant"},
      {"poisson = { rate = 100, weight = 0.001 }", "current = 1", "only a poisson stimulus has a receptor"},
      {"\"pyramidal\"\nparams = { mg = { uniform = [0.8, 1.2] } }", "'IF_curr_exp'",
       "a built-in cell has no named receptors"},
      {"cell = \"pyramidal\"", "cell = 'piramidal'", "did you mean \"pyramidal\"?"},
      {"cell = \"pyramidal\"", "cell = 'HH_cond_exp'", "needs a step of at most 0.1 ms"},
      {"name = \"pyramidal\"", "name = 'Izhikevich'", "the name of a built-in cell"},
  };
  for (const auto& [old_text, new_text, cause] : slips)
    EXPECT_THAT(refusal_of(own_example_with(old_text, new_text)), testing::HasSubstr(cause)) << new_text;
}

TEST(Equations, PastTheirLimitsAreRefused) {
  std::string variables;
  std::string chain;
  std::string entangled = "sum = 1" + times(1000, "+x0");
  for (int index = 0; index < 64; ++index)
    entangled = fmt::format("dx{0}/dt = sum\n{1}+x{0}", index, entangled);
  for (int index = 0; index < 300; ++index) {
    variables += fmt::format("x{} : 1\n", index);
    chain += fmt::format("x{} = x{}\n", index, index + 1);
  }
  const std::vector<std::pair<std::string, std::string_view>> texts = {
      {"dv/dt = " + times(30'000, "("), "64 levels of nesting"},
      {"dv/dt = " + times(30'000, "-"), "64 levels of nesting"},
      {"dv/dt = " + times(10'000, "not "), "64 levels of nesting"},
      {"dv/dt = " + times(10'000, "v**"), "64 levels of nesting"},
      {"dv/dt = " + times(10'000, "exp("), "64 levels of nesting"},
      {"dv/dt = v" + times(30'000, "+v"), "4096 operations"},
      {"dv/dt = v" + times(40'000, "+v"), "65536 bytes"},
      {entangled, "operations times its variables"},
      {variables, "64 variables"},
      {chain, "256 named expressions"}};
  for (const auto& [text, cause] : texts)
    EXPECT_THAT(refusal_of(model_of_equations(text)), testing::HasSubstr(cause));
}

TEST(Equations, LimitTheWorkOfAWholeModel) {
  const auto repeated = [](int count, const std::string& text) {
    std::string all;
    for (int index = 0; index < count; ++index) all += fmt::format(fmt::runtime(text), index);
    return all;
  };
  const std::string cell = "[[cell]]\nname = 'c{}'\nequations = '" + repeated(30, "x{} : 1;") + "z = 0" +
                           repeated(1300, "+dt*{}") + "'\n" + repeated(30, "initial.x{} = 'z'\n");
  EXPECT_THAT(refusal_of(repeated(8, cell) + model_of_equations("v : 1")),
              testing::HasSubstr("all of a model's cells"));
  EXPECT_THAT(refusal_of("[[cell]]\nname = 'c'\nequations = '" + repeated(64, "dx{}/dt = x0;") +
                         "'\n[[module]]\nname = 'm'\n" +
                         repeated(300, "[[module.population]]\nname = 'p{}'\nsize = 1\ncell = 'c'\n")),
              testing::HasSubstr("once for each population"));
}

TEST(Equations, AllowTheStepThatMaxStepNames) {
  EXPECT_NO_THROW(parse_model("step = 0.3333\n" + model_of_equations("v : 1", "max_step = 0.3333")));
}

TEST(Equations, HaveNoParametersThatAreTimes) {
  Intervention set{.group = {0, {{0, 1}}}, .values = {{"start", {2e-7}}}};
  snap_times(set, parse_model(model_of_equations("v : 1", "params.start = 0")));
  EXPECT_EQ(set.values["start"][0], 2e-7);
}

TEST(Equations, TakeTheFirstMethodThatFits) {
  const auto method_of = [](std::string_view text) { return cell_of(model_of_equations(text)).method; };
  EXPECT_EQ(method_of("dv/dt = g - v + I**2; dg/dt = -g"), Method::kExact);
  EXPECT_EQ(method_of("dv/dt = -v*g; g : 1"), Method::kExact);
  EXPECT_EQ(method_of("dv/dt = -v*g; dg/dt = -g"), Method::kEuler);
  EXPECT_EQ(method_of("dv/dt = sin(t) - v"), Method::kEuler);
  EXPECT_EQ(method_of("dv/dt = xi - v"), Method::kEuler);
  EXPECT_EQ(method_of("dv/dt = xi*v"), Method::kHeun);
  EXPECT_THAT(refusal_of(model_of_equations("dv/dt = xi**2")), testing::HasSubstr("not linear in its noise"));
  EXPECT_THAT(refusal_of(model_of_equations("dv/dt = xi; dw/dt = xi")), testing::HasSubstr("xi_1 and xi_2"));
}

TEST(Equations, MeanTheSameHoweverTheyAreLaidOut) {
  const auto bytes = [](std::string_view text) {
    return encode(cell_of(model_of_equations(text, "params = {tau = 1}")));
  };
  EXPECT_EQ(
      bytes("dv/dt=(notch-v)/tau:unless refractory;notch=.5"),
      bytes("\r\n  # µV\r\n\tdv / dt = (notch  # goal\r\n - v) \\\r\n / tau : 1 (unless refractory)  \r\n"
            "\r\nnotch = 5e-1 : 1\r\ntau : 1 (constant)\r\n"));
  const auto with_reset = [](std::string_view text) {
    return encode(cell_of(
        model_of_equations("v : 1; w : 1", fmt::format("threshold = 'v > 0'\nreset = \"{}\"", text))));
  };
  EXPECT_EQ(with_reset("v = 1; w = 2; v += w"), with_reset(R"(v = 1 # first\rw = 2\rv += w)"));
}

TEST(Equations, AreCheckedAgainWhenDecoded) {
  const auto sound = decode<Model>(encode(parse_model(kOwnCellExample)));
  check_decoded(sound);
  const std::vector<void (*)(OwnCell&)> faults = {
      [](OwnCell& cell) {
        cell.nodes.back() = {Op::kExp, {static_cast<std::uint32_t>(cell.nodes.size() - 1)}};
      },
      [](OwnCell& cell) { cell.nodes.push_back({Op::kAdd, {0}}); },
      [](OwnCell& cell) { cell.nodes.push_back({Op::kArrivals}); },
      [](OwnCell& cell) { cell.nodes.push_back({.op = Op::kVariable, .index = 5}); },
      [](OwnCell& cell) { cell.nodes.push_back({.op = Op::kParameter, .index = 4}); },
      [](OwnCell& cell) { cell.threshold = cell.nodes.size(); },
      [](OwnCell& cell) { cell.reset[0].variable = 5; },
      [](OwnCell& cell) { cell.receptors[0].variable = 5; },
      [](OwnCell& cell) { cell.receptors.pop_back(); },
      [](OwnCell& cell) { cell.method = Method::kExact; }};
  for (const auto fault : faults) {
    Model model = sound;
    auto cell = std::make_shared<OwnCell>(*model.modules[0].populations[1].own);
    fault(*cell);
    model.modules[0].populations[1].own = cell;
    EXPECT_THROW(check_decoded(model), DecodeError);
  }
}

}  // namespace
}  // namespace myelin
