#pragma once

#include <map>

#include "protocol/blocks.h"
#include "realtime/sensor_supply.h"
#include "realtime/suppliers.h"

namespace myelin {

// Receives the feeds of this node's computing modules, on the receiving thread. Each feed has one mark:
// everything before it is known, and whoever moves it first wins.
//
// A link is taken from every computing copy of its sender, so that one which is slow, stalled or gone delays
// nothing. A copy on this node is enough by itself while it keeps up. For sensors, see
// SensorSupply. In a dense connectome a link may come through relays, or from one side only: see Supply.
// The links that this node relays are received here too.
//
// A link whose sender is far ahead is not listened to for a while. The sender keeps what is not saved.
class Inlets {
 public:
  // `view` and `now` are the scheduler's.
  Inlets(TickContext& context, const RunView& view, const Nanos& now);

  // Opens the module's feeds, if need be, and forgets what ticks before `tick` took in.
  void need_from(ModuleId module, Tick tick);
  void close(ModuleId module);
  // A copy here has stopped or gives way, so those that it fed must hear it from elsewhere at once.
  void review_suppliers() { sweep_at_ = now_; }
  // Whether this node's copy of a module does, and so may keep its receivers waiting.
  void note_giving_way(ModuleId module, bool gives_way);
  // The feed's module has waited for it since `since`. Returns when to call again, if it still does.
  Nanos starved(FeedId feed, Nanos since);

  // Both throw DecodeError.
  void receive(NodeId from, const msg::Frames& frames);
  void take_logged(const Block& block);

  // Sends what is to be asked of other nodes. Returns when to call it again.
  Nanos poll();

 private:
  struct Inlet : Supply {
    bool open = false;          // for a module
    bool relays = false;        // for other nodes
    bool is_routed = false;     // by the present placement
    bool own_is_stuck = false;  // the sender's copy on this node
    Tick sated_until = -1;      // it has no suppliers before its track begins there
    std::vector<Frame> early;   // that have overtaken others, by their first tick
    SensorSupply sensor;
  };

  void listen(FeedId feed);
  void shut(FeedId feed);
  void relay(const msg::Want& want);
  Nanos hedge(FeedId feed, Nanos since);
  Nanos departure_gap() const;
  void watch_short_links();
  void doubt(NodeId node);
  bool note_frame(NodeId from, const Frame& frame);
  void take(FeedId id, Tick from, Tick to, ByteView data, NodeId supplier = kNoNode);
  void check_hoard(FeedId id);
  bool has_one_side(FeedId feed) const;
  void judge(Supplier& supplier, const Frame& frame);
  void keep_early(const Frame& frame);
  Nanos patience(FeedId feed, NodeId node) const;
  Nanos rested(Nanos gap) const;
  void ask(FeedId feed, Supplier& supplier);
  void sweep();
  void choose_suppliers(FeedId id, std::vector<Supplier>& chosen);

  TickContext& context_;
  const RunView& view_;
  const Nanos& now_;
  OnDemand<Inlet> inlets_;        // by feed
  std::vector<bool> giving_way_;  // by module
  std::vector<FeedId> open_;      // for either
  SupplierChoice choice_{context_, view_, now_};
  Nanos departure_gap_ = kTimetableTicks * kTickLength;  // between a short link's frames, of late
  NodeId doubted_ = kNoNode;                             // the last
  Nanos doubted_at_ = INT64_MIN;
  Nanos rightly_doubted_at_ = INT64_MIN;  // when that one's twin was found to be ahead
  std::map<NodeId, msg::Subscribe> wants_;
  std::int64_t placement_version_ = 0;
  Nanos sweep_at_ = kNever;
  Nanos watch_at_ = 0;
  Raster scratch_;
  std::vector<std::uint32_t> bitmap_;
};

}  // namespace myelin
