#include "platform/posix/background_log.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <latch>

namespace myelin::posix {
namespace {

struct StuckSink final : spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    freed.wait();
    lines.emplace_back(message.payload.begin(), message.payload.end());
  }
  void flush_() override {}

  std::latch freed{1};
  std::vector<std::string> lines;
};

TEST(BackgroundLog, AStuckDiskHoldsUpNobodyAndCostsBoundedMemory) {
  const auto usual = spdlog::default_logger();
  const auto disk = std::make_shared<StuckSink>();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("stuck", disk));
  {
    const BackgroundLog log;
    for (int line = 0; line < 5000; ++line) spdlog::info("line {}", line);
    spdlog::critical("last words");
    disk->freed.count_down();
  }
  spdlog::set_default_logger(usual);
  ASSERT_EQ(disk->lines.size(), 4098);
  EXPECT_EQ(disk->lines[4095], "line 4095");
  EXPECT_EQ(disk->lines[4096], "last words");
  EXPECT_THAT(disk->lines[4097], testing::StartsWith("904 lines were left out"));
}

}  // namespace
}  // namespace myelin::posix
