#include "launch/interrupts.h"

#include <unistd.h>

#include <csignal>
#include <thread>

namespace myelin {
namespace {

void count(int signal) {
  // A closing terminal sends several hang-ups, which are not a user's impatience.
  if (signal != SIGHUP || !interrupted()) note_interrupt();
}

}  // namespace

void catch_interrupts() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGINT, count);
  std::signal(SIGTERM, count);
  if (std::signal(SIGHUP, count) == SIG_IGN) std::signal(SIGHUP, SIG_IGN);  // under nohup
}

// PR_SET_PDEATHSIG would fire when the parent's thread ends, and a pipe stays open in the parent's forks.
void end_with(pid_t parent) {
  // The parent may have passed on either way of not hearing it.
  std::signal(SIGTERM, SIG_DFL);
  sigset_t terminate{};
  sigaddset(&terminate, SIGTERM);
  pthread_sigmask(SIG_UNBLOCK, &terminate, nullptr);
  std::thread([parent] {
    while (getppid() == parent) std::this_thread::sleep_for(std::chrono::milliseconds(50));
    if (!interrupted()) kill(getpid(), SIGTERM);
  }).detach();
}

}  // namespace myelin
