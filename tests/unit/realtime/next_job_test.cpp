#include "realtime/next_job.h"

#include <gtest/gtest.h>

namespace myelin {
namespace {

using Gate = RunnerState::Gate;

TEST(NextJob, FollowsFromTheRunnersState) {
  const std::pair<RunnerState, Job> table[] = {
      {{.block_complete = true}, Job::kCloseBlock},
      {{.block_complete = true, .active = true, .has_checkpoint = true, .loaded = true}, Job::kCloseBlock},
      {{.has_checkpoint = true, .loaded = true, .gate = Gate::kOpen}, Job::kNone},
      {{.active = true, .has_checkpoint = true}, Job::kLoad},
      {{.active = true, .has_checkpoint = true, .loaded = true, .gate = Gate::kLogged}, Job::kLoad},
      {{.active = true, .gate = Gate::kLogged}, Job::kNone},
      {{.active = true, .loaded = true, .gate = Gate::kLogged}, Job::kReplay},
      {{.active = true, .loaded = true, .gate = Gate::kOpen}, Job::kStep},
      {{.active = true, .loaded = true, .gate = Gate::kOpen, .prepared = true}, Job::kStep},
      {{.active = true, .loaded = true, .gate = Gate::kHeld, .may_prepare = true}, Job::kNone},
      {{.active = true, .loaded = true, .gate = Gate::kStarved}, Job::kNone},
      {{.active = true, .loaded = true, .gate = Gate::kStarved, .may_prepare = true}, Job::kPrepare},
      {{.active = true, .loaded = true, .gate = Gate::kStarved, .may_prepare = true, .prepared = true},
       Job::kNone},
      {{.active = true, .loaded = true, .gate = Gate::kOpen, .step_unsaved = true}, Job::kStep},
      {{.active = true, .loaded = true, .gate = Gate::kHeld, .step_unsaved = true}, Job::kCutStub},
      {{.active = true, .loaded = true, .gate = Gate::kStarved, .may_prepare = true, .step_unsaved = true},
       Job::kCutStub},
  };
  for (const auto& row : table) EXPECT_EQ(next_job(row.first), row.second) << "row " << &row - table;
}

}  // namespace
}  // namespace myelin
