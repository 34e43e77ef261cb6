#include "links/inlets.h"

#include <algorithm>

#include "base/errors.h"
#include "protocol/dense_ticks.h"

namespace myelin {
namespace {

// Frames and subscriptions may be lost, so a silent supplier is asked again: soon if a module waits for it,
// and then ever less often, since the supplier is more likely late than deaf.
constexpr Nanos kFirstAskGap = 3 * kMillisecond;
constexpr Nanos kStarvedAskGap = 20 * kMillisecond;
constexpr Nanos kAskGap = 100 * kMillisecond;
constexpr Nanos kSweepGap = 20 * kMillisecond;
// Several times what an ask costs both sides, or a node with very many feeds would do nothing but ask.
constexpr Nanos kRestForEachFeed = 10 * kMicrosecond;
constexpr Tick kStaleTicks = 32;

}  // namespace

Inlets::Inlets(RunContext& context)
    : context_(context), inlets_(context.run->feeds.size()), hedging_(context) {}

void Inlets::need_from(ModuleId module, Tick tick) {
  for (const FeedId feed : context_.run->feeds.into(module)) {
    Inlet& inlet = inlets_[feed];
    const Tick first_needed = tick - context_.run->feeds[feed].reach;
    if (!inlet.open) {
      open_.push_back(feed);
      sweep_at_ = context_.now;
      greet_other_copies(feed);
    }
    if (!inlet.open || first_needed < inlet.known.from()) inlet.known.reset(first_needed);
    inlet.open = true;
    inlet.known.drop_before(first_needed);
    while (inlet.known.to() < context_.run->options.first_tick) inlet.known.close_tick();
  }
}

// An empty message makes the connection, so that turning to another copy costs no handshake.
void Inlets::greet_other_copies(FeedId id) {
  const Feed& feed = context_.run->feeds[id];
  if (feed.kind != Feed::Kind::kLink) return;
  for (const Holder& holder : context_.placement.holders[feed.source]) wants_.try_emplace(holder.node);
}

void Inlets::close(ModuleId module) {
  for (const FeedId feed : context_.run->feeds.into(module)) {
    for (const Supplier& supplier : inlets_[feed].suppliers)
      wants_[supplier.node].wants.push_back({feed, msg::kCancel});
    inlets_[feed] = Inlet();
  }
  std::erase_if(open_, [this](FeedId feed) { return !inlets_[feed].open; });
}

void Inlets::receive(NodeId from, const msg::Frames& frames) {
  for (const Frame& frame : frames.frames) {
    MYELIN_WELL_FORMED(frame.feed < inlets_.size() && frame.from >= 0 && frame.from < frame.to &&
                       frame.to - frame.from <= kMaxFrameTicks);
    take(from, frame);
  }
  hedging_.heard(from);
}

void Inlets::take(NodeId from, const Frame& frame) {
  Inlet& inlet = inlets_[frame.feed];
  const Feed& feed = context_.run->feeds[frame.feed];
  const auto supplier = std::ranges::find(inlet.suppliers, from, &Supplier::node);
  if (supplier == inlet.suppliers.end()) return wants_[from].wants.push_back({frame.feed, msg::kCancel});

  const Tick mark = inlet.known.to();
  // A supplier that trails another is told to skip ahead, which keeps it quiet until it gets there.
  const bool astray = frame.from > mark || frame.to + kStaleTicks < mark;
  if (astray && context_.now >= supplier->asked + kFirstAskGap) ask(frame.feed, *supplier);
  if (frame.from > mark) return;
  supplier->contact = context_.now;
  supplier->delivered = frame.to;
  if (frame.to <= mark) return;

  feed.decode(frame.data, frame.from, frame.to, scratch_);
  if (feed.kind != Feed::Kind::kLink) return inlet.known.extend(scratch_, frame.to);
  for (Tick tick = mark; tick < frame.to; ++tick) push_packed(inlet.known, scratch_.at(tick));

  const Supplier& preferred = inlet.suppliers.front();
  hedging_.overtaken(preferred.node, frame.to - feed.calm_batch - preferred.delivered);
}

void Inlets::hand_over(FeedId feed, Raster& intake, Tick stop) {
  const Raster& known = inlets_[feed].known;
  if (context_.run->feeds[feed].kind != Feed::Kind::kLink) return intake.extend(known, stop);
  while (intake.to() < stop) intake.push(unpacked(known.at(intake.to()), neurons_));
}

void Inlets::starved(FeedId feed, Tick tick, Nanos since) {
  Inlet& inlet = inlets_[feed];
  if (inlet.suppliers.empty()) return;
  for (Supplier& supplier : inlet.suppliers) {
    const Nanos last = std::max(since, supplier.contact);
    if (context_.reached(last + rested(std::clamp(2 * (last - since), kFirstAskGap, kStarvedAskGap))))
      ask(feed, supplier);
  }
  context_.wake_at(context_.now + kStarvedAskGap);
  if (context_.run->feeds[feed].kind == Feed::Kind::kLink)
    hedging_.starved(inlet.suppliers.front().node, tick, since);
}

Nanos Inlets::rested(Nanos gap) const { return std::max(gap, std::ssize(open_) * kRestForEachFeed); }

void Inlets::ask(FeedId feed, Supplier& supplier) {
  supplier.asked = supplier.contact = context_.now;
  wants_[supplier.node].wants.push_back({feed, inlets_[feed].known.to()});
}

void Inlets::choose_suppliers(FeedId id, std::vector<NodeId>& nodes) const {
  const Feed& feed = context_.run->feeds[id];
  if (feed.kind == Feed::Kind::kSensor) {
    nodes = context_.members;
    return;
  }
  nodes.clear();
  for (const Holder& holder : context_.placement.holders[feed.source]) {
    if (holder.computes) nodes.push_back(holder.node);
  }
  if (nodes.size() < 2) return;
  // First holders hear first holders and second hear second, so one machine's loss stalls one side only.
  const bool second = context_.placement.holders[feed.target].front().node != context_.self;
  if (nodes[0] != context_.self && (second || nodes[1] == context_.self)) std::swap(nodes[0], nodes[1]);
  if (!hedging_.suspects(nodes[0])) nodes.resize(1);
}

void Inlets::sweep() {
  const bool over = context_.progress.over();
  sweep_at_ = context_.now + rested(over ? kAskGap : kSweepGap);
  std::vector<NodeId> nodes;
  std::vector<Supplier> suppliers;
  for (const FeedId feed : open_) {
    Inlet& inlet = inlets_[feed];
    choose_suppliers(feed, nodes);
    suppliers.clear();
    for (const NodeId node : nodes) {
      const auto before = std::ranges::find(inlet.suppliers, node, &Supplier::node);
      suppliers.push_back(before != inlet.suppliers.end() ? *before : Supplier{node, inlet.known.to()});
    }
    for (const Supplier& before : inlet.suppliers) {
      if (std::ranges::find(nodes, before.node) == nodes.end())
        wants_[before.node].wants.push_back({feed, msg::kCancel});
    }
    inlet.suppliers = suppliers;

    for (Supplier& supplier : inlet.suppliers) {
      if (!over && context_.now >= supplier.contact + rested(kAskGap)) ask(feed, supplier);
    }
  }
}

void Inlets::poll() {
  const bool moved = placement_version_ != context_.placement.version;
  placement_version_ = context_.placement.version;
  if (hedging_.take_risen() || moved || context_.now >= sweep_at_) sweep();
  context_.wake_at(sweep_at_);
  for (auto& [node, subscribe] : wants_) context_.send(node, std::move(subscribe), Channel::kDatagram);
  wants_.clear();
}

}  // namespace myelin
