#include "engine/delivery/located_rows.h"

namespace myelin::engine {
namespace {

constexpr std::uint32_t kRowsAtOnce = 128;

NeuronRange start_of(NeuronRange part) { return {part.first, std::min(part.first + kRowsAtOnce, part.last)}; }

}  // namespace

void LocatedRows::prefetch(NeuronRange part, Burst& burst) const {
  part = start_of(part);
  const auto for_each_row = [&](const auto& address_of) {
    std::uintptr_t* lines = burst.room_for(part.size());
    for (const std::uint32_t row : rows_.subspan(part.first, part.size()))
      *lines++ = std::bit_cast<std::uintptr_t>(address_of(row));
    burst.end_at(lines);
  };
  const SubrowTable::Words table = bundle_.subrows.words_from(0);
  const std::size_t last = table.row_bytes + sizeof(std::uint64_t) - 1;
  for (std::size_t byte = 0; byte < last + kCacheLine; byte += kCacheLine)
    for_each_row(
        [table, at = std::min(byte, last)](std::uint32_t row) { return table.address(row, 0) + at; });
  if (bundle_.is_stored()) {
    for_each_row([firsts = bundle_.stored.first.data(),
                  run_of = bundle_.stored.run_of_row](std::uint32_t row) { return firsts + run_of(row); });
  }
  for (std::size_t word = 0, count = words(bundle_); word < count; ++word) {
    burst.add(sizes_ + word * rows_.size() + part.first, part.size());
    if (places_ != nullptr) burst.add(places_ + word * rows_.size() + part.first, part.size());
  }
}

void LocatedRows::gather(NeuronRange part) const {
  const std::uint32_t step = bundle_.subrows.strips_in_word();
  for (NeuronRange some = start_of(part); !is_empty(some); some = start_of({some.last, part.last})) {
    if (some.last < part.last) {
      Burst burst;
      prefetch({some.last, part.last}, burst);
      burst.fetch();
    }
    for (std::uint32_t word = 0; word * step < bundle_.strips; ++word) {
      if (bundle_.is_stored()) {
        gather_stored(word, some);
        continue;
      }
      std::ranges::transform(rows_.subspan(some.first, some.size()),
                             sizes_ + word * rows_.size() + some.first,
                             [table = bundle_.subrows.words_from(word * step)](std::uint32_t row) {
                               return table.sizes(row, 0);
                             });
    }
  }
}

// An entry holds the low bits of a place that is not far past the first of its run of sources.
void LocatedRows::gather_stored(std::uint32_t word, NeuronRange part) const {
  const SubrowTable::Words table = bundle_.subrows.words_from(word * bundle_.subrows.strips_in_word());
  const std::uint64_t mask = bundle_.subrows.reader(0).mask;
  const Divider run_of = bundle_.stored.run_of_row;
  const std::uint64_t* firsts = bundle_.stored.first.data();
  std::uint64_t* size = sizes_ + word * rows_.size() + part.first;
  std::uint64_t* place = places_ + word * rows_.size() + part.first;
  for (const std::uint32_t row : rows_.subspan(part.first, part.size())) {
    const std::uint64_t first = firsts[run_of(row)];
    const std::uint64_t entries = table.entries(row, 0);
    *size++ = table.sizes(row, 0);
    *place++ = first + ((entries - first) & mask);
  }
}

void LocatedRows::advance(NeuronRange part) const {
  const SubrowTable::Reader next = bundle_.subrows.reader(bundle_.strips);
  const std::span sizes(sizes_ + part.first, part.size());
  if (places_ != nullptr) {
    for (std::uint64_t* place = places_ + part.first; const std::uint64_t word : sizes)
      *place++ += next.offset(word);
  }
  for (std::uint64_t& word : sizes) word >>= next.shift;
}

LocatedSubrows LocatedRows::subrows(std::uint32_t strip) const {
  const std::uint32_t step = bundle_.subrows.strips_in_word();
  return LocatedSubrows{bundle_.subrows.reader(strip & (step - 1)), sizes_, places_}.from(
      (strip >> std::countr_zero(step)) * rows_.size());
}

}  // namespace myelin::engine
