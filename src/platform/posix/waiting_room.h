#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"

namespace myelin::posix {

// Where idle threads sleep. Each event wakes one of them, the one that came last and has the warmest cache.
// So the thread that the kernel wakes for a packet can compute with it, and need not wake another.
class WaitingRoom {
 public:
  struct Event {
    enum class Kind : std::uint8_t { kNothing, kBell, kReadable, kAlarm } kind;
    std::uint32_t bell = 0;
  };

  explicit WaitingRoom(std::size_t bells);
  WaitingRoom(const WaitingRoom&) = delete;
  ~WaitingRoom();

  // An event comes each time that more can be read from it.
  void watch(int descriptor) { add(descriptor, {Event::Kind::kReadable}, true); }
  // On the monotonic clock. It replaces the last.
  void set_alarm(Nanos time) const;
  // Ringing a bell again before its event has come may wake nobody more.
  void ring(std::uint32_t bell) const;
  // From now on nobody sleeps.
  void close() const;

  Event wait() const;

 private:
  void add(int descriptor, Event event, bool once_for_each_change) const;

  int poller_;
  int alarm_;
  int closed_;
  std::vector<int> bells_;
};

}  // namespace myelin::posix
