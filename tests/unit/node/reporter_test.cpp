#include "node/reporter.h"

#include "control/health/time_outs.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;

TEST(Reporter, QueuesNoReportsForAMemberThatDoesNotKeepUp) {
  testing::LoneNode node;
  const TickPort port(node.context);
  Reporter reporter(node.context, port, true);
  node.backlogs[1] = 1 << 20;
  reporter.send({});
  EXPECT_THAT(node.sent, ElementsAre(Key(2)));

  node.sent.clear();
  node.backlogs.clear();
  reporter.send({});
  EXPECT_THAT(node.sent, ElementsAre(Key(1), Key(2)));
}

TEST(Reporter, StillShowsLifeThroughAQueueThatNeverEmpties) {
  testing::LoneNode node;
  const TickPort port(node.context);
  Reporter reporter(node.context, port, true);
  node.backlogs[1] = 1 << 20;
  node.run_for(kSecond, [&] { reporter.send({}); });
  EXPECT_THAT(node.sent, ::testing::Contains(Key(1)).Times(3));
}

TEST(Reporter, RestsAfterAReportOfThousandsOfCopies) {
  testing::LoneNode node;
  const TickPort port(node.context);
  Reporter reporter(node.context, port, true);
  reporter.send({.copies = std::vector<msg::CopyReport>(4096)});
  node.run_for(100 * kMillisecond, [&] { EXPECT_FALSE(reporter.due(32)); });
  node.run_for(100 * kMillisecond, [] {});
  EXPECT_TRUE(reporter.due(32));
}

TEST(Reporter, ReportsMoreOftenInABurstButNotInAnOverloadThatLasts) {
  myelin::Setup setup = testing::example_setup();
  setup.options.reserves = true;
  testing::LoneNode node(setup);
  node.context.progress = {.phase = Phase::kRunning, .clock = 1};
  node.context.clock.observe({1, 0}, node.context.now, node.context.now);
  const TickPort port(node.context);
  Reporter reporter(node.context, port, true);
  const auto reports_in_two_seconds = [&](Nanos tick_cost) {
    int reports = 0;
    node.run_for(2 * kSecond, [&] {
      if (!reporter.due(0)) return;
      reporter.send({.copies = {{{.tick_cost = tick_cost}}}});
      ++reports;
    });
    return reports;
  };
  EXPECT_LT(reports_in_two_seconds(kTickLength), 50);
  EXPECT_GT(reports_in_two_seconds(9 * kTickLength), 120);
  EXPECT_LT(reports_in_two_seconds(9 * kTickLength), 50);
}

TEST(Reporter, TakesTheTimeFromTheFirstBulletinAfterASuspend) {
  testing::LoneNode node;
  node.context.progress = {.phase = Phase::kRunning, .clock = 1};
  node.context.clock.observe({1, 0}, node.context.now, node.context.now);
  const TickPort port(node.context);
  Reporter reporter(node.context, port, true);
  msg::Bulletin bulletin{.leader = 1, .progress = node.context.progress, .members = {0, 1, 2}};
  bulletin.reading = {1, 500 * kMillisecond};
  reporter.receive(1, bulletin);
  EXPECT_EQ(node.context.run_time(), 500 * kMillisecond);
}

// Node 0 reports through node 4, and node 1 leads.
class Relayed : public ::testing::Test, protected testing::LoneNode {
 protected:
  static constexpr NodeId kRelay = 4;

  Relayed() : LoneNode(with_a_relay()) {}
  static myelin::Setup with_a_relay() {
    myelin::Setup setup = testing::example_setup();
    setup.nodes.push_back({.name = "n4", .machine = kRelay});
    setup.plan.members = {1, 2, 3};
    setup.options.fan_out = 1;
    return setup;
  }

