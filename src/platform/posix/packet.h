// A UDP packet between two nodes: a header in the clear, then encrypted messages and their tag.
#pragma once

#include <openssl/types.h>

#include <array>
#include <atomic>
#include <bitset>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <utility>

#include "base/types.h"

namespace myelin::posix {

// A repeat has the body and the number of the last packet of messages. Probes are numbered apart.
enum class PacketKind : std::uint32_t { kMessages, kProbe, kRepeat };

struct PacketHeader {
  NodeId sender = 0;
  PacketKind kind = PacketKind::kMessages;
  std::uint64_t number = 0;  // rises from 1 under each key
};

using PacketLength = std::uint16_t;  // comes before each message
inline constexpr std::size_t kPacketTagBytes = 16;
inline constexpr std::size_t kPacketOverhead = sizeof(PacketHeader) + kPacketTagBytes;
inline constexpr std::size_t kMaxPacketBytes = 65'507;

// Each direction of each connection has its own.
using PacketKey = std::array<std::uint8_t, 32>;

// What a packet says of itself, which proves nothing until it is opened. Nothing if it is too short.
std::optional<PacketHeader> peek_header(ByteView packet);

void append_message(Bytes& body, ByteView message);
// Takes the first message off `body`. Throws DecodeError if it is cut short.
ByteView take_message(ByteView& body);

using Cipher = std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)>;

// For any number of threads at once.
class PacketSealer {
 public:
  PacketSealer(const PacketKey& key, NodeId sender) : key_(key), sender_(sender) {}
  // Each packet has kPacketOverhead more bytes than `body`. `repeat` gives the room for a second, if any.
  void seal(PacketKind kind, ByteView body, std::span<std::uint8_t> packet,
            const std::function<std::span<std::uint8_t>()>& repeat = nullptr);

 private:
  const PacketKey key_;
  const NodeId sender_;
  std::atomic<std::uint64_t> messages_ = 0;
  std::atomic<std::uint64_t> probes_ = 0;
};

class PacketOpener {
 public:
  static constexpr std::size_t kWindow = 1024;  // a packet that so many have overtaken is dropped

  explicit PacketOpener(const PacketKey& key);
  // Decrypts in place and returns the body. Nothing for a packet that is forged, damaged or repeated.
  std::optional<ByteView> open(std::span<std::uint8_t> packet);
  // Whether a packet of messages has been found missing since the last call.
  bool take_loss() { return std::exchange(lost_, false); }

 private:
  bool is_new(const PacketHeader& header) const;
  bool trails_its_repeat(const PacketHeader& header) const;
  void remember(const PacketHeader& header);

  Cipher cipher_;
  std::uint64_t newest_ = 0;
  std::bitset<kWindow> seen_ = ~std::bitset<kWindow>();  // by how far behind the newest
  std::bitset<kWindow> originals_ = seen_;               // the same, without repeats
  std::uint64_t newest_probe_ = 0;
  bool lost_ = false;
};

}  // namespace myelin::posix
