// Looks up the subrows of the rows that are due.
#pragma once

#include "engine/prefetch.h"
#include "engine/wiring/bundle.h"

namespace myelin::engine {

// Some rows' subrows in one strip, by the index of the row.
struct LocatedSubrows {
  SubrowTable::Reader reader;
  const std::uint64_t* sizes;
  const std::uint64_t* places;  // of the first synapse that each word tells of, if they are stored

  LocatedSubrows from(std::size_t row) const {
    return {reader, sizes + row, places == nullptr ? nullptr : places + row};
  }
};

// What the table says about some rows, copied to memory of the caller's. They are scattered over a large
// table, and looking them up afresh for every strip would push the input sums out of the cache.
class LocatedRows {
 public:
  // How many sizes each row has.
  static std::uint32_t words(const Bundle& bundle) {
    return (bundle.strips - 1) / bundle.subrows.strips_in_word() + 1;
  }

  // By word and row. `places` is as large, or null if synapses are redrawn.
  LocatedRows(const Bundle& bundle, std::span<const std::uint32_t> rows, std::uint64_t* sizes,
              std::uint64_t* places)
      : bundle_(bundle), rows_(rows), sizes_(sizes), places_(places) {}

  // What gather() will need first.
  void prefetch(NeuronRange part, Burst& burst) const;
  // Safe to call for other parts of the rows at once.
  void gather(NeuronRange part) const;
  // Instead of that, if the memory holds the rows before these, from words that tell of both.
  void advance(NeuronRange part) const;
  LocatedSubrows subrows(std::uint32_t strip) const;

 private:
  void gather_stored(std::uint32_t word, NeuronRange part) const;

  const Bundle& bundle_;
  std::span<const std::uint32_t> rows_;
  std::uint64_t* sizes_;
  std::uint64_t* places_;
};

}  // namespace myelin::engine
