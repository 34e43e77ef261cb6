#pragma once

#include "realtime/suppliers.h"

namespace myelin {

// Whom a node hears one sensor from: all members of the input log, until it has had a large sample. Then a
// member goes by its own log, and another node by the member that was first, unless the sensor is overdue.
class SensorSupply {
 public:
  // These ticks came from that node before any other.
  void note_first(NodeId node, const Raster& ticks);
  bool is_wide() const { return is_wide_; }
  // Its module has waited since then. Returns when it is overdue, which may be past.
  Nanos overdue_at(const TickContext& context, const RunView& view, FeedId feed, Nanos since) const;
  // Says whether that makes a difference.
  bool hear_all(Nanos now);

  void choose(const TickContext& context, const RunView& view, FeedId feed, Nanos now,
              std::vector<Supplier>& chosen);

 private:
  bool is_wide_ = false;
  bool goes_by_own_ = false;
  NodeId first_ = kNoNode;
  Nanos hears_all_until_ = INT64_MIN;
};

}  // namespace myelin
