// A large message for a node goes as a parcel, so that a lost connection does not undo what has come. In its
// place the sender gives notice of the parcel, as often as it would have sent the message.
#pragma once

#include <list>

#include "platform/host.h"
#include "protocol/messages.h"

namespace myelin {

inline bool goes_as_parcel(const Bytes& message) { return message.size() > 8 * kParcelPieceBytes; }

inline msg::ParcelPiece notice_of(const Parcel& parcel) { return notice_of(parcel.name()); }

// Fetches the messages of which it has had notice.
class LargeMessages {
 public:
  explicit LargeMessages(Host& host) : host_(host) {}

  // False for the pieces of other parcels.
  bool takes(const msg::ParcelPiece& piece) const;
  // Returns the message that it completes. Throws DecodeError.
  std::optional<Bytes> receive(Peer from, RunId run, const msg::ParcelPiece& piece);
  void disconnected(Peer peer);
  Nanos poll();

 private:
  struct Arrival {
    ParcelAssembly assembly;
    RunId run = 0;
    std::optional<Peer> from;  // while that is known to have it
    Nanos heard = 0;
    Nanos rests_until = INT64_MIN;  // after a lost connection
  };

  Host& host_;
  std::list<Arrival> arrivals_;
};

}  // namespace myelin
