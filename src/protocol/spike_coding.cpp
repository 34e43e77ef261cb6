// Spike number i has the position (tick - from) * width + neuron. The bytes are the count (4 bytes), the low
// bits of every position, then a bitmap with bit (position >> low bits) + i set. No spikes take no bytes.
#include <algorithm>
#include <bit>
#include <cstring>

#include "base/errors.h"
#include "protocol/raster.h"

namespace myelin {
namespace {

struct CodeShape {
  CodeShape(std::uint64_t count, std::uint64_t positions)
      : low_bits(std::bit_width(positions / count) - 1),
        high_at(sizeof(std::uint32_t) + (count * low_bits + 7) / 8),
        size(high_at + (((positions - 1) >> low_bits) + count + 7) / 8) {}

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

}  // namespace

Bytes encode_spikes(const Raster& spikes, NeuronId width) {
  if (spikes.count() == 0) return {};
  MYELIN_CHECK(spikes.count() <= UINT32_MAX);
  const auto count = static_cast<std::uint32_t>(spikes.count());
  const CodeShape shape(count, static_cast<std::uint64_t>(spikes.to() - spikes.from()) * width);
  const std::uint64_t low_mask = (std::uint64_t{1} << shape.low_bits) - 1;

  // Low bits are stored a word at a time, so the bitmap is built clear of them and moved down afterwards.
  Bytes bytes(shape.size + sizeof(std::uint64_t));
  std::memcpy(bytes.data(), &count, sizeof count);
  std::uint8_t* low = bytes.data() + sizeof count;
  std::uint8_t* const high = bytes.data() + shape.high_at + sizeof(std::uint64_t);
  std::uint64_t pending = 0;
  unsigned pending_bits = 0;
  std::uint64_t index = 0;
  for (Tick tick = spikes.from(); tick < spikes.to(); ++tick) {
    const std::uint64_t row = static_cast<std::uint64_t>(tick - spikes.from()) * width;
    const auto neurons = spikes.at(tick);
    MYELIN_CHECK(neurons.empty() || neurons.back() < width);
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

void decode_spikes(ByteView bytes, Tick from, Tick to, NeuronId width, Raster& spikes) {
  spikes.reset(from);
  const std::uint64_t positions = static_cast<std::uint64_t>(to - from) * width;
  const auto count = static_cast<std::uint32_t>(word_at(bytes, 0));
  MYELIN_WELL_FORMED(bytes.empty() == (count == 0) && count <= positions);
  if (count > 0) {
    const CodeShape shape(count, positions);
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
        const std::uint64_t low = word_at(bytes, sizeof count + low_at / 8) >> (low_at % 8) & low_mask;
        const std::uint64_t position = high << shape.low_bits | low;
        MYELIN_WELL_FORMED(index < count && position >= least && position < positions);
        least = position + 1;
        for (; position - row >= width; row += width) spikes.ends_.push_back(index);
        neurons[index] = position - row;
      }
    }
    MYELIN_WELL_FORMED(index == count);
  }
  spikes.ends_.resize(to - from + 1, count);
}

}  // namespace myelin
