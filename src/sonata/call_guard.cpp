#include "sonata/call_guard.h"

#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <tuple>
#include <utility>

namespace myelin::sonata {
namespace {

constexpr std::size_t kSpareBytes = 256'000'000;
// Only the process's own instructions count, so neither a slow disk nor a busy machine uses these up.
constexpr std::size_t kSpareSeconds = 3;
constexpr std::size_t kBytesPerSecond = 5'000'000;

std::string last_words;
std::array<char, 1 << 16> signal_stack;  // for an endless recursion

std::string as_line(const std::string& refusal) { return "myelin: " + refusal + "\n"; }

void end_as_refused(int /*signal*/) {
  std::ignore = ::write(STDERR_FILENO, last_words.data(), last_words.size());
  ::_exit(2);
}

std::size_t mapped_bytes() {
  std::size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  return pages * ::getpagesize();
}

// None for 0.
void set_time_limit(std::size_t seconds) {
  const itimerval timer{.it_value = {.tv_sec = static_cast<time_t>(seconds)}};
  ::setitimer(ITIMER_VIRTUAL, &timer, nullptr);
}

}  // namespace

CrashAsRefusal::CrashAsRefusal(const std::string& refusal) {
  last_words = as_line(refusal);
  const stack_t stack{.ss_sp = signal_stack.data(), .ss_size = signal_stack.size()};
  ::sigaltstack(&stack, &stack_before_);
  struct sigaction action{};
  action.sa_handler = end_as_refused;
  action.sa_flags = SA_ONSTACK;
  for (std::size_t i = 0; i < kSignals.size(); ++i) ::sigaction(kSignals[i], &action, &actions_before_[i]);
}

CrashAsRefusal::~CrashAsRefusal() {
  for (std::size_t i = 0; i < kSignals.size(); ++i) ::sigaction(kSignals[i], &actions_before_[i], nullptr);
  ::sigaltstack(&stack_before_, nullptr);
}

CallGuard::CallGuard(const std::string& refusal, std::size_t bytes)
    : words_before_(std::exchange(last_words, as_line(refusal))) {
  ::getrlimit(RLIMIT_AS, &memory_before_);
  const rlimit memory{std::min<rlim_t>(memory_before_.rlim_cur, mapped_bytes() + kSpareBytes + bytes),
                      memory_before_.rlim_max};
  ::setrlimit(RLIMIT_AS, &memory);
  set_time_limit(kSpareSeconds + bytes / kBytesPerSecond);
}

CallGuard::~CallGuard() {
  set_time_limit(0);
  ::setrlimit(RLIMIT_AS, &memory_before_);
  last_words.swap(words_before_);
}

}  // namespace myelin::sonata
