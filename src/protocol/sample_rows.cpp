#include "protocol/sample_rows.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/whole_numbers.h"

namespace myelin {
namespace {

// A short row is this, the number of values, the number of bytes, and those.
constexpr std::uint32_t kShortFollows = UINT32_MAX;  // not a finite float
constexpr std::size_t kHeadWords = 3;
constexpr std::uint32_t kFirstNumerics = 4;
// Where encode_values() has a 0 or a 1.
constexpr std::uint8_t kListsFollow = 2;

bool is_short(SampleRow row) { return !row.empty() && row[0] == kShortFollows; }

constexpr std::size_t words_for(std::size_t bytes) { return (bytes + 3) / sizeof(std::uint32_t); }

ByteView short_form(SampleRow row) {
  MYELIN_WELL_FORMED(row.size() > kHeadWords && row.size() == kHeadWords + words_for(row[2]));
  return {reinterpret_cast<const std::uint8_t*>(&row[kHeadWords]), row[2]};
}

auto rows_of(const Raster& ticks) {
  return std::views::iota(ticks.from(), ticks.to()) |
         std::views::transform([&ticks](Tick tick) { return ticks.at(tick); });
}

}  // namespace

void add_sample(Raster& ticks, const PackedFloats& values, std::uint32_t numerics) {
  if (!values.is_whole() || numerics < kFirstNumerics) {
    std::vector<float> scratch;
    return ticks.add_floats(values.view(scratch));
  }
  const ByteView bytes = values.bytes();
  ticks.add(std::array<std::uint32_t, kHeadWords>{kShortFollows, static_cast<std::uint32_t>(values.size()),
                                                  static_cast<std::uint32_t>(bytes.size())});
  ticks.add_bytes(bytes);
}

void unpack_sample(SampleRow row, std::vector<float>& values) {
  if (is_short(row)) {
    const ByteView bytes = short_form(row);
    return unpack_whole_numbers(bytes, row[1], values);
  }
  values.resize(row.size());
  std::ranges::copy(std::as_bytes(row), reinterpret_cast<std::byte*>(values.data()));
}

Bytes encode_samples(const Raster& ticks, std::uint32_t channels) {
  if (channels == 0) return encode_lists(ticks);
  if (std::ranges::none_of(rows_of(ticks), is_short)) return encode_values(ticks);
  return encode_lists(ticks, {kListsFollow});
}

void decode_samples(ByteView bytes, Tick from, Tick to, std::uint32_t channels, Raster& ticks) {
  if (channels > 0 && (bytes.empty() || bytes[0] != kListsFollow)) {
    decode_values(bytes, from, to, channels, ticks);
  } else {
    decode_lists(bytes.subspan(channels > 0 ? 1 : 0), from, to, ticks);
  }
  if (ticks.count() == 0) return;
  for (const SampleRow row : rows_of(ticks)) {
    const bool shortened = is_short(row);
    if (shortened) {
      const ByteView form = short_form(row);
      check_whole_numbers(form, row[1]);
    }
    MYELIN_WELL_FORMED(channels == 0 || row.empty() || (shortened ? row[1] : row.size()) == channels);
  }
}

}  // namespace myelin
