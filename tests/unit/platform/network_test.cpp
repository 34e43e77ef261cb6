#include "unit/platform/harness.h"

namespace myelin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Network = Cluster;

TEST_F(Network, CarriesMessagesOfEverySizeWholeAndInOrder) {
  Process sender(options(0));
  Process receiver(options(1));
  std::vector<Bytes> messages;
  for (const std::size_t size : {0, 1, 3, 16379, 16380, 16383, 16384, 16385, 0, 65536, 7, 3'000'000, 2}) {
    messages.push_back(pattern(size, messages.size()));
  }
  for (std::size_t size = 0; size < 2000; ++size) messages.push_back(pattern(size, size));
  sender.call([&] {
    for (const Bytes& message : messages) sender.host->send(1, Channel::kUrgent, message);
  });
  EXPECT_TRUE(receiver.await(0, messages.size()) == messages);
  EXPECT_EQ(sender.call([&] { return sender.host->backlog(1, Channel::kUrgent); }), 0);
  EXPECT_EQ(sender.losses_of(1), 0);
}

TEST_F(Network, OneMessageMayExceedTheBacklogLimit) {
  Process node(options(0));
  Process client(options(kNoNode));
  const std::vector messages{text("before"), pattern(80 << 20, 1), text("after")};
  client.call([&] {
    for (const Bytes& message : messages) client.host->send(0, Channel::kBulk, message);
  });
  EXPECT_TRUE(node.await(kFirstClient, 3) == messages);
}

TEST_F(Network, AnUrgentMessageOvertakesABulkOne) {
  Process sender(options(0));
  Process receiver(options(1));
  sender.send(1, text("connect"));
  receiver.await(0, 1);
  sender.call([&] {
    sender.host->send(1, Channel::kBulk, pattern(32 << 20, 0));
    sender.host->send(1, Channel::kUrgent, text("frame"));
  });
  EXPECT_TRUE(receiver.await(0, 3).at(1) == text("frame"));
}

TEST_F(Network, CrossingCallsLoseNothingAndLeaveOneConnection) {
  for (int round = 0; round < 100; ++round) {
    Process low(options(0));
    Process high(options(1));
    const std::size_t unconnected = open_sockets().size();
    std::optional<Pause> pause_low(low);
    std::optional<Pause> pause_high(high);
    low.host->post([&] { low.host->send(1, Channel::kUrgent, text("up")); });
    high.host->post([&] { high.host->send(0, Channel::kUrgent, text("down")); });
    (round % 2 == 0 ? pause_low : pause_high).reset();
    std::this_thread::sleep_for(std::chrono::microseconds(round * 5));
    pause_low.reset();
    pause_high.reset();

    ASSERT_THAT(low.await(1, 1), ElementsAre(text("down")));
    ASSERT_THAT(high.await(0, 1), ElementsAre(text("up")));
    ASSERT_TRUE(eventually([&] { return open_sockets().size() == unconnected + 2; }));
    ASSERT_EQ(low.losses_of(1) + high.losses_of(0), 0);
  }
}

TEST_F(Network, DropsMessagesForAnAbsentNodeAndFindsItAfterEachRestart) {
  Process sender(options(0));
  for (int restart = 0; restart < 3; ++restart) {
    const int losses = sender.losses_of(1);
    sender.send(1, text("dropped"));
    ASSERT_TRUE(eventually([&] { return sender.losses_of(1) == losses + 1; }));
    EXPECT_THAT(sender.host->connection_error(1), HasSubstr("refused"));
    EXPECT_EQ(sender.call([&] { return sender.host->backlog(1, Channel::kUrgent); }), 0);
    {
      Process receiver(options(1));
      sender.send(1, text("kept"));
      EXPECT_THAT(receiver.await(0, 1), ElementsAre(text("kept")));
      EXPECT_EQ(sender.host->connection_error(1), "");
    }
    ASSERT_TRUE(eventually([&] { return sender.losses_of(1) == losses + 2; }));
  }
}

TEST_F(Network, BothSidesNoticeASilentPartitionAndMeetAfterIt) {
  Process sender(options(0));
  Process receiver(options(1));
  sender.send(1, text("before"));
  receiver.await(0, 1);
  {
    const Partition partition;
    sender.send(1, text("unacknowledged"));
    ASSERT_TRUE(sender.loses(1));
    ASSERT_TRUE(receiver.loses(0));
    sender.send(1, text("unanswered"));
    ASSERT_TRUE(eventually([&] { return sender.losses_of(1) == 2; }));
    EXPECT_THAT(sender.host->connection_error(1), HasSubstr("no answer"));
  }
  sender.send(1, text("after"));
  EXPECT_THAT(receiver.await(0, 2), ElementsAre(text("before"), text("after")));
}

TEST_F(Network, ANodeThatCallsAgainReplacesItsSilentConnection) {
  Process node(options(0));
  Process old(options(1));
  old.send(0, text("old"));
  node.await(1, 1);
  const Pause power_loss(old);

  HostOptions moved = options(1);
  moved.nodes[1].port = nodes[2].port;
  moved.data += "-new";
  Process fresh(moved);
  fresh.send(0, text("new"));
  EXPECT_THAT(node.await(1, 2), ElementsAre(text("old"), text("new")));
  EXPECT_EQ(node.losses_of(1), 1);
  node.send(1, text("reply"));
  EXPECT_THAT(fresh.await(0, 1), ElementsAre(text("reply")));
}

