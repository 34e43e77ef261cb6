// At its rheobase a cell only approaches the threshold, however the arithmetic rounds.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <set>

#include "unit/engine/simulation.h"

namespace myelin {
namespace {

constexpr std::size_t kRoundCells = 168;

// Cells with round parameters, each under this multiple of its rheobase.
std::string round_cells(std::string_view cell, double multiple, double step) {
  std::map<std::string, std::vector<double>> values;
  for (const double cm : {0.1, 0.2, 0.25, 0.281, 0.5, 1.0}) {
    for (const double tau : {0.2, 1.0, 2.0, 10.0, 20.0, 30.0, 50.0}) {
      for (const double gap : {10.0, 15.0, 20.0, 20.2}) {
        values["cm"].push_back(cm);
        values["tau_m"].push_back(tau);
        values["v_thresh"].push_back(gap - 70);
        values["i_offset"].push_back(multiple * gap * cm / tau);
      }
    }
  }
  std::string params = "v_rest = -70, v_reset = -70";
  if (cell.starts_with("EIF")) params += ", delta_T = 0, a = 0";
  for (const auto& [name, each] : values)
    params += fmt::format(", {}.values = [{}]", name, fmt::join(each, ","));
  return module("m") + fmt::format("step = {}\n", step) + population("p", kRoundCells, cell, params);
}

std::size_t cells_that_fire(const std::string& text, std::uint32_t numerics = kNumericsVersion) {
  const Model model = seeded(text);
  Serial serial;
  Lockstep run(model, {.numerics = numerics}, serial, serial);
  std::set<NeuronId> fired;
  while (run.tick() < 2500) {
    run.step();
    for (const NeuronId spike : run.outputs()[0].fired)
      fired.insert(neuron_of(spike, model.modules[0].steps));
  }
  return fired.size();
}

class Rheobase : public testing::TestWithParam<std::string> {};

TEST_P(Rheobase, FiresNoCell) {
  for (const double step : {1.0, 0.1, 0.01})
    EXPECT_EQ(cells_that_fire(round_cells(GetParam(), 1, step)), 0U) << step;
}

TEST_P(Rheobase, AndALittleMoreFiresEveryCell) {
  for (const double step : {1.0, 0.1})
    EXPECT_EQ(cells_that_fire(round_cells(GetParam(), 1 + 5e-5 / step, step)), kRoundCells) << step;
}

TEST_P(Rheobase, AndAMillionthMoreFiresEveryCellAtFineSteps) {
  for (const double step : {0.5, 0.1, 0.01})
    EXPECT_EQ(cells_that_fire(round_cells(GetParam(), 1 + 1e-6, step)), kRoundCells) << step;
}

TEST_P(Rheobase, IsNoCurrentForACellThatRestsAtItsThreshold) {
  const std::string params = "tau_m = {values = [0.2, 1, 20]}, v_rest = -50, v_thresh = -50";
  const char* more = GetParam().starts_with("EIF") ? ", delta_T = 0, a = 0" : "";
  EXPECT_EQ(cells_that_fire(module("m") + population("p", 3, GetParam(), params + more, "v = -60")), 0U);
}

INSTANTIATE_TEST_SUITE_P(Cells, Rheobase,
                         testing::Values("IF_curr_exp", "IF_curr_alpha", "IF_curr_delta", "IF_cond_exp",
                                         "IF_cond_alpha", "EIF_cond_exp_isfa_ista"),
                         [](const auto& test) { return test.param; });

TEST(AtTheRheobase, ASmallInputFiresTheCellOnce) {
  for (const char* cell : {"IF_curr_exp", "IF_curr_alpha", "IF_curr_delta", "IF_cond_exp", "IF_cond_alpha"}) {
    const Trace trace =
        simulate(module("m") + population("cell", 1, cell, "i_offset = 0.75") + firing_at("source", "1000") +
                     projection("m.source", "m.cell", "'one_to_one'", 0.001, 1),
                 3000);
    EXPECT_THAT(trace.spikes_of(0), testing::ElementsAre(testing::AnyOf(1001, 1002))) << cell;
  }
}

TEST(AtTheRheobase, ShortSubstepsDoNotStallACellThatIsJustAbove) {
  for (const char* cell : {"IF_cond_exp", "IF_cond_alpha"})
    EXPECT_EQ(cells_that_fire(round_cells(cell, 1.0001, 0.1)), kRoundCells) << cell;
}

TEST(AtTheRheobase, RunsOfEarlierNumericsStillFire) {
  const std::string text = module("m") + population("cell", 1, "IF_curr_exp", "i_offset = 0.75");
  for (const std::uint32_t numerics : {1, 2}) EXPECT_EQ(cells_that_fire(text, numerics), 1U);
}

}  // namespace
}  // namespace myelin
