#include "client/reports/late_samples.h"

#include "unit/client/harness.h"

namespace myelin {
namespace {

using LateSamplesTest = testing::ClientTest;

TEST_F(LateSamplesTest, AStallOfTheSenderIsToldFromADelayOnTheWay) {
  announce(0);
  pass(10 * kMillisecond);
  for (const Tick tick : {3, 4, 9}) client.sensor(0).offer({{tick, {1}}}, [](const auto& /*answer*/) {});
  poll();
  entry::Seal seal;
  const msg::Offers sent = take_sent<msg::Offers>().at(0).second;
  for (const msg::Offer& offer : sent.offers)
    seal.traces.push_back({offer.sample.tick, offer.departure.value(), 8000});
  LateSamples late(setup->model);
  late.add(seal, 32);
  nlohmann::ordered_json report;
  late.describe(report);
  EXPECT_EQ(report["late_samples"].dump(), R"({"sent_late":2,"held_up":1})");
  EXPECT_EQ(report["late_leaving_ms"]["max"], 7);
  EXPECT_EQ(report["late_transit_ms"]["max"], 7);
}

TEST_F(LateSamplesTest, OnlyATicksFirstSampleLeavesBeforeThePollAndOnlyIfItIsDueSoon) {
  const auto packets_of = [&](Tick tick, float value) {
    client.offer_live(0, {{tick, {value}}}, [](const auto& /*answer*/) {});
    return std::exchange(host.packets, {});
  };
  announce(0);
  packets_of(0, 1);
  poll();
  pass(10 * kMillisecond);
  EXPECT_THAT(packets_of(10, 1), ::testing::ElementsAre(0, 1, 2));
  for (const Tick tick : {10, 2, 500}) EXPECT_THAT(packets_of(tick, 2), ::testing::IsEmpty());
}

}  // namespace
}  // namespace myelin
