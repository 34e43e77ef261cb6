#include "node/float_packing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/errors.h"

namespace myelin {
namespace {

constexpr std::size_t kWord = sizeof(float);
constexpr unsigned kCommonTops = 3;

// Then come the bytes before the words, those after them, the low three of each word, and a code for each top
// one: as many ones as its place among the common ones and a zero, or else three ones and the byte itself.
struct PackingHead {
  std::uint32_t words = 0;
  std::uint16_t before = 0;
  std::uint16_t after = 0;
  std::array<std::uint8_t, kCommonTops + 1> common{};  // the last only pads
};

// No words, unless most of a sample has one of the common tops.
PackingHead choose_head(ByteView plain) {
  constexpr std::size_t kSamples = 256;
  PackingHead best;
  std::size_t most = kSamples / 2;
  for (std::uint16_t before = 0; before < kWord && before + kWord <= plain.size(); ++before) {
    const std::size_t words = (plain.size() - before) / kWord;
    std::array<std::size_t, 256> counts{};
    for (std::size_t sample = 0; sample < kSamples; ++sample)
      ++counts[plain[before + sample * words / kSamples * kWord + kWord - 1]];
    PackingHead head{static_cast<std::uint32_t>(words), before,
                     static_cast<std::uint16_t>((plain.size() - before) % kWord)};
    std::size_t covered = 0;
    for (std::uint8_t& top : std::span(head.common).first<kCommonTops>()) {
      top = std::ranges::max_element(counts) - counts.begin();
      covered += std::exchange(counts[top], 0);
    }
    if (covered > std::exchange(most, std::max(most, covered))) best = head;
  }
  return best;
}

}  // namespace

Bytes pack_floats(ByteView plain) {
  const PackingHead head = choose_head(plain);
  Bytes packed(sizeof head);
  std::memcpy(packed.data(), &head, sizeof head);
  if (head.words == 0) {
    append(packed, plain);
    return packed;
  }
  append(packed, plain.first(head.before));
  append(packed, plain.last(head.after));
  std::array<std::pair<std::uint16_t, std::uint8_t>, 256> codes;  // and their lengths
  for (unsigned top = 0; top < codes.size(); ++top)
    codes[top] = {top << kCommonTops | ((1U << kCommonTops) - 1), kCommonTops + 8};
  for (unsigned place = kCommonTops; place-- > 0;) codes[head.common[place]] = {(1U << place) - 1, place + 1};

  const std::size_t lows_at = packed.size();
  packed.resize(lows_at + (kWord + 1) * head.words + sizeof(std::uint64_t));
  std::uint8_t* low = packed.data() + lows_at;
  std::uint8_t* code = low + (kWord - 1) * head.words;
  std::uint64_t pending = 0;
  unsigned bits = 0;
  const std::uint8_t* word = plain.data() + head.before;
  for (std::size_t index = 0; index < head.words; ++index, word += kWord, low += kWord - 1) {
    std::memcpy(low, word, kWord - 1);
    const auto [value, length] = codes[word[kWord - 1]];
    pending |= std::uint64_t{value} << bits;
    bits += length;
    std::memcpy(code, &pending, sizeof pending);
    code += bits / 8;
    pending >>= bits & ~7U;
    bits %= 8;
  }
  packed.resize(code - packed.data() + (bits > 0 ? 1 : 0));
  return packed;
}

Bytes unpack_floats(ByteView packed) {
  PackingHead head;
  MYELIN_WELL_FORMED(packed.size() >= sizeof head);
  std::memcpy(&head, packed.data(), sizeof head);
  const ByteView body = packed.subspan(sizeof head);
  if (head.words == 0) return {body.begin(), body.end()};
  const std::size_t codes_at = head.before + head.after + (kWord - 1) * head.words;
  MYELIN_WELL_FORMED(codes_at <= body.size());
  Bytes plain(head.before + kWord * head.words + head.after);
  std::ranges::copy(body.first(head.before), plain.begin());
  std::ranges::copy(body.subspan(head.before, head.after), plain.end() - head.after);
  Bytes codes(body.begin() + static_cast<std::ptrdiff_t>(codes_at), body.end());
  const std::size_t bits = 8 * codes.size();
  codes.resize(codes.size() + sizeof(std::uint32_t));

  const std::uint8_t* low = body.data() + head.before + head.after;
  std::uint8_t* word = plain.data() + head.before;
  for (std::size_t index = 0, at = 0; index < head.words; ++index, word += kWord, low += kWord - 1) {
    std::uint32_t next = 0;
    std::memcpy(&next, codes.data() + at / 8, sizeof next);
    next >>= at % 8;
    const unsigned place = std::min<unsigned>(std::countr_one(next), kCommonTops);
    std::memcpy(word, low, kWord - 1);
    word[kWord - 1] = place < kCommonTops ? head.common[place] : next >> kCommonTops;
    at += place < kCommonTops ? place + 1 : kCommonTops + 8;
    MYELIN_WELL_FORMED(at <= bits);
  }
  return plain;
}

}  // namespace myelin
