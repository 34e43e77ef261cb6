#include "control/stored_run.h"

#include <gmock/gmock.h>

#include "consensus/log_file.h"
#include "control/ledger.h"
#include "sim/world/world.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "unit/protocol/example.h"

namespace myelin {
namespace {

constexpr consensus::Ballot kNewest{.round = 2};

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
