// Spike number i has the position (tick - from) * width + neuron. The bytes are the count (4 bytes), the low
// bits of every position, then a bitmap with bit (position >> low bits) + i set. No spikes take no bytes.
// If the count has kNarrow, a range's first neuron and its width follow it, and positions count within that.
#include <algorithm>
#include <bit>
#include <cstring>

#include "base/errors.h"
#include "protocol/raster.h"

namespace myelin {
namespace {

constexpr std::uint32_t kNarrow = 1U << 31U;

struct CodeHeader {
  std::uint32_t marked_count = 0;
  NeuronId first = 0;
  NeuronId width = 0;

  bool is_narrow() const { return marked_count >= kNarrow; }
  std::uint32_t count() const { return marked_count & ~kNarrow; }
  std::size_t size() const { return is_narrow() ? sizeof(CodeHeader) : sizeof marked_count; }
};

struct CodeShape {
  CodeShape(const CodeHeader& header, Tick ticks)
      : count(header.count()),
        positions(static_cast<std::uint64_t>(ticks) * header.width),
        low_bits(std::bit_width(positions / count) - 1),
        high_at(header.size() + (count * low_bits + 7) / 8),
        size(high_at + (((positions - 1) >> low_bits) + count + 7) / 8) {}

  std::uint64_t count;
  std::uint64_t positions;
  unsigned low_bits;
  std::size_t high_at;
  std::size_t size;
};

// Reads as zeros past the end.
std::uint64_t word_at(ByteView bytes, std::size_t at) {
  std::uint64_t word = 0;
  if (at + sizeof word <= bytes.size()) {
    std::memcpy(&word, bytes.data() + at, sizeof word);
  } else if (at < bytes.size()) {
    std::memcpy(&word, bytes.data() + at, bytes.size() - at);
  }
  return word;
}

CodeHeader plain_header(const Raster& spikes, NeuronId width) {
  MYELIN_CHECK(spikes.count() < kNarrow);
  return {.marked_count = static_cast<std::uint32_t>(spikes.count()), .width = width};
}

Bytes encode_under(const CodeHeader header, const Raster& spikes) {
  const CodeShape shape(header, spikes.to() - spikes.from());
  const std::uint64_t low_mask = (std::uint64_t{1} << shape.low_bits) - 1;

  // Low bits are stored a word at a time, so the bitmap is built clear of them and moved down afterwards.
  Bytes bytes(shape.size + sizeof(std::uint64_t));
  std::memcpy(bytes.data(), &header, header.size());
  std::uint8_t* low = bytes.data() + header.size();
  std::uint8_t* const high = bytes.data() + shape.high_at + sizeof(std::uint64_t);
  std::uint64_t pending = 0;
  unsigned pending_bits = 0;
  std::uint64_t index = 0;
  for (Tick tick = spikes.from(); tick < spikes.to(); ++tick) {
    const std::uint64_t row = static_cast<std::uint64_t>(tick - spikes.from()) * header.width - header.first;
    const auto neurons = spikes.at(tick);
    MYELIN_CHECK(neurons.empty() || neurons.back() - header.first < header.width);
    for (const NeuronId neuron : neurons) {
      const std::uint64_t position = row + neuron;
      pending |= (position & low_mask) << pending_bits;
      pending_bits += shape.low_bits;
      std::memcpy(low, &pending, sizeof pending);
      low += pending_bits / 8;
      pending >>= pending_bits & ~7U;
      pending_bits %= 8;
      const std::uint64_t bit = (position >> shape.low_bits) + index++;
      high[bit / 8] |= 1U << (bit % 8);
    }
  }
  std::memmove(bytes.data() + shape.high_at, high, shape.size - shape.high_at);
  bytes.resize(shape.size);
  return bytes;
}

}  // namespace

Bytes encode_spikes(const Raster& spikes, NeuronId width) {
  return spikes.count() == 0 ? Bytes() : encode_under(plain_header(spikes, width), spikes);
}

Bytes encode_link_spikes(const Raster& spikes, NeuronId width) {
  if (spikes.count() == 0) return {};
  NeuronId least = width;
  NeuronId most = 0;
  for (Tick tick = spikes.from(); tick < spikes.to(); ++tick) {
    if (spikes.at(tick).empty()) continue;
    least = std::min(least, spikes.at(tick).front());
    most = std::max(most, spikes.at(tick).back());
  }
  MYELIN_CHECK(most < width);
  const CodeHeader plain = plain_header(spikes, width);
  const CodeHeader narrow{plain.marked_count | kNarrow, least, most + 1 - least};
  const Tick ticks = spikes.to() - spikes.from();
  return encode_under(CodeShape(narrow, ticks).size < CodeShape(plain, ticks).size ? narrow : plain, spikes);
}

void decode_spikes(ByteView bytes, Tick from, Tick to, NeuronId width, Raster& spikes) {
  spikes.reset(from);
  CodeHeader header{.marked_count = static_cast<std::uint32_t>(word_at(bytes, 0)), .width = width};
  if (header.is_narrow()) {
    MYELIN_WELL_FORMED(bytes.size() >= sizeof header);
    std::memcpy(&header, bytes.data(), sizeof header);
    MYELIN_WELL_FORMED(std::uint64_t{header.first} + header.width <= width);
  }
  const std::uint32_t count = header.count();
  const std::uint64_t positions = static_cast<std::uint64_t>(to - from) * header.width;
  MYELIN_WELL_FORMED(bytes.empty() == (count == 0) && count <= positions);
  if (count > 0) {
    const CodeShape shape(header, to - from);
    const auto [low_from, first, row_width] = std::tuple(header.size(), header.first, header.width);
    MYELIN_WELL_FORMED(bytes.size() == shape.size);
    const std::uint64_t low_mask = (std::uint64_t{1} << shape.low_bits) - 1;
    spikes.values_.resize(count);
    std::uint32_t* const neurons = spikes.values_.data();
    std::uint64_t index = 0;
    std::uint64_t least = 0;
    std::uint64_t row = 0;
    for (std::size_t at = shape.high_at; at < shape.size; at += sizeof(std::uint64_t)) {
      for (std::uint64_t word = word_at(bytes, at); word != 0; word &= word - 1, ++index) {
        const std::uint64_t high = (at - shape.high_at) * 8 + std::countr_zero(word) - index;
        const std::uint64_t low_at = index * shape.low_bits;
        const std::uint64_t low = word_at(bytes, low_from + low_at / 8) >> (low_at % 8) & low_mask;
        const std::uint64_t position = high << shape.low_bits | low;
        MYELIN_WELL_FORMED(index < count && position >= least && position < positions);
        least = position + 1;
        for (; position - row >= row_width; row += row_width) spikes.ends_.push_back(index);
        neurons[index] = first + (position - row);
      }
    }
    MYELIN_WELL_FORMED(index == count);
  }
  spikes.ends_.resize(to - from + 1, count);
}

}  // namespace myelin
