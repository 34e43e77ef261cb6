#include "base/whole_numbers.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/errors.h"

namespace myelin {
namespace {

// Each group is a byte with a width, and that many bits for each value's distance from the one before.
constexpr std::size_t kGroup = 32;
constexpr std::size_t kLeastCount = 2 * kGroup;
constexpr std::uint32_t kGreatest = 1 << 24;
constexpr int kGreatestWidth = std::bit_width(2 * kGreatest);

// By its bits, so that neither -0 nor, in a process that flushes them, a denormal is taken for 0.
bool is_whole(float value) {
  const auto bits = std::bit_cast<std::uint32_t>(value);
  return bits <= std::bit_cast<std::uint32_t>(float{kGreatest}) &&
         bits == std::bit_cast<std::uint32_t>(static_cast<float>(static_cast<std::int32_t>(value)));
}

// The sign goes to the lowest bit.
std::uint32_t zigzag(std::int32_t distance) { return distance < 0 ? -2 * distance - 1 : 2 * distance; }
std::uint32_t unzigzag(std::uint32_t code) { return code >> 1U ^ -(code & 1U); }

}  // namespace

Bytes pack_whole_numbers(std::span<const float> values) {
  if (values.size() < kLeastCount || !std::ranges::all_of(values, is_whole)) return {};
  Bytes bytes;
  bytes.reserve(values.size_bytes());
  std::int32_t last = 0;
  for (std::size_t first = 0; first < values.size(); first += kGroup) {
    std::array<std::uint32_t, kGroup> codes{};
    std::uint32_t any = 1;
    for (std::size_t index = 0; index < std::min(kGroup, values.size() - first); ++index) {
      const auto value = static_cast<std::int32_t>(values[first + index]);
      any |= codes[index] = zigzag(value - last);
      last = value;
    }
    const unsigned width = std::bit_width(any);
    std::array<std::uint32_t, kGreatestWidth + 1> words{};
    for (unsigned bit = 0; const std::uint64_t code : codes) {
      words[bit / 32] |= code << bit % 32;
      words[bit / 32 + 1] |= code << bit % 32 >> 32U;
      bit += width;
    }
    bytes.push_back(width);
    append(bytes, {reinterpret_cast<const std::uint8_t*>(words.data()), width * sizeof(words[0])});
  }
  return bytes;
}

std::vector<float> unpack_whole_numbers(ByteView bytes, std::size_t count) {
  MYELIN_WELL_FORMED(count <= 8 * bytes.size());
  std::vector<float> values(count);
  std::uint32_t last = 0;
  for (std::size_t first = 0; first < count; first += kGroup) {
    MYELIN_WELL_FORMED(!bytes.empty() && bytes[0] >= 1 && bytes[0] <= kGreatestWidth);
    const unsigned width = bytes[0];
    std::array<std::uint32_t, kGreatestWidth + 1> words{};
    const std::size_t size = width * sizeof(words[0]);
    MYELIN_WELL_FORMED(bytes.size() > size);
    std::ranges::copy(bytes.subspan(1, size), reinterpret_cast<std::uint8_t*>(words.data()));
    bytes = bytes.subspan(1 + size);
    for (unsigned index = 0, bit = 0; index < std::min(kGroup, count - first); ++index, bit += width) {
      const std::uint64_t pair = std::uint64_t{words[bit / 32 + 1]} << 32U | words[bit / 32];
      last += unzigzag(pair >> bit % 32 & ((1U << width) - 1));
      MYELIN_WELL_FORMED(last <= kGreatest);
      values[first + index] = static_cast<float>(last);
    }
  }
  MYELIN_WELL_FORMED(bytes.empty());
  return values;
}

}  // namespace myelin
