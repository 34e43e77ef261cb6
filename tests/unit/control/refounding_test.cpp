#include "control/founding/refounding.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "consensus/log_copy.h"
#include "consensus/log_file.h"
#include "control/founding/generation_files.h"
#include "control/founding/giving_up.h"
#include "control/founding/lineage.h"
#include "control/founding/reclaiming.h"
#include "protocol/entries.h"
#include "sim/world/world.h"
#include "store/layout.h"
#include "store/node_files.h"
#include "unit/protocol/example.h"

namespace myelin {
namespace {

using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

// A halted run on four nodes, of which the first three have its setup and its log.
class FoundingAnew : public ::testing::Test {
 protected:
  FoundingAnew() {
    setup.plan.members = {0, 1, 2};
    for (NodeSpec& node : setup.nodes) node.host = node.name;
    const consensus::Marks marks{.epoch = {.members = setup.plan.members},
                                 .accepted = {.round = 1},
                                 .standing = consensus::Standing::kVoter,
                                 .commit = 1};
    for (const NodeId node : setup.plan.members) {
      write_setup(world[node].files(), setup.id, setup_file(setup));
      consensus::LogFile(layout::input_log(setup.id), setup.id)
          .replace(world[node].files(), {marks, {.entries = {encode_entry(entry::Prepare{5, 1000})}}});
    }
  }

  Refounding plan(Intent intent, std::initializer_list<NodeId> answering) {
    std::vector<std::optional<msg::Holdings>> holdings(setup.nodes.size());
    for (const NodeId node : answering) holdings[node] = read_holdings(world[node].files(), setup.id);
    return plan_refounding(setup, holdings, folder, intent, 0);
  }

  void give(const msg::Refound& order, std::initializer_list<NodeId> nodes) {
    for (const NodeId node : nodes) obey_founding(world[node].files(), setup.id, order);
  }

  void stop(std::initializer_list<NodeId> members) {
    const msg::Refound order = plan(Intent::kStop, members).order.value();
    give(order, members);
    order.roster.put_into(setup);
    folder.generation = setup.generation;
  }

  void move(NodeId node, NodeId beside) {
    setup.nodes[node].host = setup.nodes[beside].host;
    setup.nodes[node].machine = setup.nodes[beside].machine;
  }

