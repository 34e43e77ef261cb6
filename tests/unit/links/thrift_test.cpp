#include "links/thrift.h"

#include <gtest/gtest.h>

#include "unit/protocol/example.h"

namespace myelin {
namespace {

// The example's two links are due every 2 and 3 ticks.
const Thrift* thrift_with(double work_of_each, bool together = false) {
  Setup setup = testing::example_setup();
  setup.plan.work = {work_of_each, work_of_each};
  if (together) setup.plan.homes[1] = setup.plan.homes[0];
  return &thrift_for(Blueprint(std::move(setup)));
}

TEST(Thrift, IsGenerousOnlyWhereComputingOutweighsMessages) {
  EXPECT_EQ(thrift_with(0.2), &kGenerous);
  EXPECT_EQ(thrift_with(0.1), &kSparing);
}

TEST(Thrift, CountsNoMessagesWithinANode) { EXPECT_EQ(thrift_with(0.001, true), &kGenerous); }

}  // namespace
}  // namespace myelin
