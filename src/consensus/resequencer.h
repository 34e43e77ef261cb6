#pragma once

#include <map>

#include "consensus/messages.h"

namespace myelin::consensus {

// A member's messages may come twice: over the connection, and in a packet. This passes each on once and in
// order, so the protocol sees only a quicker connection.
class Resequencer {
 public:
  // Those that are now due.
  std::vector<Message> add(Message message) {
    constexpr std::uint64_t kMostAhead = 64;
    std::vector<Message> due;
    if (message.serial == 0) {
      due.push_back(std::move(message));
      return due;
    }
    // A packet may be from a process that is gone.
    if (message.sender.incarnation != incarnation_) {
      if (message.in_packet) return due;
      *this = {};
      incarnation_ = message.sender.incarnation;
    }
    if (message.serial <= last_) return due;
    // What the connection has skipped is lost.
    if (!message.in_packet) last_ = message.serial - 1;
    early_.erase(early_.begin(), early_.upper_bound(last_));
    if (message.serial - last_ <= kMostAhead) early_.try_emplace(message.serial, std::move(message));
    for (; early_.contains(last_ + 1); ++last_) due.push_back(std::move(early_.extract(last_ + 1).mapped()));
    return due;
  }

 private:
  Incarnation incarnation_ = 0;
  std::uint64_t last_ = 0;
  std::map<std::uint64_t, Message> early_;
};

}  // namespace myelin::consensus
