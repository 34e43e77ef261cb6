#include <unistd.h>

#include "platform/posix/posix_files.h"
#include "unit/platform/harness.h"

namespace myelin {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using RealHost = Cluster;

struct Poller final : Actor {
  explicit Poller(std::function<Nanos()> step) : on_poll(std::move(step)) {}
  void receive(Peer, ByteView) override {}
  void disconnected(Peer) override {}
  Nanos poll() override { return on_poll(); }
  std::function<Nanos()> on_poll;
};

TEST_F(RealHost, PollsAtTheTimeAskedForAndNotBefore) {
  const auto host = PosixHost::open(options(0));
  Nanos asked = 0;
  int polls = 0;
  Poller actor([&] {
    EXPECT_GE(host->now(), asked);
    if (++polls == 50) host->stop();
    return asked = host->now() + polls % 3 * 200 * kMicrosecond;
  });
  host->run(actor);
  EXPECT_EQ(polls, 50);
}

TEST_F(RealHost, AnIdleHostDoesNotPoll) {
  int polls = 0;
  Process node(options(0));
  node.call([&] { node.on_poll = [&] { return ++polls, kNever; }; });
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  EXPECT_LE(node.call([&] { return polls; }), 2);
}

TEST_F(RealHost, AClientRunsAgainAfterAStop) {
  const auto host = PosixHost::open(options(kNoNode));
  int polls = 0;
  Poller actor([&] {
    if (++polls % 3 == 0) host->stop();
    return host->now();
  });
  host->run(actor);
  host->run(actor);
  EXPECT_EQ(polls, 6);
}

TEST_F(RealHost, RefusesATakenAddressAFolderInUseAndAShortKey) {
  const auto first = PosixHost::open(options(0));
  HostOptions second = options(0);
  second.data += "-other";
  EXPECT_THAT([&] { PosixHost::open(second); }, ThrowsMessage<RunError>(HasSubstr("in use")));
  second = options(1);
  second.data = options(0).data;
  EXPECT_THAT([&] { PosixHost::open(second); }, ThrowsMessage<RunError>(HasSubstr("another node")));
  second.key = text("short");
  EXPECT_THROW(PosixHost::open(second), InputError);
}

TEST_F(RealHost, ItsFolderIsInUseForAsLongAsItLives) {
  const auto data = options(0).data;
  EXPECT_FALSE(data_in_use(data));
  auto host = PosixHost::open(options(0));
  EXPECT_EQ(lock_path(data), nullptr);
  EXPECT_TRUE(data_in_use(data));
  host.reset();
  EXPECT_FALSE(data_in_use(data));
  EXPECT_NE(lock_path(data), nullptr);
  EXPECT_TRUE(std::filesystem::is_empty(data));
}

TEST_F(RealHost, AJobAsideTakesNoComputeThreadAndHasLessPriority) {
  HostOptions one_thread = options(0);
  one_thread.compute_threads = 1;
  std::atomic<int> arrived = 0;
  std::atomic<int> met = 0;
  std::array<int, 2> niceness{};
  Process node(one_thread);
  for (const std::int64_t rank : {kAside, std::int64_t{0}}) {
    const auto meet = [&, rank](Parallel&) {
      niceness.at(rank == 0 ? 0 : 1) = ::nice(0);
      ++arrived;
      met += eventually([&] { return arrived == 2; });
    };
    node.call([&] { node.host->compute(rank, meet, [] {}); });
  }
  ASSERT_TRUE(eventually([&] { return met == 2; }));
  EXPECT_EQ(niceness[1], std::min(niceness[0] + 10, 19));
}

TEST_F(RealHost, JobsRunElsewhereAndCompleteOnTheActorsThread) {
  std::vector<int> written;
  int computed = 0;
  Process node(options(0));
  node.call([&] {
    const auto actor = std::this_thread::get_id();
    for (int job = 0; job < 200; ++job) {
      node.host->compute(
          0, [actor](Parallel&) { EXPECT_NE(std::this_thread::get_id(), actor); },
          [&, actor] { computed += std::this_thread::get_id() == actor; });
      node.host->disk(
          DiskLane::kModuleLog, [job](Files& files) { files.append("log", Bytes(1, job)); },
          [&, job] { written.push_back(job); });
    }
  });
  ASSERT_TRUE(
      eventually([&] { return node.call([&] { return computed == 200 && written.size() == 200; }); }));
  EXPECT_TRUE(std::ranges::is_sorted(written));
  EXPECT_EQ(open_files(options(0).data)->read("log"), pattern(200, 0));
}

TEST_F(RealHost, ABusyDiskLaneHoldsUpNoOther) {
  std::promise<void> other_lane_ran;
  std::future_status status{};
  {
    Process node(options(0));
    node.call([&] {
      node.host->disk(
          DiskLane::kArchive, [&](Files&) { status = other_lane_ran.get_future().wait_for(kPatience); },
          [] {});
      node.host->disk(DiskLane::kInputLog, [&](Files&) { other_lane_ran.set_value(); }, [] {});
    });
  }
  EXPECT_EQ(status, std::future_status::ready);
}

TEST_F(RealHost, AnActorThatThrowsLeavesNoJobRunningAndNoWriteUndone) {
  const auto host = PosixHost::open(options(0));
  std::atomic<int> running = 0;
  Poller actor([&]() -> Nanos {
    for (int job = 0; job < 100; ++job) {
      const auto nap = [&](Parallel&) {
        ++running;
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
        --running;
      };
      host->compute(job, nap, [] { ADD_FAILURE(); });
      host->disk(
          DiskLane::kInputLog, [](Files& files) { files.append("log", Bytes(1)); }, [] { ADD_FAILURE(); });
    }
    throw RunError("gave up");
  });
  EXPECT_THROW(host->run(actor), RunError);
  EXPECT_EQ(running, 0);
  EXPECT_EQ(open_files(options(0).data)->read("log").size(), 100);
}

TEST_F(RealHost, AJobThatThrowsEndsTheProcess) {
  const auto read_missing_file = [&] {
    Process node(options(0));
    node.call(
        [&] { node.host->disk(DiskLane::kArchive, [](Files& files) { files.read("missing"); }, [] {}); });
  };
  EXPECT_EXIT(read_missing_file(), testing::ExitedWithCode(1), "");
}

TEST_F(RealHost, ANodeWhoseTurnsAreLongStillReadsManySlicesBetweenThem) {
  Process sender(options(0));
  Process busy(options(1));
  sender.send(1, text("hello"));
  busy.await(0, 1);
  // A message of 64 slices, which would take as many turns. These grow, so that the load does not matter.
  int turns = 0;
  busy.call([&] {
    busy.on_poll = [&] {
      if (busy.heard[0].size() == 1) std::this_thread::sleep_for(std::chrono::milliseconds(5 * ++turns));
      return Nanos{0};
    };
  });
  sender.send(1, pattern(4 << 20, 0));
  busy.await(0, 2);
  EXPECT_LT(busy.call([&] { return busy.on_poll = [] { return kNever; }, turns; }), 48);
}

}  // namespace
}  // namespace myelin
