#include "client/repair/refounder.h"

#include "base/codec.h"
#include "consensus/log_copy.h"
#include "protocol/entries.h"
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

TEST_F(RefounderTest, TellsSilentNodesFromThoseThatAreDownAndCanWaitLongerForThem) {
  const auto refuse_for_five_seconds = [&](Refounder& refounder) {
    refounder.disconnected(0);
    for (const Nanos end = host.time + 5 * kSecond; host.time < end; host.time += 100 * kMillisecond) {
      for (NodeId node = 2; node < setup->nodes.size(); ++node) refounder.disconnected(node);
      refounder.poll();
    }
  };
  Refounder first(host, *setup, {}, Intent::kStop);
  refuse_for_five_seconds(first);
  ASSERT_TRUE(first.done());
  EXPECT_EQ(first.maybe_slow(), (std::set<NodeId>{0, 1}));
  Refounder second(host, *setup, {}, Intent::kStop, first.maybe_slow());
  refuse_for_five_seconds(second);
  EXPECT_FALSE(second.done());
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

TEST_F(RefounderTest, LooksAgainBeforeItCallsTicksLostThatALateAnswerKnowsOf) {
  Refounder refounder(host, *setup, {.tried = 1}, Intent::kResume);
  const LogCopy log{.members = {0, 1, 2},
                    .position = {{.round = 1}, 1},
                    .commit = 1,
                    .entries = {encode_entry(entry::Prepare{5, 1000})}};
  const msg::Holdings holdings{
      .roster = msg::Roster::of(*setup),
      .known = Progress{.entries = 3, .saved = 64},
      .log = encode(log),
      .replica = {
          .log = ReplicaState::Log::kIntact, .position = {0, 1, 0, 0, 1}, .members = {"n0", "n1", "n2"}}};
  for (int look = 0; look < 2; ++look) {
    EXPECT_FALSE(refounder.done());
    for (NodeId node = 0; node < setup->nodes.size(); ++node)
      refounder.receive(node, encode_envelope({setup->id, holdings}));
    refounder.poll();
  }
  EXPECT_THROW(refounder.result(), RunError);
}

TEST_F(RefounderTest, CommitsOnTheFirstMemberLast) {
  const LogCopy log{.members = {0, 1, 2},
                    .position = {{.round = 1}, 1},
                    .commit = 1,
                    .entries = {encode_entry(entry::Prepare{5, 1000})}};
  msg::Holdings holdings{
      .roster = msg::Roster::of(*setup),
      .log = encode(log),
      .replica = {
          .log = ReplicaState::Log::kIntact, .position = {0, 1, 0, 0, 1}, .members = {"n0", "n1", "n2"}}};
  Refounder refounder(host, *setup, {}, Intent::kStop);
  std::vector<std::vector<NodeId>> seeded;  // in each step
  for (int step = 0; step < 100 && !refounder.done(); ++step) {
    refounder.poll();
    std::vector<NodeId> nodes;
    for (const auto& [node, message] : std::exchange(host.sent, {})) {
      const auto* request = std::get_if<msg::HoldingsRequest>(&message);
      const auto* order = std::get_if<msg::Refound>(&message);
      if (order != nullptr && !order->log.empty()) nodes.push_back(node);
      if (request != nullptr) holdings.left = request->leave;
      if (!std::holds_alternative<msg::StatusRequest>(message))
        refounder.receive(
            node, encode_envelope({setup->id, request != nullptr ? Message(holdings) : msg::Opened{}}));
    }
    if (!nodes.empty()) seeded.push_back(nodes);
  }
  EXPECT_EQ(seeded, (std::vector<std::vector<NodeId>>{{0}, {1, 2}, {0}}));
}

}  // namespace
}  // namespace myelin::testing
