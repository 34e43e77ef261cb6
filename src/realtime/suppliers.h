#pragma once

#include "protocol/routes.h"
#include "realtime/tick_context.h"

namespace myelin {

struct Supplier {
  NodeId node = 0;
  msg::Leg leg = msg::Leg::kDirect;
  Nanos contact = INT64_MIN;  // when it was last asked, or sent a frame that fitted
  Nanos asked = INT64_MIN;
  Nanos heard = kMaxTime;  // when it last sent such a frame while the run was running
  Tick in_time = 0;        // the ticks that it has sent in time since it last did not
};

// Whom a node hears one feed from.
struct Supply {
  // A link is heard more widely at once, and more narrowly only from suppliers that have proved themselves.
  enum class Breadth : std::uint8_t {
    kUsual,
    kBothSides,  // from every copy of its source, or of its relay
    kAll,        // from its source as well as from its relay
  };

  std::vector<Supplier> suppliers;
  std::optional<ModuleId> relay;
  Breadth breadth = Breadth::kUsual;
};

// Chooses the suppliers of links by the plan and the placement. Unless the plan has relays or sides, they are
// simply the source's computing copies.
class SupplierChoice {
 public:
  SupplierChoice(const TickContext& context, const RunView& view, const Nanos& now);

  // Call it before the others. Returns whether links may have other relays than before.
  bool refresh();
  bool has_choice() const { return one_sided_ || routes_; }
  bool is_one_sided() const { return one_sided_; }

  // The node's frame came after its twin's next. The longer it trails, the longer it is not relied on.
  void note_trailing(NodeId node, const Frame& frame);

  // For a link that a module here takes in.
  void route(LinkId link, Supply& supply) const;
  // Adds those who are to supply a link from now on. One that this node only relays has the leg kToRelay.
  void choose(const Feed& link, msg::Leg leg, Supply& supply, std::vector<Supplier>& chosen) const;

 private:
  struct Trailer {
    Tick trailed_to = 0;
    Nanos distrusted_until = INT64_MIN;
  };

  NodeId on_own_side(ModuleId module) const;
  void narrow(NodeId own_side, Supply& supply) const;

  const TickContext& context_;
  const RunView& view_;
  const Nanos& now_;
  const std::optional<std::size_t> side_;
  std::map<NodeId, Trailer> trailers_;
  std::shared_ptr<const Placement> placement_;
  std::vector<Homes> computers_;  // by module
  std::optional<Routes> routes_;
  bool one_sided_ = false;
};

}  // namespace myelin
