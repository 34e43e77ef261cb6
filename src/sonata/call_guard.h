// HDF5 trusts a file's headers and heaps. If they are damaged it may crash, spin, or take all memory.
#pragma once

#include <sys/resource.h>

#include <array>
#include <csignal>
#include <string>

namespace myelin::sonata {

// While one exists, a crash ends the process as bad input does, so it must have written nothing yet. It spans
// all the reading, since HDF5 may spoil memory in one call and crash in a later one. A process has one at a
// time.
class CrashAsRefusal {
 public:
  explicit CrashAsRefusal(const std::string& refusal);
  CrashAsRefusal(const CrashAsRefusal&) = delete;
  ~CrashAsRefusal();

 private:
  static constexpr std::array kSignals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGVTALRM};
  std::array<struct sigaction, kSignals.size()> actions_before_{};
  stack_t stack_before_{};
};

// For one call within that, which gets memory and processor time only in proportion to the bytes that it is
// to handle. The end of that time counts as a crash.
class CallGuard {
 public:
  CallGuard(const std::string& refusal, std::size_t bytes);
  CallGuard(const CallGuard&) = delete;
  ~CallGuard();

 private:
  std::string words_before_;
  rlimit memory_before_{};
};

}  // namespace myelin::sonata
