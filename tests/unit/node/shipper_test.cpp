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

}  // namespace
}  // namespace myelin
