#pragma once

#include "node/shipping.h"
#include "node/tail_fetcher.h"
#include "store/page_store.h"

namespace myelin {

// A module's tail in the memory of a node that is no holder, and its pages on that node's disk, so that it
// can stand in for a holder without waiting for megabytes, or go on if both are lost. Nothing counts on it
// until then.
class Reserve {
 public:
  Reserve(RunContext& context, ModuleId module);
  // Goes on with what this node had as a holder.
  Reserve(RunContext& context, ModuleId module, Tail tail, std::vector<Tick> pages);

  void receive(NodeId from, msg::Shipment& shipment);
  void receive(NodeId from, const msg::StatePiece& piece);
  void receive(NodeId from, msg::FileCopy& page) { pages_.receive(from, page); }
  void poll(bool memory_is_short = false);

  // No page counts until it has been read again.
  void doubt_all() { pages_.doubt_all(); }
  std::size_t bytes() const { return tail_.bytes(); }
  // One of these ends it. The first gives its tail and its pages to a new copy.
  std::pair<Tail, std::vector<Tick>> take() && { return {std::move(tail_), pages_.release()}; }
  void discard() { pages_.discard(); }

 private:
  bool needs_newer_pages() const;
  bool rests();
  void prune(bool memory_is_short);

  RunContext& context_;
  const ModuleId module_;
  Tail tail_;
  StateAssembly pieces_;
  TailFetcher fetcher_{context_, module_};
  std::size_t source_slot_ = module_ % 2;
  Tick newest_checkpoint_ = -1;
  Tick asked_from_ = -1;  // the tail's reach at its last fetch
  PageStore pages_;
  const bool learns_ = learns(*context_.run, module_);
};

}  // namespace myelin
