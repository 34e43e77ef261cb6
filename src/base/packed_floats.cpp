#include "base/packed_floats.h"

#include <algorithm>

#include "base/whole_numbers.h"

namespace myelin {

PackedFloats::PackedFloats(std::vector<float> values) {
  Bytes packed = pack_whole_numbers(values);
  *this = packed.empty() ? plain(std::move(values)) : whole(std::move(packed), values.size());
}

PackedFloats PackedFloats::plain(std::vector<float> values) {
  PackedFloats floats;
  if (!values.empty())
    floats.form_ = std::make_shared<const Form>(Form{values.size(), std::move(values), {}});
  return floats;
}

PackedFloats PackedFloats::whole(Bytes bytes, std::size_t count) {
  check_whole_numbers(bytes, count);
  PackedFloats floats;
  if (count > 0) floats.form_ = std::make_shared<const Form>(Form{count, {}, std::move(bytes)});
  return floats;
}

ByteView PackedFloats::bytes() const {
  if (!form_) return {};
  return is_whole() ? form_->whole : bytes_of(form_->plain);
}

std::span<const float> PackedFloats::view(std::vector<float>& scratch) const {
  if (!form_) return {};
  if (!is_whole()) return form_->plain;
  unpack_whole_numbers(form_->whole, form_->count, scratch);
  return scratch;
}

std::vector<float> PackedFloats::unpacked() const {
  std::vector<float> values;
  if (const auto viewed = view(values); !is_whole()) values.assign(viewed.begin(), viewed.end());
  return values;
}

bool PackedFloats::operator==(const PackedFloats& other) const {
  return size() == other.size() && is_whole() == other.is_whole() &&
         std::ranges::equal(bytes(), other.bytes());
}

}  // namespace myelin
