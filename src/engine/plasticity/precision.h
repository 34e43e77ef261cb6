#pragma once

#include <bit>
#include <cstring>

#include "base/types.h"

namespace myelin::engine {

// How traces and eligibilities are kept, in arrays of bytes: as doubles, or under numerics 1 as floats. Each
// spike rounds them anew, and in single precision that adds up where spikes come far faster than they decay.
class Precision {
 public:
  explicit Precision(std::uint32_t numerics) : single_(numerics == 1) {}

  bool is_single() const { return single_; }
  std::size_t width() const { return single_ ? sizeof(float) : sizeof(double); }
  double rounded(double value) const { return single_ ? static_cast<float>(value) : value; }
  // For a checksum.
  std::uint32_t bits_of(double value) const {
    const auto bits = std::bit_cast<std::uint64_t>(value);
    return single_ ? std::bit_cast<std::uint32_t>(static_cast<float>(value)) : bits ^ bits >> 32U;
  }

  Bytes zeros(std::size_t count) const { return Bytes(count * width()); }
  double at(const auto& values, std::size_t index) const {
    return single_ ? read<float>(values.data(), index) : read<double>(values.data(), index);
  }
  void set(auto& values, std::size_t index, double value) const {
    single_ ? write(values.data(), index, static_cast<float>(value)) : write(values.data(), index, value);
  }
  void append(Bytes& values, double value) const {
    values.resize(values.size() + width());
    set(values, values.size() / width() - 1, value);
  }
  // Whether they are so many, and each is from 0 to under `limit`.
  bool are_sound(const Bytes& values, std::size_t count, double limit) const {
    bool sound = values.size() == count * width();
    for (std::size_t index = 0; sound && index < count; ++index)
      sound = at(values, index) >= 0 && at(values, index) < limit;
    return sound;
  }

 private:
  template <class Real>
  static Real read(const std::uint8_t* bytes, std::size_t index) {
    Real value;
    std::memcpy(&value, bytes + index * sizeof value, sizeof value);
    return value;
  }
  template <class Real>
  static void write(std::uint8_t* bytes, std::size_t index, Real value) {
    std::memcpy(bytes + index * sizeof value, &value, sizeof value);
  }

  bool single_;
};

}  // namespace myelin::engine
