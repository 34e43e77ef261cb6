// A run with an archive, while machines crash between any two writes and the archive fails in every way.
// Each removal of a chunk or snapshot is judged at that instant, by the bytes that a power cut would leave.
#include <gmock/gmock.h>

#include "sim/room/room.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "store/snapshots.h"

namespace myelin::sim {
namespace {

constexpr int kModules = 3;

class Archive : public testing::TestWithParam<int> {
 protected:
  Archive() {
    for (NodeId machine = 0; machine < Site::kMachines; ++machine) {
      world[machine].share = share;
      watch(machine);
    }
    share->strike = [this](Machine& machine) { crash(machine.id()); };
  }

  static Scenario draw(std::uint64_t seed, bool with_archive) {
    Scenario scenario = run_with_chunks(seed, 4 + seed / 2 % 3, kModules, 5 * kChunkTicks + 700);
    myelin::Setup setup = *scenario.setup;
    setup.options.snapshots = {2048, 2 * kChunkTicks + 64};
    setup.options.paced = with_archive;
    if (with_archive) {
      setup.options.archive = "/share";
      setup.options.archive_replicated = seed % 2 == 1;
    }
    scenario.setup = std::make_shared<const myelin::Setup>(std::move(setup));
    return scenario;
  }

  // The bytes that the archive is sure to keep, in any of its histories.
  std::vector<Bytes> archived(const std::string& path) {
    Disk sure = share->disk.durable();
    std::vector<Bytes> files;
    for (const std::string& history : sure.list("")) {
      const std::string there = history + path.substr(path.find('/'));
      if (sure.exists(there)) files.push_back(sure.read(there));
    }
    return files;
  }

  void watch(NodeId machine) {
    world[machine].files().before_removal = [this, machine](const std::string& path, ByteView own) {
      const bool is_chunk = path.starts_with(layout::record(run));
      if (!is_chunk && !path.starts_with(layout::snapshots(run))) return;
      ++removals;
      EXPECT_FALSE(path.starts_with(layout::record(run, kLogStream))) << path;
      const auto is_good = [&](const Bytes& file) {
        if (is_chunk) return std::ranges::equal(file, own);
        const std::size_t module = path.at(path.rfind('/') - 1) - '0';
        return is_snapshot_file(file, run, module, path.back() - '0');
      };
      EXPECT_TRUE(std::ranges::any_of(archived(path), is_good)) << path << " is not in the archive";
      const auto keeps_it = [&](NodeId other) {
        return other != machine && is_good(world[other].files().durable().read_if_there(path));
      };
      EXPECT_TRUE(replicated || a_disk_was_just_lost() || std::ranges::any_of(site.listed(), keeps_it))
          << "no node keeps " << path;
    };
  }
  // Its word may still be under way.
  bool a_disk_was_just_lost() const { return world.now() - kSecond < disk_lost_at; }

  void crash(NodeId machine) {
    spdlog::info("** n{} crashes", machine);
    random.chance(0.5) ? world[machine].lose_power() : world[machine].kill();
    world.after(random.spread(1, 500) * kMillisecond, [this, machine] {
      if (!world[machine].running() && std::ranges::count(site.listed(), machine) > 0) site.start(machine);
    });
  }

  void heal() {
    share->away = share->hangs = share->disk.full = share->disk.syncs_fail = share->disk.garbles = false;
    share->disk.interrupt_after(-1);
    for (const NodeId machine : site.listed()) world[machine].call_off_strike();
  }

  void one_fault() {
    const NodeId machine = site.listed()[random.below(site.listed().size())];
    const std::size_t kind = random.below(9);
    spdlog::info("** fault of kind {} on n{}", kind, machine);
    share->away = kind == 0;
    share->hangs = kind == 1;
    share->disk.full = kind == 2;
    share->disk.syncs_fail = kind == 3;
    share->disk.garbles = kind == 4;
    if (kind == 5) share->disk.lose_power();
    if (kind == 6 || kind == 7) share->disk.interrupt_after(random.between(0, 8));
    if (kind == 8)
      world[machine].strike_mid_write(
          random.between(0, 3), [this, machine] { crash(machine); }, layout::record(run));
    world.run_for(random.spread(300, 5000) * kMillisecond);
    heal();
    world.run_for(600 * kMillisecond);
  }

  void lose_disk(NodeId machine) {
    spdlog::info("** n{} loses its disk", machine);
    world[machine].lose_power();
    world[machine].files() = Disk(world);
    watch(machine);
    disk_lost_at = world.now();
  }

  // By chunk: on how many machines it is.
  std::multiset<std::size_t> copies_on_nodes() {
    std::multiset<std::size_t> counts;
    for (ModuleId module = 0; module < kModules; ++module) {
      for (Tick start = 0; start + kChunkTicks <= end; start += kChunkTicks) {
        const std::string path = layout::chunk(run, module, start);
        EXPECT_EQ(archived(path).size(), 1) << path;
        counts.insert(std::ranges::count_if(site.listed(),
                                            [&](NodeId one) { return world[one].files().exists(path); }));
      }
    }
    return counts;
  }

  // A good chunk of module 0, as another history of the run might have left it. Gives its path on a node.
  std::string plant_other_chunk(Tick start) {
    std::string path = layout::chunk(run, 0, start);
    Disk elsewhere(world);
    write_chunk(elsewhere, run, 0, start, std::vector<Bytes>(items_per_chunk(0), Bytes{1}));
    share->disk.replace("0" + path.substr(path.find('/')), elsewhere.read(path));
    return path;
  }

