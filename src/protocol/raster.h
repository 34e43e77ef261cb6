#pragma once

#include "base/errors.h"
#include "model/model.h"

namespace myelin {

// A list of numbers for each of a range of ticks: spikes as in model/steps.h, or the bits of some floats.
class Raster {
 public:
  explicit Raster(Tick from = 0) : from_(from) {}

  Tick from() const { return from_; }
  Tick to() const { return from_ + static_cast<Tick>(ends_.size() - dropped_) - 1; }
  std::size_t count() const { return ends_.back() - ends_[dropped_]; }

  std::span<const std::uint32_t> at(Tick tick) const {
    MYELIN_CHECK(tick >= from_ && tick < to());
    const std::size_t index = dropped_ + (tick - from_);
    return {values_.data() + ends_[index], ends_[index + 1] - ends_[index]};
  }
  std::vector<float> floats_at(Tick tick) const;

  // Adds to the tick at to(), which close_tick() then makes part of the range.
  void add(std::span<const std::uint32_t> values) {
    values_.insert(values_.end(), values.begin(), values.end());
  }
  void add_floats(std::span<const float> values);
  // With zeros up to a whole number.
  void add_bytes(ByteView bytes);
  void reserve(std::size_t values) { values_.reserve(values); }
  void close_tick() { ends_.push_back(values_.size()); }
  void push(std::span<const std::uint32_t> values) {
    add(values);
    close_tick();
  }
  // A tick of those of `fired` that lie in the ranges. Both ascend.
  void push_within(std::span<const NeuronId> fired, std::span<const NeuronRange> ranges);
  // Adds the ticks of `other` from to() up to `stop`.
  void extend(const Raster& other, Tick stop);

  // Asks for the memory that the next tick will be added to.
  void prefetch_end() const {
    __builtin_prefetch(&ends_.back(), 1);
    __builtin_prefetch(values_.data() + values_.size(), 1);
  }

  // Past to(), the raster becomes empty and begins there.
  void drop_before(Tick tick);
  // Keeps the memory.
  void reset(Tick from);

 private:
  friend void decode_spikes(ByteView, Tick, Tick, NeuronId, Raster&);

  Tick from_;
  std::size_t dropped_ = 0;           // ticks at the front that are gone but not yet erased
  std::vector<std::size_t> ends_{0};  // one more than the ticks
  std::vector<std::uint32_t> values_;
};

// The spikes that those neurons can fire in a tick of so many steps.
std::vector<NeuronRange> spike_ranges(std::vector<NeuronRange> neurons, std::uint32_t steps);
// Every spike of the module is below this.
inline NeuronId spike_width(const ModuleSpec& module) { return module.size() * module.steps; }

// How many of `fired` lie in the ranges. Both ascend.
std::size_t count_within(std::span<const NeuronId> fired, std::span<const NeuronRange> ranges);

// Ascending spikes below `width` in each tick, Elias-Fano coded: about 2 + log2(mean gap) bits a spike.
Bytes encode_spikes(const Raster& spikes, NeuronId width);
// The same, or shorter if they all lie in a narrow range, as a link's do.
Bytes encode_link_spikes(const Raster& spikes, NeuronId width);
// Of either. Overwrites `spikes`. Throws DecodeError.
void decode_spikes(ByteView bytes, Tick from, Tick to, NeuronId width, Raster& spikes);

// Any number of values in each tick, after `bytes`.
Bytes encode_lists(const Raster& values, Bytes bytes = {});
void decode_lists(ByteView bytes, Tick from, Tick to, Raster& values);

// Either `width` values or none in each tick.
Bytes encode_values(const Raster& values);
void decode_values(ByteView bytes, Tick from, Tick to, std::uint32_t width, Raster& values);

}  // namespace myelin
