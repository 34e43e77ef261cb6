// With this library in LD_PRELOAD, the clock SHIFTED is ahead by the seconds in the file `clock-shift`,
// which a test may change at any time.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

#define ORIGINAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static const volatile int64_t* seconds;

__attribute__((constructor)) static void map_shift(void) {
  const int file = open("clock-shift", O_RDONLY);
  seconds = mmap(0, sizeof *seconds, PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

static int64_t shift(clockid_t clock) { return seconds && clock == SHIFTED ? *seconds : 0; }

static struct timespec true_deadline(clockid_t clock, struct timespec time) {
  if (shift(clock) == 0 || (time.tv_sec == 0 && time.tv_nsec == 0)) return time;
  time.tv_sec -= shift(clock);
  return time.tv_sec < 0 ? (struct timespec){0, 1} : time;
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  static __typeof__(&clock_gettime) original;
  if (!original) original = ORIGINAL(clock_gettime);
  const int result = original(clock, time);
  time->tv_sec += shift(clock);
  return result;
}

int timerfd_settime(int timer, int flags, const struct itimerspec* times, struct itimerspec* former) {
  struct itimerspec asked = *times;
  if (flags & TFD_TIMER_ABSTIME) asked.it_value = true_deadline(CLOCK_MONOTONIC, asked.it_value);
  return ORIGINAL(timerfd_settime)(timer, flags, &asked, former);
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* deadline) {
  const struct timespec asked = true_deadline(clock, *deadline);
  return ORIGINAL(pthread_cond_clockwait)(condition, mutex, clock, &asked);
}
