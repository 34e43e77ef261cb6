#pragma once

#include "node/recovery.h"
#include "store/module_log.h"

namespace myelin {

CopyFacts::Tail state_of_tail(const RunContext& context, const Tail& tail);
// The same, wherever it starts.
CopyFacts::Tail reach_of_tail(const RunContext& context, const Tail& tail);

// Asks another holder's Shipper for what a copy lacks: as soon as the tail has grown, or else after a wait.
class TailFetcher {
 public:
  TailFetcher(RunContext& context, ModuleId module) : context_(context), module_(module) {}

  void fetch_from(NodeId source);
  NodeId source() const { return source_; }
  bool has_source() const { return source_ != kNoNode; }
  void poll(const Tail& tail, const CopyFacts& copy);

 private:
  void ask_others(const Tail& tail, const CopyFacts& copy);

  RunContext& context_;
  const ModuleId module_;
  NodeId source_ = kNoNode;
  Nanos due_ = 0;
  Nanos others_due_ = kNever;
  Tick reach_ = -1;  // of the tail, when it last had something to ask
  bool skips_ = false;
};

}  // namespace myelin
