#include "platform/posix/packet_pieces.h"

#include <algorithm>
#include <cstring>

#include "base/errors.h"

namespace myelin::posix {
namespace {

// No whole message in a packet is this long.
constexpr std::array<std::uint8_t, sizeof(PacketLength)> kPieceMark{0xff, 0xff};
constexpr std::size_t kMostPartials = 8;

}  // namespace

void append_piece(Bytes& body, const PieceHeader& header, ByteView piece) {
  append(body, kPieceMark);
  append(body, {reinterpret_cast<const std::uint8_t*>(&header), sizeof header});
  append(body, piece);
}

bool is_piece(ByteView body) {
  return body.size() >= kPieceOverhead && std::ranges::equal(body.first(kPieceMark.size()), kPieceMark);
}

std::optional<Bytes> PieceAssembly::add(ByteView body) {
  PieceHeader header;
  std::memcpy(&header, &body[kPieceMark.size()], sizeof header);
  const ByteView piece = body.subspan(kPieceOverhead);
  // The number wraps round.
  const std::int64_t newest = messages_.newest();
  messages_.see(newest + static_cast<std::int32_t>(header.message - static_cast<std::uint32_t>(newest)));
  auto partial = std::ranges::find(partials_, header.message, &Partial::message);
  if (partial == partials_.end()) {
    if (partials_.size() == kMostPartials) partials_.pop_front();
    partial = partials_.insert(partials_.end(), {header.message, Bytes(header.total)});
  }
  MYELIN_WELL_FORMED(header.total == partial->bytes.size() && header.offset + piece.size() <= header.total);
  std::ranges::copy(piece, partial->bytes.begin() + header.offset);
  partial->arrived += piece.size();
  if (partial->arrived < header.total) return std::nullopt;
  messages_.count_arrival();
  Bytes whole = std::move(partial->bytes);
  partials_.erase(partial);
  return whole;
}

}  // namespace myelin::posix
