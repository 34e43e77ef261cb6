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

}  // namespace
}  // namespace myelin
