#include "protocol/timings.h"

#include <gmock/gmock.h>

#include "base/errors.h"
#include "protocol/entries.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST(Timings, ExtremeValuesComeBackAsTheyWere) {
  const Timing one{UINT32_MAX, kMaxTick, {{kUntimed}, {INT32_MAX, 0, 0, INT32_MAX, -1}, {kUntimed, 7}}};
  const Timing other{0, 0, std::vector<TickTiming>(kBlockTicks)};
  Bytes packed;
  pack_timing(one, packed);
  pack_timing(other, packed);
  EXPECT_THAT(unpack_timings(packed), ElementsAre(one, other));
}

TEST(Timings, OverrunsKeepOnlyHowLateTheLateTicksWere) {
  Bytes packed;
  pack_overruns({3, 64, {{0, 1, 2, 3, 4}, {-5}}}, packed);
  EXPECT_THAT(packed, IsEmpty());
  pack_overruns({3, 64, {{kUntimed}, {300, 1, 2, 3, 4}, {299}}}, packed);
  EXPECT_THAT(packed, ElementsAre(3, 64, 6, 0, 0xd8, 4, 1));
  EXPECT_THAT(unpack_timings(packed), ElementsAre(Timing{3, 64, {{0}, {300}, {299}}}));
}

TEST(Timings, BadBytesAreRefused) {
  for (const Bytes& bad : {Bytes{3}, Bytes{3, 64, 2}, Bytes{3, 64, 0xff, 0xff, 0x7f}, Bytes(11, 0x80)})
    EXPECT_THROW(unpack_timings(bad), DecodeError);
}

}  // namespace
}  // namespace myelin
