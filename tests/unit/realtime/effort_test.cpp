#include "realtime/effort.h"

#include <gtest/gtest.h>

namespace myelin {
namespace {

Effort with_load(double share) {
  Effort effort(8);
  effort.set_cost(static_cast<Nanos>(share * 8 * kTickLength), 1);
  return effort;
}

TEST(Effort, ALateStepIsAllowedLessTimeOnlyWhileTheMachineHasCoresToSpare) {
  EXPECT_EQ(with_load(0.1).allowance(0), 750 * kMicrosecond);
  EXPECT_EQ(with_load(0.1).allowance(1), 250 * kMicrosecond);
  EXPECT_NEAR(with_load(0.3).allowance(1), 500 * kMicrosecond, 10);
  EXPECT_EQ(with_load(0.9).allowance(1), 750 * kMicrosecond);
}

TEST(Effort, WithoutAPaceALoneModuleGetsEveryThread) {
  for (const double share : {0.125, 0.5, 4.0})
    EXPECT_GE(share * 8 * kTickLength / with_load(share).allowance_without_pace(), 8);
}

TEST(Effort, NeitherATinyStepNorACrowdedMachinePrepares) {
  EXPECT_TRUE(with_load(0.3).affords_preparing(kTickLength));
  EXPECT_FALSE(with_load(0.3).affords_preparing(10 * kMicrosecond));
  EXPECT_FALSE(with_load(0.9).affords_preparing(kTickLength));
}

}  // namespace
}  // namespace myelin
