#include <algorithm>
#include <random>

#include "client/reports/run_report.h"
#include "harness.h"

namespace myelin::testing {
namespace {

TEST(Histogram, IsCloseToTheSortedValuesAndNeverBelow) {
  std::mt19937_64 random(1);
  std::lognormal_distribution<double> size(15, 3);
  std::vector<Nanos> values(10'000);
  Histogram histogram;
  for (Nanos& value : values)
    histogram.add(value = static_cast<Nanos>(size(random)) * (random() % 2 ? 1 : -1));
  std::ranges::sort(values);
  for (const std::size_t rank : {1, 100, 4000, 5000, 6000, 9900, 9990}) {
    const Nanos exact = values[rank - 1];
    const Nanos found = histogram.percentile(static_cast<double>(rank) / 10'000);
    EXPECT_GE(found, exact);
    EXPECT_LE(found, exact + std::abs(exact) / 1000 + kMicrosecond);
  }
  EXPECT_EQ(histogram.max(), values.back());
}

TEST(Histogram, SummarizesNothingAsZeros) {
  EXPECT_EQ(Histogram().summary().dump(), R"({"p50":0.0,"p99":0.0,"p999":0.0,"max":0.0,"count":0})");
}

TEST(LoggedTiming, MeasuresPublishingFromEachTicksFinish) {
  LoggedTiming timing(small_setup());
  timing.add(entry::Start{.origin = kSecond, .began = kSecond - 8 * kMillisecond});
  timing.add(
      entry::Save{.from = 0, .to = 3, .lateness_us = {-500, kUntimed, 2000}, .overruns = {{2, 0, 2000}}});
  timing.add(entry::Publish{.to = 3, .at = kSecond + 6 * kMillisecond});
  EXPECT_EQ(timing.lateness().count(), 2);
  EXPECT_EQ(timing.lateness().percentile(0.5), -500 * kMicrosecond);
  EXPECT_EQ(timing.publish_lag().percentile(0.5), kMillisecond);
  EXPECT_EQ(timing.publish_lag().max(), 5500 * kMicrosecond);
  EXPECT_EQ(timing.overruns().at(0), 1);
}

TEST(LoggedTiming, LeavesOutOfTheLagWhatAnEarlierClockTimed) {
  LoggedTiming timing(small_setup());
  timing.add(entry::Start{});
  timing.add(entry::Save{.from = 0, .to = 1, .lateness_us = {0}});
  timing.add(entry::Prepare{});
  timing.add(entry::Start{.origin = kSecond, .began = kSecond + (2 - 8) * kMillisecond});
  timing.add(entry::Save{.from = 1, .to = 3, .lateness_us = {0, 0}});
  timing.add(entry::Publish{.to = 3, .at = kSecond + 4 * kMillisecond});
  EXPECT_EQ(timing.lateness().count(), 3);
  EXPECT_EQ(timing.publish_lag().count(), 1);
  EXPECT_EQ(timing.publish_lag().max(), kMillisecond);
}

}  // namespace
}  // namespace myelin::testing
