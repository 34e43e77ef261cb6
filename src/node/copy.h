#pragma once

#include "node/arrival.h"
#include "node/computation.h"
#include "node/confirmation.h"
#include "node/lead_handover.h"
#include "node/reserve_watch.h"
#include "node/shipper.h"
#include "node/shipping.h"
#include "node/tail_fetcher.h"
#include "store/chunk_store.h"
#include "store/list_store.h"
#include "store/snapshot_store.h"

namespace myelin {

// This node's copy of one module: its tail, its synapse lists and pages, its share of the record and, if it
// computes, its runner. recovery.h decides what it does next.
class Copy {
 public:
  // The log has a tail for the module. `pages` are those that this node has fetched as its reserve.
  Copy(RunContext& context, ModuleLog& log, TickPort& port, ModuleId module, std::vector<Tick> pages = {});

  void receive(NodeId from, const msg::Fetch& fetch);
  void receive(NodeId from, msg::Shipment& shipment);
  void receive(NodeId from, const msg::StatePiece& piece);
  void receive(NodeId from, msg::Items& items) { chunk_store_.receive(from, items); }
  void receive(NodeId from, msg::FileCopy& file);
  void fetch_from(NodeId source);
  // Takes all but the node.
  void hear(const msg::Source& source) {
    confirmation_.hear(source);
    kept_ = std::max(kept_, source.kept);
  }
  void poll(Tick paced_limit, bool memory_is_short = false);

  // States come over a wire in turns, so that each is fresh when it is here. See state_turns.h.
  NodeId source() const { return fetcher_.source(); }
  bool awaits_turn() const;
  void take_turn() { arrival_->note(Arrival::Step::kAsked); }
  std::size_t state_bytes_due() const;

  HolderRole role() const { return context_.placement.role(module_, context_.self); }
  bool held() const { return role() != HolderRole::kNone; }
  Visit visit() const;
  bool stands_in() const {
    return role() == HolderRole::kExtra && context_.placement.reserve(module_) == context_.self;
  }
  // Saving usually waits for its blocks.
  bool is_awaited() const;
  // Up to here its report has news for the leader.
  Tick reported_until() const { return head_start_.is_on() ? newest().reach() : log_.durable(module_); }
  // It is no longer a holder, and has nothing that anyone could need.
  bool spent() const;
  bool settled() const;
  const std::string& error() const;
  // Another node has asked for that file.
  void lend(NodeId to, const FileId& id);
  // A read of it found nothing.
  void doubt(const FileId& id);
  // Nothing on the disk counts until it has been read again.
  void doubt_all();
  // Half a chunk has come since the one that it has yet to write.
  bool disk_lags() const;
  std::size_t bytes() const { return tail().bytes() + (head_start_.is_on() ? newest().bytes() : 0); }
  // Of those, the share of the two chunks that a copy which computes has in a sound run.
  std::size_t usual_bytes() const {
    constexpr Tick kUsual = 2 * kChunkTicks;
    return computation_ ? bytes() * kUsual / std::max(kUsual, newest().end() - newest().start()) : 0;
  }
  std::size_t unsaved_spike_bytes() const { return computation_ ? computation_->unsaved_spike_bytes() : 0; }
  bool has_pages() const { return tail().has_pages(); }
  void doubt_pages() { pages_.doubt_all(); }
  void doubt_snapshot(std::uint32_t number) { snapshots_.doubt(number); }
  // Once it is spent. The second keeps the pages, and says which they are.
  void discard_files();
  std::vector<Tick> leave_pages();
  msg::CopyReport report(std::size_t most_blocks) const;

  const SavedDigest& confirmed() const { return confirmation_.confirmed(); }
  // How far an answer from that tick on is right.
  Tick served_until(Tick from, const SavedDigest& vouched) const;
  // Blocks from that tick on, if the tail still has them. None unless they are confirmed or vouched for.
  std::optional<std::vector<BlockPtr>> recent_blocks(Tick from, const SavedDigest& vouched = {}) const;
  void doubt(Tick position) { chunk_store_.doubt(position); }
  bool awaits_refill(Tick position) const { return chunk_store_.awaits_refill(position); }

 private:
  Tail& tail() const { return log_.tail(module_); }
  // The tail that it computes on, and that which it fetches for.
  const Tail& newest() const { return head_start_.tail(); }
  Tail& fetched() { return needs_no_past() ? head_start_.tail() : tail(); }
  bool has_tick(Tick tick) const { return tick >= tail().start() && tick < tail().reach(); }
  bool keeps_record() const { return held() && visit() == Visit::kNone; }
  bool is_third_disk() const { return stands_in() && visit() == Visit::kStores; }
  // A guest computes in its place.
  bool is_lodged() const;
  // It is to compute a copy that another node still does.
  bool moves_in() const;
  bool lacks_fresh_state() const;
  bool saving_goes_on() const;
  bool is_lean() const;
  bool needs_no_past() const;
  bool starts_too_late() const;
  bool all_archived() const;
  bool may_grow(const Tail& growing) const;
  // Until its base is whole, it counts the pages of the checkpoint that is to be.
  std::uint32_t files_lacking() const;
  CopyFacts::Tail tail_state() const;
  void begin_youth();
  bool young() const;
  bool awaits_home() const;
  bool old_chunks_wait() const;
  Refill refill() const;
  CopyFacts facts() const;
  Computation::Conditions conditions() const;

  void start_or_stop_runner();
  void replace_tail(Tail next);
  void end_head_start();
  void watch_arrival(bool is_on_time);
  void fail_by_difference(const std::string& other);
  void watch_pace(Tick paced_limit);
  std::optional<Tick> worth_skipping() const;
  void prune();
  bool leaves_chunk_to_keepers();
  void keep_record();

  RunContext& context_;
  ModuleLog& log_;
  TickPort& port_;
  const ModuleId module_;
  ChunkStore chunk_store_;
  ListStore lists_{context_, module_};
  PageStore pages_;
  const bool learns_ = learns(*context_.run, module_);
  SnapshotStore snapshots_{context_, module_};
  Shipper shipper_;
  ReserveWatch reserve_{context_, module_};
  StateAssembly pieces_;
  LeadHandover handover_{context_, module_};
  HeadStart head_start_{context_, log_, module_};
  std::optional<Computation> computation_;
  Confirmation confirmation_{context_, log_, module_};
  TailFetcher fetcher_{context_, module_};
  std::optional<Arrival> arrival_;
  Nanos joined_at_ = INT64_MIN;  // a paced run, as it went
  Nanos given_checkpoint_at_ = INT64_MIN;
  Tick kept_ = 0;  // as in msg::Source
  Nanos chunk_due_since_ = kNever;
  // At the last poll.
  bool memory_is_short_ = false;
  bool was_guest_ = false;
  bool moved_in_ = false;
  bool snapshots_piled_up_ = false;
  std::optional<Tick> released_at_;  // the saved mark when it ceased to be a holder
  bool late_ = false;
  bool saving_lags_ = false;
  std::optional<Tick> skips_past_;
};

}  // namespace myelin
