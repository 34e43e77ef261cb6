#include <set>

#include "control/founding/reseating.h"
#include "control/health/time_outs.h"
#include "control/repair/member_repair.h"
#include "control/repair/repair.h"
#include "control/repair/reserves.h"
#include "control/saving.h"
#include "protocol/moves.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

// A letter for each node's zone, or a space for none. Module 0 is on nodes 0 and 1, and module 1 on 1 and 2.
Setup setup_in_zones(std::string_view zones) {
  Setup setup = testing::example_setup();
  setup.nodes.clear();
  for (NodeId node = 0; node < zones.size(); ++node) {
    setup.nodes.push_back({.name = "n" + std::to_string(node),
                           .threads = 8,
                           .zone = zones[node] == ' ' ? "" : std::string(1, zones[node]),
                           .machine = node});
  }
  setup.options.reserves = true;
  return setup;
}

// Every holder that is up has all saved ticks at once, and has synced one more block.
class ZonedRun : public testing::LoneNode {
 public:
  explicit ZonedRun(Setup setup) : LoneNode(std::move(setup)) {
    context.progress.phase = Phase::kRunning;
    context.progress.saved = kMark;
    wait(3 * kSecond);
  }

  void wait(Nanos time) {
    run_for(time, [&] {
      for (NodeId node = 0; node < context.run->nodes.size(); ++node) {
        if (!down.contains(node)) detector.receive(node, report_of(node));
      }
      detector.review();
    });
  }
  // Module 0's holders, once the repair has had that time.
  std::vector<NodeId> repaired(Nanos time) {
    for (; time > 0; time -= kReviewGap) {
      wait(kReviewGap);
      for (const entry::Move& move : repair_placement(context, detector).moves)
        apply_move(move, context.placement);
    }
    std::vector<NodeId> nodes;
    for (const Holder& holder : context.placement.holders[0]) nodes.push_back(holder.node);
    return nodes;
  }
  std::vector<NodeId> members_after(Nanos time) {
    wait(time);
    std::vector<NodeId> members = context.members;
    if (const auto change = repair_members(context, detector))
      std::ranges::replace(members, change->out, change->in);
    context.hear_leader(members);
    return members;
  }
  NodeId reserve_after(Nanos time) {
    wait(time);
    for (const entry::Move& move : choose_reserves(context, detector).moves)
      apply_move(move, context.placement);
    return context.placement.reserve(0);
  }
  bool saves() {
    OverrunTracer tracer(*context.run);
    return std::holds_alternative<entry::Save>(next_save(context, context.progress, detector, tracer));
  }

  FailureDetector detector{context};
  std::set<NodeId> down;

 private:
  static constexpr Tick kMark = 100 * kBlockTicks;

  msg::Report report_of(NodeId node) const {
    msg::Report report{.voting = true};
    for (const ModuleId module : {0, 1}) {
      if (context.placement.find(module, node) == nullptr) continue;
      report.copies.push_back(
          {{.module = module, .live = true, .durable = kMark + kBlockTicks, .held = kMark},
           {{kMark, kMark + kBlockTicks, module, {}, MostlyNarrow(kBlockTicks, -100)}}});
    }
    return report;
  }
};

using ::testing::ElementsAre;

TEST(Zones, ANodeWithoutOneIsInThatOfItsMachineOrAlone) {
  myelin::Setup setup = setup_in_zones("aa   ");
  setup.nodes[4].machine = 0;
  const FailureDomains domains(setup.nodes);
  EXPECT_FALSE(domains.apart(0, 1));
  EXPECT_FALSE(domains.apart(1, 4));
  EXPECT_TRUE(domains.apart(1, 2));
  EXPECT_TRUE(domains.apart(2, 3));
  EXPECT_EQ(domains.sole_zone(std::vector<NodeId>{1, 4}), "a");
  EXPECT_EQ(domains.sole_zone(std::vector<NodeId>{2, 3}), "");
  EXPECT_TRUE(FailureDomains(setup_in_zones("aaa").nodes).apart(0, 1));
}

