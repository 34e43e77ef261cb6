// What nodes and commands say about stored runs. It travels as msg::Archive, and names machines by name.
// Any message may be lost, so whoever needs something asks again.
#pragma once

#include <optional>
#include <variant>

#include "archive/inventory.h"
#include "protocol/parcels.h"

namespace myelin::archive {

struct CatalogRequest {
  Digest known = 0;  // the version that the asker has
  MYELIN_FIELDS(known)
};

struct Listing {
  RunId run = 0;
  Digest inventory = 0;  // changes with it; 0 until the node has looked
  MYELIN_FIELDS(run, inventory)
};

struct Contents {
  std::vector<Listing> runs;  // both in order
  std::vector<RunId> deleted;
  MYELIN_FIELDS(runs, deleted)
};

// The run that a node takes part in.
struct OpenRun {
  RunId run = 0;
  bool live = false;  // in progress, and so the business of its own leader
  bool led = true;    // a node that has no leader may have missed the end
  MYELIN_FIELDS(run, live, led)

  bool is_live(RunId id) const { return live && run == id; }
};

struct Catalog {
  Digest version = 0;
  std::optional<Contents> contents;  // unless the asker has them
  OpenRun open;
  bool writable = true;
  bool disk_hangs = false;  // only a client is answered then
  bool draining = false;
  MYELIN_FIELDS(version, contents, open, writable, disk_hangs, draining)
};

// The others are about the envelope's run.

struct InventoryRequest {
  bool afresh = false;  // and not as the node last saw it
  MYELIN_FIELDS(afresh)
};

// None is sent until the node has looked. Of a live run only a client gets one, with nothing but the size.
struct InventoryAnswer {
  Bytes inventory;  // for decode_inventory; empty if the disk has nothing of the run
  MYELIN_FIELDS(inventory)
};

struct Transfer {
  std::string source;
  RepairUnit unit;
  std::uint32_t count = 1;  // of a chunk: so many in a row, from that one on
  MYELIN_FIELDS(source, unit, count)

  RepairUnit unit_at(std::uint32_t index) const {
    RepairUnit later = unit;
    later.position += index * kChunkPositions;
    return later;
  }
};

// The node's input log lacks nothing.
struct Admission {
  Digest inventory = 0;     // the version by which that was found, or else 0
  std::int64_t commit = 0;  // so many of its entries count
  MYELIN_FIELDS(inventory, commit)
};

// From the coordinator. It replaces any that the node has not begun.
struct Order {
  std::vector<Transfer> transfers;
  // Everything has two good copies, so what is still damaged can go. This is the version of the node's
  // inventory by which that was found, or else 0.
  Digest tidy = 0;
  Admission admission;
  std::vector<RepairUnit> recalls;  // chunks, to be copied from the run's archive
  MYELIN_FIELDS(transfers, tidy, admission, recalls)
  static constexpr std::size_t kFixedFields = 3;
};

// From a node that would let go of a chunk which is in the archive, to one that outranks it.
struct KeepRequest {
  RepairUnit chunk;
  Digest digest = 0;
  Nanos asked = 0;
  MYELIN_FIELDS(chunk, digest, asked)
};

// Only from a node that has just read its own copy, and found that digest.
struct KeepAnswer {
  RepairUnit chunk;
  Nanos asked = 0;
  MYELIN_FIELDS(chunk, asked)
};

// The bytes of whole files in one Part. Encrypting the least takes a node's thread a tenth of a tick.
inline constexpr std::uint32_t kLeastPartRoom = 128 << 10;
inline constexpr std::uint32_t kMostPartRoom = 2 << 20;

struct PartRequest {
  RepairUnit unit;
  msg::ParcelRequest piece;             // once the unit has been offered as a parcel
  std::vector<RepairUnit> next_chunks;  // that are wanted after a chunk
  std::uint32_t room = kLeastPartRoom;
  MYELIN_FIELDS(unit, piece, next_chunks, room)
};

struct Part {
  enum class State : std::uint8_t { kWait, kLacking, kHere, kInPieces };
  PartRequest request;
  State state = State::kWait;
  std::vector<Bytes> files;  // the unit, and as many of the next chunks as there is room for
  msg::ParcelPiece piece;    // of a larger unit: see store/transfer.h
  bool beside_a_run = false;
  MYELIN_FIELDS(request, state, files, piece, beside_a_run)
};

// Done once the node's catalog lists the run as deleted, and no longer as held. A live run ignores it.
struct Delete {
  MYELIN_FIELDS()
};

// From a command that makes a fork, which waits for the reply to each. After a lost connection it repeats
// the last, and that is not carried out twice. See fork_calls.h.
struct ForkCall {
  Bytes request;  // a part of it; without any, this asks for the answer's next part
  bool more = false;
  bool continues = false;    // an earlier call
  std::uint64_t caller = 0;  // random
  std::uint64_t serial = 0;  // rises from 1
  MYELIN_FIELDS(request, more, continues, caller, serial)
};

struct ForkReply {
  Bytes answer;  // a part of it
  std::string error;
  bool more = false;
  MYELIN_FIELDS(answer, error, more)
};

using Message = std::variant<CatalogRequest, Catalog, InventoryRequest, InventoryAnswer, Order, PartRequest,
                             Part, Delete, ForkCall, ForkReply, KeepRequest, KeepAnswer>;

// A whole envelope.
Bytes encode_message(RunId run, const Message& message);
// The content of a msg::Archive. Throws DecodeError.
Message decode_message(ByteView bytes, bool from_client = false);

Bytes encode_inventory(const Inventory& inventory);
Digest version_of(const Inventory& inventory);
// No bytes give an empty one. Throws DecodeError.
Inventory decode_inventory(ByteView bytes);
// Keeps the contents that `answer` leaves out. False if it answers a request for others.
bool update(std::optional<Catalog>& known, Catalog answer);
Digest version_of(const Contents& contents);

}  // namespace myelin::archive
