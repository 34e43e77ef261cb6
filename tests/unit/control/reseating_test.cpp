#include "control/founding/reseating.h"

#include <gmock/gmock.h>

#include "unit/protocol/example.h"

namespace myelin {
namespace {

using Holders = std::vector<Holder>;
constexpr Tick kSavedMark = 1024;
constexpr std::int64_t kSmall = 100'000'000;
constexpr std::int64_t kLarge = 1'000'000'000;

// Node 0 has been retired, and module 0, which it held with node 1, needs a large node.
class Reseating : public ::testing::Test {
 protected:
  Reseating() {
    setup.nodes.push_back({.name = "n4", .machine = 4});
    setup.plan.bytes = {6e8, 1e6};
    holdings[1].states = {{0, 0, kSavedMark}, {1, 0, kSavedMark}};
    holdings[2].states = {{1, 0, kSavedMark}};
    for (msg::Holdings& node : holdings) node.memory = kSmall;
    holdings[1].memory = kLarge;
  }

  std::vector<entry::Move> moves() {
    std::vector<Seat> seats(1);
    for (NodeId node = 1; node < holdings.size(); ++node) seats.push_back({false, &holdings[node]});
    return follow_states(setup, seats, initial_placement(setup), kSavedMark).moves;
  }

  myelin::Setup setup = testing::example_setup();
  std::array<msg::Holdings, 5> holdings;
};

TEST_F(Reseating, GivesAModuleToANodeThatHasTheMemory) {
  holdings[4].memory = kLarge;
  EXPECT_EQ(moves().at(0).holders, (Holders{{1, true}, {4, true}}));
}

TEST_F(Reseating, GivesTheStandbyToANodeThatHasTheMemory) {
  setup.options.copies = 1;
  holdings[4].memory = kLarge;
  EXPECT_EQ(moves().at(0).holders, (Holders{{1, true}, {4, false}}));
}

TEST_F(Reseating, KeepsTheCopiesInTwoZonesIfTheMemoryAllows) {
  setup.nodes[1].zone = setup.nodes[3].zone = setup.nodes[4].zone = "a";
  setup.nodes[2].zone = "b";
  holdings[4].memory = kLarge;
  EXPECT_EQ(moves().at(0).holders, (Holders{{1, true}, {4, true}}));
  holdings[2].memory = kLarge;
  EXPECT_EQ(moves().at(0).holders, (Holders{{1, true}, {2, true}}));
}

TEST_F(Reseating, LetsASmallNodeOnlyStore) {
  EXPECT_EQ(moves().at(0).holders, (Holders{{1, true}, {3, false}}));
}

TEST_F(Reseating, KeepsASmallNodeThatHasTheOnlyState) {
  holdings[4].memory = kLarge;
  std::swap(holdings[3].states, holdings[1].states);
  EXPECT_EQ(moves().at(0).holders, (Holders{{1, true}, {4, true}, {3, false}}));
}

TEST_F(Reseating, CountsTheModulesThatItHasJustGiven) {
  setup.plan.homes[1] = {0, 1};
  setup.plan.bytes[1] = 6e8;
  holdings[2].states.clear();
  holdings[4].memory = kLarge;
  EXPECT_EQ(moves().at(0).holders.at(1), (Holder{4, true}));
  EXPECT_FALSE(moves().at(1).holders.at(1).computes);
}

}  // namespace
}  // namespace myelin
