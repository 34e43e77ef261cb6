#include <gmock/gmock.h>

#include "base/errors.h"
#include "cluster.h"
#include "consensus/kept_log.h"
#include "consensus/log_copy.h"
#include "consensus/log_file.h"
#include "consensus/messages.h"

namespace myelin::consensus_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Recovery : public testing::Test, public Cluster {
 protected:
  Recovery() : Cluster(1, 6) {
    found();
    commits(100);
  }

  sim::Machine& machine(NodeId node) { return (*this)[node]; }

  void lose_all_power() {
    for (NodeId node = 0; node < size(); ++node) machine(node).lose_power();
  }

  void finish_run() {
    workload.entry_every = kNever;
    run_for(20 * kMillisecond);
    lose_all_power();
  }

  void flip_a_bit(NodeId node, std::size_t from_end) {
    Bytes file = machine(node).files().read(kFile);
    file.at(file.size() - from_end) ^= 1U;
    machine(node).files().replace(kFile, file);
  }

  void replace_dead(NodeId out, NodeId in) {
    machine(out).lose_power();
    ASSERT_TRUE(run_until([&] { return replace_member(out, in); }, kSecond));
  }
};

TEST_F(Recovery, ARestartedMemberDoesNotVoteWhileAnotherIsAway) {
  isolate(2);
  ASSERT_TRUE(commits(10));
  isolate(0);
  machine(1).kill();
  wipe(1);
  start(1);
  network().mend(1, 2);
  network().mend(2, 1);
  EXPECT_FALSE(commits(5));
  EXPECT_FALSE(voting(1));
  network().mend_all();
  EXPECT_TRUE(becomes_healthy() && commits(10));
}

TEST_F(Recovery, AMemberThatKnowsWhatItHadSyncedVotesOnUnlessItsDiskIsOlder) {
  machine(2).lose_power();
  ASSERT_TRUE(commits(10));
  const auto reopen = [&](const std::optional<Bytes>& file) {
    const auto synced = log(1).synced_as_voter();
    machine(1).kill();
    if (file) machine(1).files().replace(kFile, *file);
    start(1, false, synced);
  };
  reopen(std::nullopt);
  EXPECT_TRUE(commits(10));
  const Bytes older = machine(1).files().read(kFile);
  ASSERT_TRUE(commits(10));
  reopen(older);
  EXPECT_FALSE(commits(5));
  EXPECT_FALSE(voting(1));
}

TEST_F(Recovery, AllThreeRecoverFromAPowerLossWithOneDiskLost) {
  lose_all_power();
  wipe(0);
  for (const NodeId node : {0, 1, 2}) start(node);
  EXPECT_TRUE(becomes_healthy(kSecond) && commits(10));
}

TEST_F(Recovery, TwoLostDisksStopTheLog) {
  lose_all_power();
  wipe(0);
  wipe(1);
  for (const NodeId node : {0, 1, 2}) start(node);
  EXPECT_FALSE(commits(1));
}

TEST_F(Recovery, TwoDisksFromBeforeAChangeOfMembersStopANodeWithTheReason) {
  machine(2).lose_power();
  const std::array images{machine(0).files().durable(), machine(1).files().durable()};
  ASSERT_TRUE(commits(50));
  replace_dead(2, 3);
  ASSERT_TRUE(becomes_healthy());
  finish_run();
  // The new member keeps its epoch, which tells the others what they have lost.
  const consensus::LogFile file(kFolder, kSalt);
  file.replace(machine(3).files(), {{.epoch = file.load(machine(3).files()).state.value().epoch}});
  for (const NodeId node : {0, 1}) machine(node).files() = images[node];
  for (const NodeId node : {0, 1, 2}) start(node);
  run_for(kSecond);
  start(3);
  EXPECT_THAT([&] { run_for(5 * kSecond); },
              testing::ThrowsMessage<RunError>(HasSubstr("more than one disk")));
}

TEST_F(Recovery, ALaterBallotThatLacksCommitsIsFromACopyAndEndsNoMember) {
  const consensus::LogFile file(kFolder, kSalt);
  sim::Disk image = machine(0).files().durable();
  consensus::LogState tried = file.load(image).state.value();
  ASSERT_TRUE(commits(50));
  finish_run();
  tried.accepted.round += 10'000;
  file.replace(machine(0).files(), {tried, tried.suffix(0)});
  for (const NodeId node : {0, 1, 2}) start(node);
  EXPECT_NO_THROW(run_for(5 * kSecond));
  machine(0).lose_power();
  wipe(0);
  start(0);
  EXPECT_TRUE(becomes_healthy(10 * kSecond));
}

