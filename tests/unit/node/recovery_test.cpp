#include "node/recovery.h"

#include <gtest/gtest.h>

namespace myelin {
namespace {

using Has = CopyFacts::Tail;
using Runs = CopyFacts::Runner;

TEST(CopyRecovery, TheStateAndTheFetchFollowFromTheFacts) {
  const std::tuple<CopyFacts, CopyState, FetchAction> table[] = {
      {{}, CopyState::kLive, FetchAction::kNone},
      {{.late = true}, CopyState::kLate, FetchAction::kNextBlocksIfAhead},
      {{.runner = Runs::kReplaying, .late = true}, CopyState::kReplaying, FetchAction::kNextBlocks},
      {{.runner = Runs::kNone}, CopyState::kStoring, FetchAction::kNextBlocks},
      {{.role = HolderRole::kExtra, .runner = Runs::kNone}, CopyState::kStoring, FetchAction::kNextBlocks},
      {{.tail = Has::kShortOfSaved}, CopyState::kCatchingUp, FetchAction::kNextBlocks},
      {{.tail = Has::kShortOfSaved, .full = true}, CopyState::kCatchingUp, FetchAction::kNone},
      {{.tail = Has::kShortOfSaved, .full = true, .unconfirmed = true},
       CopyState::kCatchingUp,
       FetchAction::kNextBlocks},
      {{.tail = Has::kUnusable, .full = true}, CopyState::kStranded, FetchAction::kWholeTail},
      {{.run_over = true, .runner = Runs::kNone}, CopyState::kComplete, FetchAction::kNone},
      {{.run_over = true, .tail = Has::kShortOfSaved}, CopyState::kCatchingUp, FetchAction::kNextBlocks},
      {{.run_over = true, .tail = Has::kUnusable}, CopyState::kStranded, FetchAction::kWholeTail},
      {{.role = HolderRole::kNone, .tail = Has::kUnusable}, CopyState::kReleased, FetchAction::kNone},
  };
  for (int row = 0; const auto& [facts, state, fetch] : table) {
    SCOPED_TRACE(row++);
    EXPECT_EQ(state_of(facts), state);
    EXPECT_EQ(next_fetch(facts), fetch);
  }
}

TEST(CopyRecovery, OnlyASoundComputingHolderHasARunner) {
  const std::pair<CopyFacts, RunnerAction> table[] = {
      {{}, RunnerAction::kKeep},
      {{.runner = Runs::kNone}, RunnerAction::kStart},
      {{.role = HolderRole::kExtra, .runner = Runs::kNone}, RunnerAction::kStart},
      {{.run_over = true}, RunnerAction::kKeep},
      {{.run_over = true, .runner = Runs::kNone}, RunnerAction::kKeep},
      {{.role = HolderRole::kNone}, RunnerAction::kStop},
      {{.computes = false}, RunnerAction::kStop},
      {{.wrong = true}, RunnerAction::kStop},
  };
  for (int row = 0; const auto& [facts, action] : table)
    EXPECT_EQ(next_runner_action(facts), action) << row++;
}

TEST(CopyRecovery, CheckpointsAreFetchedOnlyWhereTheySaveWork) {
  const std::pair<CopyFacts, WantedCheckpoints> table[] = {
      {{.runner = Runs::kReplaying}, WantedCheckpoints::kNone},
      {{.runner = Runs::kReplaying, .far_behind = true}, WantedCheckpoints::kAnyNewer},
      {{.role = HolderRole::kSecondary, .runner = Runs::kNone}, WantedCheckpoints::kAnyNewer},
      {{.role = HolderRole::kExtra, .runner = Runs::kNone}, WantedCheckpoints::kOneInAChunk},
      {{.role = HolderRole::kExtra, .runner = Runs::kNone, .spare = true},
       WantedCheckpoints::kOneInThreeChunks},
      {{.runner = Runs::kNone, .lodged = true, .spare = true}, WantedCheckpoints::kOneInTwoChunks},
      {{.runner = Runs::kLive, .far_behind = true, .lodged = true, .spare = true},
       WantedCheckpoints::kAnyNewer},
      {{.role = HolderRole::kExtra, .runner = Runs::kNone, .blocks_first = true},
       WantedCheckpoints::kOnlyAfterTwoChunks},
  };
  for (int row = 0; const auto& [facts, wanted] : table)
    EXPECT_EQ(checkpoints_wanted(facts), wanted) << row++;
}

TEST(CopyRecovery, RolesFollowFromThePlacement) {
  const Placement placement{.holders = {{{4, true}, {2, false}, {7, true}}}};
  const std::tuple<NodeId, HolderRole, NodeId> table[] = {{4, HolderRole::kPrimary, 2},
                                                          {2, HolderRole::kSecondary, 4},
                                                          {7, HolderRole::kExtra, kNoNode},
                                                          {0, HolderRole::kNone, kNoNode}};
  for (const auto& [node, role, twin] : table) {
    EXPECT_EQ(placement.role(0, node), role);
    EXPECT_EQ(placement.twin(0, node), twin);
  }
}

}  // namespace
}  // namespace myelin
