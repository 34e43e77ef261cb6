#include "base/mailbox.h"

#include <gtest/gtest.h>

#include <thread>

namespace myelin {
namespace {

TEST(Mailbox, GivesEachThreadsValuesOnceAndInOrder) {
  constexpr int kEach = 20'000;
  Mailbox<std::pair<std::size_t, int>> mailbox;
  std::vector<int> next(4);
  std::vector<std::jthread> senders;
  senders.reserve(next.size());
  for (std::size_t sender = 0; sender < next.size(); ++sender) {
    senders.emplace_back([&, sender] {
      for (int value = 0; value < kEach; ++value) mailbox.leave({sender, value});
    });
  }
  while (std::ranges::min(next) < kEach) {
    for (const auto& [sender, value] : mailbox.take()) ASSERT_EQ(value, next[sender]++);
  }
  EXPECT_TRUE(mailbox.empty());
}

}  // namespace
}  // namespace myelin
