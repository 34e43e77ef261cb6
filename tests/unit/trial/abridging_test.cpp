#include "trial/abridging.h"

#include <gtest/gtest.h>

#include "trial/trial.h"
#include "unit/placement/networks.h"

namespace myelin::trial {
namespace {

Model recurrent_modules(const std::vector<NeuronId>& sizes, std::uint64_t inputs) {
  Model model = modules_of(sizes);
  for (ModuleId module = 0; module < sizes.size(); ++module) {
    const Group all{module, {{0, sizes[module]}}};
    model.projections.push_back({.from = all, .to = all, .rule = Rule::kFixedIndegree, .count = inputs});
  }
  return model;
}

TEST(Abridging, ASmallBrainIsTimedInFull) {
  const Model model = recurrent_modules(std::vector<NeuronId>(10, 1000), 100);
  EXPECT_TRUE(abridge(model, Wiring(model), std::vector<Busyness>(10, {1, 1}), 4e9).empty());
}

TEST(Abridging, AFewModulesStandForThoseThatAreAsLargeAndAsBusy) {
  std::vector<NeuronId> sizes(10, 50'000);
  sizes[8] = 2'000'000;
  std::vector<Busyness> busyness(10, {1, 1});
  busyness[9].most = 20;
  const Model model = recurrent_modules(sizes, 300);
  const std::vector<Abridgement> abridged = abridge(model, Wiring(model), busyness, 4e9);
  double work = 0;
  for (ModuleId module = 0; module < 10; ++module) {
    EXPECT_EQ(abridged[module].like == module, module < 4 || module >= 8) << module;
    EXPECT_EQ(abridged[module].share < 1, module == 8) << module;
    work += abridged[module].like == module ? abridged[module].work : 0;
  }
  EXPECT_LE(work, 4e9);
}

TEST(Abridging, ATrialStillGivesEachModuleItsWholeMemory) {
  const Model model = recurrent_modules({20'000, 20'000, 20'000, 20'000, 20'000, 400'000}, 50);
  const Costs costs = run_trial(model, {.threads = 2, .most_building = 1e6});
  for (const ModuleCost& module : costs.modules) {
    EXPECT_GT(module.cores, 0);
    EXPECT_GT(module.bytes, 2e6);
  }
  EXPECT_GT(costs.modules[5].bytes, 4.5e7) << "its synapses and its cells";
  EXPECT_LT(costs.modules[5].bytes, 3e8);
}

}  // namespace
}  // namespace myelin::trial
