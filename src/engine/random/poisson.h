#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/types.h"

namespace myelin::engine {

// Turns a random word into a Poisson count by Walker's alias method. The word's low bits pick an entry. If
// the word is below that entry, the count is the entry's place, and otherwise the entry's own low bits. So
// every count has its probability to within 2^-32 for each entry that gives it.
struct PoissonTable {
  // A table of this size fits in vector registers.
  static constexpr std::uint32_t kSmall = 32;
  static constexpr std::uint32_t kMostDraws = 8;

  static constexpr std::uint32_t kCoarse = 16;
  static constexpr std::uint16_t kUndecided = kCoarse - 1;
  using Coarse = std::array<std::uint16_t, kCoarse>;

  explicit PoissonTable(double mean, bool in_two_stages = false);
  bool is_small() const { return entries.size() == kSmall; }
  // In one stage.
  std::uint32_t count(const auto& next_word) const {
    const std::uint32_t low_bits = entries.size() - 1;
    std::uint32_t sum = least;
    for (std::uint32_t draw = 0; draw < draws; ++draw) {
      const std::uint32_t word = next_word();
      sum += std::min(word, entries[word & low_bits]) & low_bits;
    }
    return sum;
  }

  std::vector<std::uint32_t> entries;  // a power of two of them
  std::uint32_t least = 0;             // added to each draw
  std::uint32_t draws = 1;             // summed, which keeps the table small for a moderate mean
  // The first of two stages, which needs only half a word. Its probabilities are rounded down. What that
  // leaves over is the chance of kUndecided, and `entries` then make up each count's remainder.
  std::optional<Coarse> coarse;
};

}  // namespace myelin::engine
