// A message that is larger than a packet travels in pieces, each the whole body of one.
#pragma once

#include <deque>

#include "platform/posix/loss_tally.h"
#include "platform/posix/packet.h"

namespace myelin::posix {

struct PieceHeader {
  std::uint32_t message = 0;  // counts those that one path has cut up
  std::uint16_t offset = 0;
  std::uint16_t total = 0;
};

inline constexpr std::size_t kPieceOverhead = sizeof(PacketLength) + sizeof(PieceHeader);

void append_piece(Bytes& body, const PieceHeader& header, ByteView piece);
bool is_piece(ByteView body);

// Puts a few messages together at once, since pieces may overtake each other. No piece may come twice.
class PieceAssembly {
 public:
  // Gives the message that this body completes. Throws DecodeError.
  std::optional<Bytes> add(ByteView body);
  LossTally& messages() { return messages_; }

 private:
  struct Partial {
    std::uint32_t message;
    Bytes bytes;
    std::size_t arrived = 0;
  };

  std::deque<Partial> partials_;  // the oldest first, which may have lost a piece
  LossTally messages_;
};

}  // namespace myelin::posix
