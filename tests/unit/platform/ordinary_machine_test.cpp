#include "platform/ordinary_machine.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace myelin {
namespace {

Nanos awake_at(const OrdinaryMachine& machine, Nanos time) {
  while (machine.stalled_until(time) > time) time = machine.stalled_until(time);
  return time;
}

double quantile(std::vector<double> values, double share) {
  std::ranges::sort(values);
  return values[static_cast<std::size_t>(share * static_cast<double>(values.size() - 1))];
}

// In ms, over 5 s.
std::vector<double> ping(const OrdinaryMachine& from, const OrdinaryMachine& to) {
  std::vector<double> round_trips;
  for (Nanos due = 0; due < 5 * kSecond; due += 7 * kMillisecond) {
    const Nanos sent = awake_at(from, due);
    const Nanos echoed = awake_at(to, sent + from.delay(sent));
    round_trips.push_back(static_cast<double>(awake_at(from, echoed + to.delay(echoed)) - sent) /
                          kMillisecond);
  }
  return round_trips;
}

TEST(OrdinaryMachine, PingsAreUnevenAndHaveALongTail) {
  std::vector<double> medians;
  std::vector<double> tails;
  for (NodeId node = 0; node < 200; ++node) {
    const std::vector<double> round_trips = ping({1, node, 0}, {2, node, 0});
    medians.push_back(quantile(round_trips, 0.5));
    tails.push_back(quantile(round_trips, 0.99));
  }
  EXPECT_LT(quantile(medians, 0.02), 2.5);
  EXPECT_NEAR(quantile(medians, 0.5), 3.75, 0.75);
  EXPECT_NEAR(quantile(medians, 0.98), 9, 3);
  EXPECT_NEAR(quantile(tails, 0.5), 11, 4);
}

TEST(OrdinaryMachine, ItIsStalledForAboutItsStolenShare) {
  for (NodeId node = 0; node < 40; ++node) {
    const OrdinaryMachine machine(3, node, 0);
    constexpr int kLooks = 10'000;
    double stalled = 0;
    double stolen = 0;
    for (Nanos time = 0; time < kLooks * kMillisecond; time += kMillisecond) {
      stalled += machine.stalled_until(time) > time ? 1 : 0;
      stolen += machine.spell(time).stolen;
    }
    EXPECT_NEAR(stalled / kLooks, stolen / kLooks, 0.01 + 0.15 * stolen / kLooks) << node;
  }
}

TEST(OrdinaryMachine, ASetRepeatsItselfAndChangesWithinAMinute) {
  const OrdinaryMachine machine(5, 7, 0);
  EXPECT_EQ(machine.delay(kSecond), OrdinaryMachine(5, 7, 9 * kSecond).delay(10 * kSecond));
  EXPECT_NE(machine.spell(0).round_trip_ms, machine.spell(60 * kSecond).round_trip_ms);
}

}  // namespace
}  // namespace myelin