TEST(Zones, ASeatStaysInItsZoneOrGoesBackThere) {
  ZonedRun run(setup_in_zones("abcabc"));
  run.down = {2};
  EXPECT_THAT(run.members_after(kSecond), ElementsAre(0, 1, 5));
  run.down = {2, 5};
  EXPECT_THAT(run.members_after(kSecond), ElementsAre(0, 1, 3));
  run.down = {2};
  EXPECT_THAT(run.members_after(kSecond), ElementsAre(0, 1, 3));
  EXPECT_THAT(run.members_after(2 * kSecond), ElementsAre(0, 1, 5));
  run.down = {};
  EXPECT_THAT(run.members_after(3 * kSecond), ElementsAre(0, 1, 5));
}

TEST(Zones, AFoundingFillsASeatFromTheZoneThatHasNone) {
  const msg::Holdings holdings;
  std::vector<Seat> seats(6, {false, &holdings});
  seats[2] = {};
  EXPECT_THAT(choose_members(setup_in_zones("abcabc"), seats, {0, 1, 2}), ElementsAre(0, 1, 5));
}

TEST(Zones, SavingTakesTwoWhileTwoAnswerAndACopyFollowsEvenWithoutItsHome) {
  ZonedRun run(setup_in_zones("abaab"));
  run.down = {1, 4};
  EXPECT_THAT(run.repaired(kSecond), ElementsAre(0, 3));
  EXPECT_TRUE(run.saves());
  run.down = {1};
  run.wait(kReviewGap);
  EXPECT_FALSE(run.saves());
  EXPECT_THAT(run.repaired(2 * kReviewGap), ElementsAre(0, 3, 4));
  EXPECT_TRUE(run.saves());
  EXPECT_THAT(run.repaired(3 * kSecond), ElementsAre(0, 4));
  run.down = {};
  EXPECT_THAT(run.repaired(3 * kSecond), ElementsAre(0, 1));
}

TEST(Zones, ACopyDoesNotGoHomeIntoItsTwinsZone) {
  ZonedRun run(setup_in_zones("aabb"));
  EXPECT_THAT(run.repaired(kSecond), ElementsAre(0, 3));
  run.wait(5 * kSecond);
  EXPECT_TRUE(repair_placement(run.context, run.detector).moves.empty());
}

TEST(Zones, CopiesThatHaveTradedZonesGoHome) {
  ZonedRun run(setup_in_zones("abcab"));
  run.context.placement.holders[0] = {{4, true}, {3, true}};
  EXPECT_THAT(run.repaired(kSecond), ElementsAre(0, 1));
}

TEST(Zones, AModuleThatIsPinnedToOneIsStoredInAnotherToo) {
  myelin::Setup setup = setup_in_zones("aabb");
  setup.model.modules[0].nodes = {"n0", "n1"};
  ZonedRun run(std::move(setup));
  EXPECT_THAT(run.repaired(3 * kSecond), ElementsAre(0, 1, 3));
  EXPECT_TRUE(run.saves());
  run.down = {3};
  EXPECT_THAT(run.repaired(kSecond), ElementsAre(0, 1, 2));
}

TEST(Zones, ASilentOneGetsItsStandInsInAThird) {
  ZonedRun run(setup_in_zones("abcabcabc"));
  run.context.progress.clock = 1;
  run.context.start_clock({1, 0}, run.context.now);
  run.context.placement.reserves[0] = 3;
  run.down = {1, 4, 7};
  EXPECT_THAT(run.repaired(kSuspicionTime + kReviewGap), ElementsAre(0, 1, 5));
}

TEST(Zones, AReserveIsInAThirdWhileThatAnswers) {
  ZonedRun run(setup_in_zones("abcab"));
  EXPECT_EQ(run.reserve_after(kReviewGap), 2);
  run.down = {2};
  EXPECT_THAT(run.reserve_after(kSecond), ::testing::AnyOf(3, 4));
  run.down = {};
  EXPECT_EQ(run.reserve_after(kSecond), 2);
}

}  // namespace
}  // namespace myelin
