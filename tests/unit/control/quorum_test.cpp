#include "control/quorum.h"

#include <gmock/gmock.h>

#include <map>

namespace myelin {
namespace {

using Log = Witness::Log;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

// Of a run whose members are a, b and c, with ten ticks saved for each entry.
Witness log_of(std::int64_t entries, Log kind = Log::kOwn, bool over = false) {
  return {.log = kind,
          .entries = entries,
          .saved = 10 * entries,
          .over = over,
          .position = {0, 1, 0, 0, entries},
          .commit = entries,
          .members = {"a", "b", "c"},
          .saved_at_end = 10 * entries};
}

Witness ended(std::int64_t entries, Log kind = Log::kOwn) { return log_of(entries, kind, true); }

// As a founding leaves it.
Witness seeded(std::int64_t entries, std::vector<std::string> members) {
  Witness log = log_of(entries);
  log.generation = log.founded = 1;
  log.epoch = 1;
  log.position = {1, 0, 0, 0, entries};
  log.predecessors = std::exchange(log.members, std::move(members));
  return log;
}

const Witness kSilent;
const Witness kEmpty{Log::kNone};

class Quorum : public ::testing::Test {
 protected:
  // Those that are left out are retired.
  Finding weighed(std::map<std::string, Witness> listed) {
    nodes_ = std::move(listed);
    std::vector<Testimony> testimony;
    testimony.reserve(nodes_.size());
    for (const auto& [name, witness] : nodes_) testimony.push_back({name, &witness});
    return weigh(testimony, folder);
  }
  bool holds(std::map<std::string, Witness> listed) { return weighed(std::move(listed)).doubt.empty(); }

  Recollection folder;

