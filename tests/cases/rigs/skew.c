// The library that skew.py preloads.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
typedef struct timespec T;
static volatile long* page;
static int (*real)(clockid_t, T*);
static void init(void) {
  real = dlsym(RTLD_NEXT, "clock_gettime");
  page = mmap(0, 4096, PROT_READ, MAP_SHARED, open(getenv("SKEW"), O_RDONLY | O_CLOEXEC), 0);
}
static long ns(const T* t) { return t->tv_sec * 1000000000L + t->tv_nsec; }
static T ts(long n) { return (T){n / 1000000000, n % 1000000000}; }
static long skew(long now) {
  volatile long* p = page + 1 + 3 * page[0];
  return p[0] + (now - p[1]) / 1000 * p[2] / 1000;
}
static T back(clockid_t c, const T* t) {
  T n;
  if (!page) init();
  if (c != CLOCK_MONOTONIC || t->tv_sec > 4000000000) return *t;
  real(c, &n);
  long r = ns(t) - skew(ns(&n));
  return ts(r > 0 ? r : 0);
}
int clock_gettime(clockid_t c, T* t) {
  if (!page) init();
  int r = real(c, t);
  if (c == CLOCK_MONOTONIC) *t = ts(ns(t) + skew(ns(t)));
  return r;
}
#define NEXT         \
  static int (*f)(); \
  if (!f) f = dlsym(RTLD_NEXT, __func__);
int clock_nanosleep(clockid_t c, int flags, const T* t, T* left) {
  NEXT T a = flags ? back(c, t) : *t;
  return f(c, flags, &a, left);
}
int pthread_cond_clockwait(void* v, void* m, clockid_t c, const T* t) {
  NEXT T a = back(c, t);
  return f(v, m, c, &a);
}
int sem_clockwait(void* s, clockid_t c, const T* t) {
  NEXT T a = back(c, t);
  return f(s, c, &a);
}
