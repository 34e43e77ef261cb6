#include "control/founding/quorum.h"

#include <gmock/gmock.h>

#include <map>

namespace myelin {
namespace {

using Log = ReplicaState::Log;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

// Of a run whose members are a, b and c, with ten ticks saved for each entry.
ReplicaState log_of(std::int64_t entries, Log kind = Log::kIntact, bool over = false) {
  return {.log = kind,
          .entries = entries,
          .saved = 10 * entries,
          .over = over,
          .position = {0, 1, 0, 0, entries},
          .commit = entries,
          .members = {"a", "b", "c"},
          .saved_at_end = 10 * entries,
          .readable = entries,
          .over_at_end = over};
}

ReplicaState ended(std::int64_t entries, Log kind = Log::kIntact) { return log_of(entries, kind, true); }

// As a founding leaves it.
ReplicaState seeded(std::int64_t entries, std::vector<std::string> members) {
  ReplicaState log = log_of(entries);
  log.generation = log.founded = 1;
  log.epoch = 1;
  log.position = {1, 0, 0, 0, entries};
  log.predecessors = std::exchange(log.members, std::move(members));
  return log;
}

const ReplicaState kSilent;
const ReplicaState kEmpty{Log::kNone};

class QuorumTest : public ::testing::Test {
 protected:
  // Those that are left out are retired.
  Quorum weighed(std::map<std::string, ReplicaState> listed) {
    nodes_ = std::move(listed);
    std::vector<Replica> replicas;
    replicas.reserve(nodes_.size());
    for (const auto& [name, replica] : nodes_) replicas.push_back({name, &replica});
    return find_quorum(replicas, folder);
  }
  bool holds(std::map<std::string, ReplicaState> listed) { return weighed(std::move(listed)).doubt.empty(); }

  RunHints folder;

