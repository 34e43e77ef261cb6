// Counter-based random numbers: ARS-5 (Salmon et al., Random123), five rounds of AES with a simple key
// schedule. A key says what the numbers are for, and a counter which of them is meant.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "model/model.h"

namespace myelin::engine {

using Quad = std::array<std::uint32_t, 4>;

inline constexpr std::size_t kRounds = 5;

// Part of the format: new ones go last.
enum class Purpose : std::uint32_t {
  kParameter,
  kInitial,
  kPoissonSource,
  kStimulus,
  kOutDegrees,
  kConnections,
  kSynapses,
  kSynapseParameter,
  kOwnCell,
};

class Key {
 public:
  Key() = default;
  explicit Key(const Quad& key);
  // The indices name the population, projection or stimulus, so that no other one's draws matter.
  Key(std::uint64_t seed, Purpose purpose, std::uint32_t a, std::uint32_t b = 0, std::uint32_t c = 0);

  // Such keys differ only in the first round's, which is merely mixed into the counter, and leaves its second
  // word and the low half of its first alone. So one loop can draw for many, with the rest in registers.
  Key with_common_rounds() const;

  // Without special instructions, and slow.
  Quad draw(const Quad& counter) const;
  const Quad& round_key(std::size_t round) const { return round_keys_[round]; }

 private:
  std::array<Quad, kRounds + 1> round_keys_{};
};

// What takes the place of the model's reseedings.
struct NoiseSeeds {
  std::optional<std::uint64_t> from_start;  // as in Engine::reseed()
  // The last reset with a seed. From its tick until a later reseeding, noise is that of a run that begins
  // there.
  std::optional<Reseeding> reset;
};

// The key of a stimulus or of a population of Poisson sources, which follows the model's reseedings.
class NoiseKey {
 public:
  NoiseKey() = default;
  NoiseKey(const Model& model, Purpose purpose, std::uint32_t a, std::uint32_t b = 0);

  void reseed(const NoiseSeeds& seeds);
  struct Draws {
    const Key& key;
    Step counter;
  };
  // For a module with `n` steps in a tick.
  Draws at(Step step, std::uint32_t n) const {
    const auto after = std::ranges::upper_bound(later_, step / n, {}, &std::pair<Tick, Key>::first);
    const bool is_first = after == later_.begin();
    if (reset_ && (is_first || std::prev(after)->first <= reset_->first))
      return {reset_->second, step - reset_->first * n};
    return {is_first ? first_ : std::prev(after)->second, step};
  }

 private:
  Purpose purpose_{};
  std::uint32_t a_ = 0;
  std::uint32_t b_ = 0;
  Key first_;
  std::vector<std::pair<Tick, Key>> later_;
  std::optional<std::pair<Tick, Key>> reset_;
};

// A key for one projection's draws.
Key projection_key(const Model& model, std::uint32_t index, Purpose purpose, std::uint32_t part = 0);
// The same for those of its draws that choose no pair.
Key weight_key(const Model& model, std::uint32_t index, Purpose purpose);

// Writes the draws of `counter` and of those that follow it in its first word: `count` words, which is a
// multiple of 16.
void fill_random(const Key& key, const Quad& counter, std::uint32_t* words, std::size_t count);

inline constexpr std::size_t kWordsInBlock = 1024;

// Calls visit(words) for the first `count` words of a sequence, block by block from `block` on. They have
// room up to a multiple of 16.
template <class Visit>
void for_each_block(const Key& key, std::uint32_t sequence, std::uint64_t count, Visit visit,
                    std::uint32_t block = 0) {
  std::array<std::uint32_t, kWordsInBlock> words;
  for (std::uint64_t done = block * words.size(); done < count; done += words.size()) {
    const std::size_t size = std::min<std::uint64_t>(count - done, words.size());
    fill_random(key, {0, block++, sequence, 0}, words.data(), round_up(size, 16));
    visit(std::span(words.data(), size));
  }
}

// The same with visit(word).
template <class Visit>
void for_each_word(const Key& key, std::uint32_t sequence, std::uint64_t count, Visit visit,
                   std::uint32_t block = 0) {
  const auto each = [visit](std::span<const std::uint32_t> words) mutable {
#pragma GCC unroll 4
    for (const std::uint32_t word : words) visit(word);
  };
  for_each_block(key, sequence, count, each, block);
}

// A uniform choice among `count` things. `word` is left with the randomness that the choice did not use.
inline std::uint32_t choose(std::uint32_t& word, std::uint32_t count) {
  const std::uint64_t product = std::uint64_t{word} * count;
  word = static_cast<std::uint32_t>(product);
  return static_cast<std::uint32_t>(product >> 32U);
}

// A count of independent draws with this mean passes the result less than once in 10^25 times.
double sure_bound(double mean);

// The standard deviation of a lognormal variable's logarithm.
double log_deviation(const Distribution& lognormal);

std::vector<double> draw_values(const Distribution& distribution, const Key& key, std::size_t count);

}  // namespace myelin::engine
