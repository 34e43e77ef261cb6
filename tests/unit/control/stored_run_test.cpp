#include "control/stored_run.h"

#include <gmock/gmock.h>

#include "consensus/log_file.h"
#include "control/input_log/ledger.h"
#include "sim/world/world.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "unit/protocol/example.h"

namespace myelin {
namespace {

constexpr consensus::Ballot kNewest{.round = 2};

TEST(StoredRun, ADiskWithTheSetupOfAFoundingThatDiedStillGivesTheTicksFromBeforeIt) {
  myelin::Setup setup = testing::example_setup();
  const Founding shared{.generation = 3, .entries = 5, .saved = 32};
  setup.generation = 7;
  setup.foundings = {shared, {.generation = 7, .entries = 9, .saved = 96}};
  const std::vector<Founding> readers{shared, {.generation = 8, .entries = 20, .saved = 128}};
  sim::World world(1, 1);
  const StoredRun stored(std::make_shared<myelin::Setup>(setup), {&world[0].files()});
  const auto trusted = [&](Tick limit) {
    return inherited(readers, stored.read(0, {.known = {limit}}).generation, 8).saved >= limit;
  };
  EXPECT_TRUE(trusted(96));
  EXPECT_FALSE(trusted(128));
}

// The first member has compacted its log, and lost the chunk. The second has not compacted its own yet.
class UnevenlyCompacted : public ::testing::Test {
 protected:
  std::vector<Bytes> read_from_second(consensus::Ballot its_ballot) {
    Ledger ledger(*setup);
    for (const Bytes& entry : entries) ledger.apply(decode_entry(entry));
    write(0, kNewest, kChunkPositions, {kChunkPositions, std::make_shared<Bytes>(ledger.snapshot())});
    write(1, its_ballot, 10, {.entries = entries});
    const StoredRun stored(setup, {&world[0].files(), &world[1].files()});
    EXPECT_THAT(stored.read(0, {kLogStream, 0}).items, ::testing::IsEmpty());
    return stored.read(1, {kLogStream, 0}).items;
  }

  void write(NodeId node, consensus::Ballot ballot, LogIndex commit, consensus::Suffix suffix) {
    const consensus::Marks marks{.epoch = {.members = {0, 1, 2}},
                                 .ceiling = ballot,
                                 .accepted = ballot,
                                 .standing = consensus::Standing::kVoter,
                                 .commit = commit};
    consensus::LogFile(layout::input_log(setup->id), setup->id)
        .replace(world[node].files(), {marks, std::move(suffix)});
  }

  const std::shared_ptr<const myelin::Setup> setup =
      std::make_shared<myelin::Setup>(testing::example_setup());
  const std::vector<Bytes> entries = std::vector(kChunkPositions, encode_entry(entry::Note{}));
  sim::World world{1, 2};
};

TEST_F(UnevenlyCompacted, EntriesAreReadFromTheLogThatStillHasThem) {
  EXPECT_EQ(read_from_second(kNewest), entries);
}

TEST_F(UnevenlyCompacted, AnEarlierLeadersCountOnlyUpToTheCommitMark) {
  EXPECT_EQ(read_from_second({.round = 1}).size(), 10);
}

}  // namespace
}  // namespace myelin
