// What `report` makes of the trace in the input log.
#include <random>

#include "client/reports/arm_comparison.h"
#include "client/reports/late_spells.h"
#include "client/reports/machine_shares.h"
#include "client/reports/phase_times.h"
#include "protocol/timings.h"
#include "unit/client/harness.h"

namespace myelin {
namespace {

// Plays a run of two modules in a loop, both on nodes 0 and 1, into all of the trace's readers.
class TraceTest : public ::testing::Test {
 protected:
  using Figures = nlohmann::ordered_json;

  TraceTest() {
    setup.model = parse_model(R"(
      module = [{name = "a", population = [{name = "p", size = 8, cell = "IF_curr_exp"}]},
                {name = "b", population = [{name = "p", size = 8, cell = "IF_curr_exp"}]}]
      projection = [{from = "a", to = "b", connect = {fixed_outdegree = 1}, weight = 0.5, delay = 2},
                    {from = "b", to = "a", connect = {fixed_outdegree = 1}, weight = 0.5, delay = 2}])");
    setup.plan.homes.assign(2, {0, 1});
    setup.plan.work.assign(2, 0.25);
    setup.options.copies = 2;
  }

  // In that second, the node's compute thread has half a core's work.
  void count_second(Tick tick, NodeUsage& usage) const {
    const std::uint64_t stolen_ms = is_bad(usage.node, tick - 1) ? 800 : 0;
    const std::uint64_t work_ms = usage.node < 2 ? 500 : 0;
    usage.tick = tick;
    add_change(usage.machine, {},
               {.at = kSecond,
                .awake = Nanos(work_ms) * kMillisecond,
                .ran = Nanos(work_ms) * kMillisecond,
                .stolen = Nanos(stolen_ms) * kMillisecond});
    add_change(usage.use, {},
               {.wall_ms = 1000,
                .computing_ms = work_ms,
                .logs_ms = 100,
                .stolen_ms = stolen_ms,
                .idle_ms = 1700 - work_ms - stolen_ms,
                .packets = 4000,
                .unread = 1});
    usage.stages.computing.add(Nanos(work_ms) * kMillisecond, Nanos(4 * work_ms));
    usage.arms.resize(2);
    for (const Nanos on : {0, 1}) add_change(usage.arms[on], {}, {kSecond / 2, (1 + on) * kSecond / 2, 500});
  }

  Figures play(Tick ticks) {
    LateSpells spells(setup);
    MachineShares machines(setup);
    PhaseTimes phases;
    ArmComparison arms(setup);
    std::vector<NodeUsage> usages;
    usages.reserve(3);
    for (NodeId node = 0; node < 3; ++node)
      usages.push_back(
          {.node = node, .incarnation = 1, .machine = {.cores = 2, .core_set = shares_cores ? 1U : 0U}});
    for (Tick from = 0; from < ticks; from += kBlockTicks) {
      entry::Save save{.from = from, .to = from + kBlockTicks, .finishes = {{700, 200, 0}}};
      for (Tick tick = from; tick < save.to; ++tick) {
        save.lateness_us.push_back(lateness_us(tick));
        if (tick % 1000 != 0) continue;
        for (NodeUsage& usage : usages) count_second(tick, usage);
        save.usage = usages;
      }
      add_causes(save);
      if (from == failure_at) spells.add(entry::Note{.saved = from, .standing = NodeStanding{2, 1, true}});
      const Entry entry = decode_entry(encode_entry(save));
      spells.add(entry);
      machines.add(entry);
      phases.add(entry);
      arms.add(entry);
    }
    Figures report{{"startup_s", nullptr}};
    spells.describe(report);
    machines.describe(report);
    phases.describe(report);
    arms.describe(report);
    return report;
  }

  // Node 1 computes three quarters of the path, and waits for frames for the rest.
  void add_causes(entry::Save& save) const {
    const auto late = std::ranges::count_if(save.lateness_us, [](std::int64_t us) { return us > 0; });
    if (late == 0) return;
    save.blames = {{{cause, 0, 1}, static_cast<std::uint32_t>(late)}};
    pack_timing({0, save.from, {{1000}}}, save.critical_path);
    for (Tick tick = save.from + 1; tick < save.to; ++tick)
      pack_timing({0, tick, {{1000, path_node, 0, 750, 0}}}, save.critical_path);
  }

