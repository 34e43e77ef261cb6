// Both holders of two modules that feed each other are lost, and the nodes refill their record.
#include <gmock/gmock.h>

#include "sim/room/room.h"
#include "store/layout.h"

namespace myelin::sim {
namespace {

using testing::HasSubstr;

class Refilling : public testing::TestWithParam<int> {
 protected:
  static constexpr Tick kLostAt = 4 * kChunkTicks + 1500;
  static constexpr int kMostCrashes = 12;
  static constexpr Tick kEnd = 5 * kChunkTicks + 700;

  // m0 and m1 feed each other and m2, which feeds m0. In odd seeds, its spikes are not recorded.
  static Scenario draw(std::uint64_t seed, bool paced = true) {
    Scenario scenario = run_with_chunks(seed, 9, 3, kEnd);
    std::string model = fmt::format("seed = {}\n", seed);
    for (int module = 0; module < 3; ++module) {
      model += fmt::format(
          "[[module]]\nname = 'm{0}'\npopulation = [{{name = 'p', size = 16, cell = 'IF_curr_exp', record = "
          "{1}}}]\n"
          "[[stimulus]]\nto = 'm{0}'\npoisson = {{rate = 2000.0, weight = 0.1}}\n",
          module, module < 2 || seed % 2 == 0);
    }
    for (const auto& [from, to] : {std::pair(0, 1), {1, 0}, {1, 2}, {2, 0}}) {
      model += fmt::format(
          "[[projection]]\nfrom = 'm{}'\nto = 'm{}'\nconnect = {{fixed_outdegree = 4}}\nweight = 0.2\ndelay "
          "= {}\n",
          from, to, 5 + 7 * from);
    }
    myelin::Setup setup = *scenario.setup;
    setup.model = parse_model(model);
    setup.plan.homes = {{3, 4}, {4, 3}, {5, 6}};
    setup.plan.members = {0, 1, 2};
    setup.options.paced = paced;
    setup.options.snapshots = {2048, 2 * kChunkTicks + 64};
    setup.options.reserves = paced && seed / 2 % 2 == 0;
    if (!setup.options.reserves) setup.options.quiet_reserves_from = 0;
    scenario.setup = std::make_shared<const myelin::Setup>(std::move(setup));
    if (!paced) scenario.speed.compute = 300 * kMicrosecond;  // so that it has reserves by tick 2,000
    return scenario;
  }

  void lose_disk(NodeId machine) {
    world[machine].lose_power();
    world[machine].files() = Disk(world);
  }
  // Gives the time until ticks are saved that the two cannot have vouched for.
  Nanos lose_the_pair(Site& of) {
    const Nanos began = of.world().now();
    for (const NodeId machine : {3, 4}) {
      of.world()[machine].lose_power();
      of.world()[machine].files() = Disk(of.world());
      of.off.insert(machine);
    }
    of.world().run_for(500 * kMillisecond);
    const Tick saved = of.view().progress().saved;
    EXPECT_TRUE(of.world().run_until([&] { return of.view().progress().saved > saved; }, 60 * kSecond));
    return of.world().now() - began;
  }
  std::vector<NodeId> machines_with(const std::string& path) {
    std::vector<NodeId> machines = site.listed();
    std::erase_if(machines, [&](NodeId machine) { return !world[machine].files().exists(path); });
    return machines;
  }
  // And again after each restart, a few writes further on.
  void ambush(NodeId machine) {
    if (crashes >= kMostCrashes) return;
    const auto crash = [this, machine] {
      ++crashes;
      random.chance(0.5) ? world[machine].lose_power() : world[machine].kill();
      world.after(random.spread(1, 1500) * kMillisecond, [this, machine] {
        site.start(machine);
        ambush(machine);
      });
    };
    world[machine].strike_mid_write(random.between(0, 2), crash,
                                    random.chance(0.7) ? layout::record(run) : layout::snapshots(run));
  }
  static Items undisturbed_items() {
    Site undisturbed(0, draw(GetParam(), false));
    undisturbed.found(kEnd);
    return read_items(undisturbed);
  }

