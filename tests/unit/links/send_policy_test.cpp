#include "links/send_policy.h"

#include <gtest/gtest.h>

#include "unit/protocol/example.h"

namespace myelin {
namespace {

// The example's two links are due every 2 and 3 ticks.
const SendPolicy* send_policy_with(double work_of_each, bool together = false) {
  Setup setup = testing::example_setup();
  setup.plan.work = {work_of_each, work_of_each};
  if (together) setup.plan.homes[1] = setup.plan.homes[0];
  return &send_policy_for(Blueprint(std::move(setup)));
}

TEST(SendPolicy, IsGenerousOnlyWhereComputingOutweighsMessages) {
  EXPECT_EQ(send_policy_with(0.2), &kGenerous);
  EXPECT_EQ(send_policy_with(0.1), &kSparing);
}

TEST(SendPolicy, CountsNoMessagesWithinANode) { EXPECT_EQ(send_policy_with(0.001, true), &kGenerous); }

}  // namespace
}  // namespace myelin
