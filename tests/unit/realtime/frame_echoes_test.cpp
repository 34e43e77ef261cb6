#include "realtime/frame_echoes.h"

#include <gtest/gtest.h>

namespace myelin {
namespace {

TEST(FrameEchoes, TimeTheWayThereAndBackWithoutTheWaitBetweenOrAgreeingClocks) {
  constexpr Nanos kOtherClock = 777 * kSecond;
  FrameEchoes near(3);
  FrameEchoes far(3);
  msg::Frames forth;
  near.stamp(1, forth, kSecond);
  EXPECT_EQ(far.heard(0, forth, kOtherClock), std::nullopt);

  msg::Frames back;
  far.stamp(0, back, kOtherClock + 5 * kMillisecond);
  EXPECT_EQ(near.heard(1, back, kSecond + 8 * kMillisecond), 3 * kMillisecond);
  EXPECT_EQ(near.to(1), 3 * kMillisecond);
  EXPECT_EQ(near.to(2), 3 * kMillisecond);

  // A paused node takes its packets late.
  near.heard(1, back, 2 * kSecond);
  EXPECT_LT(near.to(1), 4 * kMillisecond);
}

}  // namespace
}  // namespace myelin
