#include "consensus/log_file.h"

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

#include "platform/posix/posix_files.h"
#include "unit/platform/harness.h"

namespace myelin::consensus {
namespace {

namespace fs = std::filesystem;

class LogFileOnDisk : public ::testing::Test {
 protected:
  LogState loaded() const { return log.load(*files).state.value(); }

  TemporaryFolder folder;
  std::unique_ptr<Files> files = open_files(folder.path);
  LogFile log{"", 1};
  LogRecord whole{{.epoch = {.members = {0, 1, 2}}, .standing = Standing::kVoter}};
};

TEST_F(LogFileOnDisk, OneOfAnEarlierReleaseIsACopyIfItWasWrittenBeforeItCameHere) {
  files->replace(log.path(), log.file_of(whole));
  fs::last_write_time(folder.path / log.path(), fs::file_time_type::clock::now() + std::chrono::hours(1));
  EXPECT_FALSE(loaded().restored);
  fs::last_write_time(folder.path / log.path(), fs::file_time_type::clock::now() - std::chrono::hours(1));
  EXPECT_TRUE(loaded().restored);
}

TEST_F(LogFileOnDisk, OneThatHasChangedSinceItsLastRecordMayHaveLostItsEnd) {
  log.replace(*files, whole);
  const std::uintmax_t size = fs::file_size(folder.path / log.path());
  log.extend(*files, whole);
  const Nanos written = files->times(log.path()).changed;
  do {
    fs::resize_file(folder.path / log.path(), size);
    files->renew_times(log.path());
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  } while (files->times(log.path()).changed <= written + kSecond);
  EXPECT_TRUE(loaded().torn);
}

}  // namespace
}  // namespace myelin::consensus
