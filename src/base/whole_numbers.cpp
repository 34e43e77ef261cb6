#include "base/whole_numbers.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/errors.h"

namespace myelin {
namespace {

// Each group is a byte with a width, and that many bits for each value's distance from the one before.
// The loops over a group have a fixed length and no branch, so that the compiler unrolls or vectorizes them.
constexpr std::size_t kGroup = 32;
constexpr std::size_t kLeastCount = 2 * kGroup;
constexpr std::uint32_t kGreatest = 1 << 24;
constexpr unsigned kGreatestWidth = std::bit_width(2 * kGreatest);

using Group = std::array<std::uint32_t, kGroup>;

constexpr std::size_t bytes_at(unsigned width) { return width * kGroup / 8; }

template <unsigned kWidth>
struct Bits {
  using Words = std::array<std::uint32_t, kWidth + 1>;

  static void write(const Group& codes, std::uint8_t* to) {
    Words words{};
#pragma GCC unroll 32
    for (unsigned index = 0; index < kGroup; ++index) {
      const unsigned bit = index * kWidth;
      const std::uint64_t shifted = std::uint64_t{codes[index]} << bit % 32;
      words[bit / 32] |= shifted;
      words[bit / 32 + 1] |= shifted >> 32U;
    }
    std::memcpy(to, words.data(), bytes_at(kWidth));
  }

  static void read(const std::uint8_t* from, Group& codes) {
    Words words{};
    std::memcpy(words.data(), from, bytes_at(kWidth));
#pragma GCC unroll 32
    for (unsigned index = 0; index < kGroup; ++index) {
      const unsigned bit = index * kWidth;
      const std::uint32_t high = bit % 32 + kWidth > 32 ? words[bit / 32 + 1] << (32 - bit % 32) : 0;
      codes[index] = (words[bit / 32] >> bit % 32 | high) & ((1U << kWidth) - 1);
    }
  }
};

// By width, from 1.
constexpr auto kCoders = []<unsigned... kBelow>(std::integer_sequence<unsigned, kBelow...>) {
  return std::array{std::pair(&Bits<kBelow + 1>::write, &Bits<kBelow + 1>::read)...};
}(std::make_integer_sequence<unsigned, kGreatestWidth>());

// By their bits, so that neither -0 nor, in a process that flushes them, a denormal is taken for 0.
bool take_whole(const std::array<float, kGroup>& values, std::int32_t* numbers) {
  std::uint32_t differences = 0;
  for (std::size_t index = 0; index < kGroup; ++index) {
    const auto bits = std::bit_cast<std::uint32_t>(values[index]);
    const std::uint32_t in_range = bits <= std::bit_cast<std::uint32_t>(float{kGreatest}) ? ~0U : 0;
    numbers[index] = static_cast<std::int32_t>(std::bit_cast<float>(bits & in_range));
    differences |= bits ^ std::bit_cast<std::uint32_t>(static_cast<float>(numbers[index]));
  }
  return differences == 0;
}

// The sign goes to the lowest bit.
std::uint32_t zigzag(std::int32_t distance) { return 2 * distance ^ (distance < 0 ? -1 : 0); }
std::uint32_t unzigzag(std::uint32_t code) { return code >> 1U ^ -(code & 1U); }

unsigned width_of_group(ByteView bytes) {
  MYELIN_WELL_FORMED(!bytes.empty() && bytes[0] >= 1 && bytes[0] <= kGreatestWidth);
  MYELIN_WELL_FORMED(bytes.size() > bytes_at(bytes[0]));
  return bytes[0];
}

}  // namespace

Bytes pack_whole_numbers(std::span<const float> values) {
  if (values.size() < kLeastCount) return {};
  Bytes bytes;
  std::array<std::int32_t, 1 + kGroup> numbers{};  // after the last of the group before
  for (std::size_t first = 0; first < values.size(); first += kGroup) {
    std::array<float, kGroup> group{};
    if (values.size() - first < kGroup) group.fill(values.back());
    std::copy_n(&values[first], std::min(kGroup, values.size() - first), group.begin());
    numbers[0] = numbers[kGroup];
    if (!take_whole(group, &numbers[1])) return {};
    Group codes{};
    std::uint32_t any = 1;
    for (std::size_t index = 0; index < kGroup; ++index)
      any |= codes[index] = zigzag(numbers[index + 1] - numbers[index]);
    const unsigned width = std::bit_width(any);
    if (bytes.empty()) bytes.reserve(values.size() / kGroup * (1 + bytes_at(width + 1)));
    bytes.push_back(width);
    bytes.resize(bytes.size() + bytes_at(width));
    kCoders[width - 1].first(codes, &bytes[bytes.size() - bytes_at(width)]);
  }
  return bytes;
}

void check_whole_numbers(ByteView bytes, std::size_t count) {
  MYELIN_WELL_FORMED(count <= 8 * bytes.size());
  for (std::size_t first = 0; first < count; first += kGroup)
    bytes = bytes.subspan(1 + bytes_at(width_of_group(bytes)));
  MYELIN_WELL_FORMED(bytes.empty());
}

void unpack_whole_numbers(ByteView bytes, std::size_t count, std::vector<float>& values) {
  MYELIN_WELL_FORMED(count <= 8 * bytes.size());
  values.resize((count + kGroup - 1) / kGroup * kGroup);
  std::uint32_t last = 0;
  std::uint32_t too_great = 0;
  for (std::size_t first = 0; first < count; first += kGroup) {
    const unsigned width = width_of_group(bytes);
    Group numbers;  // NOLINT(*-member-init): it is overwritten
    kCoders[width - 1].second(&bytes[1], numbers);
    bytes = bytes.subspan(1 + bytes_at(width));
    for (std::uint32_t& code : numbers) code = unzigzag(code);
#pragma GCC unroll 32
    for (std::uint32_t& distance : numbers) distance = last += distance;
    float* const group = &values[first];
    for (std::size_t index = 0; index < kGroup; ++index) {
      too_great |= numbers[index] > kGreatest ? 1 : 0;
      group[index] = static_cast<float>(static_cast<std::int32_t>(numbers[index]));
    }
  }
  MYELIN_WELL_FORMED(bytes.empty() && too_great == 0);
  values.resize(count);
}

}  // namespace myelin
