#pragma once

#include <memory>
#include <span>

#include "engine/random.h"

namespace myelin::engine {

// Turns a random word into one of a projection's delays, counting from its least.
class DelayDraw {
 public:
  DelayDraw() = default;
  explicit DelayDraw(const Projection& projection);

  bool operator==(const DelayDraw& other) const { return std::ranges::equal(last_words_, other.last_words_); }
  bool is_uniform() const { return last_words_.empty(); }
  // Of the likeliest delay, unless they are uniform.
  double largest_share() const { return largest_share_; }

  // `count` is the number of delays.
  std::uint32_t operator()(std::uint32_t word, std::uint32_t count) const {
    if (is_uniform()) return choose(word, count);
    std::uint32_t delay = guide_[word >> kGuideShift];
    delay += word > last_words_[delay] ? 1 : 0;  // which leaves the loop a branch that is seldom taken
    while (word > last_words_[delay]) ++delay;
    return delay;
  }

 private:
  static constexpr unsigned kGuideShift = 22;

  std::shared_ptr<const void> tables_;        // which copies share
  std::span<const std::int64_t> last_words_;  // that give each delay or a shorter one; -1 if none does
  const std::uint16_t* guide_ = nullptr;      // the least delay of the words with the same high bits
  double largest_share_ = 0;
};

}  // namespace myelin::engine
