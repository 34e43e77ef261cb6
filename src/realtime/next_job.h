#pragma once

#include <cstdint>

namespace myelin {

// How a runner stands when it has no job.
struct RunnerState {
  enum class Gate : std::uint8_t {
    kLogged,   // the tail has its next tick, with that tick's intake
    kHeld,     // by the pacer, or for want of room in the tail
    kStarved,  // a feed is not known far enough
    kOpen,
  };

  bool block_complete = false;
  bool active = false;  // the run goes on, and frames can carry the tail forward
  bool has_checkpoint = false;
  bool loaded = false;
  Gate gate = Gate::kHeld;
  bool may_prepare = false;  // time is short, and threads are not
  bool prepared = false;
  bool step_unsaved = false;  // a robot's step ends in the open block, and no stub has its ticks
};

enum class Job : std::uint8_t { kNone, kCloseBlock, kLoad, kReplay, kStep, kPrepare, kCutStub };

constexpr Job next_job(const RunnerState& state) {
  using Gate = RunnerState::Gate;
  if (state.block_complete) return Job::kCloseBlock;
  if (!state.active) return Job::kNone;
  if (state.has_checkpoint) return Job::kLoad;
  if (!state.loaded) return Job::kNone;
  if (state.gate == Gate::kLogged) return Job::kReplay;
  if (state.gate == Gate::kOpen) return Job::kStep;
  if (state.step_unsaved) return Job::kCutStub;
  return state.gate == Gate::kStarved && state.may_prepare && !state.prepared ? Job::kPrepare : Job::kNone;
}

}  // namespace myelin