  myelin::Setup setup = testing::example_setup();
  RunHints folder;
  sim::World world{1, 4};
};

TEST_F(FoundingAnew, NoResumeGoesOnWithTwoMembersThatAStopLeftOnOneMachine) {
  move(2, 1);
  stop({0, 1, 2});
  EXPECT_THAT(plan(Intent::kResume, {0, 1, 2}).obstacle, HasSubstr("n1 and n2 are now on one machine"));
  EXPECT_THAT(plan(Intent::kResume, {0, 1, 2, 3}).end.members, UnorderedElementsAre(0, 1, 3));
}

TEST_F(FoundingAnew, TwoMachinesAreSeatedIfTheMembersThatAreLeftShareOne) {
  setup.nodes[2].retired = true;
  move(1, 0);
  const Refounding resume = plan(Intent::kResume, {0, 1, 3});
  EXPECT_TRUE(resume.order);
  EXPECT_THAT(resume.end.members, UnorderedElementsAre(0, 2, 3));
}

TEST_F(FoundingAnew, TheLastTwoMachinesGetAModuleWhoseHoldersAreRetired) {
  setup.plan.homes[0] = {2, 3};
  setup.nodes[2].retired = setup.nodes[3].retired = true;
  const Refounding resume = plan(Intent::kResume, {0, 1});
  EXPECT_TRUE(resume.order);
  EXPECT_THAT(resume.end.placement.staying(0), UnorderedElementsAre(0, 1));
}

TEST_F(FoundingAnew, WhatReadersGotOfAFoundingThatDiedStaysWhenTheNextOneDiesToo) {
  const Refounding first = plan(Intent::kStop, {0, 1, 2});
  auto seed = decode<LogCopy>(first.order.value().log);
  const LogIndex end = std::exchange(seed.commit, first.committed);
  give({first.order->roster, encode(seed)}, {0});
  give({first.order->roster}, {1, 2});
  EXPECT_EQ(plan(Intent::kStop, {0, 1, 2}).committed, first.committed);
  world[1].files().remove_folder(layout::run_folder(setup.id));
  EXPECT_EQ(plan(Intent::kStop, {0, 1, 2}).committed, end);
}

TEST_F(FoundingAnew, ANewMemberAnswersForItsSeedThoughNoCommandOpenedTheRun) {
  setup.nodes[2].retired = true;
  stop({0, 1, 3});
  EXPECT_EQ(plan(Intent::kLook, {0, 3}).doubt, "");
}

TEST_F(FoundingAnew, ANewMemberWithoutASetupSetsAsideWhatWasGivenUp) {
  const std::string chunk = layout::chunk(setup.id, 0, setup.options.first_tick);
  world[3].files().replace(chunk, Bytes(1));
  setup.nodes[1].retired = setup.nodes[2].retired = true;
  stop({0, 3});
  ASSERT_TRUE(setup.foundings.back().lossy);
  EXPECT_FALSE(world[3].files().exists(chunk));
}

TEST_F(FoundingAnew, ANewMemberWithADamagedSetupSetsAsideWhatWasGivenUp) {
  const std::string chunk = layout::chunk(setup.id, 0, setup.options.first_tick);
  for (const std::string& path : {chunk, layout::setup(setup.id)}) world[3].files().replace(path, Bytes(1));
  setup.nodes[1].retired = setup.nodes[2].retired = true;
  stop({0, 3});
  EXPECT_FALSE(world[3].files().exists(chunk));
}

TEST_F(FoundingAnew, ANodeThatLosesItsSetupKeepsWhatItComputedAfterTheFounding) {
  setup.nodes[1].retired = setup.nodes[2].retired = true;
  stop({0, 3});
  Files& files = world[3].files();
  const std::string chunk = layout::chunk(setup.id, 0, setup.options.first_tick);
  files.replace(chunk, Bytes(1));
  files.remove_folder(layout::input_log(setup.id));
  files.remove(layout::setup(setup.id));
  replace_lost_setup(files, setup, setup_file(setup));
  EXPECT_TRUE(files.exists(chunk));
}

TEST_F(FoundingAnew, ANodeWhoseSetupCameFromAStaleOneKeepsWhatItComputedAfterTheFounding) {
  const Bytes stale = setup_file(setup);
  stop({0, 1, 2});
  Files& files = world[0].files();
  const std::string chunk = layout::chunk(setup.id, 0, setup.options.first_tick);
  files.replace(chunk, Bytes(1));
  files.replace(layout::setup(setup.id), stale);
  enter_generation(files, setup.id, msg::Roster::of(setup));
  EXPECT_TRUE(files.exists(chunk));
}

TEST_F(FoundingAnew, ANodeThatIsOpenedGetsBackItsLineage) {
  stop({0, 1, 2});
  Files& files = world[0].files();
  files.remove(layout::run_folder(setup.id) + "/lineage");
  enter_generation(files, setup.id, msg::Roster::of(setup));
  EXPECT_THAT(read_lineage(files, setup.id).present(), ::testing::Pointee(::testing::SizeIs(1)));
}

TEST_F(FoundingAnew, AForkDoesNotTakeItsParentsFoundingsForItsOwn) {
  setup.foundings = {{.generation = 1, .saved = setup.options.first_tick}};
  Files& files = world[0].files();
  const std::string chunk = layout::chunk(setup.id, 0, setup.options.first_tick);
  files.replace(chunk, Bytes(1));
  mend_lineage(files, setup);
  replace_setup(files, setup, setup_file(setup));
  set_aside_what_was_given_up(files, setup, {2, setup.nodes, {{.generation = 2}}});
  EXPECT_TRUE(files.exists(chunk));
}

TEST_F(FoundingAnew, ACommandThatBeginsAgainDoesNotTakeItsOwnNumberForARivals) {
  stop({0, 1, 2});
  const Refounding first = plan(Intent::kResume, {0, 1, 2, 3});
  const msg::Roster& roster = first.order.value().roster;
  auto seed = decode<LogCopy>(first.order.value().log);
  seed.commit = first.committed;
  give({roster, encode(seed)}, {0});
  give({roster}, {1, 2});
  EXPECT_NE(plan(Intent::kResume, {0, 1, 2}).doubt, "");
  folder.tried = roster.generation;
  EXPECT_EQ(plan(Intent::kResume, {0, 1, 2}).doubt, "");
}

TEST_F(FoundingAnew, ResumeAndStopTakeEveryMemberOrTheOperatorsWord) {
  for (const Intent intent : {Intent::kResume, Intent::kStop}) {
    const Refounding refused = plan(intent, {0, 2, 3});
    EXPECT_THAT(refused.needed, UnorderedElementsAre("n1"));
    EXPECT_FALSE(refused.order);
  }
  stop({0, 1, 2});
  EXPECT_TRUE(plan(Intent::kStop, {0, 2, 3}).needed.empty());
  EXPECT_THAT(plan(Intent::kResume, {0, 2, 3}).needed, UnorderedElementsAre("n1"));
  setup.nodes[1].retired = true;
  EXPECT_TRUE(plan(Intent::kResumeWithWhatIsLeft, {0, 2, 3}).order);
}

TEST_F(FoundingAnew, ANodeWithoutSetupAndLineageCountsAsEmpty) {
  stop({0, 1, 2});
  ASSERT_FALSE(setup.foundings.back().lossy);
  Files& files = world[3].files();
  const std::string chunk = layout::chunk(setup.id, 0, setup.options.first_tick);
  files.replace(chunk, Bytes(1));
  replace_lost_setup(files, setup, setup_file(setup));
  EXPECT_FALSE(files.exists(chunk));
  EXPECT_TRUE(files.exists(chunk + ".given-up-unknown"));
}

TEST_F(FoundingAnew, NoFileThatCannotBeReadMakesANodeSetTicksAside) {
  stop({0, 1, 2});
  sim::Disk& files = world[0].files();
  const std::string chunk = layout::chunk(setup.id, 0, setup.options.first_tick);
  files.replace(chunk, Bytes(1));
  const std::array paths{layout::setup(setup.id), layout::run_folder(setup.id) + "/lineage",
                         layout::input_log(setup.id) + "/input.log"};
  // Those that are not unreadable are lost.
  for (unsigned unreadable = 1; unreadable < 1U << paths.size(); ++unreadable) {
    sim::Disk disk = files;
    for (unsigned index = 0; index < paths.size(); ++index)
      (unreadable >> index & 1U) != 0 ? void(disk.unreadable.insert(paths[index]))
                                      : disk.remove(paths[index]);
    EXPECT_THROW(replace_lost_setup(disk, setup, setup_file(setup)), DiskError) << unreadable;
    EXPECT_TRUE(disk.exists(chunk)) << unreadable;
  }
}

TEST_F(FoundingAnew, NoCrashLeavesTheLineageAheadOfTheSetup) {
  const msg::Roster roster = plan(Intent::kStop, {0, 1, 2}).order.value().roster;
  bool done = false;
  for (int writes = 0; !done; ++writes) {
    sim::Disk disk = world[0].files();
    disk.interrupt_after(writes);
    try {
      obey_founding(disk, setup.id, {roster});
      done = true;
    } catch (const sim::Disk::Interrupted&) {
      disk.interrupt_after(-1);
      disk.lose_power();
    }
    disk.interrupt_after(-1);
    const myelin::Setup own = read_setup(disk, setup.id).value();
    mend_lineage(disk, own);
    EXPECT_EQ(read_lineage(disk, setup.id).absent(), own.generation == 0) << writes;
  }
}

TEST_F(FoundingAnew, TheLineageOfAFoundingThatDiedUnderAnEarlierReleaseCostsNoTick) {
  Files& files = world[0].files();
  myelin::Setup dead = setup;
  msg::Roster{1, setup.nodes, {{1, 1, setup.options.first_tick}}}.put_into(dead);
  replace_setup(files, dead, setup_file(setup));
  const std::string chunk = layout::chunk(setup.id, 0, setup.options.first_tick);
  files.replace(chunk, Bytes(1));
  enter_generation(files, setup.id, {2, setup.nodes, {{.generation = 2}}});
  EXPECT_TRUE(files.exists(chunk));
}

TEST_F(FoundingAnew, AnOldLeaderDoesNotUndoAFoundingUnderWhichTicksWereSaved) {
  Files& files = world[0].files();
  give({plan(Intent::kStop, {0, 1, 2}).order.value().roster}, {0});
  ASSERT_TRUE(is_half_founded(files, setup.id, 0));
  const std::string chunk = layout::chunk(setup.id, 0, setup.options.first_tick);
  files.replace(chunk, Bytes(1));
  Outcome outcome{initial_progress(setup), initial_placement(setup), setup.plan.members};
  outcome.progress.entries = 100;
  write_outcome(files, setup.id, outcome);
  undo_half_founding(files, setup);
  EXPECT_TRUE(files.exists(chunk));
}

TEST_F(FoundingAnew, AStopThatMayLoseTicksNeedsEveryRetiredNodeNamed) {
  for (const NodeId node : {1, 2, 3}) setup.nodes[node].retired = true;
  setup.nodes[2].unlisted = setup.nodes[3].unlisted = true;
  const Refounding refused = plan(Intent::kStop, {0});
  EXPECT_THAT(refused.needed, UnorderedElementsAre("n2", "n3"));
  EXPECT_FALSE(refused.order);
}

TEST_F(FoundingAnew, AFoundingOverrulesAGenerationOnlyIfItsAbsentNodesAreNamed) {
  setup.foundings = {{setup.generation = 7, 1, 0}};
  setup.nodes[3].retired = true;
  EXPECT_EQ(plan(Intent::kStop, {0, 1, 2}).order.value().roster.foundings.back().overruled, std::vector{7U});
  setup.nodes[3].unlisted = true;
  EXPECT_TRUE(plan(Intent::kStop, {0, 1, 2}).order.value().roster.foundings.back().overruled.empty());
}

TEST_F(FoundingAnew, TheResumeAfterAnUndoOverrulesTheGenerationThatABackupMayStillHave) {
  setup.model.sensors.clear();  // which would take a founding anyway
  const myelin::Setup before = setup;
  for (const NodeId node : setup.plan.members) write_setup(world[node].files(), setup.id, setup_file(setup));
  stop({0, 1, 2});
  const std::uint32_t undone = setup.generation;
  for (const NodeId node : setup.plan.members) undo_founding(world[node].files(), setup, undone);
  setup = before;
  folder = {};
  const msg::Roster roster = plan(Intent::kResume, {0, 1, 2}).order.value().roster;
  EXPECT_GT(roster.generation, undone);
  EXPECT_EQ(roster.foundings.back().overruled, std::vector{undone});
}

TEST_F(FoundingAnew, AHaltedRunsMemberThatTheCommandHasNotHeardOfMustBeNamed) {
  setup.nodes.resize(2);
  for (const Intent intent : {Intent::kStop, Intent::kResume})
    EXPECT_THAT(plan(intent, {0, 1}).needed, UnorderedElementsAre("n2"));
}

TEST_F(FoundingAnew, AMemberRefusesAFoundingThatDropsItsCommitsUnawares) {
  msg::Refound order = plan(Intent::kStop, {0, 1, 2}).order.value();
  order.roster.foundings.back().entries = 0;
  EXPECT_THROW(give(order, {0}), RunError);
}

}  // namespace
}  // namespace myelin