  // Sends a report, and gets the answer to the one so many before it. Returns the last node that it went to.
  Peer report(std::int64_t answered_ago) {
    reporter.send({});
    const auto [receiver, message] = sent.back();
    const msg::Report& own = std::get<msg::Reports>(message).reports.front();
    run_for(kReportGap, [] {});
    msg::Bulletin bulletin{.leader = 1, .progress = context.progress, .members = {1, 2, 3}};
    bulletin.notices.push_back({.node = 0,
                                .incarnation = own.usage.incarnation,
                                .serial = own.serial - answered_ago,
                                .relay = kRelay});
    reporter.receive(kRelay, bulletin);
    return receiver;
  }

  const TickPort port{context};
  Reporter reporter{context, port, false};
};

TEST_F(Relayed, LeavesARelayWhoseAnswersKeepComingButEverLater) {
  for (int turn = 0; turn < 20; ++turn) EXPECT_EQ(report(1), kRelay);
  for (int turn = 0; turn < 10; ++turn) report(1 + turn / 2);
  EXPECT_NE(report(6), kRelay);
}

TEST_F(Relayed, LeavesItsRelayAndReportsAtOnceWhenTheLeaderMissesIt) {
  context.progress.phase = Phase::kRunning;
  context.progress.clock = 1;
  context.start_clock({1, 0}, context.now);
  EXPECT_EQ(report(0), kRelay);
  reporter.send({});
  EXPECT_FALSE(reporter.due(kMaxTick));
  reporter.invited(1, {.from_leader = true});
  EXPECT_TRUE(reporter.due(kMaxTick));
  report(0);
  EXPECT_NE(report(0), kRelay);
}

TEST_F(Relayed, DoesNotFollowARelayWhoseOwnClockIsInDoubt) {
  context.progress.clock = 1;
  const auto answer = [&](Nanos error, Nanos transit) {
    reporter.send({});
    const msg::Report& own = std::get<msg::Reports>(sent.back().second).reports.front();
    run_for(2 * kMillisecond, [] {});
    msg::Bulletin bulletin{
        .leader = 1, .progress = context.progress, .members = {1, 2, 3}, .transit = transit};
    bulletin.reading = {1, context.now - kMillisecond + error};
    bulletin.echo = {own.usage.incarnation, own.sent};
    reporter.receive(kRelay, bulletin);
    return context.run_time() - context.now;
  };
  EXPECT_EQ(answer(0, kMillisecond), 0);
  EXPECT_EQ(answer(-40 * kMillisecond, 41 * kMillisecond), 0);
  EXPECT_EQ(answer(-40 * kMillisecond, kMillisecond), -40 * kMillisecond);
}

TEST_F(Relayed, APauseOfItsOwnIsNotReportedAsTheBulletinsTransit) {
  context.progress.clock = 1;
  const auto transit_after = [&](Nanos wait) {
    reporter.send({});
    const msg::Report own = std::get<msg::Reports>(sent.back().second).reports.front();
    run_for(wait, [] {});
    msg::Bulletin bulletin{.leader = 1, .progress = context.progress, .members = {1, 2, 3}};
    bulletin.reading = {1, own.sent + kMillisecond};
    bulletin.echo = {own.usage.incarnation, own.sent};
    reporter.receive(kRelay, bulletin);
    reporter.send({});
    return std::get<msg::Reports>(sent.back().second).reports.front().transit;
  };
  EXPECT_EQ(transit_after(3 * kSecond), 0);
  EXPECT_EQ(transit_after(2 * kMillisecond), kMillisecond);
}

TEST(RelayTree, AnIdleNodeWithAPoorNetworkRelaysForNobody) {
  myelin::Setup setup = testing::example_setup();
  setup.nodes.resize(6);
  setup.plan.homes = {{0, 4}, {1, 5}};
  setup.options.fan_out = 1;
  for (NodeSpec& node : setup.nodes) node.conditions = {.round_trip_ms = 1, .tail_ms = 2};
  EXPECT_EQ(RelayTree(setup).depth(3), 0);
  setup.nodes[3].conditions = {.round_trip_ms = 3, .tail_ms = 9};
  EXPECT_EQ(RelayTree(setup).depth(3), 2);
}

}  // namespace
}  // namespace myelin
