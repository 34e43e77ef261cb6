#include "platform/posix/packet.h"

#include <openssl/evp.h>

#include <algorithm>
#include <cstring>

#include "base/errors.h"

namespace myelin::posix {
namespace {

constexpr std::size_t kNonceBytes = 12;
// A packet that so many have overtaken is taken for lost. A thread that loses its core may hold one for a
// few.
constexpr std::size_t kOverdue = 64;
static_assert(sizeof(PacketHeader) == 16);

// Unlike AES-GCM, this cipher does not wear out its key, however long a run is.
Cipher make_cipher(const PacketKey& key, bool encrypts) {
  Cipher cipher(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  MYELIN_CHECK(cipher != nullptr);
  MYELIN_CHECK(
      EVP_CipherInit_ex2(cipher.get(), EVP_chacha20_poly1305(), key.data(), nullptr, encrypts, nullptr) == 1);
  return cipher;
}

// The whole header is authenticated, and its end, the kind and the number, is the nonce.
// A null `key` keeps the last. False if a tag was set and does not match.
bool apply(EVP_CIPHER_CTX* cipher, const std::uint8_t* key, std::span<std::uint8_t> packet, ByteView body) {
  std::uint8_t* const output = packet.data() + sizeof(PacketHeader);
  int size = 0;
  MYELIN_CHECK(EVP_CipherInit_ex2(cipher, nullptr, key, output - kNonceBytes, -1, nullptr) == 1);
  MYELIN_CHECK(EVP_CipherUpdate(cipher, nullptr, &size, packet.data(), sizeof(PacketHeader)) == 1);
  if (!body.empty()) MYELIN_CHECK(EVP_CipherUpdate(cipher, output, &size, body.data(), body.size()) == 1);
  return EVP_CipherFinal_ex(cipher, output + body.size(), &size) == 1;
}

void exchange_tag(EVP_CIPHER_CTX* cipher, int command, std::span<std::uint8_t> packet) {
  MYELIN_CHECK(EVP_CIPHER_CTX_ctrl(cipher, command, kPacketTagBytes, packet.last(kPacketTagBytes).data()) ==
               1);
}

}  // namespace

std::optional<PacketHeader> peek_header(ByteView packet) {
  if (packet.size() < kPacketOverhead) return {};
  PacketHeader header;
  std::memcpy(&header, packet.data(), sizeof header);
  return header;
}

void append_message(Bytes& body, ByteView message) {
  const auto length = static_cast<PacketLength>(message.size());
  append(body, {reinterpret_cast<const std::uint8_t*>(&length), sizeof length});
  append(body, message);
}

ByteView take_message(ByteView& body) {
  PacketLength length = 0;
  MYELIN_WELL_FORMED(body.size() >= sizeof length);
  std::memcpy(&length, body.data(), sizeof length);
  MYELIN_WELL_FORMED(body.size() >= sizeof length + length);
  const ByteView message = body.subspan(sizeof length, length);
  body = body.subspan(sizeof length + length);
  return message;
}

void PacketSealer::seal(PacketKind kind, ByteView body, std::span<std::uint8_t> packet,
                        const std::function<std::span<std::uint8_t>()>& repeat) {
  // No nonce may be used twice.
  MYELIN_CHECK(kind != PacketKind::kRepeat && (kind == PacketKind::kMessages || !repeat));
  const std::uint64_t number = ++(kind == PacketKind::kProbe ? probes_ : messages_);
  thread_local const Cipher cipher = make_cipher(key_, true);
  const auto write = [&](const PacketHeader& header, std::span<std::uint8_t> room) {
    MYELIN_CHECK(room.size() == body.size() + kPacketOverhead);
    std::memcpy(room.data(), &header, sizeof header);
    MYELIN_CHECK(apply(cipher.get(), key_.data(), room, body));
    exchange_tag(cipher.get(), EVP_CTRL_AEAD_GET_TAG, room);
  };
  write({sender_, kind, number}, packet);
  if (repeat) write({sender_, PacketKind::kRepeat, number}, repeat());
}

PacketOpener::PacketOpener(const PacketKey& key) : cipher_(make_cipher(key, false)) {}

std::optional<ByteView> PacketOpener::open(std::span<std::uint8_t> packet) {
  const auto header = peek_header(packet);
  if (!header) return {};
  const bool fresh = is_new(*header);
  if (!fresh && !trails_its_repeat(*header)) return {};
  const ByteView body = packet.subspan(sizeof(PacketHeader), packet.size() - kPacketOverhead);
  exchange_tag(cipher_.get(), EVP_CTRL_AEAD_SET_TAG, packet);
  if (!apply(cipher_.get(), nullptr, packet, body)) return {};
  remember(*header);
  return fresh ? std::optional(body) : std::nullopt;
}

bool PacketOpener::is_new(const PacketHeader& header) const {
  if (header.kind == PacketKind::kProbe) return header.number > newest_probe_;
  return header.number > newest_ || (newest_ - header.number < kWindow && !seen_[newest_ - header.number]);
}

bool PacketOpener::trails_its_repeat(const PacketHeader& header) const {
  return header.kind == PacketKind::kMessages && newest_ - header.number < kWindow &&
         !originals_[newest_ - header.number];
}

void PacketOpener::remember(const PacketHeader& header) {
  if (header.kind == PacketKind::kProbe) {
    newest_probe_ = header.number;
    return;
  }
  const std::uint64_t advance = header.number - std::min(header.number, newest_);
  newest_ += advance;
  seen_ <<= advance;
  seen_.set(newest_ - header.number);
  originals_ <<= advance;
  if (header.kind == PacketKind::kMessages) originals_.set(newest_ - header.number);
  for (std::size_t age = kOverdue; age < kWindow && age - kOverdue < advance; ++age)
    lost_ |= !originals_[age];
}

}  // namespace myelin::posix