 private:
  std::map<std::string, ReplicaState> nodes_;
};

TEST_F(QuorumTest, AHaltedRunTakesAllThreeMembers) {
  const Quorum two = weighed({{"a", log_of(50)}, {"b", kSilent}, {"c", log_of(50)}, {"d", kSilent}});
  EXPECT_THAT(two.doubt, HasSubstr("all three members"));
  EXPECT_THAT(two.needed, ElementsAre("b"));
  for (const ReplicaState& lost : {kEmpty, log_of(7), log_of(7, Log::kPartial)}) {
    const Quorum three = weighed({{"a", lost}, {"b", log_of(9)}, {"c", log_of(50)}, {"d", kSilent}});
    EXPECT_EQ(three.doubt, "");
    EXPECT_EQ(three.newest.node, "c");
  }
}

TEST_F(QuorumTest, TwoVotersOfALiveRunSuffice) {
  ReplicaState voter = log_of(50);
  voter.voting = true;
  EXPECT_TRUE(holds({{"a", voter}, {"b", kSilent}, {"c", voter}}));
  EXPECT_FALSE(holds({{"a", voter}, {"b", kSilent}, {"c", log_of(50)}}));
}

TEST_F(QuorumTest, AnEndedRunIsReadWithoutOneMemberUnlessEitherOtherShowsAReopening) {
  const Quorum found = weighed({{"a", log_of(7)}, {"b", kSilent}, {"c", ended(50)}, {"d", kSilent}});
  EXPECT_EQ(found.doubt, "");
  EXPECT_THAT(found.absent, ElementsAre("b"));
  ReplicaState reopened = ended(50);
  reopened.position = {0, 1, 0, 0, 51};
  reopened.over_at_end = false;
  EXPECT_FALSE(holds({{"a", ended(50)}, {"b", kSilent}, {"c", reopened}}));
}

TEST_F(QuorumTest, OnlyAnIntactLogCountsBesideASilentMember) {
  for (const ReplicaState& flawed : {kEmpty, ended(50, Log::kPartial)}) {
    const Quorum found = weighed({{"a", ended(50)}, {"b", flawed}, {"c", kSilent}, {"d", ended(50)}});
    EXPECT_THAT(found.doubt, HasSubstr("no answer from c; b "));
  }
}

TEST_F(QuorumTest, AMemberThatIsGivenUpIsTheOneLostDiskUnlessItNeverVoted) {
  ReplicaState log = log_of(50);
  EXPECT_TRUE(holds({{"b", log_of(7)}, {"c", log}}));
  EXPECT_FALSE(holds({{"b", kEmpty}, {"c", log}}));
  log.written_off = {"a"};
  EXPECT_TRUE(holds({{"b", kEmpty}, {"c", log}}));
  EXPECT_FALSE(holds({{"a", log_of(50)}, {"b", kSilent}, {"c", log}}));
}

TEST_F(QuorumTest, TheRepairsCopyOfAnEndStandsInForAMemberThatIsGivenUp) {
  const ReplicaState log = ended(50);
  EXPECT_TRUE(holds({{"b", kSilent}, {"c", log}, {"d", log}}));
  EXPECT_FALSE(holds({{"b", kSilent}, {"c", log}, {"d", ended(50, Log::kPartial)}}));
  EXPECT_FALSE(holds({{"b", kSilent}, {"c", log}, {"d", log}, {"e", kSilent}}));
  EXPECT_FALSE(holds({{"b", kSilent}, {"c", log}, {"d", log_of(0)}}));
  EXPECT_FALSE(holds({{"b", kSilent}, {"c", log_of(50)}, {"d", log_of(50)}}));
}

TEST_F(QuorumTest, ReadersGetEveryEntryThatMayHaveBeenCommitted) {
  ReplicaState ahead = log_of(50);
  ahead.position = {0, 1, 0, 0, 53};
  ahead.readable = 53;
  ReplicaState second = ahead;
  second.position = {0, 1, 0, 0, 52};
  EXPECT_EQ(weighed({{"a", ahead}, {"b", second}, {"c", log_of(7)}}).readable, 52);
  EXPECT_EQ(weighed({{"a", ahead}, {"b", second}}).readable, 53);
  EXPECT_EQ(weighed({{"a", ahead}, {"b", log_of(9)}, {"c", log_of(7)}}).readable, 53);
  second.spoiled = true;
  EXPECT_EQ(weighed({{"a", ahead}, {"b", second}, {"c", log_of(7)}}).readable, 53);
}

TEST_F(QuorumTest, ReadersGetNoEntryThatOnlyANewLeaderHas) {
  ReplicaState leader = log_of(50);
  leader.position = {0, 2, 0, 0, 54};
  leader.readable = 54;
  ReplicaState former = log_of(50);
  former.position = {0, 1, 0, 0, 52};
  const Quorum found = weighed({{"a", leader}, {"b", former}, {"c", log_of(50)}});
  EXPECT_EQ(found.readable, 52);
  EXPECT_TRUE(found.lone_entries);
}

TEST_F(QuorumTest, ReadersGetNoNoteThatAnAbsentMemberCouldReplace) {
  ReplicaState noted = ended(50);
  noted.position = {0, 2, 0, 0, 52};
  noted.readable = 52;
  const Quorum alone = weighed({{"a", noted}, {"b", ended(50)}, {"c", kSilent}});
  EXPECT_EQ(alone.doubt, "");
  EXPECT_EQ(alone.readable, 50);
  EXPECT_EQ(weighed({{"a", noted}, {"b", noted}, {"c", kSilent}}).readable, 52);
  noted.commit = noted.entries = 51;
  EXPECT_EQ(weighed({{"a", noted}, {"b", ended(50)}, {"c", kSilent}}).readable, 51);
}

TEST_F(QuorumTest, WhatASecondSeedHasCommittedStaysReadable) {
  const ReplicaState second = seeded(51, {"a", "b", "c"});
  ReplicaState first = second;
  first.commit = first.entries = first.readable = 50;
  ReplicaState marked = log_of(50);
  marked.founded = 1;
  // The next founding takes its commit mark from the newest log.
  EXPECT_EQ(weighed({{"a", first}, {"b", second}, {"c", marked}}).newest.node, "b");
  EXPECT_EQ(weighed({{"a", first}, {"b", kEmpty}, {"c", marked}}).readable, 51);
  // The repair has copied the first seed to the empty disk.
  EXPECT_EQ(weighed({{"a", first}, {"b", first}, {"c", marked}}).readable, 51);
  EXPECT_EQ(weighed({{"a", first}, {"b", marked}, {"c", marked}}).readable, 50);
  EXPECT_EQ(weighed({{"a", first}, {"b", kEmpty}, {"c", log_of(50)}}).readable, 50);
}

TEST_F(QuorumTest, ReadersOfAFirstSeedAgreeWhetherOrNotTheyListALostMember) {
  ReplicaState first = seeded(51, {"a", "b", "c"});
  first.commit = first.entries = first.readable = 50;
  ReplicaState marked = log_of(50);
  marked.founded = 1;
  EXPECT_EQ(weighed({{"a", first}, {"b", kEmpty}, {"c", marked}}).readable, 51);
  EXPECT_EQ(weighed({{"a", first}, {"c", marked}}).readable, 51);
  first.written_off = {"b"};
  EXPECT_EQ(weighed({{"a", first}, {"b", kEmpty}, {"c", marked}}).readable, 50);
  EXPECT_EQ(weighed({{"a", first}, {"c", marked}}).readable, 50);
}

TEST_F(QuorumTest, OnlyAnEndOutlivesTwoMembersAndOnlyOnceEveryoneHasAnswered) {
  EXPECT_TRUE(holds({{"a", kEmpty}, {"b", kEmpty}, {"c", ended(50)}, {"d", ended(50)}}));
  EXPECT_FALSE(holds({{"a", kEmpty}, {"b", kEmpty}, {"c", log_of(50)}, {"d", log_of(50)}}));
  EXPECT_FALSE(holds({{"a", kEmpty}, {"b", kEmpty}, {"c", ended(50)}, {"d", kSilent}}));
}

TEST_F(QuorumTest, ALoneEndNeedsTheRunsFolderToAgree) {
  folder.ordered_end = 500;
  EXPECT_TRUE(holds({{"a", kEmpty}, {"b", kEmpty}, {"c", ended(50)}}));
  folder.ordered_end = 501;
  EXPECT_FALSE(holds({{"a", kEmpty}, {"b", kEmpty}, {"c", ended(50)}}));
}

TEST_F(QuorumTest, AnOutcomeOrTheFolderRaisesDoubt) {
  const ReplicaState outcome{.log = Log::kNone, .entries = 60};
  EXPECT_FALSE(holds({{"a", log_of(50)}, {"b", log_of(50)}, {"c", log_of(50)}, {"d", outcome}}));
  for (const RunHints& known : {RunHints{.generation = 1}, RunHints{.saved = 501}}) {
    folder = known;
    EXPECT_FALSE(holds({{"a", ended(50)}, {"b", ended(50)}, {"c", kSilent}}));
  }
}

TEST_F(QuorumTest, ALogThatLacksTheChangeToItsEpochIsNotTheRuns) {
  ReplicaState told = log_of(40);
  told.epoch = 1;
  told.epoch_start = {0, 1, 0, 0, 51};
  EXPECT_FALSE(holds({{"a", told}, {"b", log_of(0)}, {"c", log_of(0)}}));
}

TEST_F(QuorumTest, AFoundingCountsOnceTwoHaveIt) {
  const ReplicaState seed = seeded(50, {"a", "d", "e"});
  EXPECT_FALSE(holds({{"a", seed}, {"b", kSilent}, {"c", kSilent}, {"d", log_of(0)}, {"e", log_of(0)}}));
  EXPECT_TRUE(holds({{"a", seed}, {"b", kSilent}, {"c", kSilent}, {"d", seed}, {"e", kEmpty}}));
  EXPECT_EQ(weighed({{"a", seed}, {"b", log_of(50)}}).newest.node, "a");
  EXPECT_EQ(weighed({{"a", seed}, {"b", log_of(60)}}).newest.node, "b");
  EXPECT_EQ(weighed({{"a", seed}, {"b", log_of(60)}, {"d", seed}}).newest.node, "a");
}

TEST_F(QuorumTest, ALoneSeedLosesToAnyLaterBallotOfTheOlderLog) {
  ReplicaState seed = seeded(50, {"a", "b", "c"});
  seed.epoch_start = {0, 1, 0, 0, 50};
  ReplicaState later = log_of(49);
  EXPECT_EQ(weighed({{"a", seed}, {"b", later}}).newest.node, "a");
  later.position = {0, 2, 0, 0, 49};
  EXPECT_EQ(weighed({{"a", seed}, {"b", later}}).newest.node, "b");
}

TEST_F(QuorumTest, ALoneSeedLosesToAFoundingThatDidNotKnowOfItWhateverTheirNumbers) {
  ReplicaState lone = seeded(51, {"a", "b", "c"});
  lone.generation = lone.founded = lone.epoch = std::get<0>(lone.position) = 2;
  lone.commit = lone.entries = 50;
  lone.epoch_start = {0, 2, 0, 0, 51};
  ReplicaState stopped = seeded(80, {"a", "b", "c"});
  for (const auto& [round, winner] : {std::pair(1, "c"), {2, "a"}, {3, "a"}}) {
    stopped.epoch_start = {0, round, 0, 0, 80};
    EXPECT_EQ(weighed({{"a", stopped}, {"b", stopped}, {"c", lone}}).newest.node, winner) << round;
  }
}

TEST_F(QuorumTest, AFirstSeedTakesAllTheOldMembersAndTheNew) {
  ReplicaState lone = seeded(50, {"a", "b", "d"});
  lone.commit = lone.entries = 49;
  EXPECT_FALSE(holds({{"a", lone}, {"b", log_of(50)}, {"c", log_of(50)}, {"d", kSilent}}));
  EXPECT_FALSE(holds({{"a", lone}, {"b", log_of(50)}, {"c", kSilent}, {"d", kEmpty}}));
  EXPECT_TRUE(holds({{"a", lone}, {"b", kEmpty}, {"c", log_of(50)}, {"d", kEmpty}}));
}

TEST_F(QuorumTest, AGenerationOfWhichOnlyTheNumberIsShownMayBeOnASilentNode) {
  ReplicaState marked = log_of(50);
  marked.founded = 1;
  EXPECT_FALSE(holds({{"a", marked}, {"b", log_of(50)}, {"c", log_of(50)}, {"d", kSilent}}));
  EXPECT_TRUE(holds({{"a", marked}, {"b", log_of(50)}, {"c", log_of(50)}}));
}

TEST_F(QuorumTest, AFirstSeedDoesNotMakeALoneEntryReadable) {
  ReplicaState first = seeded(54, {"a", "b", "c"});
  first.commit = first.entries = 50;
  first.readable = 53;
  first.epoch_start = log_of(54).position;
  const Quorum lone = weighed({{"a", first}, {"b", log_of(51)}, {"c", log_of(50)}});
  EXPECT_EQ(lone.readable, 51);
  EXPECT_TRUE(lone.withheld());
  EXPECT_EQ(weighed({{"a", first}, {"b", log_of(53)}, {"c", log_of(50)}}).readable, 53);
  EXPECT_EQ(weighed({{"a", first}, {"b", kEmpty}, {"c", log_of(50)}}).readable, 53);
}

// Complete, and founded at entry 50.
ReplicaState founded_as(std::uint32_t generation, std::int64_t entries, std::vector<std::string> members) {
  ReplicaState log = ended(entries);
  log.generation = log.founded = generation;
  log.members = std::move(members);
  log.foundings = {{generation, 50, 510}};
  return log;
}

TEST_F(QuorumTest, NoDrawnNumberChoosesBetweenTwoHistories) {
  for (const std::uint32_t drawn : {1U, 3U}) {
    const ReplicaState longer = founded_as(2, 500, {"d", "e", "f"});
    for (const std::int64_t entries : {51, 60}) {
      const ReplicaState other = founded_as(drawn, entries, {"a", "b", "c"});
      const Quorum found = weighed({{"a", other}, {"b", other}, {"d", longer}, {"e", longer}});
      EXPECT_EQ(found.rivals, entries == 60);
      EXPECT_TRUE(found.rivals ? !found.doubt.empty() : found.saved == longer.saved);
    }
  }
}

TEST_F(QuorumTest, ALongerLogIsNoContinuationIfItsClockBeganBeforeTheOthersEnd) {
  ReplicaState shorter = ended(50);
  ReplicaState longer = ended(90);
  shorter.clock = 1;
  longer.clock = 2;
  for (const Tick hold : {shorter.saved - 1, shorter.saved}) {
    longer.hold = hold;
    EXPECT_EQ(weighed({{"a", longer}, {"b", shorter}, {"c", shorter}}).rivals, hold < shorter.saved);
  }
}

TEST_F(QuorumTest, OneLogWhoseClockBeganPastTheEndOfBothOthersOverrulesNeither) {
  ReplicaState shorter = ended(50);
  ReplicaState longer = ended(90);
  shorter.clock = 1;
  longer.clock = 2;
  longer.hold = shorter.saved + 1;
  EXPECT_TRUE(weighed({{"a", longer}, {"b", shorter}, {"c", shorter}}).rivals);
  EXPECT_FALSE(weighed({{"a", longer}, {"b", longer}, {"c", shorter}}).rivals);
}

TEST_F(QuorumTest, ALogIsNoContinuationUnlessItHasBegunTheSameClocks) {
  ReplicaState shorter = ended(50);
  ReplicaState longer = ended(90);
  const auto are_rivals = [&](std::vector<ClockHistory::Start> of_shorter,
                              std::vector<ClockHistory::Start> of_longer) {
    shorter.clocks = {std::move(of_shorter), 50};
    longer.clocks = {std::move(of_longer), 90};
    return weighed({{"a", longer}, {"b", shorter}, {"c", shorter}}).rivals;
  };
  EXPECT_FALSE(are_rivals({{0, 1}, {20, 2}}, {{0, 1}, {20, 2}, {50, 4}}));
  // A copy was resumed as far as the original, and then again.
  EXPECT_TRUE(are_rivals({{0, 1}, {20, 2}}, {{0, 1}, {20, 3}, {50, 4}}));
  // The original went on under its first clock.
  EXPECT_TRUE(are_rivals({{0, 1}}, {{0, 1}, {20, 3}, {60, 4}}));
  // The first clocks are forgotten, or are an earlier release's.
  EXPECT_FALSE(are_rivals({{0, 1}, {20, 2}}, {{20, 2}, {50, 4}}));
  EXPECT_FALSE(are_rivals({}, {{0, 1}, {50, 4}}));
  // Of an earlier release's run, only the clock at its last snapshot is known.
  EXPECT_FALSE(are_rivals({{31, 1}}, {{0, 1}, {50, 4}}));
  EXPECT_TRUE(are_rivals({{31, 1}}, {{15, 1}, {20, 3}}));
  EXPECT_TRUE(are_rivals({{31, 1}}, {{40, 3}}));
}

TEST_F(QuorumTest, AGenerationThatWasUndoneIsARivalOfTheTicksThatCameBack) {
  const ReplicaState backup = founded_as(2, 51, {"a", "b", "c"});
  ReplicaState reclaimed = ended(500);
  reclaimed.undone = {2};
  EXPECT_TRUE(weighed({{"a", reclaimed}, {"b", backup}, {"c", backup}}).rivals);
  reclaimed = founded_as(2, 60, {"a", "b", "c"});  // it had nothing to lose, and has followed again
  reclaimed.undone = {2};
  EXPECT_FALSE(weighed({{"a", reclaimed}, {"b", backup}, {"c", backup}}).rivals);
}

TEST_F(QuorumTest, AHistoryThatTheOperatorHasOverruledIsNoRival) {
  const ReplicaState given_up = founded_as(2, 500, {"d", "e", "f"});
  for (const std::int64_t entries : {51, 60}) {
    ReplicaState chosen = founded_as(3, entries, {"a", "b", "c"});
    chosen.foundings.back().overruled = {2};
    const Quorum found = weighed({{"a", chosen}, {"b", chosen}, {"d", given_up}, {"e", given_up}});
    EXPECT_FALSE(found.rivals);
    EXPECT_EQ(found.generation, 3U);
  }
}

}  // namespace
}  // namespace myelin
