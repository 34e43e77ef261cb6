#pragma once

#include "node/shipping.h"
#include "node/tail_fetcher.h"
#include "store/module_log.h"
#include "store/page_store.h"

namespace myelin {

// A module's tail on a node that is no holder, so that it can stand in for a holder without waiting for
// megabytes, or go on if both are lost. Nothing counts on it until then. The tail is in the module log,
// unless the module learns or has synapse lists. It is then in memory, and any pages are on the disk.
class Reserve {
 public:
  // Goes on with the tail that `log` has of the module.
  Reserve(RunContext& context, ModuleLog& log, ModuleId module, std::vector<Tick> pages = {});

  void receive(NodeId from, msg::Shipment& shipment);
  void receive(NodeId from, const msg::StatePiece& piece);
  void receive(NodeId from, msg::FileCopy& page) { pages_.receive(from, page); }
  void poll(bool memory_is_short = false);

  // No page counts until it has been read again.
  void doubt_all() { pages_.doubt_all(); }
  std::size_t bytes() const { return tail().resident_bytes(); }
  bool is_logged() const { return !unlogged_; }
  // One of these ends it. The first leaves its tail in the log for a new copy, and gives its pages.
  std::vector<Tick> take() &&;
  void discard();

 private:
  const Tail& tail() const { return unlogged_ ? *unlogged_ : log_.tail(module_); }
  Tail& tail() { return unlogged_ ? *unlogged_ : log_.tail(module_); }
  void replace_tail(Tail next);
  bool needs_newer_pages() const;
  bool rests();
  void prune(bool memory_is_short);

  RunContext& context_;
  ModuleLog& log_;
  const ModuleId module_;
  std::optional<Tail> unlogged_;
  StateAssembly pieces_;
  TailFetcher fetcher_{context_, module_};
  std::size_t source_slot_ = module_ % 2;
  Tick newest_checkpoint_ = -1;
  Tick asked_from_ = -1;  // the tail's reach at its last fetch
  PageStore pages_;
  const bool learns_ = learns(*context_.run, module_);
};

}  // namespace myelin
