#pragma once

#include "node/computation.h"
#include "node/shipper.h"
#include "node/shipping.h"
#include "store/chunk_store.h"
#include "store/list_store.h"
#include "store/snapshot_writer.h"

namespace myelin {

// This node's copy of one module: its tail, its synapse lists, its share of the record and, if it computes,
// its runner.
class Copy {
 public:
  // The log has a tail for the module.
  Copy(RunContext& context, ModuleLog& log, TickPort& port, ModuleId module);

  void receive(NodeId from, const msg::Fetch& fetch);
  void receive(NodeId from, msg::Shipment& shipment);
  void receive(NodeId from, const msg::StatePiece& piece) { pieces_.add(from, piece); }
  void receive(NodeId from, msg::Items& items) { chunk_store_.receive(from, items); }
  void receive(NodeId from, msg::ListPiece& piece) { lists_.receive(from, piece); }
  void fetch_from(NodeId source);
  // Takes the digests only.
  void hear(const msg::Source& source);
  void poll(Tick paced_limit);

  bool held() const { return context_.placement.find(module_, context_.self) != nullptr; }
  // It is no longer a holder, and has nothing that anyone could need.
  bool spent() const { return !held() && tail().reach() < context_.progress.saved && all_archived(); }
  bool settled() const {
    return all_archived() && snapshots_.idle() &&
           (!held() || (chunk_store_.idle() && lists_.lacking() == 0 && !behind() && checked()));
  }
  const std::string& error() const { return lists_.error().empty() ? chunk_store_.error() : lists_.error(); }
  ListStore& lists() { return lists_; }
  msg::CopyReport report(std::size_t most_blocks) const;

  // The saved mark says only that two copies agreed, and this may be a third. So it serves and archives no
  // more than what has matched the saved digests.
  const SavedDigest& confirmed() const { return confirmed_; }
  // How far an answer from that tick on is right.
  Tick served_until(Tick from, const SavedDigest& vouched) const;
  // Items from that tick on, if they are still in memory. None unless they are confirmed or vouched for.
  std::optional<std::vector<Bytes>> recent_items(Tick from, const SavedDigest& vouched = {}) const;
  void doubt(Tick position) { chunk_store_.doubt(position); }

 private:
  Tail& tail() const { return log_.tail(module_); }
  bool has_tick(Tick tick) const { return tick >= tail().start() && tick < tail().reach(); }
  bool all_archived() const;
  bool usable() const;
  bool behind() const { return tail().reach() < context_.progress.saved || !usable(); }
  bool needs_blocks() const;
  bool checked() const { return wrong_ || confirmed_.tick >= context_.progress.saved; }

  void expect(const SavedDigest& saved);
  void confirm();
  void keep_record();
  void fetch();
  Tick checkpoints_wanted_after() const;
  BlockSummary summarize(Tick from, Tick to) const;

  RunContext& context_;
  ModuleLog& log_;
  TickPort& port_;
  const ModuleId module_;
  ChunkStore chunk_store_;
  ListStore lists_{context_, module_};
  SnapshotWriter snapshots_{context_};
  Shipper shipper_;
  StateAssembly pieces_;
  std::optional<Computation> computation_;

  SavedDigest confirmed_;
  std::map<Tick, Digest> expected_;  // at saved marks that the tail has yet to reach
  Tick heard_;                       // the newest saved mark whose digests have come from the input log
  Nanos heard_at_ = context_.now;
  bool wrong_ = false;

  NodeId source_ = kNoNode;
  Nanos fetch_at_ = 0;
  Tick fetched_from_ = -1;
  bool late_ = false;
};

}  // namespace myelin
