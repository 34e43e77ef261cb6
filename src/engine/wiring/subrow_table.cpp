#include "engine/wiring/subrow_table.h"

#include <bit>

#include "base/errors.h"

namespace myelin::engine {

SubrowTable::SubrowTable(std::uint32_t rows, std::uint32_t strips, std::uint32_t largest)
    : strips_(strips),
      entry_bytes_((std::bit_width(largest | 1U) + 7) / 8),
      entries_((rows * strips_ + 1) * entry_bytes_) {
  for (std::size_t bits = 8 * entry_bytes_; bits <= 64; bits += 8 * entry_bytes_)
    top_bits_ |= std::uint64_t{1} << (bits - 1);
}

void SubrowTable::set_sizes(std::size_t first, std::uint64_t before, std::span<const std::uint32_t> sizes) {
  std::uint8_t* next = entries_.data() + (first + 1) * entry_bytes_;
  const std::size_t entry_bytes = entry_bytes_;  // which the bytes below might overwrite, for all g++ knows
  std::uint32_t bits = 0;
  for (const std::uint32_t size : sizes) {
    bits |= size;
    *next++ = before += size;
    for (std::size_t byte = 1; byte < entry_bytes; ++byte) *next++ = before >> (8 * byte);
  }
  MYELIN_CHECK(bits <= mask());
}

SubrowTable SubrowTable::of_strips(std::uint32_t rows, std::uint32_t first, std::uint32_t strips) const {
  SubrowTable table(rows, strips, mask());
  std::vector<std::uint32_t> sizes(strips);
  std::uint64_t before = 0;
  for (std::uint32_t row = 0; row < rows; ++row) {
    for (std::uint32_t strip = 0; strip < strips; ++strip) sizes[strip] = size(row, first + strip);
    table.set_sizes(std::size_t{row} * strips, before, sizes);
    for (const std::uint32_t synapses : sizes) before += synapses;
  }
  return table;
}

}  // namespace myelin::engine
