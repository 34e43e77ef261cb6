#include <fmt/format.h>
#include <gmock/gmock.h>

#include <sstream>

#include "base/codec.h"
#include "model/list_pieces.h"
#include "model/synapse_file.h"
#include "model/wiring.h"
#include "unit/model/example.h"

namespace myelin {
namespace {

// The modules a, b and c have 10, 4 and 1 steps in a tick.
std::string with_three_steps(std::string_view more) {
  std::string text = "step = 0.1\n";
  for (const char* module : {"'a'", "'b'\nstep = 0.25", "'c'\nstep = 1"}) {
    text += fmt::format(
        "[[module]]\nname = {}\n[[module.population]]\nname = 'p'\nsize = 10\ncell = 'IF_curr_exp'\n",
        module);
  }
  return text + std::string(more);
}

std::string delayed(std::string_view from, std::string_view to, std::string_view delay) {
  return with_three_steps(
      fmt::format("[[projection]]\nfrom = '{}'\nto = '{}'\nconnect = 'all_to_all'\nweight = 1\ndelay = {}\n",
                  from, to, delay));
}

std::pair<int, int> delay_range(const std::string& text) {
  const Model model = decode<Model>(encode(parse_model(text)));
  check_decoded(model);
  return {model.projections[0].min_delay, model.projections[0].max_delay};
}

TEST(StepsInAModel, CountDelaysAsTheTargetDoes) {
  EXPECT_EQ(delay_range(delayed("a", "a", "0.30000000000000004")), std::pair(3, 3));
  EXPECT_EQ(delay_range(delayed("a", "a", "200.100006")), std::pair(2001, 2001));
  EXPECT_EQ(delay_range(delayed("a", "b", "{uniform = [1.25, 255]}")), std::pair(5, 1020));
  EXPECT_EQ(delay_range(delayed("a", "a", "{normal = [1.5, 0.75]}")), std::pair(1, 60));
  EXPECT_EQ(delay_range(delayed("a", "a", "{normal = [1.5, 0.75], min = 0.05, max = 2}")), std::pair(1, 20));
  EXPECT_EQ(delay_range(delayed("a", "a", "{normal = [1.52, 0]}")), std::pair(15, 15));
  EXPECT_EQ(delay_range(delayed("a", "c", "{normal = [200, 50]}")), std::pair(1, 255));
}

TEST(StepsInAModel, GiveADrawOfUnderHalfAStepOneStep) {
  EXPECT_EQ(delay_range(delayed("b", "b", "{normal = [1.5, 0.75], min = 0.1}")), std::pair(1, 24));
  EXPECT_EQ(delay_range(delayed("c", "c", "{normal = [0.2, 0.1], min = 0.1, max = 0.3}")), std::pair(1, 1));
}

TEST(StepsInAModel, TakeThirdsToAsManyDigitsAsTheStep) {
  EXPECT_EQ(whole_steps(0.3333, 3), 1);
  EXPECT_EQ(whole_steps(1.6667, 3), 5);
  EXPECT_EQ(steps_covering(0.6667, 3), 2);
  EXPECT_EQ(whole_steps(0.33, 3), std::nullopt);
  EXPECT_EQ(whole_steps(0.10005, 10), std::nullopt);
}

TEST(StepsInAModel, GiveALinkItsExtraTickOnlyIfTheTargetHasOne) {
  const auto ticks_of = [](const std::string& text) {
    const Link link = Wiring(parse_model(text)).links.at(0);
    return std::pair<int, int>(link.lookahead, link.reach);
  };
  EXPECT_EQ(ticks_of(delayed("c", "a", "2.9")), std::pair(2, 2));
  EXPECT_EQ(ticks_of(delayed("b", "a", "{normal = [9, 1], min = 1}")), std::pair(1, 1));
  EXPECT_EQ(ticks_of(delayed("a", "c", "2")), std::pair(2, 3));
}

TEST(StepsInAModel, ThatDoNotFitAreRefusedWithTheCause) {
  const std::string stimulus = "[[stimulus]]\nto = 'b'\ncurrent = 1\n";
  const std::string probe = "[[probe]]\nof = 'b'\nvariable = 'v'\n";
  for (const auto& [text, cause] : std::vector<std::pair<std::string, const char*>>{
           {"step = 0.3", "step must be 1/n ms for a whole n from 1 to 100"},
           {"step = 0", "step must be 1/n ms"},
           {"step = -0.1", "step must be 1/n ms"},
           {"step = 2", "step must be 1/n ms"},
           {"step = 0.005", "step must be 1/n ms"},
           {delayed("a", "a", "0.15"),
            "delay must be a multiple of the step, 0.1 ms, from 0.1 to 255, not 0.15"},
           {delayed("a", "a", "0"), "from 0.1 to 255, not 0"},
           {delayed("a", "a", "255.1"), "from 0.1 to 255, not 255.1"},
           {delayed("a", "b", "0.75"), "0.25 ms, from 1 to 255 between modules, not 0.75"},
           {delayed("a", "c", "1.5"), "delay must be a whole number from 1 to 255"},
           {delayed("a", "b", "{normal = [5, 1]}"), "needs min = 1 or more"},
           {delayed("a", "b", "{normal = [5, 1], min = 0.5}"), "min must be at least 1 ms between modules"},
           {delayed("a", "a", "{normal = [5, 1], min = 0}"), "min must be more than 0"},
           {delayed("a", "a", "{normal = [5, 1], min = 3, max = 2}"), "max must be from 3 to 255"},
           {delayed("a", "a", "{normal = [5, 1], min = 20}"), "hardly any delay"},
           {delayed("a", "a", "{normal = [5, -1]}"), "standard deviation must be from 0"},
           {delayed("a", "a", "{normal = [5, 1], low = 1}"), "unknown delay key \"low\""},
           {with_three_steps(stimulus + "start = 0.1"), "start must be a multiple of the step, 0.25 ms"},
           {with_three_steps(stimulus + "start = 1.5\nstop = 1.25"), "stop must be after start (1.5)"},
           {with_three_steps(probe + "every = 0"),
            "every must be a multiple of the step, 0.25 ms, from 0.25"},
       })
    EXPECT_THAT(refusal_of(text), testing::HasSubstr(cause));
}

TEST(StepsInAModel, AllowACutOnlyAcrossDelaysOfATick) {
  const auto cut = [](const std::string& text) {
    Model model = parse_model(text);
    model.parts = {{0, {0, 5}}, {0, {5, 10}}, {1, {0, 10}}, {2, {0, 10}}};
    check_decoded(model);
  };
  cut(delayed("a", "a", "1"));
  cut(delayed("a.p[0:2]", "a.p[1:5]", "0.1"));
  EXPECT_THROW(cut(delayed("a", "a", "0.9")), DecodeError);
  EXPECT_THROW(cut(delayed("a.p[0:5]", "a.p[5:]", "0.9")), DecodeError);
}

TEST(StepsInAModel, AreCheckedAgainWhenDecoded) {
  for (void (*spoil)(Model&) : std::vector<void (*)(Model&)>{
           [](Model& m) { m.modules[2].steps = 0; },
           [](Model& m) { m.modules[2].steps = 101; },
           [](Model& m) { m.modules[1].steps = 5; },
           [](Model& m) { m.projections[0].max_delay = 1021; },
           [](Model& m) { m.projections[0].normal_delay.value().sd = 0; },
           [](Model& m) { m.projections[0].normal_delay.value().mean = NAN; },
           [](Model& m) { m.projections[0].list.delay_highs = {1}; },
           [](Model& m) { m.probes.push_back({{0, {{0, 1}}}, "v", -1}); },
       }) {
    Model model = parse_model(delayed("a", "b", "{normal = [5, 1], min = 1}"));
    check_decoded(model);
    spoil(model);
    EXPECT_THROW(check_decoded(model), DecodeError);
  }
}

TEST(StepsInAModel, KeepAFilesLongDelaysThroughItsPieces) {
  std::string text = "source,target,weight,delay\n";
  for (std::size_t row = 0; row < kRowsInPiece + 9; ++row)
    text += fmt::format("0,1,0.5,{}\n", in_ms(1 + row % 2550, 10));
  std::istringstream in(text);
  Model model = parse_model(delayed("a", "a", "{uniform = [0.1, 255]}"));
  model.projections[0].rule = Rule::kList;
  model.projections[0].list = read_synapse_file(in, "file", {10, 10, 2 * kRowsInPiece, {10}});
  SynapseLists lists;
  for (std::uint32_t piece = 0; piece < 2; ++piece)
    join_piece(model, 0, piece, decode<SynapseLists>(encode(cut_piece(model, 0, piece))), lists);
  ASSERT_EQ(lists[0].size(), kRowsInPiece + 9);
  for (std::size_t row = 0; row < lists[0].size(); ++row)
    ASSERT_EQ(lists[0].delay(lists[0].packed[row]), 1 + row % 2550);

  std::istringstream uneven("source,target,weight,delay\n0,1,0.5,0.25\n");
  EXPECT_THAT(refusal_by([&] { read_synapse_file(uneven, "file", {10, 10, 10, {10}}); }),
              testing::StartsWith("file:2: delay must be a multiple of the step, 0.1 ms, from 0.1 to 255"));
}

}  // namespace
}  // namespace myelin
