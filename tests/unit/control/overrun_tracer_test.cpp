#include "control/reports/overrun_tracer.h"

#include <gmock/gmock.h>

#include "control/reports/tally.h"
#include "model/load.h"
#include "unit/protocol/example.h"

namespace myelin {
namespace {

using CauseKind = OverrunCause::Kind;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Plays the example's two modules, which are in a loop, with the delays that a test gives. Times are in µs.
class OverrunTracerTest : public ::testing::Test {
 protected:
  static constexpr Tick kTicks = 40 * kBlockTicks;
  using Delay = std::function<std::int32_t(ModuleId, Tick)>;

  void play() {
    std::array<std::vector<std::int64_t>, 2> finished;
    for (Tick from = 0; from < kTicks; from += kBlockTicks) {
      std::array<BlockSummary, 2> blocks;
      blocks.fill({.from = from, .to = from + kBlockTicks});
      for (Tick tick = from; tick < from + kBlockTicks; ++tick) {
        std::int64_t last = 0;
        for (const ModuleId module : {0, 1}) {
          std::int64_t begin = std::max(tick * 1000 - 8000, tick == 0 ? INT64_MIN : finished[module].back());
          const FeedId feed = run.feeds.into(module).front();
          const Tick sent = tick - run.feeds[feed].reach;
          const std::int64_t arrival = sent < 0 ? begin : finished[1 - module][sent] + transit(module, tick);
          Holdups& holdups = blocks[module].holdups;
          holdups.node = module;
          holdups.waited_for.push_back(arrival > begin ? feed : kNoFeed);
          holdups.compute_us.push_back(compute(module, tick));
          holdups.stalled_us.push_back(stall(module, tick));
          finished[module].push_back(std::max(begin, arrival) + compute(module, tick) + stall(module, tick));
          const std::int64_t lateness = finished[module].back() - (tick + 1) * 1000;
          blocks[module].lateness_us.push_back(static_cast<std::int32_t>(lateness));
          last = std::max(last, lateness);
        }
        late_ticks += last > 0 ? 1 : 0;
      }
      examine(blocks, from);
    }
  }

  void examine(const std::array<BlockSummary, 2>& blocks, Tick from) {
    if (from < first_examined) return;
    entry::Save save{.from = from, .to = from + kBlockTicks};
    if (leaders_change) tracer.emplace(run).inherit(last_save);
    BlockTally tally;
    for (const ModuleId module : {0, 1}) add_module(run.options, module, std::array{&blocks[module]}, tally);
    tracer->examine(unpack_timings(tally.timings), save);
    save.lateness_us = {std::max(blocks[0].lateness_us.back(), blocks[1].lateness_us.back())};
    last_save = save;
    for (const Timing& step : unpack_timings(save.critical_path)) path.push_back(step);
    for (const Blame& blame : save.blames) blamed[blame.cause] += blame.ticks;
    for (const LateLoop& loop : save.loops) loops[loop.links] += loop.ticks;
  }

  static Delay during(ModuleId only, Tick from, Tick to, std::int32_t us, std::int32_t otherwise) {
    return [=](ModuleId module, Tick tick) {
      return module == only && tick >= from && tick < to ? us : otherwise;
    };
  }

  Blueprint run{testing::example_setup()};
  std::optional<OverrunTracer> tracer{run};
  entry::Save last_save;
  bool leaders_change = false;  // with every block
  Delay compute = during(0, 0, 0, 0, 300);
  Delay transit = during(0, 0, 0, 0, 1000);
  Delay stall = during(0, 0, 0, 0, 0);
  Tick first_examined = 0;

