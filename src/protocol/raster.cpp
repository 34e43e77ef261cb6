#include "protocol/raster.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/errors.h"

namespace myelin {

std::vector<float> Raster::floats_at(Tick tick) const {
  std::vector<float> floats(at(tick).size());
  std::ranges::transform(at(tick), floats.begin(),
                         [](std::uint32_t bits) { return std::bit_cast<float>(bits); });
  return floats;
}

void Raster::add_floats(std::span<const float> values) {
  add_bytes({reinterpret_cast<const std::uint8_t*>(values.data()), values.size_bytes()});
}

void Raster::add_bytes(ByteView bytes) {
  const std::size_t before = values_.size();
  values_.resize(before + (bytes.size() + sizeof(std::uint32_t) - 1) / sizeof(std::uint32_t));
  std::ranges::copy(bytes, reinterpret_cast<std::uint8_t*>(values_.data() + before));
}

void Raster::push_within(std::span<const NeuronId> fired, std::span<const NeuronRange> ranges) {
  auto last = fired.begin();
  for (const NeuronRange& range : ranges) {
    const auto first = std::lower_bound(last, fired.end(), range.first);
    last = std::lower_bound(first, fired.end(), range.last);
    add({first, last});
  }
  close_tick();
}

void Raster::extend(const Raster& other, Tick stop) {
  if (stop <= to()) return;
  const std::uint32_t* first = other.at(to()).data();
  const std::uint32_t* last = first;
  for (Tick tick = to(); tick < stop; ++tick) {
    last = std::to_address(other.at(tick).end());
    ends_.push_back(values_.size() + (last - first));
  }
  values_.insert(values_.end(), first, last);
}

void Raster::drop_before(Tick tick) {
  if (tick <= from_) return;
  if (tick >= to()) return reset(tick);
  dropped_ += tick - from_;
  from_ = tick;
  if (dropped_ * 2 < ends_.size()) return;
  const std::size_t gone = ends_[dropped_];
  values_.erase(values_.begin(), values_.begin() + static_cast<std::ptrdiff_t>(gone));
  ends_.erase(ends_.begin(), ends_.begin() + static_cast<std::ptrdiff_t>(dropped_));
  for (std::size_t& end : ends_) end -= gone;
  dropped_ = 0;
}

void Raster::reset(Tick from) {
  from_ = from;
  dropped_ = 0;
  ends_.resize(1);
  values_.clear();
}

std::vector<NeuronRange> spike_ranges(std::vector<NeuronRange> neurons, std::uint32_t steps) {
  for (NeuronRange& range : neurons) range = spike_range(range, steps);
  return neurons;
}

std::size_t count_within(std::span<const NeuronId> fired, std::span<const NeuronRange> ranges) {
  std::size_t count = 0;
  for (const NeuronRange& range : ranges) {
    if (fired.empty() || (range.first <= fired.front() && fired.back() < range.last)) return fired.size();
    count += std::ranges::lower_bound(fired, range.last) - std::ranges::lower_bound(fired, range.first);
  }
  return count;
}

Bytes encode_lists(const Raster& values, Bytes bytes) {
  if (values.count() == 0) return bytes;
  bytes.reserve(bytes.size() + (values.count() + (values.to() - values.from())) * sizeof(std::uint32_t));
  for (Tick tick = values.from(); tick < values.to(); ++tick) {
    const std::span<const std::uint32_t> row = values.at(tick);
    const std::uint32_t count = row.size();
    append(bytes, {reinterpret_cast<const std::uint8_t*>(&count), sizeof count});
    append(bytes, {reinterpret_cast<const std::uint8_t*>(row.data()), row.size_bytes()});
  }
  return bytes;
}

void decode_lists(ByteView bytes, Tick from, Tick to, Raster& values) {
  values.reset(from);
  values.reserve(bytes.size() / sizeof(std::uint32_t));
  const bool are_empty = bytes.empty();
  for (Tick tick = from; tick < to; ++tick) {
    std::uint32_t count = 0;
    if (!are_empty) {
      MYELIN_WELL_FORMED(bytes.size() >= sizeof count);
      std::memcpy(&count, bytes.data(), sizeof count);
      MYELIN_WELL_FORMED(count < bytes.size() / sizeof count);
      values.add_bytes(bytes.subspan(sizeof count, count * sizeof count));
      bytes = bytes.subspan(sizeof count + count * sizeof count);
    }
    values.close_tick();
  }
  MYELIN_WELL_FORMED(bytes.empty());
}

Bytes encode_values(const Raster& values) {
  Bytes bytes;
  bytes.reserve(values.count() * sizeof(std::uint32_t) + (values.to() - values.from()));
  for (Tick tick = values.from(); tick < values.to(); ++tick) {
    const auto row = std::as_bytes(values.at(tick));
    bytes.push_back(row.empty() ? 0 : 1);
    append(bytes, {reinterpret_cast<const std::uint8_t*>(row.data()), row.size()});
  }
  return bytes;
}

void decode_values(ByteView bytes, Tick from, Tick to, std::uint32_t width, Raster& values) {
  values.reset(from);
  values.reserve(bytes.size() / sizeof(std::uint32_t));
  for (Tick tick = from; tick < to; ++tick) {
    MYELIN_WELL_FORMED(!bytes.empty() && bytes[0] <= 1);
    const std::size_t size = bytes[0] * sizeof(std::uint32_t) * width;
    MYELIN_WELL_FORMED(bytes.size() > size);
    values.add_bytes(bytes.subspan(1, size));
    values.close_tick();
    bytes = bytes.subspan(1 + size);
  }
  MYELIN_WELL_FORMED(bytes.empty());
}

}  // namespace myelin
