#include "client/witnesses.h"

#include "harness.h"

namespace myelin::testing {
namespace {

using ::testing::HasSubstr;

constexpr std::int64_t kSilent = kCannotTell;

// Nodes 0 to 2 are the members. The newest word has 50 entries and 1,000 ticks.
std::string doubt(std::vector<std::int64_t> known, Phase phase, Tick ordered_end = kMaxTick,
                  bool from_disks = false) {
  const Progress progress{.entries = 50, .phase = phase, .saved = 1000};
  return doubt_about({std::move(known), progress, {0, 1, 2}, ordered_end, from_disks}, small_setup());
}

TEST(Witnesses, TwoMembersSufficeEvenIfOneIsStale) {
  EXPECT_EQ(doubt({50, kSilent, 7, kSilent}, Phase::kRunning), "");
}

TEST(Witnesses, AWorkerOrAnEmptyDiskDoesNotStandInForAMember) {
  EXPECT_THAT(doubt({50, kSilent, kSilent, 50}, Phase::kRunning), HasSubstr("n1, n2"));
  EXPECT_THAT(doubt({50, kLacksRun, kSilent, 50}, Phase::kFinished), HasSubstr("n2"));
  EXPECT_NE(doubt({50, kLacksRun, kLacksRun, 50}, Phase::kRunning), "");
}

TEST(Witnesses, ALogThatEndsBeforeAStoredOutcomeIsNotTheWholeRun) {
  EXPECT_THAT(doubt({50, 50, 50, 60}, Phase::kRunning), HasSubstr("n3 once knew more"));
}

TEST(Witnesses, AnEndOutlivesTheMembersOnceEveryoneHasAnswered) {
  EXPECT_EQ(doubt({kLacksRun, kLacksRun, 50, 50}, Phase::kFinished), "");
}

TEST(Witnesses, AnEndOutlivesRetiredMembersAndOneSilentNode) {
  myelin::Setup setup = small_setup();
  setup.nodes.resize(6);
  for (const NodeId member : {0, 1, 2}) setup.nodes[member].retired = true;
  Testimony testimony{{kSilent, kSilent, kSilent, kSilent, 50, 50}, {50, Phase::kFinished}, {0, 1, 2}};
  EXPECT_EQ(doubt_about(testimony, setup), "");
  testimony.entries_known[4] = kSilent;
  EXPECT_NE(doubt_about(testimony, setup), "");
}

TEST(Witnesses, ALoneNodeNeedsTheRunsFolderToAgree) {
  EXPECT_NE(doubt({kLacksRun, kLacksRun, 50, kLacksRun}, Phase::kFinished, 2000), "");
  EXPECT_EQ(doubt({kLacksRun, kLacksRun, 50, kLacksRun}, Phase::kFinished, 1000), "");
  // The folder may be a copy that missed a resume, unless the disks are in it.
  EXPECT_NE(doubt({kSilent, kSilent, 50, kSilent}, Phase::kFinished, 1000), "");
  EXPECT_EQ(doubt({kSilent, kSilent, 50, kSilent}, Phase::kFinished, 1000, true), "");
}

}  // namespace
}  // namespace myelin::testing
