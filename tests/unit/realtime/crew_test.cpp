#include "realtime/crew.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <latch>
#include <thread>
#include <utility>

namespace myelin {
namespace {

// Its clock moves whenever it is read, so helpers give up and the leader sleeps again and again.
class ImpatientHost final : public TickHost {
 public:
  void drive(std::shared_ptr<TickActor> /*actor*/) override {}
  void post(std::function<void()> /*task*/) override {}
  void post_back(std::function<void()> /*task*/) override {}
  void compute(std::int64_t /*rank*/, std::function<void(Parallel&)> /*work*/,
               std::function<void()> /*done*/) override {}
  Nanos now() override { return now_ += 10 * kMicrosecond; }
  void wake(unsigned threads) override { woken += threads; }
  void send(Peer /*to*/, Bytes /*datagram*/) override {}
  std::optional<unsigned> core() override { return only_core; }
  bool move_off(std::span<const unsigned> /*cores*/) override { return false; }
  void flush() override {}
  std::size_t backlog(Peer /*to*/) override { return 0; }

  unsigned woken = 0;
  std::optional<unsigned> only_core;

 private:
  std::atomic<Nanos> now_ = 0;
};

std::jthread keep_helping(Crew& crew, unsigned thread) {
  return std::jthread([&crew, thread](const std::stop_token& stop) {
    while (!stop.stop_requested()) crew.help(thread, [thread] { return thread % 2 == 0; });
  });
}

TEST(Crew, NeedsNoneOfTheHelpersThatItInvites) {
  ImpatientHost host;
  Crew crew(host, 8);
  crew.begin(5);
  EXPECT_EQ(host.woken, 4);
  EXPECT_EQ(crew.vacancies(), 4);
  std::vector<int> calls(11);
  crew.for_each(calls.size(), [&](std::size_t index) { ++calls[index]; });
  EXPECT_EQ(calls, std::vector(11, 1));
  crew.end();
  EXPECT_EQ(crew.vacancies(), 0);
}

TEST(Crew, StopsInvitingHelpersForWhichThereIsNoCore) {
  ImpatientHost host;
  host.only_core = 3;
  Crew crew(host, 8);
  crew.begin(8);
  crew.help(1, [] { return false; });
  crew.end();
  crew.begin(8);
  EXPECT_EQ(crew.vacancies(), 0);
  EXPECT_EQ(host.woken, 7);
}

TEST(Crew, DoesEachIndexOnceWhileHelpersComeAndGo) {
  ImpatientHost host;
  Crew crew(host, 3);
  const std::array helpers = {keep_helping(crew, 0), keep_helping(crew, 1), keep_helping(crew, 2)};
  crew.begin(3);
  for (std::size_t loop = 0; loop < 5000; ++loop) {
    std::vector<int> calls(loop * 7 % 70);
    crew.for_each(calls.size(), [&](std::size_t index) { ++calls.at(index); });
    ASSERT_EQ(calls, std::vector(calls.size(), 1));
  }
}

// The counts are plain, so the thread sanitizer sees if two calls for an index overlap.
TEST(Crew, EndsTheWorkAheadBeforeItsIndexIsTakenAgain) {
  ImpatientHost host;
  Crew crew(host, 4);
  const std::array helpers = {keep_helping(crew, 0), keep_helping(crew, 1), keep_helping(crew, 2)};
  for (std::size_t tick = 0; tick < 300; ++tick) {
    crew.begin(2 + tick / 20 % 3);
    std::vector<int> calls(2 + tick / 10 * 7 % 70);
    std::vector<int> ahead_after(calls.size());
    std::vector<std::atomic<bool>> is_busy(calls.size());
    const auto alone = [&](std::size_t index, const auto& work) {
      EXPECT_FALSE(is_busy.at(index).exchange(true, std::memory_order_relaxed));
      work();
      is_busy[index].store(false, std::memory_order_relaxed);
    };
    const Crew::Body body = [&](std::size_t index) { alone(index, [&] { ++calls[index]; }); };
    const Crew::Body ahead = [&](std::size_t index) {
      alone(index, [&] {
        if (tick % 10 == 0) std::this_thread::yield();
        EXPECT_LT(std::exchange(ahead_after[index], calls[index]), calls[index]);
      });
    };
    for (int round = 0; round < 10; ++round) {
      crew.repeat(calls.size(), body, &ahead);
      if (round == 5) crew.for_each(3, [](std::size_t /*index*/) {});
    }
    crew.settle();
    crew.end();
    ASSERT_EQ(calls, std::vector(calls.size(), 10));
    ASSERT_TRUE(std::ranges::none_of(is_busy, [](const auto& busy) { return busy.load(); }));
  }
}

TEST(Crew, GoesOnBesideAHelperThatWorksAheadAndTakesOverIfItThenLeaves) {
  ImpatientHost host;
  Crew crew(host, 2);
  crew.begin(2);
  std::atomic<bool> leaves = false;
  const std::jthread helper([&] {
    while (!leaves) crew.help(1, [&] { return leaves.load(); });
  });
  std::latch both(2);
  std::latch next_has_begun(1);
  std::atomic<int> helpers_index = -1;
  const Crew::Body ahead = [&](std::size_t /*index*/) {
    if (std::this_thread::get_id() != helper.get_id()) return;
    next_has_begun.wait();
    leaves = true;
  };
  crew.repeat(
      2,
      [&](std::size_t index) {
        if (std::this_thread::get_id() == helper.get_id()) helpers_index = static_cast<int>(index);
        both.arrive_and_wait();
      },
      &ahead);
  ASSERT_EQ(helpers_index, 1);
  std::array<bool, 2> came_after{};
  crew.repeat(
      2,
      [&](std::size_t index) {
        came_after.at(index) = leaves;
        if (index == 0) next_has_begun.count_down();
      },
      nullptr);
  crew.settle();
  EXPECT_EQ(came_after, (std::array{false, true}));
}

TEST(Crew, HandsAHelpersFailureToTheLeader) {
  ImpatientHost host;
  Crew crew(host, 2);
  const std::jthread helper = keep_helping(crew, 1);
  crew.begin(2);
  std::latch both(2);
  const auto fail_on_helper = [&](std::size_t /*index*/) {
    both.arrive_and_wait();
    if (std::this_thread::get_id() == helper.get_id()) throw std::domain_error("not finite");
  };
  EXPECT_THROW(crew.for_each(2, fail_on_helper), std::domain_error);
  EXPECT_NO_THROW(crew.for_each(2, [](std::size_t /*index*/) {}));
}

}  // namespace
}  // namespace myelin
