#include "node/machine_past.h"

#include "base/text.h"
#include "store/layout.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

// Its one thread loses a fifth of its time.
class MachinePastTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  double recalled() {
    MachinePast past(context.host, 1);
    past.recall();
    run_for(kSecond, [] {});
    return past.lost();
  }
  double after_a_run_of(Nanos time) {
    MachinePast past(context.host, 1);
    run_for(time, [&] { past.see(); });
    return past.lost();
  }

 private:
  MachineTimes machine_times() override { return {.at = context.now, .missed = context.now / 5}; }
};

TEST_F(MachinePastTest, OutlastsTheNodesProcess) {
  EXPECT_EQ(recalled(), 0);
  const double first = after_a_run_of(310 * kSecond);
  EXPECT_GT(first, 0.1);
  EXPECT_NEAR(recalled(), first, 0.01);
  EXPECT_GT(after_a_run_of(100 * kSecond), first);
}

TEST_F(MachinePastTest, ADamagedFileCountsForNothingAndIsReplaced) {
  for (const std::string_view text : {"", "\xff\x01", "nan", "-1", "7"}) {
    files().replace(layout::kLostTime, bytes_of(text));
    EXPECT_EQ(recalled(), 0) << text;
  }
  after_a_run_of(60 * kSecond);
  EXPECT_GT(recalled(), 0);
}

}  // namespace
}  // namespace myelin
