// How one holder of a module brings another up to date: a standby all the time, and a computing copy while
// it is behind.
#pragma once

#include <optional>

#include "protocol/messages.h"
#include "store/tail.h"

namespace myelin {

// Whether the tail's base is early enough for it to count as a copy of the next ticks to be saved, and to
// resend what receivers may still need.
bool starts_early_enough(const Tail& tail, Tick first_tick, Tick saved);

inline constexpr std::size_t kFullShipment = 2 << 20;
// For a link that breaks before a full one is over it.
inline constexpr std::size_t kSmallShipment = 128 << 10;

// Nothing if the tail has nothing new for the asker.
std::optional<msg::Shipment> pack_shipment(const Tail& tail, const msg::Fetch& fetch, Tick saved,
                                           Tick confirmed, std::size_t full = kFullShipment);

std::size_t bytes_in(const msg::Shipment& shipment);

// Too large for one message.
bool ends_with_large_checkpoint(const msg::Shipment& shipment, std::size_t full = kFullShipment);
// Takes all but the end of the state out of that checkpoint, and returns it as it was.
CheckpointPtr split_off_state(msg::Shipment& shipment);
std::size_t bytes_in_pieces(const Checkpoint& checkpoint);
msg::StatePiece piece_of(const Checkpoint& checkpoint, std::size_t offset);
// For the wire.
msg::StatePiece packed(msg::StatePiece piece);

// Where to go on for an asker that has so many bytes. The last piece is sent in any case.
std::size_t next_piece(const Checkpoint& checkpoint, std::size_t received);
// It goes back to the sender, has no bytes, and its offset says how many have come without a gap.
inline bool is_receipt(const msg::StatePiece& piece) { return piece.bytes.empty(); }

// Puts such a state together again.
class StateAssembly {
 public:
  // Returns the receipt, unless it had that piece already.
  std::optional<msg::StatePiece> add(NodeId from, const msg::StatePiece& piece);
  // The bytes that are still to come of the state which that node has begun to send.
  std::optional<std::size_t> lacking(NodeId from) const;
  // Gives the shipment the state that it lacks, if any. False if a piece was lost.
  bool complete(NodeId from, msg::Shipment& shipment);

 private:
  struct Begun {
    Tick tick = -1;
    std::size_t size = 0;
    Bytes state;
  };
  // By sender. Two that shared one would make each other begin again without end.
  std::map<NodeId, Begun> begun_;
};

// Adds what fits. False if the shipment has another past than the tail.
bool unpack_shipment(const msg::Shipment& shipment, Tail& tail);

}  // namespace myelin