  Tick late_ticks = 0;
  std::map<OverrunCause, Tick> blamed;
  std::map<std::vector<LinkId>, Tick> loops;
  std::vector<Timing> path;
};

TEST(OverrunTracer, GivesTheSameLoopsForABlockThatComesAgain) {
  myelin::Setup setup = testing::example_setup();
  setup.model = parse_model(R"(
    module = [{name = "a", population = [{name = "p", size = 8, cell = "IF_curr_exp"}]},
              {name = "b", population = [{name = "p", size = 8, cell = "IF_curr_exp"}]}]
    projection = [{from = "a", to = "b", connect = {fixed_outdegree = 1}, weight = 0.5, delay = 2},
                  {from = "b", to = "a", connect = {fixed_outdegree = 1}, weight = 0.5, delay = 2}])");
  setup.plan.departures = 1;
  setup.plan.work = {0.1, 0.1};
  const Blueprint run(setup);
  ASSERT_EQ(run.feeds[0].cadence.batch, run.feeds[0].reach);
  std::vector<Timing> timings{{.module = 0}, {.module = 1}};
  for (auto& [module, from, ticks] : timings) {
    for (Tick tick = 0; tick < kBlockTicks; ++tick)
      ticks.push_back({5000 * tick, module, run.feeds.into(module).front(), 5500, 5000});
  }
  OverrunTracer tracer(run);
  std::array<entry::Save, 2> saves;
  saves.fill({.from = 0, .to = kBlockTicks});
  for (entry::Save& save : saves) tracer.examine(timings, save);
  ASSERT_EQ(saves[0].loops.size(), 1);
  EXPECT_EQ(encode_entry(saves[0]), encode_entry(saves[1]));
}

TEST_F(OverrunTracerTest, TheCriticalPathOfASpellReachesBackToAStallInTheBlockBefore) {
  stall = during(0, 2 * kBlockTicks - 2, 2 * kBlockTicks - 1, 8000, 0);
  compute = during(0, 2 * kBlockTicks - 2, 2 * kBlockTicks + 4, 1100, 300);
  play();
  ASSERT_GT(late_ticks, 0);
  ASSERT_GE(path.size(), 3);
  EXPECT_EQ(path[0].ticks[0].node, kNoNode);
  EXPECT_EQ(std::tuple(path[1].module, path[1].from, path[1].ticks[0].stalled_us),
            std::tuple(0, 2 * kBlockTicks - 2, 8000));
  EXPECT_GT(path.back().ticks[0].lateness_us, 0);
  EXPECT_GE(path.back().from, 2 * kBlockTicks);
}

TEST(Tally, SaysHowLongBeforeTheLastModuleTheOthersFinished) {
  const RunOptions options;
  std::array<BlockTally, 2> tallies;
  for (ModuleId module = 0; module < 20; ++module) {
    const BlockSummary first{.to = kBlockTicks,
                             .lateness_us = MostlyNarrow(kBlockTicks, 100LL * module - 500)};
    const BlockSummary twin{.to = kBlockTicks, .lateness_us = MostlyNarrow(kBlockTicks, 9000)};
    add_module(options, module, std::array{&twin, &first}, tallies[module % 2]);
  }
  add_tally(tallies[0], tallies[1]);
  const Arrivals before = sampled_finishes(tallies[1]);
  EXPECT_EQ(std::tuple(before.half_us, before.most_us, before.last_us), std::tuple(1000, 200, 0));
}

TEST_F(OverrunTracerTest, NobodyIsBlamedForLosingPartOfTheLead) {
  stall = during(0, 100, 101, 7000, 0);
  play();
  EXPECT_THAT(blamed, IsEmpty());
  EXPECT_THAT(loops, IsEmpty());
}

TEST_F(OverrunTracerTest, AStallIsToBlameUntilTheRunHasCaughtUp) {
  stall = during(1, 100, 101, 200'000, 0);
  compute = [](ModuleId /*module*/, Tick tick) { return tick % 4 == 0 ? 2000 : 100; };
  play();
  EXPECT_GT(late_ticks, 300);
  EXPECT_THAT(blamed, ElementsAre(std::pair(OverrunCause{CauseKind::kStall, 0, 1}, late_ticks)));
}

TEST_F(OverrunTracerTest, ALinkIsNotToBlameForAFrameThatAStalledNodeHadNotRead) {
  stall = during(1, 100, 101, 200'000, 0);
  const auto reach = static_cast<std::int32_t>(run.feeds[run.feeds.into(1).front()].reach);
  transit = during(1, 101, 102, 200'000 + reach * 1000, 1000);
  play();
  EXPECT_THAT(blamed, ElementsAre(std::pair(OverrunCause{CauseKind::kStall, 0, 1}, late_ticks)));
}

TEST_F(OverrunTracerTest, ALinkIsNotToBlameForAFrameThatAStalledNodeHadNotSent) {
  const Feed& link = run.feeds[run.feeds.into(0).front()];
  stall = during(1, 100 + link.cadence.batch, 101 + link.cadence.batch, 200'000, 0);
  transit = during(0, 100 + link.reach, 101 + link.reach,
                   201'000 + 1000 * static_cast<std::int32_t>(link.reach), 1000);
  play();
  EXPECT_THAT(blamed, ElementsAre(std::pair(OverrunCause{CauseKind::kStall, 0, 1}, late_ticks)));
}

TEST_F(OverrunTracerTest, ASlowModuleIsToBlameEvenWhereItsReceiverIsLater) {
  compute = during(0, 100, 300, 1500, 300);
  transit = during(1, 0, kTicks, 5500, 100);
  play();
  EXPECT_THAT(blamed, ElementsAre(std::pair(OverrunCause{CauseKind::kCompute, 0, 0}, late_ticks)));
}

TEST_F(OverrunTracerTest, TwoCausesAreToldApart) {
  stall = during(1, 100, 101, 50'000, 0);
  transit = during(0, 600, 601, 150'000, 1000);
  play();
  const OverrunCause link{CauseKind::kFeed, run.feeds.into(0).front()};
  ASSERT_EQ(blamed.size(), 2);
  EXPECT_GT(blamed.at(link), 2 * blamed.at({CauseKind::kStall, 0, 1}));
}

TEST_F(OverrunTracerTest, ANewLeaderGoesOnFromTheSavedLosses) {
  stall = during(1, 100, 101, 100'000, 0);
  transit = during(0, 150, 151, 300'000, 1000);
  play();
  const auto by_one_leader = std::exchange(blamed, {});
  ASSERT_EQ(by_one_leader.size(), 2);
  leaders_change = true;
  play();
  EXPECT_EQ(blamed, by_one_leader);
}

TEST_F(OverrunTracerTest, FindsTheLoopThatSetsThePace) {
  transit = during(0, 0, 0, 0, 9000);
  play();
  ASSERT_EQ(loops.size(), 1);
  EXPECT_NEAR(loops.at({0, 1}), late_ticks, late_ticks / 10.0);
  for (const auto& [cause, ticks] : blamed) EXPECT_EQ(cause.kind, CauseKind::kFeed);
}

// The look at a sender's next tick, which is not traced yet, must not make that the one that was waited for.
TEST(OverrunTracer, FindsNoLoopWhereTwoModulesWaitedForEachOthersCalmTicks) {
  myelin::Setup setup = testing::example_setup();
  setup.options.sensor_modes.clear();
  setup.model = parse_model(R"(
    module = [{ name = "a", population = [{ name = "p", size = 1, cell = "Izhikevich" }] },
              { name = "b", population = [{ name = "p", size = 1, cell = "Izhikevich" }] }]
    projection = [{ from = "a", to = "b", connect = "all_to_all", weight = 1.0, delay = 1 },
                  { from = "b", to = "a", connect = "all_to_all", weight = 1.0, delay = 1 }])");
  const Blueprint run(setup);
  OverrunTracer tracer(run);
  entry::Save calm{.from = 0, .to = kBlockTicks};
  tracer.examine({}, calm);

  std::vector<Timing> timings;
  for (const ModuleId module : {0, 1}) {
    const FeedId feed = run.feeds.into(module).front();
    ASSERT_EQ(run.feeds[feed].reach, 1);
    timings.push_back({module, kBlockTicks, {{.lateness_us = 500, .node = module, .waited_for = feed}}});
  }
  entry::Save late{.from = kBlockTicks, .to = kBlockTicks + 1};
  tracer.examine(timings, late);
  ASSERT_EQ(late.blames.size(), 1);
  EXPECT_EQ(late.blames[0].cause, (OverrunCause{CauseKind::kFeed, run.feeds.into(0).front()}));
  EXPECT_THAT(late.loops, IsEmpty());
}

TEST_F(OverrunTracerTest, ANewLeaderBlamesNobodyForWhatItDidNotSee) {
  stall = during(1, 100, 101, 200'000, 0);
  first_examined = 128;
  play();
  EXPECT_THAT(blamed, ElementsAre(::testing::Key(OverrunCause{})));
}

}  // namespace
}  // namespace myelin
