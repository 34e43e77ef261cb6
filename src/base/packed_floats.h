#pragma once

#include <memory>

#include "base/types.h"

namespace myelin {

// Floats in the bytes in which they are sent and stored: plainly, or in the short form of whole_numbers.h.
// They never change, and copies share them.
class PackedFloats {
 public:
  PackedFloats() = default;
  // NOLINTBEGIN(*-explicit-constructor, *-explicit-conversions): nothing is lost
  PackedFloats(std::vector<float> values);
  PackedFloats(std::initializer_list<float> values) : PackedFloats(std::vector(values)) {}
  // NOLINTEND(*-explicit-constructor, *-explicit-conversions)
  // These two keep the form that they are given. The second throws DecodeError.
  static PackedFloats plain(std::vector<float> values);
  static PackedFloats whole(Bytes bytes, std::size_t count);

  std::size_t size() const { return form_ ? form_->count : 0; }
  bool empty() const { return size() == 0; }
  bool is_whole() const { return form_ && !form_->whole.empty(); }
  ByteView bytes() const;

  // Both throw DecodeError. A view may be of `scratch`.
  std::span<const float> view(std::vector<float>& scratch) const;
  std::vector<float> unpacked() const;

  bool operator==(const PackedFloats& other) const;

 private:
  struct Form {
    std::size_t count = 0;
    std::vector<float> plain;
    Bytes whole;
  };

  std::shared_ptr<const Form> form_;  // null if there are none
};

}  // namespace myelin
