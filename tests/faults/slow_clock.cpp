// With this library in LD_PRELOAD, time passes MYELIN_CLOCK_DIVISOR times more slowly, so that a sanitized
// cluster can keep pace. A clock shows its true reading divided by that, so all processes agree, deadlines
// and durations convert alike, and no lock is needed that could hide a race. TCP's timers keep true time.
#include <dlfcn.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <array>
#include <bit>
#include <cstdarg>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr std::int64_t kSecond = 1'000'000'000;

std::int64_t divisor() {
  static const std::int64_t value = std::strtol(std::getenv("MYELIN_CLOCK_DIVISOR"), nullptr, 10);
  return value;
}

timespec slowed(const timespec& time) {
  return {time.tv_sec / divisor(), (time.tv_sec % divisor() * kSecond + time.tv_nsec) / divisor()};
}

timespec true_time(const timespec& time) {
  const std::int64_t nanos = time.tv_nsec * divisor();
  return {time.tv_sec * divisor() + nanos / kSecond, nanos % kSecond};
}

// Calls the C library's function of that name.
template <auto Replacement, class Result = int, class... Arguments>
Result original(const char* name, Arguments... arguments) {
  static const auto function = reinterpret_cast<Result (*)(Arguments...)>(dlsym(RTLD_NEXT, name));
  return function(arguments...);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved
extern "C" {

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = original<clock_gettime>(__func__, clock, time);
  if (result == 0) *time = slowed(*time);
  return result;
}

int clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left) {
  const timespec asked = true_time(*time);
  timespec truly_left{};
  const int error = original<clock_nanosleep>(__func__, clock, flags, &asked, &truly_left);
  if (left != nullptr) *left = slowed(truly_left);
  return error;
}

int nanosleep(const timespec* duration, timespec* left) {
  const timespec asked = true_time(*duration);
  timespec truly_left{};
  const int result = original<nanosleep>(__func__, &asked, &truly_left);
  if (left != nullptr) *left = slowed(truly_left);
  return result;
}

int ppoll(pollfd* descriptors, nfds_t count, const timespec* duration, const sigset_t* signals) {
  const timespec asked = duration != nullptr ? true_time(*duration) : timespec{};
  return original<ppoll>(__func__, descriptors, count, duration != nullptr ? &asked : nullptr, signals);
}

int timerfd_settime(int timer, int flags, const itimerspec* times, itimerspec* former) noexcept {
  const itimerspec asked{true_time(times->it_interval), true_time(times->it_value)};
  const int result = original<timerfd_settime>(__func__, timer, flags, &asked, former);
  if (result == 0 && former != nullptr) *former = {slowed(former->it_interval), slowed(former->it_value)};
  return result;
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* deadline) {
  const timespec asked = true_time(*deadline);
  return original<pthread_cond_clockwait>(__func__, condition, mutex, clock, &asked);
}

// A std::future and an idle compute thread wait with this.
long syscall(long number, ...) noexcept {
  std::array<long, 6> words{};
  va_list arguments;
  va_start(arguments, number);
  for (long& word : words) word = va_arg(arguments, long);
  va_end(arguments);
  auto [address, operation, value, time, other, mask] = words;
  const int command = static_cast<int>(operation) & FUTEX_CMD_MASK;
  timespec asked{};
  if (number == SYS_futex && (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET) && time != 0) {
    asked = true_time(*std::bit_cast<const timespec*>(time));
    time = std::bit_cast<long>(&asked);
  }
  return original<syscall, long>(__func__, number, address, operation, value, time, other, mask);
}

// Python waits with these two.
int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* deadline) {
  const timespec asked = true_time(*deadline);
  return original<pthread_cond_timedwait>(__func__, condition, mutex, &asked);
}

int sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  const timespec asked = true_time(*deadline);
  return original<sem_clockwait>(__func__, semaphore, clock, &asked);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

// Before there are threads: one that waited for another to look it up would do so with syscall().
[[gnu::constructor]] static void look_up_syscall() { syscall(SYS_getpid); }
