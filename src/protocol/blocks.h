// What is kept of a module's ticks.
#pragma once

#include <memory>

#include "base/mostly_narrow.h"
#include "protocol/holdups.h"
#include "protocol/state.h"

namespace myelin {

// A sequence of items that is kept for good: a module's RecordBlocks, or the input log's entries.
// Its positions are ticks for a module, kBlockTicks to an item, and entry numbers for the log.
using StreamId = std::uint32_t;
inline constexpr StreamId kLogStream = UINT32_MAX;
inline constexpr std::int64_t kChunkPositions = kChunkTicks;
constexpr std::int64_t positions_per_item(StreamId stream) { return stream == kLogStream ? 1 : kBlockTicks; }
// An answer to a read ends with the item that passes one of these. One from memory is copied on the node's
// thread, between ticks. One from disk costs reading the whole chunk.
inline constexpr std::size_t kAnswerBytesFromMemory = 256 << 10;
inline constexpr std::size_t kAnswerBytesFromDisk = 64 << 20;
inline constexpr std::size_t kAnswerBytesOverNetwork = 2 << 20;  // a connection that ends costs no more

// The published part of kBlockTicks ticks. The run's last block may reach past its end.
struct RecordBlock {
  Digest digest = 0;             // of the module's whole history and state up to the block's end
  Bytes spikes;                  // of recorded populations; see decode_spikes, with the module's size
  std::vector<float> probes;     // tick by tick, each as in TickOutput
  std::vector<float> actuators;  // likewise
  MYELIN_FIELDS(digest, spikes, probes, actuators)
};

Bytes encode_record_block(const RecordBlock& block);
RecordBlock decode_record_block(ByteView item);  // throws DecodeError

struct SpilledBlock;

// All that a holder keeps of those ticks until they are behind a checkpoint.
struct Block {
  ModuleId module = 0;
  Tick from = 0;
  Digest previous = 0;  // the digest of the block before, or 0
  Digest digest = 0;
  Bytes record;               // an encoded RecordBlock
  Bytes unrecorded;           // the other spikes
  std::vector<Bytes> intake;  // for each of Feeds::into, its ticks from `from` minus its reach
  // The rest has a value for each tick. Times are the only thing in which copies differ.
  std::vector<std::uint32_t> spikes;
  std::vector<std::uint64_t> link_spikes;
  std::vector<std::uint64_t> synaptic_events;
  MostlyNarrow lateness_us;
  std::uint64_t clock = 0;
  Nanos finished = 0;  // on that clock
  Holdups holdups;
  // Only where a step or the run may end at any tick: of the history before the block and the output
  // since, after each tick. A *stub* has fewer than a block's ticks, and is padded with empty ones.
  std::vector<Digest> tick_digests;
  MYELIN_FIELDS(module, from, previous, digest, record, unrecorded, intake, spikes, link_spikes,
                synaptic_events, lateness_us, clock, finished, holdups, tick_digests)
  // In place of `record` and `intake`, which had so many bytes. See store/spill.h.
  std::shared_ptr<const SpilledBlock> spilled;
  std::size_t spilled_bytes = 0;

  Tick to() const { return from + kBlockTicks; }
  // The end of the ticks that it really has.
  Tick reach() const { return tick_digests.empty() ? to() : from + std::ssize(tick_digests); }
  bool is_stub() const { return reach() < to(); }
  // For a saved mark after `from`, up to reach().
  Digest digest_at(Tick mark) const {
    return tick_digests.empty() || mark == to() ? digest : tick_digests[mark - from - 1];
  }
  std::size_t bytes() const;
};

// A module's state before `tick`. At the run's first tick it is empty, and comes from the model.
struct Checkpoint {
  ModuleId module = 0;
  Tick tick = 0;
  Digest digest = 0;  // of the block that ends there
  Bytes state;
  std::vector<Digest> pages;  // if what its synapses have learnt is not in `state`: see pages.h
  MYELIN_FIELDS(module, tick, digest, state, pages)
};

// Where in each period a module's checkpoint lies. It differs between modules, to spread the writes.
constexpr Tick checkpoint_phase(ModuleId module, Tick period) { return module * (37 * kBlockTicks) % period; }

// How far an answer's items count, if its holder is confirmed only to that tick. Without stubs, a block that
// is confirmed at all is whole and right.
inline Tick limit_of_items(const RunOptions& options, Tick saved, Tick confirmed) {
  return saves_stubs(options) ? std::min(saved, confirmed) : saved;
}

using BlockPtr = std::shared_ptr<const Block>;
using CheckpointPtr = std::shared_ptr<const Checkpoint>;

}  // namespace myelin
