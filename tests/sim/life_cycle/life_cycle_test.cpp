// A run outlives edits of its cluster, keeps the cluster while it is halted, and can always be stopped.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "consensus/log_file.h"
#include "control/input_log/ledger.h"
#include "sim/life_cycle/site.h"
#include "store/layout.h"
#include "store/node_files.h"

namespace myelin::sim {
namespace {

constexpr Nanos kTimeToRepair = 8 * kSecond;
constexpr Nanos kTimeToCopy = 120 * kSecond;  // in the background

class LifeCycle : public testing::TestWithParam<int> {
 protected:
  LifeCycle() {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
  }

  // With no samples, the record depends on nothing that happens.
  static Scenario draw(std::uint64_t seed) {
    Scenario scenario = draw_scenario(seed, Mode::kStorm);
    myelin::Setup setup = *scenario.setup;
    setup.options.end = setup.options.first_tick + (seed % 4 == 0 ? kChunkTicks + 900 : 900);
    setup.options.paced = true;  // so that there is time to interrupt it
    std::ranges::fill(setup.options.sensor_modes, SensorMode::kLive);
    for (NodeId node = 0; NodeSpec & spec : setup.nodes) spec.machine = node++;
    scenario.setup = std::make_shared<const myelin::Setup>(std::move(setup));
    return scenario;
  }

  void finish_and_compare(Tick last) {
    site.resume(last, last);
    const Progress progress = site.view().progress();
    site.read_everything();

    Site undisturbed(0, scenario);
    undisturbed.found(end);
    undisturbed.resume(last, last);
    const Progress& expected = undisturbed.view().progress();
    EXPECT_EQ(progress.saved, last);
    EXPECT_EQ(progress.totals.activity.fields(), expected.totals.activity.fields());
    EXPECT_TRUE(std::ranges::equal(progress.last_digests, expected.last_digests, {}, &SavedDigest::digest,
                                   &SavedDigest::digest));
  }

