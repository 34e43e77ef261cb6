#pragma once

#include <cstdint>
#include <optional>
#include <utility>

namespace myelin::posix {

// Counts what is missing of things that are numbered from 1. One that was only overtaken comes off again.
class LossTally {
 public:
  std::int64_t newest() const { return newest_; }
  void see(std::int64_t number) {
    if (number <= newest_) return;
    newest_ = number - 1;
    if (std::exchange(forgiving_, false)) start_over();
    ++newest_;
  }
  // Nothing before the next counts as lost.
  void forgive() {
    start_over();
    forgiving_ = true;
  }
  void count_arrival() { ++arrived_; }

  // The share that was lost since the last answer, once that is at least `enough` of them.
  std::optional<double> judge(std::int64_t enough) {
    const std::int64_t sent = newest_ - began_at_;
    const std::int64_t lost = sent - arrived_;
    if (lost > 0 && lost < enough) return std::nullopt;
    start_over();
    return lost > 0 ? std::optional(static_cast<double>(lost) / static_cast<double>(sent)) : std::nullopt;
  }
  // No loss awaits judgement.
  bool clean() const { return newest_ - began_at_ <= arrived_; }

 private:
  void start_over() {
    began_at_ = newest_;
    arrived_ = 0;
  }

  std::int64_t newest_ = 0;
  std::int64_t began_at_ = 0;
  std::int64_t arrived_ = 0;
  bool forgiving_ = false;
};

}  // namespace myelin::posix
