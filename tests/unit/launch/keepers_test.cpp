#include "launch/keepers.h"

#include <gmock/gmock.h>

namespace myelin {
namespace {

class KeepersTest : public ::testing::Test {
 protected:
  using Answer = std::optional<msg::Occupancy>;
  using Kind = msg::Occupant::Kind;

  static Answer member(Kind kind) { return msg::Occupancy{.occupant = {kind, kRun}, .open_run = kRun}; }

  std::vector<RunId> after(const std::vector<Answer>& answers) {
    keepers.hear(answers);
    std::vector<RunId> runs(answers.size());
    for (NodeId node = 0; node < runs.size(); ++node) runs[node] = keepers.of(node).run;
    return runs;
  }

  static constexpr RunId kRun = 7;
  const Answer silent;
  const Answer idle = msg::Occupancy{};
  const Answer restarted_holder = msg::Occupancy{.open_run = kRun};
  Keepers keepers;
};

TEST_F(KeepersTest, ARunKeepsItsNodesThroughAnOutage) {
  after({member(Kind::kRunning), member(Kind::kRunning), idle});
  EXPECT_THAT(after({silent, silent, silent}), ::testing::ElementsAre(kRun, kRun, 0));
  EXPECT_THAT(after({restarted_holder, silent, idle}), ::testing::ElementsAre(kRun, kRun, 0));
}

TEST_F(KeepersTest, ADeadNodeIsLetGoWithTheOthers) {
  after({member(Kind::kRunning), member(Kind::kRunning)});
  after({member(Kind::kRunning), silent});
  EXPECT_THAT(after({idle, silent}), ::testing::ElementsAre(0, 0));
}

TEST_F(KeepersTest, ANodeThatReturnsEmptyNeedsASecondToSpeakForTheSilent) {
  after({member(Kind::kRunning), member(Kind::kRunning), member(Kind::kRunning)});
  after({silent, silent, silent});
  EXPECT_THAT(after({idle, silent, silent}), ::testing::ElementsAre(0, kRun, kRun));
  EXPECT_THAT(after({idle, silent, silent}), ::testing::ElementsAre(0, kRun, kRun));
  EXPECT_THAT(after({idle, idle, silent}), ::testing::ElementsAre(0, 0, 0));
}

TEST_F(KeepersTest, AMemberSpeaksForHoldersThatCannotTell) {
  for (const Kind kind : {Kind::kUndecided, Kind::kHalted})
    EXPECT_THAT(after({member(kind), restarted_holder, idle}), ::testing::ElementsAre(kRun, kRun, 0));
  EXPECT_THAT(after({idle, restarted_holder, idle}), ::testing::ElementsAre(0, 0, 0));
}

}  // namespace
}  // namespace myelin
