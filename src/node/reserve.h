#pragma once

#include "node/shipping.h"
#include "node/tail_fetcher.h"

namespace myelin {

// A module's tail in the memory of a node that is no holder, so that it can stand in for one without waiting
// for megabytes. Nothing counts on it until then.
class Reserve {
 public:
  Reserve(RunContext& context, ModuleId module);

  void receive(NodeId from, msg::Shipment& shipment);
  void receive(NodeId from, const msg::StatePiece& piece);
  void poll(bool memory_is_short = false);

  std::size_t bytes() const { return tail_.bytes(); }
  Tail take() && { return std::move(tail_); }

 private:
  RunContext& context_;
  const ModuleId module_;
  Tail tail_;
  StateAssembly pieces_;
  TailFetcher fetcher_{context_, module_};
};

}  // namespace myelin
