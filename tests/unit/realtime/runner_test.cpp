#include "realtime/scheduler.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

// Node 0 computes the eye, and gets no frames.
class RunnerTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  RunnerTest() {
    output->take_block = [this](const BlockPtr& block, const CheckpointPtr&, const PageFilePtr& /*page*/) {
      computed.push_back(block->from);
    };
    output->fail = [this](const std::string& why) { failure = why; };
    ticks->drive(scheduler);
    ticks->post([this] { scheduler->open(0, nullptr); });
    order({.checkpoint = testing::checkpoint_at(0), .logged_end = 0});
    run_for(10 * kMillisecond, [] {});
  }

  // It is acted on before any compute thread gets a turn.
  void order(RunnerOrders orders) {
    orders.output = output;
    ticks->post([this, orders] {
      scheduler->order(0, orders);
      scheduler->poll();
    });
  }
  // With no spike and no sample.
  static RunnerOrders logged(Tick first_block, Tick last_block) {
    RunnerOrders orders{.logged_end = last_block * kBlockTicks};
    for (Tick from = first_block * kBlockTicks; from < orders.logged_end; from += kBlockTicks)
      orders.logged.push_back(
          std::make_shared<Block>(Block{.from = from, .intake = {{}, Bytes(kBlockTicks)}}));
    return orders;
  }

  const std::shared_ptr<myelin::TickHost> ticks = context.host.tick_host();
  const std::shared_ptr<Scheduler> scheduler = std::make_shared<Scheduler>(
      ticks, 0, context.run, RunView(context, std::make_shared<Placement>(context.placement)));
  const std::shared_ptr<RunnerOutput> output = std::make_shared<RunnerOutput>();
  std::vector<Tick> computed;
  std::string failure;
};

TEST_F(RunnerTest, LoggedTicksAreComputedThoughTheirTailWasStrandedForAWhile) {
  order(logged(0, 4));
  order({.logged_end = -1});
  order(logged(4, 6));
  run_for(100 * kMillisecond, [] {});
  EXPECT_THAT(computed, ::testing::ElementsAre(0, 32, 64, 96, 128, 160));
  EXPECT_EQ(failure, "");
}

TEST_F(RunnerTest, ALoggedBlockThatIsAheadOfThePipelineWaitsForIt) {
  order(logged(0, 1));
  order(logged(2, 3));
  run_for(100 * kMillisecond, [] {});
  EXPECT_THAT(computed, ::testing::ElementsAre(0));
  EXPECT_EQ(failure, "");
}

TEST_F(RunnerTest, ALoggedBlockWithoutItsIntakeIsAFailureAndNoTickOfItIsComputed) {
  order({.logged = {testing::block_at(0)}, .logged_end = kBlockTicks});
  run_for(100 * kMillisecond, [] {});
  EXPECT_THAT(failure, ::testing::HasSubstr("its log cannot be used"));
  EXPECT_EQ(output->tick, 0);
}

TEST_F(RunnerTest, WhenASenderLeavesThisNodeItsNewHolderIsAskedAtOnce) {
  const auto asked_for_link = [&] {
    std::vector<Peer> nodes;
    for (const auto& [node, message] : std::exchange(datagrams, {})) {
      for (const msg::Want& want : std::get<msg::Subscribe>(message).wants) {
        if (want.feed == context.run->feeds.into(0).front() && want.from != msg::kCancel)
          nodes.push_back(node);
      }
    }
    return nodes;
  };
  ticks->post([&] {
    scheduler->open(1, nullptr);
    scheduler->order(1, {.output = std::make_shared<RunnerOutput>(),
                         .checkpoint = testing::checkpoint_at(0, 1),
                         .logged_end = 0});
  });
  run_for(50 * kMillisecond, [] {});
  datagrams.clear();

  // The new placement comes first, and the copy here still serves.
  context.placement.holders[1] = {{1, true}, {2, false}};
  ++context.placement.version;
  ticks->post([&] { scheduler->follow(RunView(context, std::make_shared<Placement>(context.placement))); });
  run_for(2 * kMillisecond, [] {});
  EXPECT_THAT(asked_for_link(), ::testing::IsEmpty());
  ticks->post([&] { scheduler->close(1); });
  run_for(2 * kMillisecond, [] {});
  EXPECT_THAT(asked_for_link(), ::testing::ElementsAre(1));
}

}  // namespace
}  // namespace myelin
