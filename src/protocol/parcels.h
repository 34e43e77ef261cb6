// Bytes that are too many for one message. Whoever needs them asks for the pieces, and after a lost
// connection goes on from the last that it has.
#pragma once

#include <optional>

#include "base/types.h"

namespace myelin {

inline constexpr std::size_t kParcelPieceBytes = 64 << 10;
// The pieces that are asked for ahead: usually, and between two nodes that have no run to keep up with.
inline constexpr std::size_t kParcelWindow = 16;
inline constexpr std::size_t kWidestParcelWindow = 64;

namespace msg {

struct ParcelName {
  Digest digest = 0;
  std::uint64_t size = 0;  // 0: there is no parcel
  MYELIN_FIELDS(digest, size)
  bool operator==(const ParcelName&) const = default;
};

// One past the parcel's end gets no answer, and only shows that the asker is at work.
struct ParcelRequest {
  ParcelName parcel;
  std::uint64_t offset = 0;
  MYELIN_FIELDS(parcel, offset)
};

struct ParcelPiece {
  ParcelName parcel;
  std::uint64_t offset = 0;
  Bytes bytes;  // none if the sender no longer has the parcel
  MYELIN_FIELDS(parcel, offset, bytes)
};

}  // namespace msg

// The empty piece at its end, which answers no request.
inline msg::ParcelPiece notice_of(const msg::ParcelName& name) { return {name, name.size}; }
inline bool is_notice(const msg::ParcelPiece& piece) { return piece.offset == piece.parcel.size; }
inline bool is_last(const msg::ParcelPiece& piece) {
  return piece.offset + piece.bytes.size() == piece.parcel.size;
}

class Parcel {
 public:
  Parcel() = default;
  // Takes the bytes, unless they fit in one piece.
  explicit Parcel(Bytes& bytes);

  const msg::ParcelName& name() const { return name_; }
  std::optional<msg::ParcelPiece> answer(const msg::ParcelRequest& request) const;

 private:
  msg::ParcelName name_;
  Bytes bytes_;
};

class ParcelAssembly {
 public:
  explicit ParcelAssembly(msg::ParcelName name = {}) : name_(name) {}

  const msg::ParcelName& name() const { return name_; }
  bool whole() const { return received() == name_.size; }
  // What has come since the last take().
  Bytes& bytes() { return bytes_; }
  Bytes take();

  // Whether it was the next one. Throws DecodeError.
  bool add(const msg::ParcelPiece& piece, Nanos now);
  // What it has asked for is lost.
  void interrupt() { stalls_at_ = INT64_MIN; }
  // What to send now. To be called after each piece, and now and then.
  std::vector<msg::ParcelRequest> requests(Nanos now, std::size_t widest_window = kParcelWindow);

 private:
  std::uint64_t received() const { return taken_ + bytes_.size(); }

  msg::ParcelName name_;
  Bytes bytes_;
  std::uint64_t taken_ = 0;
  std::uint64_t asked_ = 0;
  std::size_t window_ = 1;  // in pieces
  Nanos stalls_at_ = INT64_MIN;
};

}  // namespace myelin
