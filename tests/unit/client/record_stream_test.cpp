#include "base/errors.h"
#include "harness.h"

namespace myelin::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;

class Reading : public ClientTest {
 protected:
  // Its range, and the tick that its first block begins with.
  using Taken = std::tuple<Tick, Tick, Tick>;
  std::vector<Taken> take_all() {
    std::vector<Taken> taken;
    while (const auto piece = stream->take()) {
      taken.emplace_back(piece->from, piece->to, decode_record_block(piece->items.at(0)).digest);
    }
    poll();
    return taken;
  }

  std::shared_ptr<RecordStream> stream = client.read({.stream = 0});
};

TEST_F(Reading, WaitsAtTheSavedMarkWithOneRequestAndAtAStallWithOneForEachHolder) {
  announce(0);
  pass(90 * kMillisecond);
  EXPECT_THAT(receivers<msg::Read>(), ElementsAre(0));
  pass(20 * kMillisecond);
  EXPECT_THAT(receivers<msg::Read>(), ElementsAre(1));
  pass(10 * kSecond);
  EXPECT_THAT(receivers<msg::Read>(), IsEmpty());
}

TEST_F(Reading, MovesOnFromASilentHolderAndTakesNoTickTwice) {
  announce(64);
  pass(110 * kMillisecond);
  EXPECT_THAT(receivers<msg::Read>(), ElementsAre(0, 1));
  from(1, blocks(0, 64, 64));
  EXPECT_THAT(receivers<msg::Read>(), ElementsAre(1));
  from(0, blocks(0, 128, 128));
  from(1, blocks(64, 96, 96));
  EXPECT_THAT(take_all(), ElementsAre(Taken{0, 64, 0}, Taken{64, 128, 64}));
}

TEST_F(Reading, AsksAGuestForTheNewestTicksAndItsKeeperForOldOnes) {
  msg::Status lodged = status(msg::Status::Role::kWorker);
  lodged.placement = {1, {{{0}, {1, true}, {.node = 3, .computes = true, .visit = Visit::kCalled}}}};
  from(1, lodged);
  announce(5000);
  EXPECT_THAT(receivers<msg::Read>(), ElementsAre(0));
  from(0, blocks(0, 4992, 5000));
  take_all();
  EXPECT_THAT(receivers<msg::Read>(), ElementsAre(3));
}

TEST_F(Reading, MovesOnAtOnceWhenTheConnectionEnds) {
  announce(0);
  client.disconnected(0);
  poll();
  EXPECT_THAT(receivers<msg::Read>(), ElementsAre(0, 1));
}

TEST_F(Reading, TrimsTheLastBlockToTheRunsEnd) {
  announce(50, Phase::kFinished);
  from(0, blocks(0, 64, 50));
  EXPECT_FALSE(stream->finished());
  EXPECT_THAT(take_all(), ElementsAre(Taken{0, 50, 0}));
  EXPECT_TRUE(stream->finished());
}

TEST_F(Reading, AsksEveryNodeAndThenNamesWhatIsLost) {
  announce(5000, Phase::kFinished);
  for (const NodeId node : {0, 1, 2, 3}) {
    EXPECT_THAT(receivers<msg::Read>(), ElementsAre(node));
    from(node, blocks(0, 0, 5000));
  }
  EXPECT_THAT([&] { stream->take(); }, ThrowsMessage<RunError>(HasSubstr("module m, ticks 0 to 4095")));
}

TEST_F(Reading, WaitsForAHolderThatIsDownWhileTheRunGoesOn) {
  announce(64);
  for (int second = 0; second < 100; ++second) {
    for (const NodeId node : {1, 2, 3}) from(node, blocks(0, 0, 64));
    pass(kSecond);
  }
  from(0, blocks(0, 64, 64));
  EXPECT_THAT(take_all(), ElementsAre(Taken{0, 64, 0}));
}

TEST_F(Reading, RoundsOfPromptAnswersDoNotStretchTheWaitForALostOne) {
  announce(64);
  for (int turn = 0; turn < 100; ++turn) {
    for (const NodeId node : receivers<msg::Read>()) from(node, blocks(0, 0, 64));
    pass(10 * kMillisecond);
  }
  pass(20 * kMillisecond);
  host.sent.clear();
  pass(110 * kMillisecond);
  EXPECT_THAT(receivers<msg::Read>(), ::testing::Not(IsEmpty()));
}

TEST_F(Reading, StopsAskingWhileTheReaderIsBehind) {
  announce(100'000);
  Tick fetched = 0;
  for (; !take_sent<msg::Read>().empty(); fetched += kChunkTicks) {
    from(0, blocks(fetched, fetched + kChunkTicks, 100'000));
  }
  EXPECT_LT(fetched, 8 * kChunkTicks);
  pass(10 * kSecond);
  EXPECT_THAT(take_sent<msg::Read>(), IsEmpty());
  take_all();
  EXPECT_EQ(take_sent<msg::Read>().at(0).second.from, fetched);
}

TEST_F(Reading, AFollowerOfTheLogThatHasAnEntryOfAResumeDoesNotEndWithTheStop) {
  announce(64, Phase::kFinished);
  const auto log = client.read({.stream = kLogStream, .from = progress.entries});
  const std::int64_t entries = progress.entries + 1;
  from(kLeader, msg::Items{.stream = kLogStream,
                           .from = progress.entries,
                           .items = {Bytes()},
                           .limit = entries,
                           .recorded = entries});
  ASSERT_EQ(log->take().value().to, entries);
  EXPECT_FALSE(log->finished());
  announce(64, Phase::kFinished);
  EXPECT_TRUE(log->finished());
}

TEST_F(Reading, GoesOnAfterAnError) {
  announce(64, Phase::kFinished);
  pass(60 * kSecond);
  EXPECT_THROW(stream->take(), RunError);
  EXPECT_FALSE(stream->ready());
  host.sent.clear();
  poll();
  from(receivers<msg::Read>().at(0), blocks(0, 64, 64));
  EXPECT_EQ(stream->take().value().to, 64);
}

TEST_F(Reading, ForgetsAnErrorThatHasPassedUnseen) {
  announce(64, Phase::kFinished);
  pass(60 * kSecond);
  ASSERT_TRUE(stream->failed());
  host.sent.clear();
  pass(5 * kSecond);
  from(receivers<msg::Read>().at(0), blocks(0, 64, 64));
  EXPECT_EQ(stream->take().value().to, 64);
  EXPECT_TRUE(stream->finished());
}

}  // namespace
}  // namespace myelin::testing
