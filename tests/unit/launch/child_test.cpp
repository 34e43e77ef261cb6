#include "launch/child.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

namespace myelin {
namespace {

// The child is this program, which lists its tests and succeeds.
std::optional<std::string> news_of_success(bool ends_with_run) {
  const std::string log = fmt::format("{}child-{}.log", testing::TempDir(), getpid());
  Child child("the child", {"--gtest_list_tests"}, log, true, ends_with_run);
  std::optional<std::string> news = child.tend(0);
  EXPECT_NE(child.pid(), 0);
  while (child.pid() != 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    news = child.tend(0);
  }
  std::filesystem::remove(log);
  return news;
}

TEST(Child, OneThatEndsWithTheRunIsNoNews) { EXPECT_EQ(news_of_success(true), std::nullopt); }

TEST(Child, AnyOtherThatEndsIsReported) {
  EXPECT_EQ(news_of_success(false), "the child ended (exit status 0) and will be started again");
}

}  // namespace
}  // namespace myelin
