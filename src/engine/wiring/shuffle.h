// `probability` with no stored targets.
//
// Each source has its own permutation of each strip, which is padded to a prime size, and is joined to the
// first so many *places* of it. Their number is binomial. So every pair has the same chance, independently of
// any other, and none comes twice. A source's rows take successive runs of those places.
#pragma once

#include "base/parallel.h"
#include "engine/random/random.h"

namespace myelin::engine {

// Distinct random numbers below a prime, which all sources share. A source reads them from a cut of its own.
// It adds a step to each and flips some bits, unless that passes the prime, so that no pattern of the deck is
// left. It then adds a term and multiplies by a factor, which makes any two cards a uniform pair. See
// journal/engine-redrawn-probability.md.
struct Deck {
  // With at least so many cards.
  static Deck of(std::uint32_t prime, std::uint32_t least);

  std::uint16_t prime = 0;
  std::uint16_t inverse = 0;  // of the prime, modulo 2^16
  std::uint32_t size = 0;
  const std::uint16_t* cards = nullptr;  // and after them the first Shuffle::kPlacesAtOnce again
};

struct Shuffle {
  // The words of a source's random quad. The step is in the high half of kFlips.
  enum Word : std::uint8_t { kCut, kFlips, kTerm, kFactor };

  static constexpr std::uint32_t kPlacesAtOnce = 256;
  // With a smaller deck, its one order would show in which three targets share a source.
  static constexpr std::uint32_t kLeastPlaces = 61;
  static constexpr std::uint32_t kMostPlaces = 65'521;  // the largest prime of 16 bits

  // Fewer synapses stay in cache, and fewer targets would have too much padding. With more delays, a subrow's
  // places might not fit an entry.
  static bool suits(const Projection& projection) {
    return projection.rule == Rule::kProbability && projection.probability < 1 &&
           projection.synapses() >= 65'536 && projection.to.size() >= 256 && !projection.to.scattered &&
           projection.max_delay - projection.min_delay < 256;
  }

  // Where the table would have a subrow's size, it has its first place above the number of its places.
  NeuronRange places(std::uint32_t entry) const {
    return {entry >> count_bits, (entry >> count_bits) + (entry & ((1U << count_bits) - 1))};
  }

  double probability = 0;  // or 0, for a bundle of another kind
  std::uint32_t count_bits = 0;
  Key key;
  std::vector<Deck> decks;  // by strip
};

struct Bundle;

// Fills in the table and the decks of a shuffled bundle.
void deal_places(const Key& for_counts, const Key& for_delays, Bundle& bundle, Parallel& parallel);

}  // namespace myelin::engine