  void expect_whole() {
    EXPECT_EQ(lasting_problem(site), "");
    Site undisturbed(0, draw(GetParam(), false));
    undisturbed.found(scenario.setup->options.end);
    undisturbed.resume(end, end);
    EXPECT_EQ(read_items(site), read_items(undisturbed));
    world.run_for(15 * kSecond);
    if (replicated) {
      EXPECT_THAT(copies_on_nodes(), testing::Each(0));
    } else {
      EXPECT_THAT(copies_on_nodes(), testing::Each(testing::Ge(1)));
    }
    EXPECT_GT(removals, 0);
  }

  const Scenario scenario = draw(GetParam(), true);
  const RunId run = scenario.setup->id;
  const bool replicated = scenario.setup->options.archive_replicated;
  Tick end = scenario.setup->options.end;
  Site site{static_cast<std::uint64_t>(GetParam()), scenario};
  World& world = site.world();
  Random& random = world.random();
  const std::shared_ptr<Share> share = std::make_shared<Share>(world);
  Nanos disk_lost_at = INT64_MIN;
  int removals = 0;
};

TEST_P(Archive, LosesNothingInAStorm) {
  site.found(kChunkTicks - 500);
  while (!site.view().progress().over() && !site.view().halted() && world.now() < 60 * kSecond) one_fault();
  site.resume(end, end);
  for (int faults = 0; faults < 3; ++faults) one_fault();
  expect_whole();
}

TEST_P(Archive, NodesKeepOneCopyOrNone) {
  site.found(end);
  world.run_for(10 * kSecond);
  EXPECT_THAT(copies_on_nodes(), testing::Each(replicated ? 0 : 1));
  const int before = removals;
  world.run_for(20 * kSecond);
  EXPECT_EQ(removals, before) << "a chunk goes to and fro";
  expect_whole();
  for (const NodeId machine : site.listed())
    EXPECT_TRUE(!replicated || world[machine].files().list(layout::snapshots(run)).empty());
}

TEST_P(Archive, HoldsUpNoTickWhileItHangsOrIsAway) {
  (random.chance(0.5) ? share->hangs : share->away) = true;
  site.found(end);
  EXPECT_EQ(site.view().progress().totals.overrun_ticks, 0);
  EXPECT_EQ(site.view().placement().version, 0);
  EXPECT_EQ(removals, 0);
  EXPECT_THAT(site.verify(), testing::HasSubstr("the archive cannot be read"));
  EXPECT_EQ(std::ssize(read_items(site)), kModules * round_up(end, kBlockTicks) / kBlockTicks);
  heal();
  world.run_for(40 * kSecond);
  expect_whole();
}

TEST_P(Archive, WhatCannotBeReadThereIsNotTakenForLost) {
  site.found(3 * kChunkTicks);
  share->away = true;
  site.cut_power();
  site.resume(end, end);
  world.run_for(20 * kSecond);
  EXPECT_EQ(site.view().progress().phase, Phase::kFinished);
  EXPECT_THAT(site.verify(), testing::Not(testing::HasSubstr("no good copy")));
  heal();
  expect_whole();
}

TEST_P(Archive, OutlastsALostDiskInTheRunAndEveryHolderAfterIt) {
  site.found(2 * kChunkTicks + 2000);
  const NodeId first = site.machine_of(site.view().placement().staying(0)[random.below(2)]);
  lose_disk(first);
  site.start(first);
  site.await_end();
  for (const NodeId machine : std::vector(site.listed())) {
    ASSERT_EQ(lasting_problem(site), "");
    lose_disk(machine);
    if (random.chance(0.5)) {
      site.start(machine);
    } else {
      site.add_without_restarts();
      site.retire(machine);
    }
  }
  ASSERT_EQ(lasting_problem(site), "");
  end += kChunkTicks;
  site.resume(end, end);
  expect_whole();
}

TEST_P(Archive, ItsDamageIsNamedAndMendedFromANodeOrRecomputed) {
  site.found(end);
  world.run_for(10 * kSecond);
  const std::string path = layout::chunk(run, 1, kChunkTicks);
  share->disk.damage("0" + path.substr(path.find('/')), Disk::Damage::kFlipBit);
  EXPECT_THAT(site.verify(), testing::HasSubstr("module m1, ticks 4096 to 8191"));
  expect_whole();
}

TEST_P(Archive, GivesAResumedRunNothingOfAnAbandonedHistory) {
  site.found(1000);
  site.stop();
  const std::string path = plant_other_chunk(kChunkTicks);
  share->away = random.chance(0.5);
  site.resume(end, 2000);
  heal();
  site.await_end();
  EXPECT_EQ(lasting_problem(site), "");
  world.run_for(15 * kSecond);
  EXPECT_THAT(archived(path), testing::SizeIs(2));
  share->disk.remove("0" + path.substr(path.find('/')));
  expect_whole();
}

TEST_P(Archive, NoHolderVouchesForAChunkThatDiffersFromItsOwn) {
  const std::string path = plant_other_chunk(0);
  site.found(2 * kChunkTicks + 2000);
  const auto copies = [&] {
    return std::ranges::count_if(site.listed(), [&](NodeId one) { return world[one].files().exists(path); });
  };
  const std::vector<NodeId> holders = site.view().placement().staying(0);
  const bool first_is_higher =
      outranks(site.setup()->nodes[holders[0]].name, site.setup()->nodes[holders[1]].name, 0, 0);
  const NodeId lower = site.machine_of(holders[first_is_higher ? 1 : 0]);
  lose_disk(lower);
  site.start(lower);
  site.await_end();
  EXPECT_GE(copies(), 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Archive, testing::Range(0, 6));

}  // namespace
}  // namespace myelin::sim
