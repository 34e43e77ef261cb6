#include <algorithm>

#include "base/codec.h"
#include "base/hash.h"
#include "protocol/messages.h"

namespace myelin {

Bytes encode_envelope(const Envelope& envelope) { return encode(envelope); }

Envelope decode_envelope(ByteView bytes, std::size_t most_values) {
  codec::limit_elements(bytes, most_values);
  return decode<Envelope>(bytes);
}

Bytes encode_entry(const Entry& entry) { return encode(entry); }
Entry decode_entry(ByteView bytes) { return bytes.empty() ? Entry{} : decode<Entry>(bytes); }

Bytes encode_record_block(const RecordBlock& block) { return encode(block); }
RecordBlock decode_record_block(ByteView item) { return decode<RecordBlock>(item); }

msg::Fingerprint fingerprint(std::span<const float> values) {
  const Digest digest = hash({reinterpret_cast<const std::uint8_t*>(values.data()), values.size_bytes()});
  return digest - stored_half(digest) + std::max(stored_half(digest), 2U);
}

msg::Fingerprint fingerprint_of(const PackedFloats& values) {
  std::vector<float> scratch;
  return fingerprint(values.view(scratch));
}

std::size_t Block::bytes() const {
  constexpr std::size_t kCountsAndTimes = 1024;
  std::size_t total = kCountsAndTimes + spilled_bytes + record.size() + unrecorded.size();
  for (const Bytes& feed : intake) total += feed.size();
  return total;
}

}  // namespace myelin