  const Scenario scenario = draw(GetParam());
  const Tick end = scenario.setup->options.end;
  Site site{static_cast<std::uint64_t>(GetParam()), scenario};
  Random& random = site.world().random();
};

TEST_P(LifeCycle, ARunGoesOnWhileEveryMachineIsReplaced) {
  site.found(end - 600);
  Tick last = end;
  for (const NodeId machine : std::vector(site.listed())) {
    site.add_machine();
    site.resume(last, last);
    site.world().run_for(kTimeToRepair);
    site.retire(machine);
    if (random.chance(0.5)) site.attempt(Intent::kResume, random.spread(1, 60) * kMillisecond);
    if (random.chance(0.3)) site.cut_power();
    last += 100;
    site.resume(last, last);
    site.world().run_for(kTimeToRepair);
  }
  finish_and_compare(last + 100);
}

TEST_P(LifeCycle, AnEarlierRunIsResumedFromTheCopiesOnAddedMachines) {
  site.found(end);
  site.resume(end, end);
  site.world().run_for(kSecond);
  for (const NodeId machine : std::vector(site.listed())) {
    site.add_machine();
    if (random.chance(0.5)) {
      EXPECT_TRUE(site.takes_another_run());
    }
    site.retire(machine);
    site.world().run_for(kTimeToCopy);
  }
  site.read_everything();
  finish_and_compare(end + 100);
}

TEST_P(LifeCycle, AHaltedRunKeepsItsClusterUntilItIsStopped) {
  site.found(end - 800);
  const Tick saved = site.view().progress().saved;
  site.cut_power();
  site.world().run_for(random.spread(1, 3000) * kMillisecond);
  EXPECT_FALSE(site.takes_another_run());
  EXPECT_GE(site.stop().saved, saved);
  site.world().run_for(kSecond);
  EXPECT_TRUE(site.takes_another_run());
  finish_and_compare(end);
}

TEST_P(LifeCycle, ANodeThatMissedTheEndKeepsNoRunOut) {
  site.add_machine();
  site.found(end - 800);
  const NodeId absent = site.machine_of(site.view().members()[random.below(3)]);
  site.world()[absent].pause();
  site.world().run_until([&] { return site.view().ended(); }, 60 * kSecond);
  site.world().run_for(kSecond);  // for the others to hear of it
  site.world()[absent].kill();
  site.start(absent);
  EXPECT_TRUE(site.takes_another_run());
}

TEST_P(LifeCycle, AStopEndsARunThatLostTwoMembersDisks) {
  site.found(end - 800);
  const std::vector<NodeId> members = site.view().members();
  // Otherwise the one that stays may not have heard of the ticks that the command has.
  site.world().run_for(50 * kMillisecond);
  for (const NodeId member : {members[0], members[1]}) {
    site.world()[member].lose_power();
    site.world()[member].files() = Disk(site.world());
  }
  for (const NodeId member : {members[0], members[1]}) site.start(member);
  if (random.chance(0.5)) site.cut_power();
  if (random.chance(0.5)) site.attempt(Intent::kStop, random.spread(1, 60) * kMillisecond);
  const Progress progress = site.stop();
  EXPECT_TRUE(progress.over());
  EXPECT_GE(progress.saved, end - 800);
  site.world().run_for(kSecond);
  EXPECT_TRUE(site.takes_another_run());
}

TEST_P(LifeCycle, AStopWithoutTwoMembersLosesNothingThatTheyHold) {
  site.found(end - 800);
  const std::vector<NodeId> members = site.view().members();
  site.world()[members[2]].lose_power();
  site.world().run_until([&] { return site.view().progress().saved >= end - 500; }, 60 * kSecond);
  const Tick saved = site.view().progress().saved;
  for (const NodeId member : {members[0], members[1]}) site.world()[member].lose_power();
  site.start(members[2]);
  EXPECT_THAT([&] { site.stop(); }, testing::ThrowsMessage<RunError>(testing::HasSubstr("no answer from")));
  for (const NodeId member : {members[0], members[1]}) site.start(member);
  site.world().run_for(3 * kSecond);
  EXPECT_GE(site.stop().saved, saved);
  finish_and_compare(end);
}

TEST_P(LifeCycle, ARetiredFounderLetsNoShortenedLogVote) {
  site.found(end);
  site.await_end();
  const NodeId founder = site.machine_of(site.view().members()[0]);
  site.add_machine();
  site.retire(founder);
  site.resume(end + 100, end + 100);
  site.world().run_for(kTimeToRepair);
  std::vector<NodeId> members = site.view().members();
  for (NodeId& member : members) member = site.machine_of(member);
  const std::string log = layout::input_log(site.folder().id) + "/input.log";
  Disk& disk = site.world()[members[1]].files();

  const std::int64_t before = disk.size(log);
  site.extend(end + 300, end + 101);
  site.world()[members[0]].kill();
  site.off = {members[0]};
  site.await_end();
  site.off = {members[2]};
  site.world()[members[1]].kill();
  Bytes file = disk.read(log);
  ASSERT_LT(before, std::ssize(file));
  std::fill(file.begin() + before, file.end(), 0);
  disk.replace(log, file);
  site.cut_power();

  site.world().run_for(3 * kSecond);
  EXPECT_NE(site.verify(), "");
  EXPECT_EQ(site.view().leader(), kNoNode);
}

// The disks are as a blackout leaves them before the fork's first entry.
TEST_P(LifeCycle, AMemberThatForgetsAForkBeforeItsFirstLeaderIsBroughtBack) {
  myelin::Setup& fork = site.folder();
  fork.options.forked_at = fork.options.first_tick;
  for (const NodeId machine : site.listed()) {
    site.world()[machine].lose_power();
    write_setup(site.world()[machine].files(), fork.id, setup_file(fork));
  }
  for (const NodeId member : fork.plan.members)
    found_log(site.world()[member].files(), layout::input_log(fork.id), fork.id, fork.plan.members);
  const NodeId victim = fork.plan.members[0];
  const NodeId other = fork.plan.members[1];
  if (GetParam() % 4 >= 2) {
    // A command opens each node once, and stays. With a member away there is still no leader.
    for (const NodeId machine : site.listed()) {
      if (machine != other) site.start(machine);
    }
    site.found(0);
    site.world().run_for(kSecond);
    ASSERT_TRUE(site.view().nodes()[victim].opened.has_value());
    site.world()[victim].lose_power();
  }
  Files& damaged = site.world()[victim].files();
  damaged.replace(GetParam() % 2 == 0 ? std::string(layout::kCurrent) : layout::setup(fork.id), Bytes(40));
  for (const NodeId machine : site.listed()) {
    if (machine != victim && !site.world()[machine].running()) site.start(machine);
  }
  site.world().run_for(kSecond);
  site.start(victim);

  site.world().run_for(kTimeToRepair);
  EXPECT_EQ(read_current_run(damaged), fork.id);
  EXPECT_TRUE(read_setup(damaged, fork.id).has_value());
  site.verify();
  EXPECT_NE(site.view().leader(), kNoNode);
  EXPECT_NE(site.view().progress().clock, 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LifeCycle, testing::Range(0, 8));

// Disks and cluster files that are older than the run. There are three machines, of which n2 leads at first.
class OldDisks : public testing::TestWithParam<int> {
 protected:
  static constexpr Tick kEnd = 1'000'000;

  OldDisks() {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
  }

  static Scenario draw(std::uint64_t seed) {
    Scenario scenario = draw_scenario(seed, Mode::kStorm);
    myelin::Setup setup = *scenario.setup;
    setup.options.first_tick = 0;
    setup.options.end = kEnd;
    setup.options.paced = true;
    std::ranges::fill(setup.options.sensor_modes, SensorMode::kLive);
    setup.nodes.resize(3);
    for (NodeId node = 0; NodeSpec & spec : setup.nodes) spec.machine = node++;
    setup.plan.members = {2, 1, 0};
    std::ranges::fill(setup.plan.homes, Homes{0, 2});
    scenario.setup = std::make_shared<const myelin::Setup>(std::move(setup));
    return scenario;
  }

  Tick save_on(Tick ticks) {
    const Tick goal = site.view().progress().saved + ticks;
    EXPECT_TRUE(world.run_until([&] { return site.view().progress().saved >= goal; }, 30 * kSecond));
    return goal;
  }
  std::vector<Disk> switch_off() {
    site.end_command();
    std::vector<Disk> images;
    for (NodeId machine = 0; machine < 3; ++machine) {
      world[machine].lose_power();
      images.push_back(world[machine].files());
    }
    return images;
  }
  void start_from(const std::vector<Disk>& images) {
    switch_off();
    for (NodeId machine = 0; const Disk& image : images) world[machine++].files() = image;
    for (const NodeId machine : site.listed()) site.start(machine);
  }
  std::map<std::pair<StreamId, std::int64_t>, Bytes> record() {
    std::map<std::pair<StreamId, std::int64_t>, Bytes> items;
    site.read_everything([&](StreamId stream, std::int64_t position, ByteView item) {
      items[{stream, position}] = Bytes(item.begin(), item.end());
    });
    return items;
  }
  // Node 0 of the original is restored from the copy, and emptied once the conflict has been named.
  void expect_outvoted(const Disk& copy, const std::vector<Disk>& original) {
    start_from(original);
    const auto before = record();
    start_from({copy, original[1], original[2]});
    world.run_for(10 * kSecond);
    EXPECT_THAT(site.verify(), testing::HasSubstr("two histories"));
    const std::vector<Disk> images = switch_off();
    start_from({Disk(world), images[1], images[2]});
    world.run_for(10 * kSecond);
    EXPECT_TRUE(record() == before);
  }
  // Fills its log up to a snapshot, which like those of earlier releases lists no clocks.
  void compact_as_earlier_release(Disk& disk) {
    const consensus::LogFile file(layout::input_log(site.folder().id), site.folder().id);
    consensus::LogState log = file.load(disk).state.value();
    Ledger ledger(site.folder());
    for (LogIndex index = 0; index < kChunkPositions; ++index)
      ledger.apply(index < log.end() ? decode_entry(log.at(index)) : Entry());
    Bytes snapshot = ledger.snapshot();
    const auto clocks = std::ranges::search(snapshot, encode(ledger.clocks().starts));
    ASSERT_FALSE(clocks.empty());
    snapshot.insert(snapshot.erase(clocks.begin(), clocks.end()),
                    encode(std::vector<ClockHistory::Start>()).front());
    log.commit = kChunkPositions;
    log.votes = {{log.accepted, log.commit}};
    file.replace(disk, {log, {log.commit, std::make_shared<const Bytes>(std::move(snapshot))}});
  }

  Site site{static_cast<std::uint64_t>(GetParam()), draw(GetParam())};
  World& world = site.world();
};

TEST_P(OldDisks, AnEmptiedMemberCatchesUpWithALeaderThatItsFileLacks) {
  for (const NodeId machine : {0, 1}) {
    site.own_files[machine] = {0, 1};
    site.start(machine);
  }
  site.introduce();
  site.found(100);
  ASSERT_EQ(site.view().leader(), 2U);
  world[1].lose_power();
  world[1].files() = Disk(world);
  site.start(1);
  world.run_for(10 * kSecond);
  EXPECT_EQ(site.verify(), "");
  site.found(0);
  world[0].lose_power();
  ASSERT_TRUE(world.run_until([&] { return site.view().known(); }, kSecond));
  save_on(1000);
}

TEST_P(OldDisks, AFileThatLacksAMemberOfAHaltedRunDoesNotRetireIt) {
  site.found(100);
  world[1].lose_power();
  const Disk backup = world[0].files().durable();
  const Tick saved = save_on(1000);
  const std::vector<Disk> images = switch_off();
  for (const NodeId machine : site.listed()) site.own_files[machine] = site.listed();
  site.remove_without_restarts(2);
  start_from({backup, images[1]});
  site.introduce({"n2"});
  EXPECT_THROW(site.stop(), RunError);
  site.list(2);
  EXPECT_GE(site.stop().saved, saved);
}

TEST_P(OldDisks, NodesThatGoBackToTheirFirstFileWaitForAMemberOfAHaltedRun) {
  site.own_files = {{0, {0, 1}}, {1, {0, 1}}};
  start_from({Disk(world), Disk(world), Disk(world)});
  world.run_for(kSecond);
  site.own_files.clear();
  site.cut_power();
  site.found(100);
  world[1].lose_power();
  const Disk backup = world[0].files().durable();
  const Tick saved = save_on(1000);
  const std::vector<Disk> images = switch_off();
  site.remove_without_restarts(2);
  start_from({backup, images[1]});
  world.run_for(10 * kSecond);
  EXPECT_THROW(site.stop(), RunError);
  site.list(2);
  EXPECT_GE(site.stop().saved, saved);
}

// Every disk has known all three nodes from its start.
TEST_P(OldDisks, NodesThatStartWithoutAMemberOfAHaltedRunWaitForIt) {
  site.found(100);
  world[1].lose_power();
  const Disk backup = world[0].files().durable();
  const Tick saved = save_on(1000);
  const std::vector<Disk> images = switch_off();
  site.remove_without_restarts(2);
  site.add_without_restarts();
  start_from({backup, images[1]});
  // The second follows a founding that was refused, and the third finds the nodes reading their disks.
  world.run_for(10 * kSecond);
  EXPECT_THROW(site.stop(), RunError);
  EXPECT_THROW(site.stop(), RunError);
  site.cut_power();
  EXPECT_THROW(site.resume(kEnd, saved), RunError);
  site.list(2);
  EXPECT_GE(site.stop().saved, saved);
}

TEST_P(OldDisks, ABackupThatWasStoppedIsToldFromARunWithManyEvents) {
  site.found(100);
  std::vector<Disk> backups;
  backups.reserve(3);
  for (NodeId machine = 0; machine < 3; ++machine) backups.push_back(world[machine].files().durable());
  for (int restart = 0; restart < 20; ++restart) {
    site.start(1);
    save_on(400);
  }
  site.stop();
  world.run_for(kSecond);
  const std::vector<Disk> original = switch_off();
  start_from(backups);
  world.run_for(2 * kSecond);
  site.stop();
  world.run_for(kSecond);
  expect_outvoted(switch_off()[0], original);
}

TEST_P(OldDisks, ABackupThatWasStartedAndStoppedReplacesNoOtherLog) {
  site.found(100);
  std::vector<Disk> backups;
  backups.reserve(3);
  for (NodeId machine = 0; machine < 3; ++machine) backups.push_back(world[machine].files().durable());
  save_on(300);
  site.stop();
  world.run_for(kSecond);
  const auto before = record();
  const std::vector<Disk> original = switch_off();
  start_from(backups);
  world.run_for(2 * kSecond);
  site.stop();
  world.run_for(kSecond);
  const Disk tried = switch_off()[0];

  // The copy has the later ballot, unless the original has restarted more often.
  for (const int restarts : {0, 3}) {
    start_from(original);
    for (int restart = 0; restart < restarts; ++restart) {
      world.run_for(2 * kSecond);
      site.cut_power();
    }
    const std::vector<Disk> sound = restarts == 0 ? original : switch_off();
    start_from({tried, sound[1], sound[2]});
    world.run_for(10 * kSecond);
    EXPECT_THAT(site.verify(), testing::HasSubstr("two histories")) << restarts;
    const std::vector<Disk> images = switch_off();
    start_from({Disk(world), images[1], images[2]});
    world.run_for(10 * kSecond);
    EXPECT_TRUE(record() == before);
  }
}

TEST_P(OldDisks, ReadErrorsThatPassCostTwoMembersNoLog) {
  site.found(100);
  for (const NodeId machine : {0, 1}) {
    Disk& disk = world[machine].files();
    for (const auto& [path, size] : disk.sizes()) disk.unreadable.insert(path);
    site.start(machine);
  }
  world.run_for(10 * kSecond);
  for (const NodeId machine : {0, 1}) world[machine].files().unreadable.clear();
  world.run_for(5 * kSecond);
  save_on(1000);
}

// The leader may call both back into the run before it has noticed that it is alone.
TEST_P(OldDisks, ALeaderThatIsAboutToResignHasNoLogSetAside) {
  site.found(100);
  for (int round = 0; round < 3; ++round) {
    const NodeId leader = site.view().leader();
    ASSERT_NE(leader, kNoNode);
    for (const NodeId machine : {(leader + 1) % 3, (leader + 2) % 3}) {
      world[machine].files().unreadable = {std::string(layout::kCurrent),
                                           layout::input_log(site.folder().id) + "/input.log"};
      site.start(machine);
    }
    world.run_for(2 * kSecond);
    for (const NodeId machine : site.listed()) world[machine].files().unreadable.clear();
    world.run_for(5 * kSecond + round * 37 * kMillisecond);
    ASSERT_NO_FATAL_FAILURE(save_on(100));
  }
}

TEST_P(OldDisks, AMemberWhoseLogStaysUnreadableGetsAnother) {
  site.found(100);
  Disk& disk = world[1].files();
  disk.unreadable = {std::string(layout::kCurrent), layout::input_log(site.folder().id) + "/input.log"};
  site.start(1);
  world.run_for(10 * kSecond);
  EXPECT_EQ(site.verify(), "");
}

// A finished run, of which a backup is resumed too.
class ResumedBackups : public OldDisks {
 protected:
  void SetUp() override {
    site.folder().options.end = 320;
    site.found(320);
    site.await_end();
    world.run_for(kSecond);
    backups = switch_off();
  }
  std::vector<Disk> resumed_to(const std::vector<Tick>& ends) {
    start_from(backups);
    for (const Tick end : ends) site.extend(end, end);
    world.run_for(kSecond);
    return switch_off();
  }

  std::vector<Disk> backups;
};

TEST_P(ResumedBackups, ReplaceNoOtherLog) {
  const Disk copy = resumed_to({640, 960})[0];
  expect_outvoted(copy, resumed_to({640}));
}

TEST_P(ResumedBackups, ReplaceNoOtherLogHoweverOftenTheyWereResumed) {
  std::vector<Tick> ends(100, 640);
  for (Tick more = 0; Tick & end : ends) end += 32 * more++;
  const Disk copy = resumed_to(ends)[0];
  expect_outvoted(copy, resumed_to({640}));
}

TEST_P(ResumedBackups, OfAnEarlierReleaseReplaceNoOtherLog) {
  Disk copy = resumed_to({640, 960})[0];
  compact_as_earlier_release(copy);
  expect_outvoted(copy, resumed_to({640}));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ResumedBackups, testing::Range(0, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, OldDisks, testing::Range(0, 3));

}  // namespace
}  // namespace myelin::sim
