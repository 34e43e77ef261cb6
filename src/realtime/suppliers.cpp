#include "realtime/suppliers.h"

namespace myelin {
namespace {

using Breadth = Supply::Breadth;

constexpr Tick kProbation = 2 * kBlockTicks;

}  // namespace

SupplierChoice::SupplierChoice(const TickContext& context, const RunView& view, const Nanos& now)
    : context_(context), view_(view), now_(now), side_(side_of(context.run->plan.homes, context.self)) {}

bool SupplierChoice::refresh() {
  const Blueprint& run = *context_.run;
  // A robot's pauses would look like failures.
  const auto is_on = [&](bool planned, std::string_view lever) {
    return !run.options.lockstep && planned != run.options.arms.pulls(lever, view_.saved);
  };
  one_sided_ = side_ && is_on(run.plan.one_sided, "sides");
  const bool relayed = is_on(run.plan.relayed, "relays");
  const bool moved = std::exchange(placement_, view_.placement) != view_.placement;
  if (!moved && relayed == routes_.has_value()) return false;

  computers_.resize(placement_->holders.size());
  for (ModuleId module = 0; Homes & nodes : computers_) {
    nodes.clear();
    for (const Holder& holder : placement_->holders[module++]) {
      if (holder.computes) nodes.push_back(holder.node);
    }
  }
  routes_.reset();
  if (relayed) routes_.emplace(run.wiring, computers_, context_.self);
  return true;
}

void SupplierChoice::note_trailing(NodeId node, const Frame& frame) {
  constexpr Nanos kForEachTick = 16 * kMillisecond;
  constexpr Nanos kLongest = 2 * kSecond;
  Trailer& trailer = trailers_[node];
  const Tick ticks = frame.to - std::max(frame.from, trailer.trailed_to);
  if (ticks <= 0) return;
  trailer = {frame.to,
             std::min(std::max(trailer.distrusted_until, now_) + ticks * kForEachTick, now_ + kLongest)};
}

void SupplierChoice::route(LinkId link, Supply& supply) const {
  const std::optional<ModuleId> relay = routes_ ? routes_->relay_of(link) : std::nullopt;
  if (std::exchange(supply.relay, relay) == relay || view_.phase == Phase::kPreparing) return;
  supply.breadth = Breadth::kAll;
  for (Supplier& supplier : supply.suppliers) supplier.in_time = 0;
}

// None while the copy is away from its home, is about to leave it, or has trailed of late.
NodeId SupplierChoice::on_own_side(ModuleId module) const {
  if (!one_sided_ || !side_) return kNoNode;
  const NodeId home = context_.run->plan.homes[module][*side_];
  if (const auto trailer = trailers_.find(home);
      trailer != trailers_.end() && now_ < trailer->second.distrusted_until)
    return kNoNode;
  const Homes& nodes = computers_[module];
  return home != context_.self && nodes.size() == 2 && std::ranges::count(nodes, home) > 0 ? home : kNoNode;
}

void SupplierChoice::narrow(NodeId own_side, Supply& supply) const {
  const auto is_proven = [&](const Supplier& supplier) {
    return supplier.in_time >= kProbation &&
           (supplier.leg == msg::Leg::kFromRelay) == supply.relay.has_value();
  };
  const auto is_own_side = [&](const Supplier& supplier) { return supplier.node == own_side; };
  auto proven = supply.suppliers | std::views::filter(is_proven);
  if (supply.suppliers.empty()) {
    supply.breadth = view_.phase == Phase::kPreparing ? Breadth::kUsual : Breadth::kAll;
  } else if (!proven.empty()) {
    supply.breadth = std::ranges::any_of(proven, is_own_side) ? Breadth::kUsual
                                                              : std::min(supply.breadth, Breadth::kBothSides);
  }
  if (own_side == kNoNode) supply.breadth = std::max(supply.breadth, Breadth::kBothSides);
}

void SupplierChoice::choose(const Feed& link, msg::Leg leg, Supply& supply,
                            std::vector<Supplier>& chosen) const {
  const NodeId own_side = on_own_side(supply.relay.value_or(link.source));
  narrow(own_side, supply);
  const auto add = [&](ModuleId module, msg::Leg its_leg) {
    for (const NodeId node : computers_[module]) {
      if (node != context_.self && (supply.breadth != Breadth::kUsual || node == own_side))
        chosen.push_back({node, its_leg});
    }
  };
  if (supply.relay) add(*supply.relay, msg::Leg::kFromRelay);
  if (!supply.relay || supply.breadth == Breadth::kAll) add(link.source, leg);
}

}  // namespace myelin
