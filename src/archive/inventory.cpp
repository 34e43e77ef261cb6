#include "archive/inventory.h"

namespace myelin::archive {

bool Holding::has_chunk(std::int64_t position) const {
  const auto span = std::ranges::upper_bound(chunks, position, {}, &Span::to);
  return span != chunks.end() && span->from <= position;
}

const Holding& Inventory::holding(StreamId stream) const {
  static const Holding nothing;
  const auto found = std::ranges::lower_bound(holdings, stream, {}, &Holding::stream);
  return found != holdings.end() && found->stream == stream ? *found : nothing;
}

bool Inventory::holds(const Piece& piece) const {
  const auto reaches = [&](StreamId stream) { return holding(stream).reach >= piece.position; };
  switch (piece.kind) {
    case Piece::Kind::kSetup:
      return setup >= piece.position;
    case Piece::Kind::kOutcome:
      return outcome >= piece.position;
    case Piece::Kind::kInputLog:
      return reaches(kLogStream);
    case Piece::Kind::kTails:
      return std::ranges::all_of(piece.modules, reaches);
    case Piece::Kind::kChunk:
      return holding(piece.stream).has_chunk(piece.position);
    case Piece::Kind::kList:
      return std::ranges::binary_search(holding(piece.stream).lists, piece.position);
    case Piece::Kind::kSnapshot:
      return std::ranges::binary_search(holding(piece.stream).snapshots, piece.position);
  }
  return false;
}

}  // namespace myelin::archive
