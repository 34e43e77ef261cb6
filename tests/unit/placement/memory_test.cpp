// A model is refused by these figures, so they may not be too high.
#include "placement/memory.h"

#include <gtest/gtest.h>

#include "unit/placement/networks.h"

namespace myelin {
namespace {

double bytes_with(Rule rule, std::uint64_t degree, Tick max_delay = 1) {
  Model model = modules_of({10'000});
  const Group all{0, {{0, 10'000}}};
  model.projections.push_back({all, all, rule, degree});
  model.projections[0].max_delay = max_delay;
  return least_bytes(model, Wiring(model), 0);
}

TEST(Memory, ManyDelaysCostASparseProjectionNothing) {
  EXPECT_EQ(bytes_with(Rule::kOneToOne, 0, kMaxDelay), bytes_with(Rule::kOneToOne, 0));
}

TEST(Memory, OnlyStoredSynapsesTakeAny) {
  EXPECT_LT(bytes_with(Rule::kFixedOutdegree, 10'000), 1e7);
  EXPECT_GT(bytes_with(Rule::kFixedIndegree, 10'000), 2e8);
}

TEST(Memory, EveryNodeNeedsRoomForSeveralCopiesOfArraysAndStimuli) {
  const Model plain = modules_of({1000});
  Model listed = plain;
  listed.modules[0].populations[0].listed["tau_m"].resize(1000);
  EXPECT_EQ(model_bytes(listed) - model_bytes(plain), 32'000);
  Model spiking = plain;
  spiking.modules[0].populations[0].spike_ticks.assign(1, std::vector<Step>(1000));
  EXPECT_NEAR(model_bytes(spiking) - model_bytes(plain), 32'000, 100);
  Model stimulated = plain;
  stimulated.stimuli.resize(1000);
  EXPECT_GT(model_bytes(stimulated) - model_bytes(plain), 500'000);
}

}  // namespace
}  // namespace myelin
