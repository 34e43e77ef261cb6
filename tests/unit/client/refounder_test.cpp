#include "client/refounder.h"

#include "unit/client/harness.h"

namespace myelin::testing {
namespace {

using RefounderTest = ClientTest;

TEST_F(RefounderTest, WaitsLongButNotForEverForNodesThatAreAllReadingTheirLogs) {
  Refounder refounder(host, *setup, {}, Intent::kStop);
  const auto answer_pings_for = [&](Nanos duration) {
    for (const Nanos end = host.time + duration; host.time < end; host.time += 100 * kMillisecond) {
      for (NodeId node = 0; node < setup->nodes.size(); ++node)
        refounder.receive(node, encode_envelope({0, msg::Status{}}));
      refounder.poll();
      host.sent.clear();
    }
  };
  answer_pings_for(100 * kSecond);
  EXPECT_FALSE(refounder.done());
  answer_pings_for(300 * kSecond);
  EXPECT_TRUE(refounder.done());
  EXPECT_TRUE(refounder.any_busy());
}

TEST_F(RefounderTest, NamesTheHungDisksThatItCannotDoWithoutAndWaitsForThem) {
  Refounder refounder(host, *setup, {}, Intent::kStop);
  const auto hang_for = [&](Nanos duration) {
    for (const Nanos end = host.time + duration; host.time < end; host.time += 100 * kMillisecond) {
      for (NodeId node = 0; node < setup->nodes.size(); ++node)
        refounder.receive(node, encode_envelope({0, msg::Status{.trouble = msg::kHungDisk}}));
      refounder.poll();
      host.sent.clear();
    }
  };
  hang_for(100 * kSecond);
  EXPECT_FALSE(refounder.done());
  EXPECT_EQ(refounder.stalled().size(), setup->nodes.size());
  hang_for(300 * kSecond);
  EXPECT_TRUE(refounder.done());
  EXPECT_THROW(refounder.result(), RunError);
}

}  // namespace
}  // namespace myelin::testing
