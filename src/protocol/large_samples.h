// Members have a large sample from its client, so among themselves they only name it.
#pragma once

#include "platform/host.h"
#include "protocol/entries.h"

namespace myelin {

inline constexpr std::size_t kLargeSampleBytes = 8 << 10;
// Of a member's memory: see control/input_log/sample_budget.h.
inline constexpr std::size_t kLeastSampleShare = 16 << 20;

inline bool is_large(Host& host, const PackedSample& sample) {
  return sample.values.bytes().size() > host.small_bytes(kLargeSampleBytes);
}

// A seal without its large samples' values, for ReplicatedLog::propose. Empty if it has none.
Bytes outline_of(Host& host, const entry::Seal& seal);
// The entry again, if `held` has values for each such sensor and tick. Throws DecodeError.
using HeldValues = std::function<const PackedFloats*(std::uint32_t sensor, Tick tick)>;
std::optional<Bytes> fill_in_seal(ByteView outline, const HeldValues& held);

}  // namespace myelin
