#include "control/notes.h"
#include "control/repair/repair.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Node 0 leads, and hears all four.
class BrokenLinkTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  BrokenLinkTest() : LoneNode(unpaced()) {
    context.progress = {.phase = Phase::kRunning, .clock = 1};
    context.clock.observe({1, 0}, context.now, context.now);
  }
  static myelin::Setup unpaced() {
    myelin::Setup setup = testing::example_setup();
    setup.options.paced = false;
    return setup;
  }

  std::vector<std::string> troubles_after(Nanos time, Tick saved_each_ms = 0) {
    run_for(time, [&] {
      context.progress.saved += saved_each_ms;
      for (NodeId node = 0; node < 4; ++node) {
        const msg::Report report{.usage = {.incarnation = 1}, .unreached = unreached[node]};
        detector.receive(node, report);
        follower.receive(node, report);
      }
      detector.review();
      for (const entry::Note& note : next_notes(*context.run, ledger, detector, context.members))
        ledger.apply(note);
      follower.review_as_noted(ledger);
    });
    std::vector<std::string> troubles;
    for (NodeId node = 0; node < 4; ++node) {
      if (!detector.healthy(node))
        troubles.push_back(context.run->nodes[node].name + ": " + detector.trouble(node));
    }
    return troubles;
  }

  std::array<std::vector<NodeId>, 4> unreached;
  Ledger ledger{*context.run};
  FailureDetector detector{context};
  FailureDetector follower{context};
};

TEST_F(BrokenLinkTest, OneEndGivesWayOnceSavingStandsStillAndUntilTheLinkIsBack) {
  unreached[1] = {2};
  EXPECT_THAT(troubles_after(5 * kSecond, 1), IsEmpty());
  EXPECT_THAT(troubles_after(5 * kSecond), ElementsAre("n2: it cannot reach n1"));
  EXPECT_THAT(troubles_after(20 * kSecond, 1), ElementsAre("n2: it cannot reach n1"));
  follower.review();
  EXPECT_FALSE(follower.healthy(2)) << "after a take-over";
  unreached[1] = {};
  EXPECT_THAT(troubles_after(kMillisecond), IsEmpty());
}

TEST_F(BrokenLinkTest, AFailureThatIsSoonMendedBlamesNobody) {
  troubles_after(5 * kSecond);
  unreached[1] = {2};
  EXPECT_THAT(troubles_after(kSecond), IsEmpty());
}

TEST_F(BrokenLinkTest, TheNodeThatHasLostMoreLinksGivesWayButNeverTheLeader) {
  unreached[1] = {2, 3};
  EXPECT_THAT(troubles_after(10 * kSecond), ElementsAre("n1: it cannot reach n2"));
  unreached[1] = {};
  unreached[0] = {2, 3};
  EXPECT_THAT(troubles_after(10 * kSecond), ElementsAre("n2: it cannot reach n0", "n3: it cannot reach n0"));
}

}  // namespace
}  // namespace myelin