TEST(LogState, ALeaderThatLacksCommittedEntriesIsRefusedWithTheReason) {
  consensus::LogState log;
  log.add({1});
  log.commit = 1;
  EXPECT_THAT([&] { log.adopt({.round = 2}, {}); },
              testing::ThrowsMessage<RunError>(HasSubstr("more than one disk")));
}

TEST_F(Recovery, AColdStartWithoutOneMachineNeedsTheOperatorsWord) {
  lose_all_power();
  machine(1).files().append(kFile, Bytes(50, 0));  // a torn write is no damage
  for (const NodeId node : {1, 2, 3}) start(node);
  EXPECT_FALSE(commits(1));
  retire(0, {1, 2});
  ASSERT_TRUE(commits(10, kSecond));
  replace_dead(0, 3);
  EXPECT_TRUE(becomes_healthy() && commits(10));
}

TEST_F(Recovery, ARetiredMemberIsAwaitedAgainIfEitherOtherKnowsThatItWasAdded) {
  for (const NodeId knowing : {1, 2}) {
    lose_all_power();
    for (const NodeId node : {1, 2}) start(node);
    log(knowing).heed_additions([](const std::string& name) { return name == "n0"; });
    retire(0, {1, 2});
    EXPECT_FALSE(commits(1));
    log(knowing).heed_additions({});
    EXPECT_TRUE(commits(10, 10 * kSecond));
  }
}

TEST_F(Recovery, RetiringAMemberLetsNoDamagedOrEmptyDiskVote) {
  finish_run();
  flip_a_bit(1, 2000);
  wipe(2);
  // The second start finds files that the first has rewritten.
  for (int attempt = 0; attempt < 2; ++attempt) {
    for (const NodeId node : {1, 2}) {
      start(node);
      retire(0, {node});
    }
    run_for(kSecond);
    EXPECT_FALSE(voting(1) || voting(2));
    lose_all_power();
  }
}

TEST_F(Recovery, ADamagedKeptLogDoesNotCountAgainstAMemberThatWasAdmittedSince) {
  finish_run();
  const std::string own = kFile;
  machine(1).files().replace(own.substr(0, own.rfind("input.log")) + "kept.log", Bytes(100));
  for (const NodeId node : {0, 1, 2}) start(node);
  workload.entry_every = kMillisecond;
  ASSERT_TRUE(becomes_healthy() && commits(10));
  lose_all_power();
  for (const NodeId node : {0, 1}) start(node);
  retire(2, {0, 1});
  EXPECT_TRUE(commits(10, kSecond));
}

TEST_F(Recovery, ADiskThatIsDamagedBeforeAChangeOfMembersDoesNotPassForANewOne) {
  const std::size_t before_change = machine(1).files().read(kFile).size();
  replace_dead(2, 3);
  ASSERT_TRUE(becomes_healthy());
  isolate(0);
  ASSERT_TRUE(commits(50));
  lose_all_power();
  rejoin(0);
  // Node 3 is gone, and with this damage so is the last copy of those entries.
  flip_a_bit(1, machine(1).files().read(kFile).size() - before_change + 500);
  for (int attempt = 0; attempt < 2; ++attempt) {
    for (const NodeId node : {0, 1}) start(node);
    ASSERT_TRUE(run_until([&] { return log(1).members()[2] == 3; }, kSecond));
    retire(3, {0, 1});
    EXPECT_FALSE(commits(1, kSecond));
    EXPECT_FALSE(voting(1));
    lose_all_power();
  }
}

TEST(Founding, IsNotCompletedByACopyOfItsOnlySeed) {
  Cluster cluster(1, 3);
  const LogCopy seed{.generation = 1, .members = {0, 1, 2}};
  seed_log(cluster[0].files(), kFolder, kSalt, seed);
  keep_log(cluster[1].files(), kFolder, kSalt, kept_log_file(cluster[0].files(), kFolder, kSalt, 0).value());
  for (const NodeId node : {0, 1, 2}) cluster.start(node);
  EXPECT_FALSE(cluster.commits(1, 5 * kSecond));

  cluster[1].lose_power();
  seed_log(cluster[1].files(), kFolder, kSalt, seed);
  cluster.start(1);
  EXPECT_TRUE(cluster.commits(1, 5 * kSecond));
}

