#include "platform/posix/disk_watch.h"

#include <gtest/gtest.h>

namespace myelin {
namespace {

// Its calls last for as long as the test says, on a clock of the test's own.
class DiskWatchTest : public ::testing::Test, private Files {
 protected:
  // How far overdue a write of that many bytes came to be.
  Nanos write_for(Nanos time, std::size_t bytes = 0, Nanos between_looks = 10 * kMillisecond) {
    Nanos overdue = 0;
    during_call_ = [&] {
      watch_.look(now_);
      for (const Nanos end = now_ + time; now_ < end;) watch_.look(now_ += between_looks);
      overdue = watch_.overdue(DiskLane::kModuleLog);
    };
    watch_.run(DiskLane::kModuleLog, *this, [&](Files& files) { files.append("log", Bytes(bytes)); });
    watch_.look(now_);
    EXPECT_EQ(watch_.overdue(DiskLane::kModuleLog), 0) << "once it has returned";
    return overdue;
  }

  // The same for a write that takes several system calls.
  Nanos write_in_steps(int steps, Nanos each) {
    Nanos overdue = 0;
    during_call_ = [&] {
      for (int step = 0; step < steps; ++step) {
        watch_.look(now_);
        for (const Nanos end = now_ + each; now_ < end;) watch_.look(now_ += 10 * kMillisecond);
        overdue = std::max(overdue, watch_.overdue(DiskLane::kModuleLog));
        posix::note_disk_progress();
      }
    };
    watch_.run(DiskLane::kModuleLog, *this, [&](Files& files) { files.append("log", {}); });
    return overdue;
  }

 private:
  void append(const std::string& /*path*/, ByteView /*bytes*/) override { during_call_(); }
  bool exists(const std::string& /*path*/) override { return false; }
  std::vector<std::string> list(const std::string& /*folder*/) override { return {}; }
  Bytes read(const std::string& /*path*/) override { return {}; }
  void sync(const std::string& /*path*/) override {}
  void replace(const std::string& /*path*/, ByteView /*bytes*/) override {}
  void remove(const std::string& /*path*/) override {}

  posix::DiskWatch watch_;
  Nanos now_ = 0;
  std::function<void()> during_call_;
};

TEST_F(DiskWatchTest, ADiskThatIsAlwaysSlowIsSoonNotBlamedAnyMore) {
  EXPECT_EQ(write_for(7 * kSecond), 3 * kSecond);
  for (int call = 0; call < 30; ++call) EXPECT_EQ(write_for(7 * kSecond), 0);
}

TEST_F(DiskWatchTest, OneLongHangExcusesLittleAndIsForgotten) {
  write_for(1000 * kSecond);
  EXPECT_EQ(write_for(21 * kSecond), kSecond);
  for (int call = 0; call < 70; ++call) write_for(kSecond);
  EXPECT_EQ(write_for(5 * kSecond), kSecond);
}

TEST_F(DiskWatchTest, ALargeWriteMayTakeLonger) { EXPECT_EQ(write_for(6 * kSecond, 40'000'000), 0); }

TEST_F(DiskWatchTest, OnlyTheTimeWithoutProgressCounts) {
  EXPECT_EQ(write_in_steps(100, 2 * kSecond), 0);
  EXPECT_EQ(write_in_steps(2, 5 * kSecond), kSecond);
}

TEST_F(DiskWatchTest, APauseOfTheProcessIsNotHeldAgainstTheDisk) {
  EXPECT_EQ(write_for(60 * kSecond, 1, 30 * kSecond), 0);
}

}  // namespace
}  // namespace myelin
