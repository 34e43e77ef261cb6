// A run with --keep, while machines crash between any two writes. Each removal is judged at that instant, and
// what is gone must follow from what is left.
#include <gmock/gmock.h>

#include "retrace/retracing.h"
#include "sim/room/room.h"
#include "store/chunks.h"
#include "store/layout.h"

namespace myelin::sim {
namespace {

class Keep : public testing::TestWithParam<int> {
 protected:
  static constexpr int kModules = 3;
  static constexpr Tick kKeep = kChunkTicks + 300;
  static constexpr Tick kEnd = 6 * kChunkTicks + 700;
  static constexpr Tick kKeptFrom = 5 * kChunkTicks;

  Keep() {
    for (NodeId machine = 0; machine < Site::kMachines; ++machine) watch(machine);
  }

  static Scenario draw(std::uint64_t seed, bool drops) {
    Scenario scenario = run_with_chunks(seed, 4 + seed % 3, kModules, kEnd);
    myelin::Setup setup = *scenario.setup;
    setup.options.snapshots = {2048, 2 * kChunkTicks + 64};
    setup.options.paced = drops;
    setup.options.keep = drops ? kKeep : 0;
    scenario.setup = std::make_shared<const myelin::Setup>(std::move(setup));
    return scenario;
  }

  void watch(NodeId machine) {
    world[machine].files().before_removal = [this](const std::string& path, ByteView /*content*/) {
      EXPECT_FALSE(path.starts_with(layout::snapshots(run))) << path;
      if (!path.starts_with(layout::record(run))) return;
      ++removals;
      ASSERT_FALSE(path.starts_with(layout::record(run, kLogStream))) << path;
      // The run is paced, so it has saved no more than that.
      const Tick end = (std::stoll(path.substr(path.rfind('/') + 1)) + 1) * kChunkTicks;
      EXPECT_LE(end + kKeep, std::min(kEnd, world.now() / kTickLength)) << path;
    };
  }

  // And again after each restart, a few writes further on.
  void ambush(NodeId machine) {
    const auto crash = [this, machine] {
      ++crashes;
      random.chance(0.5) ? world[machine].lose_power() : world[machine].kill();
      world.after(random.spread(1, 2000) * kMillisecond, [this, machine] {
        site.start(machine);
        if (ambushes) ambush(machine);
      });
    };
    world[machine].strike_mid_write(random.between(0, 4), crash, layout::record(run));
  }

  void read(const RecordStream::Request& request, const Site::SeeItem& see) {
    auto& client = static_cast<Client&>(Site::start_client(
        reader, *site.setup(), [&](Host& host) { return std::make_unique<Client>(host, site.setup()); }));
    const auto stream = client.read(request);
    for (const Nanos end = world.now() + 10 * kSecond; !stream->finished() && world.now() < end;
         world.run_for(kMillisecond)) {
      while (const auto piece = stream->take()) {
        for (std::int64_t index = 0; index < std::ssize(piece->items); ++index)
          see(request.stream, piece->from + index * positions_per_item(request.stream), piece->items[index]);
      }
      reader.wake();
    }
    reader.kill();
  }

  // As a reader gets them, which has no engine.
  Items kept_items() {
    Items items;
    for (ModuleId module = 0; module < kModules; ++module) {
      read({module, kKeptFrom},
           [&](StreamId stream, Tick position, ByteView item) { items[{stream, position}] = hash(item); });
    }
    return items;
  }

  void add_recomputed(std::optional<std::uint32_t> snapshot, Items& items) {
    const auto blueprint = std::make_shared<const Blueprint>(*scenario.setup);
    const Tick from = snapshot ? blueprint->options.snapshots[*snapshot] : 0;
    const std::vector<ModuleId> parts{0, 1, 2};
    std::map<ModuleId, Snapshot> found;
    for (std::string error; const NodeId machine : snapshot ? site.listed() : std::vector<NodeId>())
      found.merge(read_snapshots(world[machine].files(), *blueprint, from, parts, error));
    ASSERT_EQ(found.size(), snapshot ? parts.size() : 0);
    const auto states = std::views::values(found);
    Retracing retracing(blueprint, parts, from, {states.begin(), states.end()}, 1);
    std::vector<Bytes> log;
    read({kLogStream},
         [&](StreamId, std::int64_t, ByteView item) { log.emplace_back(item.begin(), item.end()); });
    retracing.take(kLogStream, log, std::ssize(log));
    for (Serial serial; retracing.next_chunk() < kKeptFrom && retracing.lacking().empty();) {
      for (const std::vector<BlockPtr>& chunk : retracing.advance(kEnd, serial).chunks) {
        for (const BlockPtr& block : chunk) items[{block->module, block->from}] = hash(block->record);
      }
    }
  }