TEST(NewMember, ElectsBesideARetiredOneIfItHasTheLogButWasNeverAdmitted) {
  Cluster young(1, 4);
  found_log(young[3].files(), kFolder, kSalt, {0, 1, 2});
  young.found();
  young.workload.entry_every = kNever;
  for (const NodeId node : {0, 1}) young.network().cut(3, node);
  ASSERT_TRUE(young.run_until([&] { return young.leader() == 0 && young.replace_member(2, 3); }, kSecond));
  young.run_for(100 * kMillisecond);
  for (NodeId node = 0; node < young.size(); ++node) young[node].lose_power();
  ASSERT_EQ(end_of(young.stored({3})), young.history.size());

  young.network().mend_all();
  young.workload.entry_every = kMillisecond;
  for (const NodeId node : {0, 3}) young.start(node);
  EXPECT_FALSE(young.commits(1, kSecond));
  young.retire(1, {0, 3});
  EXPECT_TRUE(young.commits(10, kSecond));
}

TEST_F(Recovery, AFormerMemberWhoseOldFileIsDamagedCountsOnlyOnceItIsAdmittedAgain) {
  replace_dead(2, 3);
  ASSERT_TRUE(becomes_healthy() && commits(10));
  flip_a_bit(2, 2000);
  replace_dead(3, 2);
  ASSERT_TRUE(commits(10));
  lose_all_power();
  for (const NodeId node : {0, 2}) start(node);
  EXPECT_FALSE(commits(1, kSecond));
  retire(1, {0, 2});
  EXPECT_FALSE(commits(1, kSecond));
  start(1);
  EXPECT_TRUE(becomes_healthy() && commits(10));
}

TEST_F(Recovery, AnEmptiedMemberDoesNotPassForTheNewOneThatItOnceWas) {
  machine(3).kill();
  replace_dead(2, 3);
  ASSERT_TRUE(commits(10));
  lose_all_power();
  wipe(3);
  for (const NodeId node : {0, 3}) start(node);
  ASSERT_TRUE(run_until([&] { return log(3).members()[2] == 3; }, kSecond));
  retire(1, {0, 3});
  EXPECT_FALSE(commits(1, kSecond));
}

TEST_F(Recovery, AFailedDiskStopsVotingUntilItHasAFreshFile) {
  machine(0).files().syncs_fail = true;
  ASSERT_TRUE(commits(3000));
  EXPECT_TRUE(log(0).disk_failed());
  EXPECT_FALSE(voting(0));
  machine(0).files().syncs_fail = false;
  ASSERT_TRUE(becomes_healthy(3 * kSecond));
  finish_run();
  EXPECT_EQ(end_of(stored({0})), history.size());
}

TEST_F(Recovery, ANewMemberCatchesUpFromALargeSnapshot) {
  workload.snapshot_bytes = 4'000'000;
  ASSERT_TRUE(commits(5000));
  replace_dead(0, 3);
  ASSERT_TRUE(becomes_healthy(100 * kMillisecond));
  EXPECT_EQ(app(3).restores(), 1);
  machine(1).kill();
  EXPECT_TRUE(commits(10));
}

TEST_F(Recovery, AMemberCatchesUpThoughTheLogIsCompactedSoonerThanItsSnapshotTravels) {
  workload.entry_bytes = 10'000;
  workload.snapshot_bytes = 20'000'000;
  workload.compact_every = 300;
  network().wires.per_kilobyte = 40 * kMicrosecond;
  const NodeId member = (leader() + 1) % 3;
  machine(member).kill();
  ASSERT_TRUE(commits(1000));
  start(member);
  ASSERT_TRUE(becomes_healthy());
  ASSERT_TRUE(commits(1000));
  EXPECT_LE(app(member).restores(), 2) << "from its disk, and from the leader";
  EXPECT_GT(app(member).applied(), history.size() - 100);
}

TEST_F(Recovery, AMemberCatchesUpThoughItsConnectionBreaksSoonerThanItsSnapshotTravels) {
  workload.snapshot_bytes = 20'000'000;
  const NodeId first = leader();
  const NodeId member = (first + 1) % 3;
  machine(member).kill();
  ASSERT_TRUE(commits(5000));
  network().wires.per_kilobyte = 40 * kMicrosecond;
  start(member);
  for (int breaks = 0; breaks < 15 && !voting(member); ++breaks) {
    run_for(200 * kMillisecond);
    network().reset(first, member);
  }
  EXPECT_TRUE(voting(member));
}

