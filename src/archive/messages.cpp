#include "archive/messages.h"

#include "base/codec.h"
#include "base/hash.h"
#include "protocol/messages.h"

namespace myelin::archive {

Bytes encode_message(RunId run, const Message& message) {
  msg::Archive encoded;
  encoded.message.reserve(encoded_size(message));
  append_encoded(encoded.message, message);
  return encode_envelope({run, std::move(encoded)});
}

Message decode_message(ByteView bytes, bool from_client) {
  codec::limit_elements(bytes, from_client ? kMaxClientValues : kMaxValues);
  return decode<Message>(bytes);
}

Bytes encode_inventory(const Inventory& inventory) { return encode(inventory); }

Digest version_of(const Inventory& inventory) { return hash(encode(inventory)) | 1U; }

Inventory decode_inventory(ByteView bytes) {
  if (bytes.empty()) return {};
  codec::limit_elements(bytes, kMaxValues);
  auto inventory = decode<Inventory>(bytes);
  const auto is_node = [&](NodeId node) { return node < inventory.nodes.size(); };
  MYELIN_WELL_FORMED(inventory.first_tick >= 0 && inventory.first_tick <= inventory.saved &&
                     inventory.saved <= kMaxTick);
  MYELIN_WELL_FORMED(inventory.holders.size() == inventory.modules.size() &&
                     inventory.list_pieces.size() == inventory.modules.size());
  MYELIN_WELL_FORMED(std::ranges::all_of(inventory.members, is_node));
  for (const Homes& holders : inventory.holders) MYELIN_WELL_FORMED(std::ranges::all_of(holders, is_node));
  return inventory;
}

bool update(std::optional<Catalog>& known, Catalog answer) {
  if (!answer.contents) {
    if (!known || known->version != answer.version) return false;
    answer.contents = std::move(known->contents);
  }
  known = std::move(answer);
  return true;
}

Digest version_of(const Contents& contents) { return hash(encode(contents)) | 1U; }

}  // namespace myelin::archive
