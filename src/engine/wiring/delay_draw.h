#pragma once

#include <memory>
#include <span>

#include "engine/random/random.h"

namespace myelin::engine {

// Turns a random word into one of a projection's delays, counting from its least.
class DelayDraw {
 public:
  // A normal distribution, in steps from the least delay.
  struct Curve {
    float mean;
    float sd;
    float longest;
    float too_short;  // the chance of a delay that is drawn again for that reason,
    float kept;       // and of one that is not drawn again
    float error;      // of a delay that is worked out from these, at most, for each halving of its tail
  };

  DelayDraw() = default;
  explicit DelayDraw(const Projection& projection);

  bool operator==(const DelayDraw& other) const { return std::ranges::equal(last_words_, other.last_words_); }
  bool shares_table_with(const DelayDraw& other) const { return tables_ == other.tables_; }
  bool is_uniform() const { return last_words_.empty(); }
  // Of a delay and of the likeliest one, unless they are uniform.
  double share(std::uint32_t delay) const {
    return static_cast<double>(last_words_[delay] - (delay > 0 ? last_words_[delay - 1] : -1)) * 0x1p-32;
  }
  double largest_share() const { return largest_share_; }

  // `count` is the number of delays.
  std::uint32_t operator()(std::uint32_t word, std::uint32_t count) const {
    if (is_uniform()) return choose(word, count);
    std::uint32_t delay = guide_[word >> kGuideShift];
    delay += word > last_words_[delay] ? 1 : 0;  // which leaves the loop a branch that is seldom taken
    while (word > last_words_[delay]) ++delay;
    return delay;
  }

  // The same for each word times `factor`, unless delays are uniform. Both arrays need room up to a multiple
  // of 16.
  void draw_all(std::span<const std::uint32_t> words, std::uint32_t factor, std::uint32_t* delays) const;

 private:
  static constexpr unsigned kGuideShift = 22;

  std::shared_ptr<const void> tables_;        // which copies share
  std::span<const std::int64_t> last_words_;  // that give each delay or a shorter one; -1 if none does
  const std::uint16_t* guide_ = nullptr;      // the least delay of the words with the same high bits
  Curve curve_{};
  double largest_share_ = 0;
};

}  // namespace myelin::engine
