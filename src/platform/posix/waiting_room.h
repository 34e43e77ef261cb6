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
  void watch(int descriptor);
  // While muted, neither that nor the alarm wakes anyone. What is still due afterwards does.
  void mute(bool muted) const;
  // On the monotonic clock. It replaces the last.
  void set_alarm(Nanos time) const;
  // Ringing a bell again before its event has come may wake nobody more.
  void ring(std::uint32_t bell) const;
  // From now on nobody sleeps.
  void close() const;

  Event wait() const;

 private:
  void control(int operation, int descriptor, Event event, std::uint32_t when) const;

  int poller_;
  int alarm_;
  int closed_;
  int watched_ = -1;
  std::vector<int> bells_;
};

}  // namespace myelin::posix