  const Scenario scenario = draw(GetParam());
  const RunId run = scenario.setup->id;
  Site site{static_cast<std::uint64_t>(GetParam()), scenario};
  World& world = site.world();
  Random& random = world.random();
  int crashes = 0;
};

TEST_P(Refilling, SavingGoesOnAsSoonAtAnyAgeAndPace) {
  for (const bool paced : {true, false}) {
    for (const Tick age : {Tick{2000}, kLostAt}) {
      Site own(GetParam(), draw(GetParam(), paced));
      own.found(age);
      EXPECT_LT(lose_the_pair(own), 2 * kSecond) << "at tick " << age << (paced ? "" : ", unpaced");
    }
  }
}

TEST_P(Refilling, ReadersWaitAndVerifyNamesWhatIsLacking) {
  site.found(kLostAt);
  lose_the_pair(site);
  const Tick end = site.stop().saved;
  // The refill then takes longer than a reader waits for a damaged chunk.
  for (const NodeId machine : site.listed()) world[machine].speed.compute = 400 * kMillisecond;
  site.with_exposed_snapshots = {run};
  EXPECT_THAT(site.verify(), HasSubstr("module m0, ticks 0 to "));
  site.with_exposed_snapshots = {};
  ASSERT_THAT(machines_with(layout::chunk(run, 0, 0)), testing::IsEmpty());
  Items expected = undisturbed_items();
  std::erase_if(expected, [&](const auto& item) { return item.first.second >= end; });
  const Nanos began = world.now();
  EXPECT_EQ(read_items(site), expected);
  EXPECT_GT(world.now() - began, 40 * kSecond);
  EXPECT_EQ(lasting_problem(site), "");
}

TEST_P(Refilling, OutlastsACrashBetweenAnyTwoWritesOfIt) {
  site.found(kLostAt);
  lose_the_pair(site);
  for (const NodeId machine : site.listed()) {
    if (world[machine].running()) ambush(machine);
  }
  world.run_for(40 * kSecond);
  EXPECT_GT(std::exchange(crashes, kMostCrashes), 2);
  for (const NodeId machine : site.listed()) world[machine].call_off_strike();
  world.run_for(2 * kSecond);
  site.resume(kEnd, kEnd);
  EXPECT_EQ(lasting_problem(site), "");
  EXPECT_EQ(read_items(site), undisturbed_items());
}

TEST_P(Refilling, GoesOnWithoutItsRefillerAndANewKeeper) {
  site.found(kLostAt);
  lose_the_pair(site);
  const std::string snapshot = layout::snapshot(run, 0, 0);
  ASSERT_TRUE(
      world.run_until([&] { return !machines_with(layout::chunk(run, 0, 0)).empty(); }, 60 * kSecond));
  ASSERT_FALSE(machines_with(snapshot).empty());
  for (const NodeId machine :
       {machines_with(snapshot).front(), site.machine_of(site.view().placement().staying(0)[0])}) {
    lose_disk(machine);
    site.start(machine);
    world.run_for(5 * kSecond);
  }
  site.await_end();
  EXPECT_EQ(lasting_problem(site), "");
  EXPECT_EQ(read_items(site), undisturbed_items());
}

TEST_P(Refilling, AChunkThatBothKeepersLoseIsComputedFromTheSnapshotBeforeIt) {
  site.found(kEnd);
  const std::string path = layout::chunk(run, 1, 3 * kChunkTicks);
  for (const NodeId machine : machines_with(path))
    world[machine].files().damage(path, Disk::Damage::kFlipBit);
  EXPECT_EQ(read_items(site), undisturbed_items());
  EXPECT_EQ(lasting_problem(site), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, Refilling, testing::Range(0, 4));

}  // namespace
}  // namespace myelin::sim
