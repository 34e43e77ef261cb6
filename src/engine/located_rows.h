// Looks up the subrows of the rows that are due.
#pragma once

#include "engine/bundle.h"

namespace myelin::engine {

// Some rows' subrows in one strip, by the index of the row.
struct LocatedSubrows {
  SubrowTable::Reader reader;
  const std::uint64_t* sizes;
  // Only if synapses are stored.
  const std::uint64_t* entries;
  const std::uint64_t* first;  // of the row's source

  LocatedSubrows from(std::size_t row) const {
    if (entries == nullptr) return {reader, sizes + row};
    return {reader, sizes + row, entries + row, first + row};
  }
};

// What the tables say about some rows. They are scattered over a large table, and looking them up afresh for
// every strip would push the input sums out of the cache.
class LocatedRows {
 public:
  static constexpr std::uint32_t kStripsAtOnce = 16;

  // Other rows will come.
  void forget() { gathered_ = {}; }

  // Good until the next call.
  LocatedSubrows locate(const Bundle& bundle, std::span<const std::uint32_t> rows, std::uint32_t strip);

  // The steps of locate(), for threads that share the work. The first chooses some strips, `strip` among
  // them, and the second is safe to call for other parts of the rows at once.
  void make_room(const Bundle& bundle, std::size_t rows, std::uint32_t strip);
  void gather(const Bundle& bundle, std::span<const std::uint32_t> rows, NeuronRange part);
  bool has(std::uint32_t strip) const { return strip - gathered_.first < gathered_.size(); }
  LocatedSubrows subrows(const Bundle& bundle, std::size_t rows, std::uint32_t strip) const;

 private:
  std::size_t words(const Bundle& bundle) const;

  NeuronRange gathered_;              // strips
  std::vector<std::uint64_t> sizes_;  // by word and row
  std::vector<std::uint64_t> entries_;
  std::vector<std::uint64_t> first_;
};

}  // namespace myelin::engine
