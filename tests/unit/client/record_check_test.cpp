#include "client/repair/record_check.h"

#include "archive/messages.h"
#include "harness.h"

namespace myelin::testing {
namespace {

// Each member's log has one entry, which none knows to be committed.
class UncommittedEntry : public ClientTest {
 protected:
  struct Log {
    std::uint64_t round;
    Digest entry;
  };

  UncommittedEntry() { announce(0); }

  std::string loss_among(const std::vector<Log>& logs) {
    const auto ask = [&](const std::vector<NodeId>&, const msg::Inspect& request) {
      std::map<NodeId, msg::Inspection> answers;
      for (NodeId node = 0; node < logs.size(); ++node) {
        archive::Inventory inventory;
        inventory.replica = {.log = ReplicaState::Log::kIntact, .position = {0, logs[node].round, 0, 0, 1}};
        answers[node] = {.request = request, .inventory = archive::encode_inventory(inventory)};
        if (request.of_logs()) answers[node].held = {{kLogStream, 0, {logs[node].entry}, 0}};
      }
      return answers;
    };
    return check_record(*setup, client.cluster(), ask).loss(setup->model);
  }
};

TEST_F(UncommittedEntry, OfAnEarlierLeaderIsNoDifference) {
  EXPECT_EQ(loss_among({{1, 10}, {2, 20}, {2, 20}}), "");
  EXPECT_EQ(loss_among({{2, 20}, {1, 10}, {2, 20}}), "");
}

TEST_F(UncommittedEntry, OfOneLeaderMustBeTheSameEverywhere) {
  EXPECT_THAT(loss_among({{2, 10}, {2, 20}, {2, 20}}), ::testing::HasSubstr("the copies differ"));
}

}  // namespace
}  // namespace myelin::testing
