#include "node/shipper.h"

#include "node/shipping.h"
#include "protocol/checks.h"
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

TEST_F(ShipperTest, BlocksOnABusyWireAreNotSentAgainForEachOneThatTheAskerComputes) {
  Tail tail = Tail::at_first_tick(0, 0);
  while (tail.end() < 10 * kBlockTicks) tail.extend(testing::block_at(tail.end()));
  Shipper shipper(context);
  const auto fetch_from = [&](Tick block) {
    shipper.receive(1, {.module = 0, .from = block * kBlockTicks});
    shipper.poll(tail, 0);
  };
  backlogs[1] = 1000;
  for (Tick block = 0; block < 5; ++block) fetch_from(block);
  EXPECT_EQ(sent.size(), 1);

  while (tail.end() < 12 * kBlockTicks) tail.extend(testing::block_at(tail.end()));
  fetch_from(10);
  EXPECT_EQ(sent.size(), 2) << "new blocks do not wait";
  fetch_from(11);
  run_for(kSecond, [&] { shipper.poll(tail, 0); });
  EXPECT_EQ(sent.size(), 3) << "they may have been lost";
}

TEST_F(ShipperTest, ALargeCheckpointGoesInSmallPiecesAndCountsOnlyIfAllCome) {
  Tail tail = Tail::at_first_tick(0, 0);
  Block block = testing::example_block(0);
  block.intake.resize(context.run->feeds.into(0).size());
  tail.extend(std::make_shared<Block>(block));
  Checkpoint checkpoint = *testing::checkpoint_at(kBlockTicks);
  for (int byte = 0; byte < 5'000'000; ++byte) checkpoint.state.push_back(byte % 251);
  tail.add(std::make_shared<Checkpoint>(checkpoint));
  Shipper shipper(context);
  shipper.receive(1, {.module = 0, .from = 0});
  run_for(5 * kMillisecond, [&] { shipper.poll(tail, 0); });
  const std::size_t before_congestion = sent.size();
  backlogs[1] = 8 << 20;
  run_for(50 * kMillisecond, [&] { shipper.poll(tail, 0); });
  EXPECT_EQ(sent.size(), before_congestion);
  backlogs.clear();
  run_for(50 * kMillisecond, [&] { shipper.poll(tail, 0); });
  for (const auto& [to, message] : sent) {
    EXPECT_LT(encode_envelope({0, message}).size(), 300'000);
    EXPECT_NO_THROW(check_message(*context.run, message));
  }

  EXPECT_TRUE(std::get<msg::Shipment>(sent.front().second).checkpoints.empty()) << "the blocks go first";
  sent.erase(sent.begin());
  for (const std::size_t lost : {std::size_t{0}, std::size_t{3}, sent.size() - 2, sent.size()}) {
    StateAssembly assembly;
    for (std::size_t index = 0; index + 1 < sent.size(); ++index) {
      if (index != lost) assembly.add(0, std::get<msg::StatePiece>(sent[index].second));
    }
    auto shipment = std::get<msg::Shipment>(sent.back().second);
    ASSERT_EQ(assembly.complete(0, shipment), lost == sent.size());
    if (lost < sent.size()) continue;
    EXPECT_TRUE(shipment.checkpoints.at(0)->fields() == std::as_const(checkpoint).fields());
  }
}

TEST_F(ShipperTest, ACheckpointTricklesToAKeeperOnlyWhileTwoOthersCompute) {
  Tail tail = Tail::at_first_tick(0, 0);
  tail.extend(testing::block_at(0));
  Checkpoint checkpoint = *testing::checkpoint_at(kBlockTicks);
  for (int byte = 0; byte < 3'000'000; ++byte) checkpoint.state.push_back(byte % 251);
  tail.add(std::make_shared<Checkpoint>(checkpoint));
  context.progress = {.phase = Phase::kRunning, .clock = 1};
  context.clock.observe({1, 0}, context.now, context.now);
  context.placement.holders[0] = {{0, true}, {1, false}, {2, true}};
  stuck.emplace();
  Shipper shipper(context);
  const auto fetch = [&](Tick from) {
    shipper.receive(1, {.module = 0, .from = from});
    run_for(20 * kMillisecond, [&] { shipper.poll(tail, 0); });
  };
  fetch(0);
  const std::size_t trickled = (*stuck)[Channel::kTrickle];
  EXPECT_GT(trickled, 100'000);
  EXPECT_LT((*stuck)[Channel::kBulk], 10'000);

  tail.extend(testing::block_at(kBlockTicks));
  context.placement.holders[0][1].computes = true;
  fetch(kBlockTicks);
  EXPECT_EQ((*stuck)[Channel::kTrickle], trickled);
  EXPECT_GT((*stuck)[Channel::kBulk], 100'000);
}

TEST_F(ShipperTest, ALargeCheckpointArrivesThoughTwoHoldersSendIt) {
  Tail tail = Tail::at_first_tick(0, 0);
  tail.extend(testing::block_at(0));
  Checkpoint checkpoint = *testing::checkpoint_at(kBlockTicks);
  checkpoint.state.resize(3'000'000, 7);
  tail.add(std::make_shared<Checkpoint>(checkpoint));
  std::array<Shipper, 2> shippers{Shipper(context), Shipper(context)};
  for (Shipper& shipper : shippers) shipper.receive(1, {.module = 0, .from = 0});
  StateAssembly assembly;
  CheckpointPtr arrived;
  run_for(kSecond, [&] {
    for (NodeId holder = 0; holder < shippers.size() && !arrived; ++holder) {
      shippers[holder].poll(tail, 0);
      for (auto& [to, message] : std::exchange(sent, {})) {
        if (auto* shipment = std::get_if<msg::Shipment>(&message)) {
          if (shipment->pieced && assembly.complete(holder, *shipment))
            arrived = shipment->checkpoints.back();
        } else if (const auto receipt = assembly.add(holder, std::get<msg::StatePiece>(message))) {
          shippers[holder].receive(1, *receipt);
        }
      }
    }
  });
  ASSERT_TRUE(arrived);
  EXPECT_TRUE(arrived->state == checkpoint.state);
}

TEST_F(ShipperTest, ALargeCheckpointArrivesThoughFewMessagesInARowDo) {
  Tail tail = Tail::at_first_tick(0, 0);
  tail.extend(testing::block_at(0));
  Checkpoint checkpoint = *testing::checkpoint_at(kBlockTicks);
  for (int byte = 0; byte < 3'000'000; ++byte) checkpoint.state.push_back(byte % 251);
  tail.add(std::make_shared<Checkpoint>(checkpoint));
  // The longer outage swallows all the rest of a transfer.
  for (const int lost : {1, 3, 40}) {
    Shipper shipper(context);
    StateAssembly assembly;
    CheckpointPtr arrived;
    int count = 0;
    run_for(20 * kSecond, [&] {
      if (arrived) return;
      shipper.receive(1, {.module = 0, .from = 0});
      shipper.poll(tail, 0);
      for (auto& [to, message] : std::exchange(sent, {})) {
        auto* shipment = std::get_if<msg::Shipment>(&message);
        if (shipment != nullptr && !shipment->pieced) continue;
        if (count++ % (7 + lost) >= 7) continue;
        if (shipment != nullptr) {
          if (assembly.complete(0, *shipment)) arrived = shipment->checkpoints.back();
        } else if (const auto receipt = assembly.add(0, std::get<msg::StatePiece>(message))) {
          shipper.receive(1, *receipt);
        }
      }
    });
    ASSERT_TRUE(arrived) << lost;
    EXPECT_TRUE(arrived->state == checkpoint.state);
  }
}

TEST_F(ShipperTest, BlocksPassACheckpointThatIsUnderWayAndItGoesOnce) {
  Tail tail = Tail::at_first_tick(0, 0);
  tail.extend(testing::block_at(0));
  Checkpoint checkpoint = *testing::checkpoint_at(kBlockTicks);
  checkpoint.state.resize(2'400'000);
  tail.add(std::make_shared<Checkpoint>(checkpoint));
  Shipper shipper(context);
  // As an asker that has yet to get the checkpoint.
  const auto fetch_next = [&](Nanos time) {
    shipper.receive(1, {.module = 0, .from = tail.end()});
    tail.extend(testing::block_at(tail.end()));
    run_for(time, [&] { shipper.poll(tail, 0); });
  };
  backlogs[1] = 512 << 10;
  for (int block = 0; block < 3; ++block) fetch_next(5 * kMillisecond);
  EXPECT_EQ(sent.size(), 3);
  backlogs.clear();
  for (int block = 0; block < 3; ++block) fetch_next(50 * kMillisecond);

  std::size_t checkpoints = 0;
  for (const auto& [to, message] : sent) {
    if (const auto* shipment = std::get_if<msg::Shipment>(&message))
      checkpoints += shipment->checkpoints.size();
  }
  EXPECT_EQ(checkpoints, 1);
}

TEST_F(ShipperTest, ShipmentsThatKeepGettingLostBecomeSmall) {
  Tail tail = Tail::at_first_tick(0, 0);
  while (tail.end() < 10 * kBlockTicks) {
    Block block = *testing::block_at(tail.end());
    block.unrecorded.resize(kSmallShipment);
    tail.extend(std::make_shared<Block>(block));
  }
  Shipper shipper(context);
  for (int asked = 0; asked < 4; ++asked) {
    shipper.receive(1, {.module = 0, .from = 0});
    run_for(kSecond, [&] { shipper.poll(tail, 0); });
  }
  EXPECT_EQ(std::get<msg::Shipment>(sent.front().second).blocks.size(), 10);
  EXPECT_EQ(std::get<msg::Shipment>(sent.back().second).blocks.size(), 1);
}

}  // namespace
}  // namespace myelin
