// `probability` with no stored targets.
//
// Each source has its own permutation of each strip, which is padded to a power of two, and is joined to the
// first so many *places* of it. Their number is binomial. So every pair has the same chance, independently of
// the others, and none comes twice. A source's rows take successive runs of those places.
#pragma once

#include <bit>

#include "base/parallel.h"
#include "engine/random.h"

namespace myelin::engine {

struct Shuffle {
  // A source's permutation has one random quad. The words' low halves are three factors, which are made odd.
  // Their high bits are two addends and a cut. The deck is read from the cut on, and each card gets the first
  // addend, the factors with a xorshift between them, and the second. See
  // journal/engine-redrawn-probability.md.
  enum Term : std::uint8_t { kBefore, kAfter, kCut };
  // One random order of the numbers with so many bits, which lie in the cards' high ones. Its start is
  // repeated after its end, for kPlacesAtOnce cards.
  static const std::uint16_t* deck(std::uint32_t bits);

  // A subrow's random words begin afresh, at the index of the place, after each so many.
  static constexpr std::uint32_t kPlacesAtOnce = 256;

  // With a smaller deck, its one order would show in which targets share a source.
  static constexpr std::uint32_t kLeastPlaces = 1024;

  // Fewer synapses stay in cache, and fewer targets would be mostly padding. With more delays, a subrow's
  // places might not fit an entry.
  static bool suits(const Projection& projection) {
    return projection.rule == Rule::kProbability && projection.probability < 1 &&
           projection.synapses() >= 65'536 && projection.to.size() >= kLeastPlaces / 2 &&
           projection.max_delay - projection.min_delay < 256;
  }
  static std::uint32_t bits_for(std::uint32_t targets) {
    return std::bit_width((targets - 1) | (kLeastPlaces - 1));
  }

  // Where the table would have a subrow's size, it has its first place above the number of its places.
  NeuronRange places(std::uint32_t entry) const {
    return {entry >> count_bits, (entry >> count_bits) + (entry & ((1U << count_bits) - 1))};
  }

  double probability = 0;  // or 0, for a bundle of another kind
  std::uint32_t count_bits = 0;
  Key key;
};

struct Bundle;

// Fills in the table of a shuffled bundle.
void deal_places(const Key& for_counts, const Key& for_delays, Bundle& bundle, Parallel& parallel);

}  // namespace myelin::engine
