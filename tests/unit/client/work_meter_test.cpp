#include "client/reading/work_meter.h"

#include <gtest/gtest.h>

namespace myelin {
namespace {

TEST(WorkMeter, PrintsTheShareOfAJobThatOutlastsItsPeriod) {
  ::testing::internal::CaptureStderr();
  printing_meter("short", std::chrono::hours(1))(1, 2);
  const WorkMeter meter = printing_meter("long", {});
  for (const int done : {1, 3, 4, 5}) meter(done, 4);
  meter(0, 0);
  EXPECT_EQ(::testing::internal::GetCapturedStderr(), "long: 25%\nlong: 75%\n");
}

}  // namespace
}  // namespace myelin