 private:
  std::map<std::string, Witness> nodes_;
};

TEST_F(Quorum, TwoMembersSufficeEvenIfOneIsStale) {
  const Finding found = weighed({{"a", log_of(7)}, {"b", kSilent}, {"c", log_of(50)}, {"d", kSilent}});
  EXPECT_EQ(found.doubt, "");
  EXPECT_EQ(found.newest.node, "c");
  EXPECT_THAT(found.voters, ElementsAre("a", "c"));
}

TEST_F(Quorum, OnlyAnOwnLogCountsBesideASilentMemberAndAnyAmongAllThree) {
  for (const Witness& flawed :
       {kEmpty, ended(50, Log::kPartial), ended(50, Log::kTorn), ended(50, Log::kRestored)}) {
    const Finding found = weighed({{"a", ended(50)}, {"b", flawed}, {"c", kSilent}, {"d", ended(50)}});
    EXPECT_THAT(found.doubt, HasSubstr("no word of it from c; b "));
    EXPECT_THAT(found.voters, IsEmpty());
    EXPECT_TRUE(holds({{"a", log_of(50)}, {"b", flawed}, {"c", log_of(50, Log::kTorn)}, {"d", kSilent}}));
  }
}

TEST_F(Quorum, TwoCopiedLogsDoNotSpeakForTheThird) {
  const Witness copy = log_of(50, Log::kRestored);
  EXPECT_FALSE(holds({{"a", copy}, {"b", copy}, {"c", kSilent}}));
  EXPECT_THAT(weighed({{"a", copy}, {"b", copy}, {"c", kEmpty}}).voters, ElementsAre("a", "b"));
  const Finding found = weighed({{"a", copy}, {"b", copy}, {"c", log_of(60)}});
  EXPECT_EQ(found.doubt, "");
  EXPECT_THAT(found.voters, IsEmpty());
}

TEST_F(Quorum, AMemberThatWasWrittenOffKnowsOfNoFoundingThoughItIsListedAgain) {
  Witness log = ended(50);
  log.written_off = {"a"};
  EXPECT_FALSE(holds({{"a", ended(50)}, {"b", kSilent}, {"c", log}, {"d", kSilent}}));
  EXPECT_TRUE(holds({{"a", ended(50)}, {"b", kSilent}, {"c", log}, {"d", log}}));
}

TEST_F(Quorum, ARetiredMemberMayHaveGoneOnWithASilentOneUnlessItWasWrittenOff) {
  Witness log = ended(50);
  EXPECT_FALSE(holds({{"b", kSilent}, {"c", log}, {"d", log}}));
  log.written_off = {"a"};
  EXPECT_TRUE(holds({{"b", kSilent}, {"c", log}, {"d", log}}));
  EXPECT_FALSE(holds({{"b", kSilent}, {"c", log}, {"d", ended(50)}})) << "b may not know of it";
  EXPECT_FALSE(holds({{"a", kEmpty}, {"b", kSilent}, {"c", log}, {"d", log}}));
  EXPECT_FALSE(holds({{"b", kSilent}, {"c", log}, {"d", log}, {"e", kSilent}}));
  EXPECT_FALSE(holds({{"b", kSilent}, {"c", log}, {"d", kEmpty}}));
}

TEST_F(Quorum, AnOutsiderMayHaveMissedThatAMemberVotesAgain) {
  Witness log = ended(50);
  log.written_off = {"a"};
  EXPECT_FALSE(holds({{"b", kSilent}, {"c", ended(50)}, {"d", log}}));
  Witness reinstating = log;
  reinstating.successors = log.members;
  EXPECT_FALSE(holds({{"b", kSilent}, {"c", reinstating}, {"d", log}}));
}

TEST_F(Quorum, OnlyAnEndOutlivesTwoMembersAndOnlyOnceEveryoneHasAnswered) {
  EXPECT_TRUE(holds({{"a", kEmpty}, {"b", kEmpty}, {"c", ended(50)}, {"d", ended(50)}}));
  EXPECT_FALSE(holds({{"a", kEmpty}, {"b", kEmpty}, {"c", log_of(50)}, {"d", log_of(50)}}));
  EXPECT_FALSE(holds({{"a", kEmpty}, {"b", kEmpty}, {"c", ended(50)}, {"d", kSilent}}));
}

TEST_F(Quorum, ALoneEndNeedsTheRunsFolderToAgree) {
  folder.ordered_end = 500;
  EXPECT_TRUE(holds({{"a", kEmpty}, {"b", kEmpty}, {"c", ended(50)}}));
  folder.ordered_end = 501;
  EXPECT_FALSE(holds({{"a", kEmpty}, {"b", kEmpty}, {"c", ended(50)}}));
}

TEST_F(Quorum, AnOutcomeOrTheFolderRaisesDoubt) {
  const Witness outcome{.log = Log::kNone, .entries = 60};
  EXPECT_FALSE(holds({{"a", log_of(50)}, {"b", log_of(50)}, {"c", log_of(50)}, {"d", outcome}}));
  for (const Recollection& known : {Recollection{.generation = 1}, Recollection{.saved = 501}}) {
    folder = known;
    EXPECT_FALSE(holds({{"a", ended(50)}, {"b", ended(50)}, {"c", kSilent}}));
  }
}

TEST_F(Quorum, AChangeOfMembersThatIsUnderWayNeedsTheNewOnesToo) {
  Witness changing = log_of(51);
  changing.successors = {"a", "b", "d"};
  EXPECT_FALSE(holds({{"a", changing}, {"b", kSilent}, {"c", log_of(50)}, {"d", kSilent}}));
  EXPECT_TRUE(holds({{"a", changing}, {"b", kSilent}, {"c", log_of(50)}, {"d", log_of(0)}}));
}

TEST_F(Quorum, ALogThatLacksTheChangeToItsEpochIsNotTheRuns) {
  Witness told = log_of(40);
  told.epoch = 1;
  told.epoch_start = {0, 1, 0, 0, 51};
  EXPECT_FALSE(holds({{"a", told}, {"b", kSilent}, {"c", log_of(0)}}));
}

TEST_F(Quorum, AFoundingCountsOnceTwoHaveIt) {
  const Witness seed = seeded(50, {"a", "d", "e"});
  EXPECT_FALSE(holds({{"a", seed}, {"b", kSilent}, {"c", kSilent}, {"d", log_of(0)}, {"e", log_of(0)}}));
  EXPECT_TRUE(holds({{"a", seed}, {"b", kSilent}, {"c", kSilent}, {"d", seed}, {"e", kSilent}}));
  EXPECT_EQ(weighed({{"a", seed}, {"b", log_of(50)}}).newest.node, "a");
  EXPECT_EQ(weighed({{"a", seed}, {"b", log_of(60)}}).newest.node, "b");
  EXPECT_EQ(weighed({{"a", seed}, {"b", log_of(60)}, {"d", seed}}).newest.node, "a");
}

TEST_F(Quorum, ALoneSeedLosesToAnyLaterBallotOfTheOlderLog) {
  Witness seed = seeded(50, {"a", "b", "c"});
  seed.epoch_start = {0, 1, 0, 0, 50};
  Witness later = log_of(49);
  EXPECT_EQ(weighed({{"a", seed}, {"b", later}}).newest.node, "a");
  later.position = {0, 2, 0, 0, 49};
  EXPECT_EQ(weighed({{"a", seed}, {"b", later}}).newest.node, "b");
}

TEST_F(Quorum, ALoneSeedLosesToAFoundingThatDidNotKnowOfItWhateverTheirNumbers) {
  Witness lone = seeded(51, {"a", "b", "c"});
  lone.generation = lone.founded = lone.epoch = std::get<0>(lone.position) = 2;
  lone.commit = lone.entries = 50;
  lone.epoch_start = {0, 2, 0, 0, 51};
  Witness stopped = seeded(80, {"a", "b", "c"});
  for (const auto& [round, winner] : {std::pair(1, "c"), {2, "a"}, {3, "a"}}) {
    stopped.epoch_start = {0, round, 0, 0, 80};
    EXPECT_EQ(weighed({{"a", stopped}, {"b", stopped}, {"c", lone}}).newest.node, winner) << round;
  }
}

TEST_F(Quorum, ALoneSeedMayHaveBeenPassedByOnAnySilentNode) {
  Witness lone = seeded(50, {"a", "b", "c"});
  lone.commit = lone.entries = 49;
  EXPECT_FALSE(holds({{"a", lone}, {"b", log_of(50)}, {"c", log_of(50)}, {"d", kSilent}}));
  EXPECT_TRUE(holds({{"a", lone}, {"b", log_of(50)}, {"c", log_of(50)}, {"d", kEmpty}}));
}

TEST_F(Quorum, AFirstSeedStandsBesideOneSilentNodeIfTheLogThatItStemsFromShowsNoRival) {
  Witness lone = seeded(50, {"a", "b", "c"});
  lone.commit = lone.entries = 49;
  lone.generation = lone.founded = 2;
  Witness old = log_of(50);
  lone.epoch_start = old.position;
  EXPECT_TRUE(holds({{"a", lone}, {"b", old}, {"c", kSilent}}));
  EXPECT_FALSE(holds({{"a", lone}, {"b", old}, {"c", kSilent}, {"d", kSilent}}));
  EXPECT_FALSE(holds({{"a", lone}, {"b", old}, {"c", kSilent}, {"d", kEmpty}}));
  old.founded = 1;
  EXPECT_FALSE(holds({{"a", lone}, {"b", old}, {"c", kSilent}}));
  old.founded = 2;
  EXPECT_TRUE(holds({{"a", lone}, {"b", old}, {"c", kSilent}}));
  lone.predecessors = {"a", "b", "d"};
  EXPECT_FALSE(holds({{"a", lone}, {"b", old}, {"c", kSilent}}));
}

TEST_F(Quorum, ALaterSeedShowsThatTheOldMembersHadTheNumber) {
  EXPECT_TRUE(holds({{"a", seeded(50, {"a", "b", "c"})}, {"b", log_of(50)}, {"c", kSilent}}));
}

TEST_F(Quorum, NothingHasPassedByTheFirstSeedOfTheCommandThatAsks) {
  Witness lone = seeded(50, {"a", "b", "c"});
  lone.commit = lone.entries = 49;
  const Witness old = log_of(50);
  const std::vector<Testimony> nodes{{"a", &lone}, {"b", &old}, {"c", &kSilent}};
  EXPECT_NE(weigh(nodes, {.begun = lone.generation + 1}).doubt, "");
  EXPECT_EQ(weigh(nodes, {.begun = lone.generation}).doubt, "");
}

TEST_F(Quorum, AGenerationOfWhichOnlyTheNumberIsShownMayBeOnASilentNode) {
  Witness marked = log_of(50);
  marked.founded = 1;
  EXPECT_FALSE(holds({{"a", marked}, {"b", log_of(50)}, {"c", kSilent}}));
  EXPECT_TRUE(holds({{"a", marked}, {"b", log_of(50)}, {"c", log_of(50)}}));
}

}  // namespace
}  // namespace myelin
