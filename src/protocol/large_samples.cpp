#include "protocol/large_samples.h"

#include "base/codec.h"

namespace myelin {
namespace {

struct SealOutline {
  entry::Seal seal;
  std::vector<std::uint32_t> left_out;  // counted through the accepted samples, and then the late ones
  MYELIN_FIELDS(seal, left_out)

  std::size_t samples() const { return seal.accepted.size() + seal.late.size(); }
  PackedSample& sample(std::size_t index) {
    MYELIN_WELL_FORMED(index < samples());
    return index < seal.accepted.size() ? seal.accepted[index] : seal.late[index - seal.accepted.size()];
  }
};

}  // namespace

Bytes outline_of(Host& host, const entry::Seal& seal) {
  const auto large = std::bind_front(is_large, std::ref(host));
  if (std::ranges::none_of(seal.accepted, large) && std::ranges::none_of(seal.late, large)) return {};
  SealOutline outline{seal};
  for (std::uint32_t index = 0; index < outline.samples(); ++index) {
    if (!large(outline.sample(index))) continue;
    outline.sample(index).values = {};
    outline.left_out.push_back(index);
  }
  return encode(outline);
}

std::optional<Bytes> fill_in_seal(ByteView outline, const HeldValues& held) {
  auto filled = decode<SealOutline>(outline);
  for (const std::uint32_t index : filled.left_out) {
    const PackedFloats* values = held(filled.seal.sensor, filled.sample(index).tick);
    if (values == nullptr) return std::nullopt;
    filled.sample(index).values = *values;
  }
  return encode_entry(std::move(filled.seal));
}

}  // namespace myelin