TEST_F(Network, NodesMayNumberEachOtherDifferently) {
  Process first(options(0));
  HostOptions reversed = options(2);
  std::ranges::reverse(reversed.nodes);
  reversed.self = 0;
  Process last(reversed);
  last.send(2, text("from the last"));
  EXPECT_THAT(first.await(2, 1), ElementsAre(text("from the last")));
  first.send(2, text("from the first"));
  EXPECT_THAT(last.await(2, 1), ElementsAre(text("from the first")));
}

TEST_F(Network, ReachesANodeByName) {
  nodes[1].host = "localhost";
  Process node(options(1));
  HostOptions by_look_up = options(kNoNode);
  by_look_up.nodes[1].host = "LOCALHOST";  // the resolver ignores case, and our shortcut does not
  Process client(by_look_up);
  client.send(1, text("found"));
  EXPECT_THAT(node.await(kFirstClient, 1), ElementsAre(text("found")));
}

TEST_F(Network, ANodeWithANameListensWithoutLookingItUp) {
  HostOptions named = options(0);
  named.nodes[0].host = "node0.invalid";
  Process node(named);
  Process client(options(kNoNode));
  client.send(0, text("found"));
  EXPECT_THAT(node.await(kFirstClient, 1), ElementsAre(text("found")));
}

TEST_F(Network, EachConnectionOfAClientHasANewNumber) {
  Process node(options(0));
  for (const Peer number : {kFirstClient, kFirstClient + 1}) {
    {
      Process client(options(kNoNode));
      client.send(0, text("question"));
      EXPECT_THAT(node.await(number, 1), ElementsAre(text("question")));
      node.send(number, text("answer"), Channel::kBulk);
      EXPECT_THAT(client.await(0, 1), ElementsAre(text("answer")));
    }
    EXPECT_TRUE(node.loses(number));
    node.send(number, text("too late"));
    EXPECT_EQ(node.call([&] { return node.host->backlog(number, Channel::kUrgent); }), 0);
  }
}

TEST_F(Network, AClientThatNeverReadsIsCutOff) {
  Process node(options(0));
  Process client(options(kNoNode));
  client.send(0, text("subscribe"));
  node.await(kFirstClient, 1);
  const Pause never_reads(client);
  for (int mebibytes = 0; mebibytes < 128; ++mebibytes) node.send(kFirstClient, Bytes(1 << 20));
  EXPECT_EQ(node.losses_of(kFirstClient), 1);
}

TEST_F(Network, APausedNodeCostsBoundedMemory) {
  Process sender(options(0));
  Process receiver(options(1));
  const Pause paused(receiver);
  for (int mebibytes = 0; mebibytes < 128; ++mebibytes) {
    sender.send(1, Bytes(1 << 20));
    ASSERT_LT(sender.call([&] { return sender.host->backlog(1, Channel::kUrgent); }), 67 << 20);
  }
  EXPECT_GT(sender.losses_of(1), 0);
}

TEST_F(Network, AFloodingClientGetsAFewMessagesForEachPoll) {
  constexpr std::size_t kFlood = 100'000;
  std::size_t seen = 0;
  std::size_t largest_batch = 0;
  Process node(options(0));
  Process client(options(kNoNode));
  node.call([&] {
    node.on_poll = [&] {
      const std::size_t now = node.heard[kFirstClient].size();
      largest_batch = std::max(largest_batch, now - std::exchange(seen, now));
      return kNever;
    };
  });
  client.call([&] {
    for (std::size_t count = 0; count < kFlood; ++count) client.host->send(0, Channel::kUrgent, {});
  });
  EXPECT_EQ(node.await(kFirstClient, kFlood).size(), kFlood);
  EXPECT_THAT(node.call([&] { return largest_batch; }), testing::AllOf(testing::Gt(1), testing::Le(256)));
}

TEST_F(Network, DelayedMessagesKeepTheirOrderAndAreNeverEarly) {
  constexpr Nanos kDelay = 20 * kMillisecond;
  Process sender(options(0));
  Process receiver(options(1));
  sender.send(1, text("connect"));
  std::vector<Bytes> sent = receiver.await(0, 1);
  sender.call([&] { sender.host->impair_links({kDelay, 5 * kMillisecond}); });
  const Nanos start = sender.host->now();
  sender.send(1, sent.emplace_back(text("timed")));
  receiver.await(0, 2);
  EXPECT_GE(sender.host->now() - start, kDelay);

  for (int index = 0; index < 500; ++index) {
    if (index == 400) sender.call([&] { sender.host->impair_links({}); });
    sender.send(1, sent.emplace_back(text(std::to_string(index))));
  }
  EXPECT_EQ(receiver.await(0, sent.size()), sent);
}

}  // namespace
}  // namespace myelin