  myelin::Setup setup = testing::small_setup();
  std::function<std::int64_t(Tick)> lateness_us = [](Tick) { return -8000; };
  std::function<bool(NodeId, Tick)> is_bad = [](NodeId, Tick) { return false; };
  NodeId path_node = 1;
  OverrunCause::Kind cause = OverrunCause::Kind::kCompute;
  Tick failure_at = -1;  // of node 2
  bool shares_cores = false;
};

TEST_F(TraceTest, ASpellIsJudgedByWhatItsMachineLostInThatSecond) {
  is_bad = [](NodeId node, Tick tick) { return node == 1 && tick / 1000 == 3; };
  lateness_us = [](Tick tick) {
    return (tick >= 3200 && tick < 3520 && tick / 10 != 330) || (tick >= 7040 && tick < 7104) ? 2500 : -8000;
  };
  const Figures report = play(9000);
  EXPECT_EQ(report["spells"], (Figures{{"count", 2}, {"p50", 64}, {"p90", 310}, {"max", 310}}));
  EXPECT_EQ(report["late_because"]["slower_machine"], 310);
  EXPECT_EQ(report["late_because"]["more_work"], 64);
  EXPECT_EQ(report["critical_path_percent"]["frames"], 25);
  EXPECT_EQ(report["longest_spells"][0], (Figures{{"from", 3200},
                                                  {"to", 3520},
                                                  {"late_ticks", 310},
                                                  {"worst_ms", 2.5},
                                                  {"reason", "slower_machine"},
                                                  {"node", setup.nodes[1].name},
                                                  {"node_lost_percent", 40},
                                                  {"twin", setup.nodes[0].name},
                                                  {"twin_lost_percent", 0},
                                                  {"good_idle_nodes", 1}}));
  EXPECT_EQ(report["machines"][0]["nodes"][0], setup.nodes[1].name);
  EXPECT_EQ(report["machines"][0]["bad_percent"], 11.11);
}

TEST_F(TraceTest, AGapInTheComputingIsAFaultOnlyBesideAFailure) {
  lateness_us = [](Tick tick) { return tick / 100 == 7 || tick / 100 == 70 ? 1 : -8000; };
  cause = OverrunCause::Kind::kGap;
  failure_at = 640;
  const Figures report = play(8000);
  EXPECT_EQ(report["late_because"]["fault"], 100);
  EXPECT_EQ(report["late_because"]["waiting"], 100);
}

TEST_F(TraceTest, APathThatMakesNoSenseCostsOnlyThePath) {
  lateness_us = [](Tick tick) { return tick / 100 == 5 ? 1 : -8000; };
  path_node = 77;
  const Figures report = play(1000);
  EXPECT_EQ(report["spells"]["max"], 100);
  EXPECT_FALSE(report.contains("critical_path_percent"));
}

TEST_F(TraceTest, SparesDoNotWaterDownTheSharesOfMachinesThatCompute) {
  const Figures report = play(4000);
  EXPECT_EQ(report["cores_percent"], (Figures{{"computing", 25},
                                              {"sending", 0},
                                              {"receiving", 0},
                                              {"logs", 5},
                                              {"disk", 0},
                                              {"jobs", 0},
                                              {"others", 10},
                                              {"stolen", 0},
                                              {"idle", 60}}));
  EXPECT_EQ(report["traffic"]["packets_a_ms"], 4);
  EXPECT_EQ(report["dropped_packets"]["unread"], 12);
  EXPECT_EQ(report["copy_tick_ms"]["computing"], 0.25);
  EXPECT_EQ(report["finish_half_ms"]["p50"], -8.7);
  EXPECT_EQ(report["finish_tail_ms"]["max"], 0.2);
  EXPECT_FALSE(report.contains("spells") || report.contains("arms"));
}

TEST_F(TraceTest, NodesOnTheSameCoresAreOneMachine) {
  shares_cores = true;
  const Figures report = play(4000);
  EXPECT_EQ(report["machines"].size(), 1);
  EXPECT_EQ(report["cores_percent"]["computing"], 50);
}

TEST_F(TraceTest, ArmsLeaveOutTheTicksThatSettle) {
  const Arms& arms = setup.options.arms = {"nothing", 2000, 500, 7};
  lateness_us = [&](Tick tick) {
    return tick % 2000 < 500 || (!arms.is_on(tick) && tick % 10 == 0) ? 1000 : -1000;
  };
  const Figures report = play(32'000);
  EXPECT_EQ(report["arms_late_percent"],
            (Figures{{"off", 10}, {"on", 0}, {"change", -10}, {"error", 0}, {"pairs", 8}}));
  EXPECT_EQ(report["arms_cores"]["off"], 3);
  EXPECT_EQ(report["arms_cores"]["on"], 6);
  EXPECT_EQ(report["arms_messages_a_ms"]["change"], 0);
  EXPECT_EQ(report["arm_on_lateness_ms"]["count"], 12'000);
}

TEST(Arms, EachPairOfPeriodsHasBothInAnOrderThatVaries) {
  const Arms arms{"nothing", 100, 0, 1};
  int begin_on = 0;
  for (Tick tick = 0; tick < 200'000; tick += 200) {
    EXPECT_NE(arms.is_on(tick), arms.is_on(tick + 199));
    EXPECT_EQ(arms.pulls("nothing", tick), arms.is_on(tick + 99));
    EXPECT_FALSE(arms.pulls("another", tick) || Arms{}.pulls("", tick));
    begin_on += arms.is_on(tick) ? 1 : 0;
  }
  EXPECT_NEAR(begin_on, 500, 60);
}

// Spells come in all lengths, up to many periods, and know nothing of the arms.
TEST(PairedMeans, ALeverThatDoesNothingSeldomSeemsToDoSomething) {
  constexpr int kRuns = 400;
  int false_gains = 0;
  for (std::uint64_t seed = 0; seed < kRuns; ++seed) {
    std::mt19937_64 random(seed);
    const Arms arms{"nothing", 50, 10, seed};
    PairedMeans late;
    for (Tick tick = 0, late_until = 0; tick < 2000; ++tick) {
      if (random() % 200 == 0) late_until = tick + (Tick{1} << random() % 9);
      if (const auto on = arms.counted_for(tick, tick)) late.add(*on, tick < late_until ? 1 : 0);
      if (tick % 100 == 99) late.end_pair();
    }
    const auto figures = late.describe();
    false_gains += std::abs(figures["change"].get<double>()) > figures["error"].get<double>() ? 1 : 0;
  }
  EXPECT_LE(false_gains, kRuns * 7 / 100);
  EXPECT_GE(false_gains, kRuns / 100);
}

}  // namespace
}  // namespace myelin
