#pragma once

#include <map>

#include "realtime/hedging.h"

namespace myelin {

// Receives the feeds of this node's computing modules. Each feed has one mark: everything before it is
// known, and whichever copy of the sender moves it first wins.
//
// A link is taken from one copy of its sender, and from the others as far as Hedging says. A sensor is always
// taken from all members of the input log.
class Inlets {
 public:
  explicit Inlets(const TickContext& context);

  // Opens the module's feeds, if need be, and forgets what ticks before `tick` took in.
  void need_from(ModuleId module, Tick tick);
  void close(ModuleId module);
  Tick known_until(FeedId feed) const { return inlets_[feed].known.to(); }
  // Extends `intake` up to `stop`.
  void hand_over(FeedId feed, Raster& intake, Tick stop);

  // The feed's module could have computed `tick` since `since`, but for this feed. Returns when to call
  // again, if it still cannot.
  Nanos starved(FeedId feed, Tick tick, Nanos since);

  void receive(NodeId from, const msg::Frames& frames);
  // From a source on this node.
  void receive_own(FeedId feed, const Raster& ticks);
  void disconnected(NodeId node) { hedging_.disconnected(node); }
  // The modules whose marks have moved. The caller empties it.
  std::vector<ModuleId>& fed() { return fed_; }

  // Returns when to call it again.
  Nanos poll();
  // What is to be asked of each node, this one included.
  std::map<NodeId, msg::Subscribe> take_wants() { return std::exchange(wants_, {}); }

 private:
  struct Supplier {
    NodeId node;
    Tick delivered = 0;
    Nanos contact = INT64_MIN;  // when it was last asked, or sent a frame that fitted
    Nanos asked = INT64_MIN;
  };
  struct Inlet {
    bool open = false;
    Raster known;                     // a link's is packed
    std::vector<Supplier> suppliers;  // a link's preferred one is first
    std::vector<Frame> early;         // that have overtaken others, by their first tick
  };

  bool note_frame(NodeId from, FeedId id, Tick first, Tick last);
  void extend(FeedId id, const Raster& ticks);
  void take(const Frame& frame);
  void keep_early(const Frame& frame);
  void greet_other_copies(FeedId id);
  Nanos rested(Nanos gap) const;
  void ask(FeedId feed, Supplier& supplier);
  void sweep();
  void choose_suppliers(FeedId id, std::vector<NodeId>& nodes) const;

  const TickContext& context_;
  std::vector<Inlet> inlets_;  // by feed
  std::vector<FeedId> open_;
  std::vector<ModuleId> fed_;
  Hedging hedging_;
  std::map<NodeId, msg::Subscribe> wants_;
  std::int64_t placement_version_ = 0;
  Nanos sweep_at_ = kNever;
  Raster scratch_;
  std::vector<NeuronId> neurons_;
};

}  // namespace myelin
