// Where a copy stands in getting level with its module, and what it does next.
#pragma once

#include "protocol/state.h"

namespace myelin {

// What a copy sees of itself and its run.
struct CopyFacts {
  enum class Tail : std::uint8_t { kUnusable, kShortOfSaved, kReachesSaved };
  enum class Runner : std::uint8_t { kNone, kReplaying, kLive };

  HolderRole role = HolderRole::kPrimary;
  bool computes = true;  // by the placement
  bool run_over = false;
  bool wrong = false;  // it differs from the saved digests
  Tail tail = Tail::kReachesSaved;
  bool full = false;         // the tail may not grow
  bool unconfirmed = false;  // a whole chunk of its saved ticks has yet to be matched with a saved digest
  Runner runner = Runner::kLive;
  bool late = false;          // the runner trails the clock by over a block
  bool far_behind = false;    // it has more to recompute than a checkpoint is worth
  bool blocks_first = false;  // it is a new holder, and saving may wait for the blocks on its twin's wire
  bool in_reserve = false;
  // A checkpoint past this tick would save it so much work that its twin is to make one.
  std::optional<Tick> skips_past;
  bool lean = false;    // it is called to compute, and saving does not wait for it
  bool parts = false;   // it counts for no further tick
  bool lodged = false;  // a guest computes in its place, and the module does not learn
  // It is lean, and needs only a state. `tail` is then that of its head start.
  bool head_start = false;
  bool awaits_turn = false;  // it is moving here, and other modules' states are on the wire
  // It is a third disk or is lodged, so it seldom needs its state, and has room for a long tail.
  bool spare = false;
};

enum class CopyState : std::uint8_t {
  kStranded,    // its tail starts too late to be of use, and must be replaced
  kCatchingUp,  // it lacks saved ticks
  kStoring,     // it has no runner, and takes its twin's blocks
  kReplaying,   // its runner has yet to reach the end of the tail
  kLate,        // it takes its twin's blocks too, so that the record does not wait for it
  kLive,        // it takes nothing from its twin, so that their digests are independent
  kComplete,    // the run is over, and it has every saved tick
  kReleased,    // it is no longer a holder
};

constexpr CopyState state_of(const CopyFacts& copy) {
  if (copy.role == HolderRole::kNone) return CopyState::kReleased;
  if (copy.tail == CopyFacts::Tail::kUnusable) return CopyState::kStranded;
  if (copy.tail == CopyFacts::Tail::kShortOfSaved) return CopyState::kCatchingUp;
  if (copy.run_over) return copy.late ? CopyState::kLate : CopyState::kComplete;
  if (copy.runner == CopyFacts::Runner::kNone) return CopyState::kStoring;
  if (copy.runner == CopyFacts::Runner::kReplaying) return CopyState::kReplaying;
  return copy.late ? CopyState::kLate : CopyState::kLive;
}

constexpr bool takes_shipments(CopyState state) {
  return state != CopyState::kLive && state != CopyState::kComplete && state != CopyState::kReleased;
}

enum class RunnerAction : std::uint8_t { kKeep, kStart, kStop };

constexpr RunnerAction next_runner_action(const CopyFacts& copy) {
  if (copy.role == HolderRole::kNone || !copy.computes || copy.wrong) return RunnerAction::kStop;
  return copy.runner == CopyFacts::Runner::kNone && !copy.run_over ? RunnerAction::kStart
                                                                   : RunnerAction::kKeep;
}

enum class FetchAction : std::uint8_t { kNone, kWholeTail, kNextBlocks, kNextBlocksIfAhead };

constexpr FetchAction next_fetch(const CopyFacts& copy) {
  const CopyState state = state_of(copy);
  if (copy.parts) return FetchAction::kNone;
  if (state == CopyState::kStranded) return copy.awaits_turn ? FetchAction::kNone : FetchAction::kWholeTail;
  // A tail is pruned only once it is confirmed, and after a restart only a shipment may be able to do that.
  if (!takes_shipments(state) || (copy.full && !copy.unconfirmed)) return FetchAction::kNone;
  return state == CopyState::kLate ? FetchAction::kNextBlocksIfAhead : FetchAction::kNextBlocks;
}

enum class WantedCheckpoints : std::uint8_t {
  kNone,
  kAnyNewer,
  kTwoInAChunk,
  kOneInAChunk,
  kOneInTwoChunks,
  kOneInThreeChunks,
  kOnlyAfterTwoChunks
};

// A checkpoint is as large as many blocks, and saving waits for the blocks behind it. A copy that trails by
// little makes its own, and a holder on its way out needs only enough of them to prune.
constexpr WantedCheckpoints checkpoints_wanted(const CopyFacts& copy) {
  if (copy.awaits_turn) return WantedCheckpoints::kNone;
  // That lasts for a time, in which a run that catches up may go through any number of chunks.
  if (copy.blocks_first)
    return copy.runner == CopyFacts::Runner::kNone ? WantedCheckpoints::kOnlyAfterTwoChunks
                                                   : WantedCheckpoints::kNone;
  if (copy.runner != CopyFacts::Runner::kNone)
    return copy.far_behind ? WantedCheckpoints::kAnyNewer : WantedCheckpoints::kNone;
  // They would be a third of its traffic. A keeper goes on from its own after a resume.
  if (copy.spare)
    return copy.lodged ? WantedCheckpoints::kOneInTwoChunks : WantedCheckpoints::kOneInThreeChunks;
  // Moves and late twins have many made.
  if (copy.lodged) return WantedCheckpoints::kTwoInAChunk;
  return stays(copy.role) ? WantedCheckpoints::kAnyNewer : WantedCheckpoints::kOneInAChunk;
}

}  // namespace myelin