TEST_F(Recovery, ALeaderKnowsWhileItOutrunsAMemberThatAnswers) {
  const NodeId first = leader();
  const NodeId member = (first + 1) % 3;
  workload.snapshot_bytes = 40'000'000;
  machine(member).kill();
  ASSERT_TRUE(commits(5000));
  EXPECT_FALSE(log(first).outruns_a_member());
  workload.entry_bytes = 20'000;
  network().wires.per_kilobyte = 40 * kMicrosecond;
  start(member);
  run_for(1200 * kMillisecond);
  EXPECT_TRUE(log(first).outruns_a_member());
  workload.entry_bytes = 0;
  ASSERT_TRUE(becomes_healthy());
  EXPECT_FALSE(log(first).outruns_a_member());
}

TEST_F(Recovery, ALeaderStopsWaitingForAMemberThatItOutrunsForGood) {
  const NodeId first = leader();
  const NodeId member = (first + 1) % 3;
  workload.snapshot_bytes = 40'000'000;
  machine(member).kill();
  ASSERT_TRUE(commits(5000));
  workload.entry_bytes = 20'000;
  network().wires.per_kilobyte = 40 * kMicrosecond;
  start(member);
  run_for(1200 * kMillisecond);
  ASSERT_TRUE(log(first).outruns_a_member());
  run_for(4500 * kMillisecond);
  ASSERT_EQ(leader(), first);
  ASSERT_FALSE(log(member).voting());
  EXPECT_FALSE(log(first).outruns_a_member());
}

TEST_F(Recovery, TheLeadGoesToTheMemberThatAsksForItButNotToOneThatIsGone) {
  for (const NodeId step : {2, 2, 1, 1}) {
    const NodeId next = (leader() + step) % 3;
    run_for(6 * kSecond);
    log(leader()).hand_over(next);
    run_for(100 * kMillisecond);
    EXPECT_EQ(leader(), next);
  }
  const NodeId last = leader();
  machine((last + 1) % 3).kill();
  run_for(6 * kSecond);
  log(last).hand_over((last + 1) % 3);
  EXPECT_NE(log(last).leadership(), 0);
}

TEST_F(Recovery, ANewMemberThatNeverStartsIsReplacedInTurn) {
  machine(3).kill();
  replace_dead(2, 3);
  ASSERT_TRUE(commits(10, 30 * kMillisecond));
  EXPECT_FALSE(replace_member(1, 4));  // that would leave one voter
  replace_dead(3, 4);
  ASSERT_TRUE(becomes_healthy());
  EXPECT_THAT(log(4).members(), ElementsAre(0, 1, 4));
}

TEST_F(Recovery, FoundersThatReturnAfterAllWereReplacedCommitNothingOfTheirOwn) {
  for (const NodeId node : {0, 1, 2}) {
    replace_dead(node, node + 3);
    ASSERT_TRUE(becomes_healthy() && commits(10));
  }
  wipe(1);
  wipe(2);
  for (const NodeId node : {0, 1, 2}) start(node);
  EXPECT_TRUE(commits(3000));
  for (const NodeId node : {0, 1, 2}) EXPECT_EQ(log(node).leadership(), 0);
  EXPECT_THAT(stored().members, ElementsAre(3, 4, 5));
}

TEST_F(Recovery, ARemovedMemberLearnsTheNewMembers) {
  replace_dead(0, 3);
  ASSERT_TRUE(becomes_healthy());
  wipe(0);
  start(0);
  run_for(kSecond);
  EXPECT_THAT(log(0).members(), ElementsAre(3, 1, 2));
  EXPECT_FALSE(voting(0));
}

TEST_F(Recovery, MembersFindEachOtherThoughNoneStoredThatAChangeWasCommitted) {
  replace_dead(2, 3);
  ASSERT_TRUE(run_until([&] { return log(0).members()[2] == 3; }, kSecond));
  lose_all_power();
  for (const NodeId node : {0, 1, 3}) start(node);
  EXPECT_TRUE(becomes_healthy() && commits(10));
}

TEST_F(Recovery, AnEntryIsSyncedByAllOnlyOnceTheThirdMemberHasIt) {
  isolate(2);
  const LogIndex before = log(0).state()->end();
  ASSERT_TRUE(commits(1500));
  EXPECT_LE(log(leader()).synced_by_all(), before);
  EXPECT_FALSE(log(leader()).all_vote());
  rejoin(2);
  ASSERT_TRUE(becomes_healthy() && commits(500));
  EXPECT_GE(log(leader()).synced_by_all(), before + 1500);
  EXPECT_TRUE(log(leader()).all_vote());
}

