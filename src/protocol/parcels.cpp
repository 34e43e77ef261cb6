#include "protocol/parcels.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/hash.h"

namespace myelin {
namespace {

constexpr Nanos kStallTime = 3 * kSecond;

}  // namespace

Parcel::Parcel(Bytes& bytes) {
  if (bytes.size() <= kParcelPieceBytes) return;
  name_ = {hash(bytes), bytes.size()};
  bytes_ = std::exchange(bytes, {});
}

std::optional<msg::ParcelPiece> Parcel::answer(const msg::ParcelRequest& request) const {
  if (request.offset >= request.parcel.size) return std::nullopt;
  if (request.parcel != name_) return msg::ParcelPiece{request.parcel, request.offset};
  const ByteView rest = ByteView(bytes_).subspan(request.offset);
  const ByteView piece = rest.first(std::min(rest.size(), kParcelPieceBytes));
  return msg::ParcelPiece{name_, request.offset, {piece.begin(), piece.end()}};
}

bool ParcelAssembly::add(const msg::ParcelPiece& piece, Nanos now) {
  if (piece.parcel != name_ || piece.offset != received() || piece.bytes.empty()) return false;
  MYELIN_WELL_FORMED(piece.bytes.size() == std::min(name_.size - piece.offset, kParcelPieceBytes));
  append(bytes_, piece.bytes);
  asked_ = std::max(asked_, received());
  ++window_;
  stalls_at_ = now + kStallTime;
  return true;
}

Bytes ParcelAssembly::take() {
  taken_ = received();
  return std::exchange(bytes_, {});
}

std::vector<msg::ParcelRequest> ParcelAssembly::requests(Nanos now, std::size_t widest_window) {
  window_ = std::min(window_, widest_window);
  // The link may only be slow, so one piece is enough to ask for twice.
  if (now >= stalls_at_) {
    asked_ = received();
    window_ = 1;
    stalls_at_ = now + kStallTime;
  }
  std::vector<msg::ParcelRequest> due;
  for (; !whole() && asked_ < received() + window_ * kParcelPieceBytes; asked_ += kParcelPieceBytes)
    due.push_back({name_, asked_});
  return due;
}

}  // namespace myelin
