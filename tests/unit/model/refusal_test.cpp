#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <random>

#include "model/limits.h"
#include "unit/model/example.h"

namespace myelin {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

struct Slip {
  std::string_view old_text;
  std::string_view new_text;
  std::string_view cause;
  int lines_away = 0;  // from the change to the line that is blamed
};

void expect_refused(const std::vector<Slip>& slips) {
  for (const Slip& slip : slips) {
    const auto line =
        1 + std::ranges::count(kExample.substr(0, kExample.find(slip.old_text)), '\n') + slip.lines_away;
    EXPECT_THAT(refusal_of(example_with(slip.old_text, slip.new_text)),
                testing::AllOf(StartsWith(fmt::format("model.toml:{}: ", line)), HasSubstr(slip.cause)))
        << slip.new_text;
  }
}

std::string repeated(std::string_view text, std::size_t times) {
  return fmt::to_string(fmt::join(std::vector(times, text), ""));
}

TEST(Refusal, KeysThatWouldOverflowTheStack) {
  for (const char* part : {"a.", "a \t. ", "'=,'.", R"("\".=".)", R"('\'.""."#".)"}) {
    const std::string key = repeated(part, 200'000) + "a";
    for (const std::string& line :
         {key + " = 1", "[" + key + "]", "[[" + key + "]]", "x = {" + key + " = 1}"}) {
      EXPECT_THAT(refusal_of("seed = 1\n" + line + "\n"),
                  testing::AllOf(StartsWith("model.toml:2: "), HasSubstr("16 parts in a dotted key")));
    }
  }
}

TEST(Refusal, TheDeepestNestingThatParsesFitsTheStack) {
  const std::string key = repeated("a.", limits::kKeyParts - 1) + "a";
  EXPECT_THAT(refusal_of(repeated(key + " = {", 255) + repeated("}", 255)), HasSubstr(R"(unknown key "a")"));
}

TEST(Refusal, ManyDotsAreNoDeepKey) {
  const std::string dots = "# " + repeated(".", 100) + "\nx = [" + repeated("0.5,", 100) + "]";
  EXPECT_THAT(refusal_of(dots), HasSubstr(R"(unknown key "x")"));
  for (const char* part : {"-.", "x.", "1. "})
    EXPECT_EQ(refusal_of(std::string(kExample) + "# " + repeated(part, 100) + "\n"), "accepted") << part;
}

TEST(Refusal, AKeyOfOnePartTooMany) {
  EXPECT_THAT(refusal_of(repeated("a.", limits::kKeyParts) + "a = 1"), HasSubstr("16 parts in a dotted key"));
}

TEST(Refusal, UnknownNamesGetASuggestion) {
  expect_refused({
      {"seed", "sead", R"(unknown key "sead"; did you mean "seed"?)"},
      {"[[probe]]", "[[probes]]", R"(did you mean "probe"?)"},
      {"record", "recorded", R"(did you mean "record"?)"},
      {"IF_curr_exp", "if_curr_exp", R"(unknown cell "if_curr_exp"; did you mean "IF_curr_exp"?)"},
      {"IF_curr_exp", "HodgkinHuxley", "the choices are IF_curr_exp, IF_curr_delta"},
      {"cm = 0.25", "tau_syn_e = 2", R"(did you mean "tau_syn_E"?)"},
      {"u = -13", "w = 0", R"(unknown Izhikevich variable "w")"},
      {"uniform = [0.0, 0.1]", "value = [0.1]", R"(did you mean "values"?)"},
      {"lognormal", "gamma", R"(unknown distribution "gamma")"},
      {"uniform = [2, 5]", "gamma = [5, 1]", R"(unknown delay distribution "gamma")"},
      {"fixed_outdegree", "fixed_out_degree", R"(did you mean "fixed_outdegree"?)"},
      {"{ fixed_outdegree = 50 }", "'all-to-all'", R"(did you mean "all_to_all"?)"},
      {"eye.input[2:10]", "eyes.input", R"(unknown module "eyes"; did you mean "eye"?)"},
      {"eye.input[2:10]", "eye.imput", R"(unknown population "imput"; did you mean "input"?)"},
      {"weight = 0.02", "wieght = 0.02", R"(did you mean "weight"?)"},
      {"gain", "gian", R"(unknown sensor key "gian")"},
      {"variable = \"u\"", "variable = 'w'", R"(unknown Izhikevich variable "w")"},
      {"eye.relay[:2]", "eye", R"(in population "noise")", 1},
  });
}

TEST(Refusal, WrongTypesAndShapes) {
  expect_refused({
      {"seed = 7", "seed = ", "expected value"},
      {"size = 4", "size = '4'", R"(size must be a whole number from 1 to 16777216, not "4")"},
      {"false", "0", "record must be true or false, not 0"},
      {"name = \"noise\"", "name = 3", "name must be text"},
      {"{ rate = 20.0 }", "20.0", "params must be a table"},
      {"20.0", "[1, 2, 3, 4]", "rate must be a number, or { values = [...] }"},
      {"[[probe]]", "[probe]", "[[double brackets]]"},
      {"[0.0, 0.1]", "[0.1]", "uniform must be [lo, hi], not an array of 1"},
      {"[0.0, 0.1]", "[0, 1], normal = [0, 1]", "exactly one of"},
      {"{ fixed_outdegree = 50 }", "'probability'", "connect = { probability = ... }"},
      {"{ fixed_outdegree = 50 }", "{ one_to_one = true }", R"(connect = "one_to_one")"},
      {"{ fixed_outdegree = 50 }", "50", "connect must be a rule"},
      {"[0, 1, -2, 3.0]", "[0, 1, -2]", "[source, target, weight, delay]"},
      {"[[9, 3], [], [5000000000]]", "[[3]]", "a list of ticks for each neuron"},
      {"[[9, 3], [], [5000000000]]", "[1, 2, 3]", "a list such as [3, 9]"},
      {"current = 1.5", "current = { uniform = [0, 1] }", "current must be a finite number"},
      {R"(["left", "right"])", "[]", "one or two node names"},
  });
}

TEST(Refusal, MissingKeysBlameTheirTable) {
  expect_refused({
      {"size = 4\n", "", R"(population is missing "size")", -2},
      {"delay = { uniform = [2, 5] }\n", "", R"(projection is missing "delay")", -5},
      {"current = 1.5\n", "", "exactly one of poisson, current and noise", -2},
      {"stop = 1100\n", "", "every needs a stop"},
      {"deadline = 5\n", "", R"(sensor is missing "deadline")", -5},
      {"[[module]]", "[[module]]\nname = 'bare'\n[[module]]", "has no [[module.population]]"},
  });
  EXPECT_EQ(refusal_of(""), "model.toml:1: the model has no [[module]]");
}

TEST(Refusal, DelaysAreNeverRounded) {
  expect_refused({
      {"{ uniform = [2, 5] }", "0", "delay must be a whole number from 1 to 255, not 0"},
      {"{ uniform = [2, 5] }", "1.5", "not 1.5"},
      {"{ uniform = [2, 5] }", "256", "not 256"},
      {"[2, 5]", "[0, 5]", "delay must be"},
      {"[2, 5]", "[5, 2]", "above its upper end"},
      {"3.0]]", "2.5]]", "delay must be"},
      {"delay = 20", "delay = 5", "more than the deadline (5)"},
      {"delay = 20", "delay = 256", "not 256"},
  });
}

TEST(Refusal, ValuesOutOfRange) {
  expect_refused({
      {"seed = 7", "seed = -1", "seed must be"},
      {"size = 4", "size = 0", "size must be"},
      {"size = 4", "size = 1e30", "size must be"},
      {"cm = 0.25", "cm = 0", "cm must be from"},
      {"cm = 0.25", "cm = nan", "cm must be a finite number, not nan"},
      {"cm = 0.25", "tau_refrac = -1", "tau_refrac must be from 0"},
      {"cm = 0.25", "tau_m = { uniform = [0, 20] }", "tau_m must be from"},
      {"cm = 0.25", "tau_m = { lognormal = [-20, 1] }", "tau_m must be from"},
      {"rate = 20.0", "rate = { values = [1, 2, 3] }", "rate must be an array of 4"},
      {"rate = 20.0", "rate = { values = [1, 2, 3, -4] }", "rate must be from 0"},
      {"cm = 0.25", "v_reset = -50", "v_reset (-50) must be below v_thresh (-50)"},
      {"cm = 0.25", "v_thresh = { uniform = [-70, -50] }", "must be below v_thresh (-70)"},
      {"\"IF_curr_exp\"\nparams = {", "'EIF_cond_exp_isfa_ista'\nparams = { v_thresh = -30,", "above v_spike",
       1},
      {"[0.0, 0.1]", "[0.1, 0.0]", "above its upper end"},
      {"[-60, 2]", "[-60, -2]", "standard deviation"},
      {"[-60, 2]", "[-inf, 2]", "finite"},
      {"[-0.02, 0.002]", "[0, 1]", "mean of 0"},
      {"[-0.02, 0.002]", "[-5e-324, 0]", "mean so close to 0"},
      {"[-0.02, 0.002]", "[1e39, 1]", "weight must be from"},
      {"rate = 20.0", "rate = 1001", "rate must be from 0 to 1000"},
      {"4660.0", "-1", "rate must be"},
      {"[9, 3]", "[3, 9, 3]", "repeats tick 3 for neuron 0"},
      {"[9, 3]", "[-1]", "a tick in spike_ticks"},
      {"fixed_outdegree = 50", "probability = 1.01", "probability must be from 0 to 1"},
      {"fixed_outdegree = 50", "fixed_indegree = -1", "fixed_indegree must be"},
      {"[99, 69", "[100, 69", "source must be a whole number from 0 to 99"},
      {"[99, 69", "[99, 70", "target must be a whole number from 0 to 69"},
      {"stop = 1100", "stop = 1000", "after start"},
      {"every = 5000", "every = 99", "at least the 100 ticks"},
      {"tau = 30.0", "tau = 0", "tau must be"},
      {"channels = 2", "channels = 0", "channels must be"},
  });
}

TEST(Refusal, GroupsAndNamesThatDoNotFit) {
  expect_refused({
      {"[2:10]", "[2:65]", "the population has 64 neurons"},
      {"[2:10]", "[5:5]", "is empty"},
      {"[2:10]", "[-1:5]", "[first:last]"},
      {"[2:10]", "[3]", "[first:last]"},
      {"[2:10]", "[0:8:2:1]", "[first:last]"},
      {"[2:10]", "[0:4294967298]", "out of range"},
      {"eye.input[2:10]", "eye[0:2]", "a slice of a population"},
      {"to = \"eye\"", "to = 'eye.noise'", "only spike sources"},
      {"{ fixed_outdegree = 50 }", "'one_to_one'", "equal size, not 8 and 100"},
      {"channels = 32", "channels = 5", "must divide the group's 64 neurons"},
      {"3.0]] }", "3.0]] }\nweight = 1", "would have no effect", 1},
      {"name = \"v1\"", "name = 'eye'", "duplicate module name"},
      {"name = \"relay\"", "name = 'input'", "duplicate population name"},
      {"[[actuator]]", "[[sensor]]\nname = 'range'\n[[actuator]]", "duplicate sensor name", 1},
      {"name = \"v1\"", R"(name = "=v\u001b1")", R"(letters, digits, _ and -, not "=v\x1b1")"},
      {"\"right\"", "'left'", "the same node twice"},
  });
}

std::string repeated(std::size_t count, std::string_view pattern) {
  std::string text;
  for (std::size_t index = 0; index < count; ++index) text += fmt::format(fmt::runtime(pattern), index);
  return text;
}

TEST(Limits, OfOneTable) {
  const std::string large = example_with("size = 100", "size = 16777216");
  const auto refusal_with = [&](std::string_view table) { return refusal_of(large + std::string(table)); };
  EXPECT_EQ(refusal_with(""), "accepted");
  expect_refused({{"size = 64", "size = 16777216", "past the limit of 16777216 neurons"}});
  EXPECT_THAT(refusal_with("[[projection]]\nfrom = 'v1'\nto = 'v1'\nconnect = 'all_to_all'"),
              HasSubstr("synapses in a projection"));
  for (const std::string rule : {"fixed_total = 5e9", "fixed_indegree = 300"}) {
    EXPECT_THAT(refusal_with("[[projection]]\nfrom = 'v1.exc[0:1]'\nto = 'v1'\nconnect = {" + rule + "}"),
                HasSubstr("4000000000 synapses for each source"));
  }
  EXPECT_THAT(refusal_with("[[probe]]\nof = 'v1.exc[0:16385]'\nvariable = 'v'"),
              HasSubstr("16384 probed values"));
  EXPECT_THAT(refusal_with("[[sensor]]\nname = 's'\nto = 'v1'\nchannels = 4096"),
              HasSubstr("4096 sensor channels"));
  EXPECT_THAT(refusal_with("[[actuator]]\nname = 'a'\nfrom = 'v1'\nchannels = 16384"),
              HasSubstr("16384 actuator channels"));
}

TEST(Limits, OfTheWholeModel) {
  constexpr std::string_view kModule =
      "[[module]]\nname = 'm{}'\npopulation = [{{ name = 'p', size = 1, cell = 'Izhikevich' }}]\n";
  EXPECT_EQ(refusal_of(repeated(limits::kModules, kModule)), "accepted");
  EXPECT_THAT(refusal_of(repeated(limits::kModules + 1, kModule)), HasSubstr("4096 modules"));
  const auto module_of = [](std::size_t populations) {
    return "[[module]]\nname = 'm'\n" +
           repeated(populations, "[[module.population]]\nname = 'p{}'\nsize = 1\ncell = 'Izhikevich'\n");
  };
  EXPECT_THAT(refusal_of(module_of(limits::kPopulations + 1)), HasSubstr("65536 populations"));
  EXPECT_THAT(refusal_of(module_of(2048) + repeated(2049, "[[stimulus]]\nto = 'm'\ncurrent = {}\n")),
              HasSubstr("groups together"));
}

TEST(Limits, AnEndlessFileIsNotReadToItsEnd) {
  EXPECT_THAT(refusal_by([] { load_model("/dev/zero"); }), HasSubstr("limit of 64 MiB"));
}

TEST(Refusal, FilesThatAreNotModels) {
  EXPECT_THAT(refusal_by([] { load_model("no/such.toml"); }),
              StartsWith("no/such.toml: cannot be read: No such file"));
  EXPECT_THAT(refusal_by([] { load_model("/"); }), HasSubstr("Is a directory"));
  EXPECT_THAT(refusal_of(std::string_view("\xFF\xFEs\0e\0e\0d\0", 10)), HasSubstr("UTF-16"));
}

TEST(Refusal, AnyTypoGivesASoundModelOrAMessageWithItsLine) {
  constexpr std::string_view kKeys = "[]{}=,.:'\"#\\\n -+0159aeinx_\xC3";
  std::mt19937 random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::string text(kExample);
    text.replace(random() % text.size(), random() % 3, random() % 3, kKeys[random() % kKeys.size()]);
    const std::string outcome = refusal_by([&] { check_decoded(parse_model(text)); });
    ASSERT_TRUE(outcome == "accepted" || outcome.starts_with("model.toml:")) << outcome << "\n" << text;
  }
}

}  // namespace
}  // namespace myelin
