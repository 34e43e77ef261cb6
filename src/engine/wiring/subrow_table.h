#pragma once

#include <cstring>

#include "engine/buffer.h"

namespace myelin::engine {

// For each subrow, by row and strip, how many synapses come before it, in as few low bytes as tell its size.
class SubrowTable {
 public:
  // Reads one subrow from a *word*: eight bytes that tell of a row's subrows in a few strips.
  struct Reader {
    std::uint32_t shift;
    std::uint32_t mask;
    std::uint64_t later;  // the low bit of each entry but the first

    std::uint32_t size(std::uint64_t sizes) const { return sizes >> shift & mask; }
    // The synapses of the word's earlier subrows, if they are stored: a whole source's then fit an entry.
    std::uint32_t offset(std::uint64_t sizes) const { return size(sizes * later); }
  };

  // What it takes to fetch words, small enough to stay in registers.
  struct Words {
    const std::uint8_t* first_row;
    std::size_t row_bytes;
    std::size_t entry_bytes;
    std::uint64_t top_bits;  // of each entry

    const std::uint8_t* address(std::uint32_t row, std::size_t strips_on) const {
      return first_row + row * row_bytes + strips_on * entry_bytes;
    }
    std::uint64_t entries(std::uint32_t row, std::size_t strips_on) const {
      std::uint64_t word = 0;
      std::memcpy(&word, address(row, strips_on), sizeof word);
      return word;
    }
    // Takes each entry from the next, with no borrow between them.
    std::uint64_t sizes(std::uint32_t row, std::size_t strips_on) const {
      const std::uint64_t before = entries(row, strips_on);
      const std::uint64_t after = entries(row, strips_on + 1);
      return ((after | top_bits) - (before & ~top_bits)) ^ (~(after ^ before) & top_bits);
    }
  };

  SubrowTable() = default;
  SubrowTable(std::uint32_t rows, std::uint32_t strips, std::uint32_t largest);

  // Sets the subrows from `first` on, which `before` synapses precede. Safe to call for others at once.
  void set_sizes(std::size_t first, std::uint64_t before, std::span<const std::uint32_t> sizes);

  // A table of the sizes in some of its strips.
  SubrowTable of_strips(std::uint32_t rows, std::uint32_t first, std::uint32_t strips) const;

  std::uint32_t strips_in_word() const { return entry_bytes_ < 3 ? 16 >> entry_bytes_ : 2; }
  Words words_from(std::uint32_t strip) const {
    return {entries_.data() + strip * entry_bytes_, strips_ * entry_bytes_, entry_bytes_, top_bits_};
  }
  Reader reader(std::uint32_t strips_on) const {
    return {static_cast<std::uint32_t>(8 * entry_bytes_ * strips_on), mask(), top_bits_ << 1U};
  }
  std::uint32_t size(std::uint32_t row, std::uint32_t strip) const {
    return reader(0).size(words_from(strip).sizes(row, 0));
  }

 private:
  std::uint32_t mask() const { return UINT32_MAX >> (32 - 8 * entry_bytes_); }

  std::size_t strips_ = 0;
  std::size_t entry_bytes_ = 0;
  std::uint64_t top_bits_ = 0;
  Buffer<std::uint8_t> entries_;
};

}  // namespace myelin::engine
