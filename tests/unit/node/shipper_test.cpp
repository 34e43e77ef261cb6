#include "node/shipper.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

struct ShipperTest : ::testing::Test, testing::LoneNode {};

TEST_F(ShipperTest, ALargeShipmentIsEncodedElsewhereAndOnceHoweverOftenItIsAskedFor) {
  Tail tail = Tail::at_first_tick(0, 0);
  Block block = testing::example_block(0);
  block.unrecorded.resize(1 << 20);
  tail.extend(std::make_shared<Block>(block));
  Shipper shipper(context);
  for (int asked = 0; asked < 3; ++asked) {
    shipper.receive(1, {.module = 0, .from = 0});
    shipper.poll(tail, 0);
  }
  EXPECT_TRUE(sent.empty());
  run_for(10 * kMillisecond, [&] { shipper.poll(tail, 0); });
  ASSERT_EQ(sent.size(), 1);
  EXPECT_EQ(std::get<msg::Shipment>(sent[0].second).blocks.at(0)->unrecorded, block.unrecorded);

  // It may have been lost.
  shipper.receive(1, {.module = 0, .from = 0});
  run_for(10 * kMillisecond, [&] { shipper.poll(tail, 0); });
  EXPECT_EQ(sent.size(), 2);
}

TEST_F(ShipperTest, AComputingTwinGetsBlocksOnlyOnceItIsTwoBehind) {
  Tail tail = Tail::at_first_tick(0, 0);
  Shipper shipper(context);
  shipper.receive(1, {.module = 0, .from = 0, .checkpoint = kMaxTick, .only_if_ahead = true});
  tail.extend(testing::block_at(0));
  tail.add(testing::checkpoint_at(kBlockTicks));
  shipper.poll(tail, 0);
  EXPECT_TRUE(sent.empty());

  tail.extend(testing::block_at(kBlockTicks));
  shipper.poll(tail, 0);
  ASSERT_EQ(sent.size(), 1);
  EXPECT_EQ(std::get<msg::Shipment>(sent[0].second).blocks.size(), 2);
  EXPECT_TRUE(std::get<msg::Shipment>(sent[0].second).checkpoints.empty());
}

}  // namespace
}  // namespace myelin
