// What making a fork asks of one disk: the parent's snapshots, and to store the new run's past before it
// opens.
#pragma once

#include <variant>

#include "consensus/log_copy.h"
#include "store/snapshots.h"

namespace myelin::archive {

struct GetSnapshots {
  Tick tick = 0;
  std::vector<ModuleId> modules;  // in order
  MYELIN_FIELDS(tick, modules)
};

struct GetPage {
  FileId id;
  MYELIN_FIELDS(id)
};

// The next four are refused for a run that the disk has a setup of.

struct PutChunk {
  StreamId stream = 0;
  std::int64_t start = 0;
  std::vector<Bytes> items;
  std::uint32_t first = 0;  // of the chunk's items: a large one comes in several requests, in order
  MYELIN_FIELDS(stream, start, items, first)
};

// The blocks begin with their chunk. Of several requests for one tail, only the last has the checkpoint.
struct PutTail {
  Snapshot tail;
  bool continues = false;
  MYELIN_FIELDS(tail, continues)
};

struct PutLog {
  LogCopy log;
  MYELIN_FIELDS(log)
};

struct PutPage {
  FileId id;
  Bytes file;
  MYELIN_FIELDS(id, file)
};

struct PutSnapshot {
  std::uint32_t number = 0;
  Snapshot snapshot;
  MYELIN_FIELDS(number, snapshot)
};

// Links those of a module's chunks that the disk has of the fork's parent, if they are whole and end in the
// given digests: an id may stand for several histories. Like the above, it is refused once the fork has
// begun.
struct ShareChunks {
  RunId parent = 0;
  std::vector<Ancestor> ancestors;
  ModuleId module = 0;
  Tick from = 0;
  std::vector<std::optional<Digest>> digests;  // by chunk. One without is not linked
  MYELIN_FIELDS(parent, ancestors, module, from, digests)
};

// Only for a run that the disk has a setup of: part of a module that a command has recomputed. A "page" may
// be any of the module's files.
struct Restore {
  using Content = std::variant<PutChunk, PutTail, PutPage, PutSnapshot>;
  Content content;
  MYELIN_FIELDS(content)
};

using ForkRequest =
    std::variant<GetSnapshots, PutChunk, PutTail, PutLog, GetPage, PutPage, Restore, ShareChunks>;

struct ForkAnswer {
  std::vector<Snapshot> snapshots;
  std::vector<ModuleId> left_out;  // to keep the answer small: the disk has these too
  Bytes page;                      // empty if the disk has no good copy
  std::string error;               // of a file that could not be read, and may be one of the snapshots
  bool abridged = false;  // their blocks may lack the values of probes and actuators, which the record has
  std::vector<std::uint8_t> linked;  // by chunk: 1 if it is shared. Those past the end are not
  MYELIN_FIELDS(snapshots, left_out, page, error, abridged, linked)
};

// All throw RunError. What is stored is durable on return.
ForkAnswer get_snapshots(Files& files, const Setup& setup, const GetSnapshots& request,
                         const TrustPage& trust = {});
ForkAnswer serve(Files& files, RunId run, const ForkRequest& request, const TrustPage& trust = {});
// Both give ForkAnswer::linked. The second takes each chunk from another place, and notes no ancestors.
std::vector<std::uint8_t> share_chunks(Files& from, Files& to, RunId fork, const ShareChunks& request);
std::vector<std::uint8_t> link_chunks(const std::function<Files&(Tick)>& from, Files& to, RunId fork,
                                      const ShareChunks& request);
// The same as requests of a few megabytes each, so that a node need not hold a whole chunk or tail.
std::vector<ForkRequest> split_request(ForkRequest request);
ForkRequest decode_request(ByteView request);

// Of an encoded request or answer, what one message carries.
inline constexpr std::size_t kForkPartBytes = 1 << 20;
Bytes fork_part(ByteView whole, std::size_t offset);

}  // namespace myelin::archive
