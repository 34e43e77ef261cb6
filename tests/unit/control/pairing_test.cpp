#include "control/reports/pairing.h"

#include "control/health/time_outs.h"
#include "control/saving.h"
#include "unit/control/mirrors.h"

namespace myelin {
namespace {

class PairingTest : public ::testing::Test, protected testing::Mirrors {
 protected:
  msg::Pair pair(NodeId one) { return pair_up(context, report(one), report(one + 1)).value(); }
  void hear(msg::Pair whole) {
    std::vector<msg::Report> both = std::move(whole.reports);
    const auto shared = std::make_shared<const msg::Pair>(std::move(whole));
    detector.receive(shared, shared->one, both.empty() ? nullptr : &both.front());
    detector.receive(shared, shared->other, both.empty() ? nullptr : &both.back());
  }
  Entry next() {
    OverrunTracer tracer(*context.run);
    return next_save(context, context.progress, detector, tracer);
  }
  bool saves() { return std::holds_alternative<entry::Save>(next()); }

  FailureDetector detector{context};
};

TEST_F(PairingTest, PairsGiveTheSameSaveAsTheirReports) {
  for (const NodeId node : {1, 2, 3, 4}) detector.receive(node, report(node));
  ASSERT_TRUE(saves());
  const Bytes unpaired = encode_entry(next());
  for (const NodeId one : {3, 1}) {
    hear(pair(one));
    ASSERT_NE(detector.pair(one), nullptr);
    EXPECT_EQ(encode_entry(next()), unpaired);
  }
}

TEST_F(PairingTest, APairHasOnlyTheBlocksThatBothCanRebuild) {
  msg::Report one = report(1, 96);
  one.copies[0].status.base = 32;
  const auto blocks = pair_up(context, one, report(2, 64))->blocks;
  ASSERT_EQ(blocks.size(), 1);
  EXPECT_EQ(blocks[0].from, 32);
}

TEST_F(PairingTest, CopiesThatDifferAreLeftForTheLeaderToSee) {
  msg::Report one = report(1);
  ++one.copies[0].blocks[1].digest;
  EXPECT_FALSE(pair_up(context, one, report(2)));
}

TEST_F(PairingTest, AnyNewerWordOfOneNodeEndsThePair) {
  hear(pair(3));
  const msg::Pair old = pair(1);
  hear(old);
  ASSERT_TRUE(saves());
  msg::Report restarted = report(2, 0);
  ++restarted.usage.incarnation;
  detector.receive(2, restarted);
  EXPECT_FALSE(saves());
  hear(old);
  EXPECT_FALSE(saves());
}

TEST_F(PairingTest, AReportThatIsPairedAgainKeepsNoNodeAlive) {
  const msg::Report last = report(2);
  for (Nanos time = 0; time <= kFailureTimeOut; time += kReportGap) {
    hear(pair_up(context, report(1), last).value());
    hear(pair(3));
    EXPECT_TRUE(saves());
    run_for(kReportGap, [] {});
  }
  EXPECT_FALSE(detector.up(2));
  EXPECT_FALSE(saves());
}

TEST_F(PairingTest, APairCountsOnlyWhileItsNodesAreTheHolders) {
  hear(pair(1));
  hear(pair(3));
  context.placement.holders[0][1].node = 0;
  EXPECT_FALSE(saves());
  EXPECT_EQ(mirror_of(context, report(1)), 0);
  EXPECT_EQ(mirror_of(context, report(2)), kNoNode);
  context.placement.holders[1].push_back({0});
  EXPECT_EQ(mirror_of(context, report(3)), kNoNode);
}

TEST_F(PairingTest, UnreadableTimingsFailTheRun) {
  hear(pair(1));
  msg::Pair damaged = pair(3);
  damaged.blocks[0].timings[0] = 2;
  hear(damaged);
  EXPECT_THAT(std::get<entry::Fail>(next()).cause, ::testing::HasSubstr("timings of ticks 0 to 31"));
}

TEST_F(PairingTest, APairIsQuietOnlyIfItsReportsHaveNoNews) {
  EXPECT_TRUE(pair(1).quiet);
  const std::vector<void (*)(msg::Report&)> news{
      [](msg::Report& own) { own.trouble = "full"; },
      [](msg::Report& own) { own.failure = "wrong"; },
      [](msg::Report& own) { own.reading.clock = 2; },
      [](msg::Report& own) { own.copies[0].status.live = false; },
      [](msg::Report& own) { own.copies[0].status.gap_to = 4096; },
      [](msg::Report& own) { own.copies[0].status.lists_lacking = 1; },
      [](msg::Report& own) { own.copies[0].status.computed -= 9; },
      [](msg::Report& own) { own.copies[0].status.durable += 128; },
      [](msg::Report& own) { own.copies[0].status.held = 99'900; }};
  for (const auto change : news) {
    msg::Report other = report(2);
    change(other);
    EXPECT_FALSE(pair_up(context, report(1), other)->quiet);
  }
}

TEST_F(PairingTest, SignsAloneShowThatANodeHasTheSavedState) {
  context.progress.saved = 64;
  msg::Pair bare = pair(1);
  bare.reports.clear();
  hear(bare);
  EXPECT_TRUE(detector.healthy(2));
  EXPECT_TRUE(detector.has_saved_state(0, 2));
}

}  // namespace
}  // namespace myelin
