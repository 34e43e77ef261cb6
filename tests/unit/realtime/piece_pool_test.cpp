#include "realtime/piece_pool.h"

#include <gmock/gmock.h>

#include <array>
#include <thread>

namespace myelin {
namespace {

TEST(PiecePool, AThreadTakesItsOwnFirstAndThenThoseThatOthersWouldTakeLast) {
  PiecePool pool(3);
  pool.fill(6);
  std::vector<std::uint32_t> taken;
  while (const auto piece = pool.take(1)) taken.push_back(*piece);
  EXPECT_THAT(taken, ::testing::ElementsAre(2, 3, 1, 0, 5, 4));
}

TEST(PiecePool, AThreadBeyondThePlannedOnesSharesTheirPieces) {
  PiecePool pool(2);
  pool.fill(4);
  EXPECT_EQ(pool.take(5), 2);
}

TEST(PiecePool, GivesEachPieceOnceWhileStagesChangeInSize) {
  constexpr std::uint32_t kStages = 200;
  PiecePool pool(4);
  std::array<std::uint32_t, kStages> times_taken{};
  std::atomic<std::uint32_t> size = 1;
  pool.fill(size);
  std::array<std::thread, 4> threads;
  for (unsigned thread = 0; thread < threads.size(); ++thread) {
    threads[thread] = std::thread([&, thread] {
      while (size <= kStages) {
        const auto piece = pool.take(thread);
        if (!piece) continue;
        ++times_taken.at(*piece);
        if (pool.finish_one() && ++size <= kStages) pool.fill(size);
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  for (std::uint32_t piece = 0; piece < kStages; ++piece) EXPECT_EQ(times_taken[piece], kStages - piece);
}

}  // namespace
}  // namespace myelin
