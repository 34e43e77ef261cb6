#include "control/founding/describe_replica.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/errors.h"
#include "protocol/entries.h"
#include "unit/protocol/example.h"

namespace myelin {
namespace {

consensus::LogState log_with(Bytes entry) {
  consensus::LogState log;
  log.standing = consensus::Standing::kIntact;
  log.add(std::move(entry));
  return log;
}

Bytes save(Tick from) { return encode_entry(entry::Save{.from = from, .to = from + kBlockTicks}); }

TEST(ReplicaDescriber, DecodesAnUnchangedLogOnce) {
  const myelin::Setup setup = testing::example_setup();
  const Progress none = initial_progress(setup);
  ReplicaDescriber describer;
  EXPECT_EQ(describer.describe(setup, log_with(save(0)), none, none).saved_at_end, kBlockTicks);

  const consensus::LogState unreadable = log_with({0xff});
  ASSERT_THROW(describe_replica(setup, unreadable, &none, none), DecodeError);
  EXPECT_EQ(describer.describe(setup, unreadable, none, none).saved_at_end, kBlockTicks);
}

TEST(ReplicaDescriber, FollowsTheLogAndItsCommitMark) {
  const myelin::Setup setup = testing::example_setup();
  Progress committed = initial_progress(setup);
  consensus::LogState log = log_with(save(0));
  ReplicaDescriber describer;
  const auto expect_as_fresh = [&] {
    EXPECT_EQ(encode(describer.describe(setup, log, committed, committed)),
              encode(describe_replica(setup, log, &committed, committed)));
  };
  expect_as_fresh();
  log.add(save(kBlockTicks));
  expect_as_fresh();
  committed.entries = 2;
  committed.saved = 2 * kBlockTicks;
  expect_as_fresh();
}

TEST(DescribeReplica, CountsLateMarkersAndNotesPastTheCommitMark) {
  const myelin::Setup setup = testing::example_setup();
  const Progress none = initial_progress(setup);
  for (const Entry& last : {Entry(entry::Seal{.to = 1, .late = {{}}}), Entry(entry::Publish{})}) {
    consensus::LogState log = log_with(encode_entry(last));
    log.accepted.round = 1;
    EXPECT_EQ(describe_replica(setup, log, &none, none).readable, 1);
  }
}

TEST(DescribeReplica, LeavesOutWhatFoundingsThatDiedHaveAdded) {
  myelin::Setup setup = testing::example_setup();
  setup.foundings = {{.generation = 1, .entries = 1}, {.generation = 2, .entries = 2}};
  consensus::LogState seed = log_with(save(0));
  seed.add(encode_entry(entry::Stop{}));
  EXPECT_EQ(describe_replica(setup, seed, nullptr, initial_progress(setup)).readable, 1);
}

}  // namespace
}  // namespace myelin
