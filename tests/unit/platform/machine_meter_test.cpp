#include "platform/posix/machine_meter.h"

#include "platform/posix/compute_threads.h"
#include "platform/posix/packet_socket.h"
#include "platform/posix/repetition.h"
#include "unit/platform/harness.h"

namespace myelin::posix {
namespace {

// Each task uses so much processor time, and then is without its core for as long again.
struct HalfServed final : TickActor {
  static constexpr Nanos kWork = 20 * kMillisecond;

  struct Worker final : TickWorker {
    explicit Worker(HalfServed& of) : actor(of) {}
    bool take() override { return actor.wanted.exchange(false); }
    void work() override {
      const Nanos until = read_clock(CLOCK_THREAD_CPUTIME_ID) + kWork;
      while (read_clock(CLOCK_THREAD_CPUTIME_ID) < until) {
      }
      std::this_thread::sleep_for(std::chrono::nanoseconds(kWork));
    }
    void finish() override { ++actor.done; }
    HalfServed& actor;
  };

  std::unique_ptr<TickWorker> make_worker(unsigned /*thread*/) override {
    return std::make_unique<Worker>(*this);
  }
  bool receive(Peer /*from*/, ByteView /*datagram*/) override { return false; }
  Nanos poll() override { return kNever; }

  std::atomic<bool> wanted = false;
  std::atomic<int> done = 0;
};

TEST(MachineMeter, TellsTheTimeThatComputeThreadsRanFromTheTimeThatTheyWereAwake) {
  HalfServed actor;
  const Nanos began = monotonic_now();
  ComputeThreads threads(1, {});
  threads.work_for(&actor);
  MachineMeter meter([&](MachineTimes& times) { threads.add_times(times); }, [](MachineUse&) {});
  int tasks = 0;
  const auto work = [&] {
    actor.wanted = true;
    threads.wake(1);
    ++tasks;
    return eventually([&] { return actor.done == tasks; });
  };
  ASSERT_TRUE(eventually([&] { return work() && meter.times().wakings > 0; }));
  const Nanos worked = monotonic_now();
  ASSERT_TRUE(eventually([&] { return meter.use().wall_ms * kMillisecond > std::uint64_t(worked); }));

  const MachineTimes times = meter.times();
  EXPECT_GE(times.ran, tasks * HalfServed::kWork);
  EXPECT_GE(times.awake, 2 * tasks * HalfServed::kWork);
  EXPECT_GE(times.waking, 0);
  EXPECT_LE(times.awake + times.waking, monotonic_now() - began);
  EXPECT_GE(times.cores, 1U);
  EXPECT_EQ(times.pinned, 0U);
  // The kernel rounds each of the two down to 10 ms.
  EXPECT_GE(meter.use().computing_ms + meter.use().sending_ms + 20, tasks * HalfServed::kWork / kMillisecond);
}

TEST(MachineMeter, AThreadThatCannotHaveItsCoreDoesNotCountAsPinned) {
  ComputeThreads threads(2, {present_core(), CPU_SETSIZE - 1});
  threads.stop();
  EXPECT_EQ(threads.pinned(), 1U);
}

TEST(MachineMeter, CountsThePacketsThatThisMachineDrops) {
  constexpr std::uint64_t kPackets = 400;
  constexpr std::size_t kBytes = 50'000;
  PacketSocket socket({asio::ip::address_v4::loopback(), 0});
  Endpoint self;
  socklen_t size = self.capacity();
  ::getsockname(socket.descriptor(), self.data(), &size);
  PacketBatch batch;
  for (std::uint64_t packet = 0; packet < kPackets; ++packet) batch.add(0, self, kBytes);
  batch.add(0, {self.address(), 0}, kBytes);  // no packet may go to port 0
  socket.send(batch);

  MachineUse use;
  PacketInbox inbox;
  std::uint64_t received = 0;
  EXPECT_TRUE(eventually([&] {
    socket.receive(inbox);
    received += inbox.size();
    socket.add_traffic(use = {});
    return received + use.unread + use.unsent == kPackets + 1;
  }));
  EXPECT_GT(use.unread, 0U);
  EXPECT_GE(use.unsent, 1U);
  EXPECT_EQ(use.sent_kb, (kPackets + 1) * kBytes / 1000);
}

TEST(Repetition, PacketsThatTheSocketHadNoRoomForAreNotTheNetworksLoss) {
  Repetition repetition;
  repetition.overflows = [] { return 5; };
  repetition.note_loss(10 * kSecond);
  repetition.note_loss(10 * kSecond + kMillisecond);
  EXPECT_FALSE(repetition.wanted(10 * kSecond + 2 * kMillisecond));
  repetition.note_loss(12 * kSecond);
  EXPECT_TRUE(repetition.wanted(12 * kSecond));
}

}  // namespace
}  // namespace myelin::posix
