#include "model/whole_ticks.h"

#include <gmock/gmock.h>

#include <cmath>

#include "base/codec.h"
#include "model/load.h"

namespace myelin {
namespace {

using testing::ElementsAre;

Model with(const std::string& cell, const std::string& params, const std::string& rest = "") {
  return parse_model("module = [{ name = 'm', population = [{ name = 'p', size = 2, cell = '" + cell +
                     "', params = { " + params + " } }] }]\n" + rest);
}

TEST(WholeTicks, ARefractoryPeriodLosesItsRoundingErrorAndNothingElse) {
  const auto population = [](const std::string& value) {
    return with("IF_curr_exp", "tau_m = 3.0000000000000004, tau_refrac = " + value).modules[0].populations[0];
  };
  EXPECT_EQ(population("3.0000000000000004").params.at("tau_refrac").a, 3);
  EXPECT_EQ(population("{ normal = [3.0000000000000004, 0] }").params.at("tau_refrac").a, 3);
  EXPECT_THAT(population("{ values = [2.00000024, 2.001] }").listed.at("tau_refrac"), ElementsAre(2, 2.001));
  EXPECT_GT(population("3").params.at("tau_m").a, 3);
}

TEST(WholeTicks, APoissonWindowEndsWhereItsDecimalsSay) {
  for (int start = 0; start < 300; ++start) {
    std::map<std::string, std::vector<double>> times{{"start", {start * 0.1}}};
    for (int duration = 0; duration < 300; ++duration) times["duration"].push_back(duration * 0.1);
    snap_times(times);
    EXPECT_EQ(std::ceil(times["start"][0]), (start + 9) / 10);
    for (int duration = 0; duration < 300; ++duration)
      ASSERT_EQ(std::ceil(times["start"][0] + times["duration"][duration]), (start + duration + 9) / 10);
  }
}

TEST(WholeTicks, OneDurationServesManyStarts) {
  const Model model = with("SpikeSourcePoisson", "start = { values = [0.3000001, 0.5] }, duration = 2.7");
  const Population& source = model.modules[0].populations[0];
  EXPECT_EQ(std::ceil(source.listed.at("start")[0] + source.listed.at("duration")[0]), 3);
  EXPECT_EQ(source.listed.at("duration")[1], 2.7);
}

TEST(WholeTicks, DelaysAndStimuliMayBeOffByARoundingError) {
  const auto model = [](const std::string& three, const std::string& seven) {
    return encode(
        with("IF_curr_exp", "",
             "projection = [{ from = 'm', to = 'm', connect = 'all_to_all', weight = 1, delay = " + three +
                 " }]\nstimulus = [{ to = 'm', current = 1, start = " + three + ", stop = " + seven + " }]"));
  };
  EXPECT_EQ(model("3.0000000000000004", "6.999999999999999"), model("3", "7"));
}

}  // namespace
}  // namespace myelin
