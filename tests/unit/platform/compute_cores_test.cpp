#include "platform/posix/compute_cores.h"

#include <gtest/gtest.h>

#include <future>

#include "platform/posix/thread.h"
#include "unit/platform/harness.h"

namespace myelin::posix {
namespace {

TEST(ComputeCores, OneThatStandsStillInATaskGetsTheCoreOfOneThatHasNone) {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<unsigned> cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  if (cores.size() < 2) GTEST_SKIP() << "it takes two cores";
  for (const bool has_task : {false, true}) {
    ComputeCores threads(2, {cores[0], cores[1]});
    std::promise<void> begun;
    std::promise<void> goes_on;
    const std::jthread still([&] {
      threads.enter(1);
      if (has_task) threads.begin_task(1, monotonic_now() - kSecond);
      begun.set_value();
      goes_on.get_future().wait();
      EXPECT_EQ(present_core(), cores[has_task ? 0 : 1]);
    });
    const std::jthread busy([&] {
      threads.enter(0);
      begun.get_future().wait();
      const auto trades = [&] {
        threads.offer_core(0, monotonic_now());
        return present_core() == cores[1];
      };
      EXPECT_TRUE(has_task ? eventually(trades) : !trades());
      goes_on.set_value();
    });
  }
}

}  // namespace
}  // namespace myelin::posix
