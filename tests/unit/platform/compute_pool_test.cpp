#include "platform/posix/compute_pool.h"

#include <set>

#include "unit/platform/harness.h"

namespace myelin {
namespace {

struct Pool {
  explicit Pool(unsigned threads) : pool(threads) {}

  void submit(std::function<void(Parallel&)> work, std::int64_t rank = 0) {
    ++unfinished;
    pool.submit(rank, [this, work = std::move(work)](Parallel& parallel) {
      work(parallel);
      --unfinished;
    });
  }
  bool drains() {
    return eventually([this] { return unfinished == 0; });
  }

  std::atomic<int> unfinished = 0;
  posix::ComputePool pool;
};

// Only returns true if `count` threads are in it at once.
bool meet(std::atomic<int>& arrived, int count) {
  ++arrived;
  return eventually([&] { return arrived >= count; });
}

TEST(ComputePool, RunsTheLeastRankFirstAndEqualRanksInOrder) {
  Pool pool(1);
  std::atomic<int> gate = 0;
  std::string order;
  pool.submit([&](Parallel&) { meet(gate, 2); }, INT64_MIN);
  for (const auto& job : {std::pair{5, 'd'}, {-1, 'a'}, {2, 'b'}, {9, 'e'}, {2, 'c'}}) {
    pool.submit([&, job](Parallel&) { order += job.second; }, job.first);
  }
  ++gate;
  ASSERT_TRUE(pool.drains());
  EXPECT_EQ(order, "abcde");
}

TEST(ComputePool, LongJobsGetEveryThreadEvenAfterManyShortOnes) {
  Pool pool(6);
  for (int job = 0; job < 1000; ++job) pool.submit([](Parallel&) {});
  ASSERT_TRUE(pool.drains());
  std::atomic<int> arrived = 0;
  for (int job = 0; job < 6; ++job) pool.submit([&](Parallel&) { EXPECT_TRUE(meet(arrived, 6)); });
  EXPECT_TRUE(pool.drains());
}

TEST(ComputePool, NoMoreThreadsWorkOnALoopThanItIsWideWhoeverBeginsIt) {
  Pool pool(3);
  std::atomic<int> computing = 0;
  for (int round = 0; round < 200; ++round) {
    pool.pool.for_each(8, [&](std::size_t) {
      EXPECT_LE(++computing, 3);
      std::this_thread::yield();
      --computing;
    });
  }
}

TEST(ComputePool, SleepingThreadsJoinALoop) {
  Pool pool(4);
  for (int round = 0; round < 20; ++round) {
    std::atomic<int> arrived = 0;
    pool.submit([&](Parallel& parallel) {
      parallel.for_each(4, [&](std::size_t) { EXPECT_TRUE(meet(arrived, 4)); });
    });
    ASSERT_TRUE(pool.drains());
  }
}

TEST(ComputePool, ALoopEndsWithNoIdleThread) {
  Pool pool(2);
  std::atomic<int> start = 0;
  std::atomic<int> end = 0;
  std::set<std::size_t> seen;
  pool.submit([&](Parallel&) { EXPECT_TRUE(meet(start, 2) && meet(end, 2)); });
  pool.submit([&](Parallel& parallel) {
    meet(start, 2);
    parallel.for_each(100, [&](std::size_t index) { seen.insert(index); });
    ++end;
  });
  ASSERT_TRUE(pool.drains());
  EXPECT_EQ(seen.size(), 100);
}

TEST(ComputePool, AHelperLeavesALongLoopForAWaitingJob) {
  Pool pool(2);
  std::atomic<int> both_in_loop = 0;
  std::atomic<bool> job_ran = false;
  std::atomic<int> indices_after_job = 0;
  pool.submit([&](Parallel& parallel) {
    parallel.for_each(10'000, [&](std::size_t) {
      meet(both_in_loop, 2);
      job_ran ? void(++indices_after_job) : std::this_thread::sleep_for(std::chrono::milliseconds(1));
    });
  });
  ASSERT_TRUE(eventually([&] { return both_in_loop >= 2; }));
  pool.submit([&](Parallel&) { job_ran = true; });
  ASSERT_TRUE(pool.drains());
  EXPECT_GT(indices_after_job, 1);
}

TEST(ComputePool, RivalLoopsRunEachIndexOnce) {
  for (const unsigned threads : {1, 3, 8, 40}) {
    Pool pool(threads);
    for (int job = 0; job < 5; ++job) {
      pool.submit([](Parallel& parallel) {
        for (std::size_t round = 0; round < 2000; ++round) {
          std::vector<int> calls(round % 50);
          parallel.for_each(calls.size(), [&](std::size_t index) { ++calls[index]; });
          ASSERT_THAT(calls, testing::Each(1));
        }
      });
    }
    EXPECT_TRUE(pool.drains());
  }
}

TEST(ComputePool, LoopsNestAndPassOnExceptions) {
  Pool pool(4);
  std::atomic<int> calls = 0;
  pool.submit([&](Parallel& parallel) {
    EXPECT_THROW(parallel.for_each(64, [](std::size_t index) { MYELIN_WELL_FORMED(index % 8 != 7); }),
                 DecodeError);
    parallel.for_each(16, [&](std::size_t) { parallel.for_each(10, [&](std::size_t) { ++calls; }); });
  });
  ASSERT_TRUE(pool.drains());
  EXPECT_EQ(calls, 160);
}

}  // namespace
}  // namespace myelin
