#include "realtime/track.h"

#include <gmock/gmock.h>

#include <thread>

namespace myelin {
namespace {

constexpr Tick kLastTick = 100'000'000;

// Of any length up to a few hundred, and different in each tick.
std::vector<std::uint32_t> values_of(Tick tick) {
  return std::vector(tick * 7919 % 300, static_cast<std::uint32_t>(tick));
}

// Returns how many it read.
Tick read_and_check(const Track& track, Tick from, Tick stop) {
  Tick tick = from;
  track.read(from, stop, [&](Track::Values values) {
    EXPECT_THAT(values, ::testing::ElementsAreArray(values_of(tick++)));
    return true;
  });
  return tick - from;
}

TEST(Track, HasNothingUntilItIsResetAndAfterItIsClosed) {
  Track track;
  EXPECT_EQ(track.end_from(0), 0);
  track.reset(5);
  for (Tick tick = 5; tick < 9; ++tick) track.push(values_of(tick));
  EXPECT_EQ(track.end_from(4), 4);
  EXPECT_EQ(track.end_from(5), 9);
  EXPECT_EQ(read_and_check(track, 6, 100), 3);
  track.drop_before(20);
  EXPECT_EQ(track.to(), 20);
  EXPECT_EQ(read_and_check(track, 6, 100), 0);
  track.close();
  EXPECT_EQ(track.end_from(20), 20);
}

// A large module keeps tens of MB, and would stall for as long as it took to copy them.
TEST(Track, NeverMovesTheValuesThatItKeeps) {
  constexpr Tick kKept = 600;
  Track track;
  track.reset(0);
  const auto place_of = [&](Tick tick) {
    const std::uint32_t* place = nullptr;
    track.read(tick, tick + 1,
               [&](Track::Values values) { return place = values.empty() ? nullptr : values.data(); });
    return place;
  };
  std::vector<const std::uint32_t*> places;
  for (Tick tick = 0; tick < 5000; ++tick) {
    track.push(values_of(tick));
    places.push_back(place_of(tick));
    track.drop_before(tick - kKept);
    ASSERT_EQ(place_of(track.from()), places[track.from()]) << tick;
    ASSERT_EQ(read_and_check(track, track.from(), track.from() + 1), 1);
  }
}

TEST(Track, FillsItsStockFirst) {
  Track::Stock stock = Track::stock_for(300'000);
  ASSERT_FALSE(stock.empty());
  const std::uint32_t* const first = stock.back().get();
  Track track;
  track.reset(1);
  track.take(std::move(stock));
  track.push(values_of(1));
  bool is_there = false;
  track.read(1, 2, [&](Track::Values values) { return is_there = values.data() == first; });
  EXPECT_TRUE(is_there);
  while (track.to() < 3000) {
    track.push(values_of(track.to()));
    track.drop_before(track.to() - 600);
    ASSERT_EQ(read_and_check(track, track.from(), track.from() + 1), 1);
  }
}

TEST(Track, AReaderThatStallsHoldsNobodyUpAndStillReadsWhatItBegan) {
  Track track;
  track.reset(0);
  for (Tick tick = 0; tick < 10; ++tick) track.push(values_of(tick));
  Tick tick = 1;
  track.read(1, 10, [&](Track::Values values) {
    for (int more = 0; more < 1000; ++more) {
      track.push(values_of(track.to()));
      track.drop_before(track.to() - 5);
    }
    EXPECT_THAT(values, ::testing::ElementsAreArray(values_of(tick++)));
    return true;
  });
  EXPECT_EQ(tick, 10);
}

TEST(Track, ReadersOnOtherThreadsFindATickRightOrNotAtAll) {
  Track track;
  track.reset(0);
  std::atomic<Tick> ticks_read = 0;
  const auto read = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) ticks_read += read_and_check(track, track.to() - 3, kLastTick);
  };
  const std::array readers{std::jthread(read), std::jthread(read)};
  while (track.to() < 20'000 || (ticks_read < 1000 && track.to() < kLastTick)) {
    track.push(values_of(track.to()));
    track.drop_before(track.to() % 1000 == 0 ? track.to() + 1 : track.to() - 4);
  }
  EXPECT_GE(ticks_read, 1000);
}

TEST(Track, LongSilencesBetweenSpikesAreReadLikeAnyOtherTicks) {
  const auto size_at = [](Tick tick) -> std::size_t { return tick % 9000 == 5 || tick % 9000 == 11 ? 2 : 0; };
  for (const Tick kept : {3, 700, 10'000}) {
    Track track;
    track.reset(-4);
    while (track.to() < 20'000) {
      track.push(std::vector<std::uint32_t>(size_at(track.to())));
      track.drop_before(track.to() - kept);
      if (track.to() % 1000 > 15) continue;
      Tick tick = track.from();
      track.read(tick, kLastTick, [&](Track::Values values) {
        if (values.size() != size_at(tick)) return false;
        return ++tick < kLastTick;
      });
      ASSERT_EQ(tick, track.to()) << kept;
    }
  }
}

}  // namespace
}  // namespace myelin
