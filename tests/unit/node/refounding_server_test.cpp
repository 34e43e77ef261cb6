#include "node/refounding_server.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

class BusyDisk : public ::testing::Test, protected testing::LoneNode {};

TEST_F(BusyDisk, ARequestThatIsRepeatedOverANewConnectionGetsTheAnswerAndNoOtherDoes) {
  RefoundingServer server(context.host, 1, [](RunId /*run*/) {}, [] {});
  const auto ask = [&](Peer from, Message request) {
    server.receive(from, context.run->id, request, nullptr);
  };
  ask(1, msg::HoldingsRequest{false});
  ask(2, msg::HoldingsRequest{false});
  ask(3, msg::HoldingsRequest{true});
  run_for(kSecond, [] {});
  ASSERT_EQ(sent.size(), 2);
  EXPECT_EQ(sent[1].first, 2);
  EXPECT_TRUE(std::holds_alternative<msg::Holdings>(sent[1].second));
}

TEST_F(BusyDisk, OnlyALeaveThatLapsesEndsSoonAfterItsCommand) {
  for (const bool lapses : {false, true}) {
    RefoundingServer server(context.host, 1, [](RunId /*run*/) {}, [] {});
    Message request = msg::HoldingsRequest{.leave = true, .lapses = lapses};
    server.receive(1, context.run->id, request, nullptr);
    run_for(kSecond, [] {});
    const auto ends_soon = [&] { return server.left_until() < context.host.now() + 5 * kSecond; };
    server.disconnected(2);
    EXPECT_FALSE(ends_soon());
    server.disconnected(1);
    EXPECT_EQ(ends_soon(), lapses);
    Message reminder = msg::ParcelRequest{};
    server.receive(3, context.run->id, reminder, nullptr);
    EXPECT_FALSE(ends_soon());
  }
}

}  // namespace
}  // namespace myelin
