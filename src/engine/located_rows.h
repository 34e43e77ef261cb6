// Looks up the subrows of the rows that are due.
#pragma once

#include "engine/bundle.h"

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
  // How much memory each row takes.
  static std::uint32_t words_per_row(const Bundle& bundle);

  LocatedRows(const Bundle& bundle, std::span<const std::uint32_t> rows, std::uint64_t* memory)
      : bundle_(bundle), rows_(rows), memory_(memory) {}

  // What gather() will need first.
  void prefetch(NeuronRange part) const;
  // Safe to call for other parts of the rows at once.
  void gather(NeuronRange part) const;
  LocatedSubrows subrows(std::uint32_t strip) const;

 private:
  // Places follow the sizes.
  std::uint64_t* sizes(std::uint32_t word) const {
    return memory_ + rows_.size() * word * (bundle_.is_stored() ? 2 : 1);
  }
  void gather_stored(std::uint32_t word, NeuronRange part) const;

  const Bundle& bundle_;
  std::span<const std::uint32_t> rows_;
  std::uint64_t* memory_;
};

}  // namespace myelin::engine