TEST_F(Recovery, CompactionBoundsTheFile) {
  workload.compact_every = 500;
  ASSERT_TRUE(commits(10'000, 20 * kSecond));
  for (const NodeId node : {0, 1, 2}) EXPECT_LT(machine(node).files().sizes().at(kFile), 200'000);
  EXPECT_THAT(machine(3).files().sizes(), IsEmpty());
}

TEST_F(Recovery, MalformedMessagesAreRefused) {
  EXPECT_THROW(log(0).receive(1, Bytes{1, 2, 3}), DecodeError);
  EXPECT_THROW(log(0).receive(1, consensus::encode_message({})), DecodeError);
  EXPECT_TRUE(commits(10));
}

// Member 0 was retired, and knows nothing of it.
class WrittenOff : public Recovery {
 protected:
  void write_off_on(std::initializer_list<NodeId> nodes) {
    finish_run();
    workload.entry_every = kMillisecond;
    for (const NodeId node : nodes) {
      consensus::LogState state = on_disk(node);
      state.written_off = {"n0"};
      consensus::LogFile(kFolder, kSalt).replace(machine(node).files(), {state, state.suffix(-1)});
    }
  }

  consensus::LogState on_disk(NodeId node) {
    return consensus::LogFile(kFolder, kSalt).load(machine(node).files()).state.value();
  }
};

TEST_F(WrittenOff, NoAdmissionLetsItVoteEvenBesideAMemberThatHadForgotten) {
  write_off_on({1});
  for (const NodeId node : {0, 1, 2}) start(node);
  ASSERT_TRUE(commits(100));
  machine(1).lose_power();
  EXPECT_FALSE(commits(10));
  EXPECT_EQ(leader(), kNoNode);
}

TEST_F(WrittenOff, TheTwoOthersElectALeaderWithoutIt) {
  write_off_on({1, 2});
  for (const NodeId node : {1, 2}) start(node);
  EXPECT_TRUE(commits(10));
}

TEST_F(WrittenOff, RetiringAnotherDoesNotLetItVote) {
  write_off_on({1, 2});
  for (const NodeId node : {0, 1}) start(node);
  for (int repeats = 0; repeats < 3; ++repeats) {
    retire(2, {0, 1});
    EXPECT_FALSE(commits(1));
  }
  EXPECT_EQ(leader(), kNoNode);
}

TEST_F(WrittenOff, ItVotesAgainOnceBothOthersHaveEndedTheEpoch) {
  write_off_on({1, 2});
  for (const NodeId node : {0, 1, 2}) start(node);
  ASSERT_TRUE(commits(100));
  ASSERT_TRUE(log(leader()).reinstate_member());
  ASSERT_TRUE(becomes_healthy());
  EXPECT_FALSE(log(leader()).reinstate_member());
  machine(1).lose_power();
  EXPECT_TRUE(commits(10));
}

TEST_F(WrittenOff, TheRepairsCopyOfALongerLogLeavesTheMark) {
  machine(2).lose_power();
  ASSERT_TRUE(commits(10));
  write_off_on({2});
  keep_log(machine(2).files(), kFolder, kSalt, kept_log_file(machine(1).files(), kFolder, kSalt, 0).value());
  EXPECT_THAT(on_disk(2).written_off, ElementsAre("n0"));
}

using Stored = Recovery;

TEST_F(Stored, OneDiskHoldsAFinishedRun) {
  workload.compact_every = 64;
  ASSERT_TRUE(commits(1000));
  finish_run();
  for (const NodeId node : {0, 1, 2}) {
    const StoredLog alone = stored({node, 5});
    history.check_stored(alone);
    EXPECT_GT(alone.first, 0);
    EXPECT_EQ(end_of(alone), history.size());
    EXPECT_THAT(alone.problems, IsEmpty());
  }
}

TEST_F(Stored, DamageIsReportedUnlessACrashExplainsIt) {
  finish_run();
  flip_a_bit(0, 1);
  flip_a_bit(1, 2000);
  const StoredLog merged = stored();
  EXPECT_EQ(end_of(merged), history.size());
  EXPECT_THAT(merged.problems, ElementsAre(HasSubstr("disk 1 is damaged")));
}

TEST_F(Stored, ADiskWithAnotherHistoryIsReported) {
  Cluster other(2, 3);
  other.found();
  other.commits(10);
  machine(5).files().replace(kFile, other[0].files().read(kFile));
  EXPECT_THAT(stored({0, 5}).problems, ElementsAre(HasSubstr("disagree on entry 0")));
}

}  // namespace
}  // namespace myelin::consensus_test
