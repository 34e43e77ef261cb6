#include "engine/located_rows.h"

namespace myelin::engine {
namespace {

constexpr std::size_t kRowsAtOnce = 256;

}  // namespace

std::size_t LocatedRows::words(const Bundle& bundle) const {
  return (gathered_.size() - 1) / bundle.subrows.strips_in_word() + 1;
}

void LocatedRows::make_room(const Bundle& bundle, std::size_t rows, std::uint32_t strip) {
  const std::uint32_t first = round_down(strip, kStripsAtOnce);
  gathered_ = {first, std::min(first + kStripsAtOnce, bundle.strips)};
  sizes_.resize(std::max(sizes_.size(), words(bundle) * rows));
  if (!bundle.is_stored()) return;
  entries_.resize(sizes_.size());
  first_.resize(std::max(first_.size(), rows));
}

void LocatedRows::gather(const Bundle& bundle, std::span<const std::uint32_t> rows, NeuronRange part) {
  const SubrowTable::Words table = bundle.subrows.words_from(gathered_.first);
  const std::uint32_t step = bundle.subrows.strips_in_word();
  const std::size_t words = this->words(bundle);
  for (std::size_t first = part.first; first < part.last; first += kRowsAtOnce) {
    const auto some = rows.subspan(first, std::min(kRowsAtOnce, part.last - first));
    table.prefetch(some, words * step);
    for (std::size_t word = 0; word < words; ++word) {
      const std::size_t place = word * rows.size() + first;
      std::ranges::transform(some, &sizes_[place],
                             [=](std::uint32_t row) { return table.sizes(row, word * step); });
      if (!bundle.is_stored()) continue;
      std::ranges::transform(some, &entries_[place],
                             [=](std::uint32_t row) { return table.entries(row, word * step); });
    }
  }
  if (!bundle.is_stored()) return;
  const Divider source_of(bundle.rows_per_source);
  std::ranges::transform(
      rows.subspan(part.first, part.size()), first_.data() + part.first,
      [&](std::uint32_t row) { return bundle.stored.first[source_of(row) >> bundle.stored.run_bits]; });
}

LocatedSubrows LocatedRows::subrows(const Bundle& bundle, std::size_t rows, std::uint32_t strip) const {
  const std::uint32_t step = bundle.subrows.strips_in_word();
  const std::size_t start = (strip - gathered_.first) / step * rows;
  return {bundle.subrows.reader((strip - gathered_.first) % step), sizes_.data() + start,
          bundle.is_stored() ? entries_.data() + start : nullptr, first_.data()};
}

LocatedSubrows LocatedRows::locate(const Bundle& bundle, std::span<const std::uint32_t> rows,
                                   std::uint32_t strip) {
  if (!has(strip)) {
    make_room(bundle, rows.size(), strip);
    gather(bundle, rows, {0, static_cast<std::uint32_t>(rows.size())});
  }
  return subrows(bundle, rows.size(), strip);
}

}  // namespace myelin::engine
