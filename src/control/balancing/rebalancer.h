// Moves copies' computing to the machines that can do most for it now. Their keepers stay.
#pragma once

#include "control/balancing/mover.h"

namespace myelin {

class Rebalancer {
 public:
  Rebalancer(const RunContext& context, const FailureDetector& detector);

  // For the leader to call often, while the placement needs no repair. Mostly it has no moves.
  Rebalancing review();

 private:
  using Route = std::pair<NodeId, NodeId>;  // from and to
  using Moves = std::map<Route, std::vector<CopyId>>;
  struct Rest {
    Nanos until = INT64_MIN;
    Nanos length = 0;
  };

  static void add_moves(ModuleId module, const std::vector<Holder>& holders, Moves& moves);
  void note_ends(const Moves& moves, Rebalancing& change);
  void call_off_if_vain(Route route, const std::vector<CopyId>& copies, Rebalancing& change);
  bool is_bursting();

  const RunContext& context_;
  const FailureDetector& detector_;
  const ShortLoops loops_{context_.run->wiring, [](const Link& /*link*/) { return Cadence(); }};
  Nanos reviewed_at_ = context_.now;
  Nanos called_at_ = context_.now;
  Nanos calm_from_ = INT64_MIN;
  struct Move {
    Nanos began;
    CopyId copy;  // any of them
  };
  std::map<Route, Move> begun_;
  std::vector<Rest> rests_;  // by node: it is given nothing
  Restraint restraint_;
};

}  // namespace myelin