  void expect_nothing_lost() {
    EXPECT_EQ(lasting_problem(site), "");
    Site undisturbed(0, draw(GetParam(), false));
    undisturbed.found(kEnd);
    const Items expected = read_items(undisturbed);
    Items items = kept_items();
    add_recomputed(std::nullopt, items);
    EXPECT_EQ(items, expected);
    std::erase_if(items, [](const auto& item) { return item.first.second / kChunkTicks == 3; });
    add_recomputed(1, items);
    EXPECT_EQ(items, expected);

    const int before = removals;
    world.run_for(20 * kSecond);
    EXPECT_EQ(removals, before) << "a chunk goes to and fro";
    for (const NodeId machine : site.listed()) {
      for (const auto& [stream, starts] : list_chunks(world[machine].files(), run)) {
        if (stream != kLogStream) EXPECT_THAT(starts, testing::ElementsAre(kKeptFrom)) << "on n" << machine;
      }
    }
  }

  const Scenario scenario = draw(GetParam(), true);
  const RunId run = scenario.setup->id;
  Site site{static_cast<std::uint64_t>(GetParam()), scenario};
  World& world = site.world();
  Random& random = world.random();
  Machine& reader = world.add_client();
  int removals = 0;
  int crashes = 0;
  bool ambushes = true;
};

TEST_P(Keep, DropsOnlyOldChunksAndHoldsUpNoTick) {
  site.found(kEnd);
  EXPECT_EQ(site.view().progress().totals.overrun_ticks, 0);
  EXPECT_EQ(site.view().placement().version, 0);
  expect_nothing_lost();
  EXPECT_EQ(removals, 2 * kModules * kKeptFrom / kChunkTicks);
  EXPECT_THAT(
      [&] { read_items(site); },
      testing::ThrowsMessage<RunError>(testing::HasSubstr("--keep has dropped module m0, ticks 0 to 20479")));
}

TEST_P(Keep, LosesNothingToACrashBetweenAnyTwoWrites) {
  site.found(kChunkTicks - 500);
  for (const NodeId machine : site.listed()) ambush(machine);
  world.run_for(30 * kSecond);
  ambushes = false;
  for (const NodeId machine : site.listed()) world[machine].call_off_strike();
  world.run_for(2 * kSecond);
  EXPECT_GT(crashes, 3);
  site.resume(kEnd, kEnd);
  expect_nothing_lost();
}

TEST_P(Keep, AnEmptyDiskGetsOnlyTheKeptChunks) {
  site.found(4 * kChunkTicks);
  const NodeId machine = site.machine_of(site.view().placement().staying(0)[0]);
  world[machine].lose_power();
  world[machine].files() = Disk(world);
  watch(machine);
  site.start(machine);
  const std::string first = layout::chunk(run, 0, 0);
  EXPECT_FALSE(world.run_until([&] { return world[machine].files().exists(first); }, 5 * kSecond));
  site.await_end();
  expect_nothing_lost();
}

TEST_P(Keep, VerifyStillMissesAKeptChunk) {
  site.found(kEnd);
  const std::string path = layout::chunk(run, 1, kKeptFrom);
  world[site.machine_of(site.view().placement().staying(1)[0])].files().damage(path, Disk::Damage::kTruncate);
  EXPECT_THAT(site.verify(), testing::HasSubstr("module m1, ticks 20480 to 24575"));
  expect_nothing_lost();
}

INSTANTIATE_TEST_SUITE_P(Seeds, Keep, testing::Range(0, 4));

}  // namespace
}  // namespace myelin::sim
