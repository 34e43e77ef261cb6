// What all of a node's threads have in common.
#pragma once

#include <chrono>
#include <ctime>
#include <functional>
#include <span>
#include <string>
#include <thread>

#include "base/types.h"

namespace myelin::posix {

// The machine's monotonic clock.
inline Nanos monotonic_now() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

inline Nanos read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

// If `body` throws, the process logs the cause and exits with status 1.
std::thread start_thread(std::string name, std::function<void()> body);

// Keeps the calling thread on one core, or logs why it cannot.
bool pin_to(unsigned core);

// Lowers the calling thread's priority, for the processor and so for the disk.
void give_way();

// Lets the calling thread take a busy core as soon as it wakes. That needs no privilege, and gives it no
// greater share. Linux ignores it before 6.12.
void wake_promptly();

unsigned present_core();
// Moves the calling thread to any other core that it may use, and says whether there is one. It is not
// pinned.
bool leave_cores(std::span<const unsigned> cores);

}  // namespace myelin::posix
