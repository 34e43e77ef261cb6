#pragma once

#include "node/computation.h"
#include "node/shipping.h"

namespace myelin {

// In a burst, a block's end can be a quarter of a second away. So a copy that has been given the lead gets
// its twin's state from within the block. If that is lost, it asks again.
class LeadHandover {
 public:
  LeadHandover(RunContext& context, ModuleId module) : context_(context), module_(module) {}

  // --- For the copy that is ahead.
  void receive(NodeId from, const msg::Fetch& fetch);
  // Whether that node's fetches are answered in this way, and not with a checkpoint at the block's end.
  bool serves(NodeId asker, const Computation& computation) const;
  void poll(Computation& computation);

  // --- For the one that is behind. Returns whether the piece has completed a state.
  static bool takes(const msg::StatePiece& piece) { return piece.tick % kBlockTicks != 0; }
  bool receive(NodeId from, const msg::StatePiece& piece, Computation& computation);

 private:
  RunContext& context_;
  const ModuleId module_;
  struct Request {
    Tick past = 0;
    Nanos lapses_at = INT64_MIN;
    Nanos rests_until = INT64_MIN;  // while the last answer may be under way
  };
  std::map<NodeId, Request> requests_;
  NodeId receiver_ = kNoNode;
  StateAssembly pieces_;
};

}  // namespace myelin
