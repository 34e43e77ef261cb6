#include "realtime/inlets.h"

#include <algorithm>

#include "base/errors.h"
#include "protocol/dense_ticks.h"

namespace myelin {
namespace {

// Frames and subscriptions may be lost, so a silent supplier is asked again: soon if a module waits for it,
// and then ever less often, since the supplier is more likely late than deaf.
constexpr Nanos kStarvedAskGap = 20 * kMillisecond;
constexpr Nanos kAskGap = 100 * kMillisecond;
constexpr Nanos kSweepGap = 20 * kMillisecond;
// Several times what an ask costs both sides, or a node with very many feeds would do nothing but ask.
constexpr Nanos kRestForEachFeed = 10 * kMicrosecond;
constexpr std::size_t kMostEarlyFrames = 16;

}  // namespace

Inlets::Inlets(const TickContext& context)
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
  for (const Holder& holder : context_.holders(feed.source)) wants_.try_emplace(holder.node);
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
    if (!note_frame(from, frame.feed, frame.from, frame.to)) continue;
    Inlet& inlet = inlets_[frame.feed];
    if (frame.from > inlet.known.to()) {
      keep_early(frame);
      continue;
    }
    take(frame);
    while (!inlet.early.empty() && inlet.early.front().from <= inlet.known.to()) {
      const Frame early = std::move(inlet.early.front());
      inlet.early.erase(inlet.early.begin());
      take(early);
    }
  }
}

void Inlets::receive_own(FeedId feed, const Raster& ticks) {
  if (note_frame(context_.self, feed, ticks.from(), ticks.to()) && ticks.from() <= known_until(feed))
    extend(feed, ticks);
}

// False unless the feed is wanted from that node.
bool Inlets::note_frame(NodeId from, FeedId id, Tick first, Tick last) {
  Inlet& inlet = inlets_[id];
  const auto supplier = std::ranges::find(inlet.suppliers, from, &Supplier::node);
  if (supplier == inlet.suppliers.end()) {
    wants_[from].wants.push_back({id, msg::kCancel});
    return false;
  }
  // A supplier that trails another is told to skip ahead, which keeps it quiet until it gets there.
  const Tick mark = inlet.known.to();
  const bool astray = first > mark || last + kBlockTicks < mark;
  if (astray && context_.now >= supplier->asked + context_.patience(from)) ask(id, *supplier);
  if (first <= mark) supplier->contact = context_.now;
  supplier->delivered = last;
  return true;
}

void Inlets::keep_early(const Frame& frame) {
  std::vector<Frame>& early = inlets_[frame.feed].early;
  if (early.size() == kMostEarlyFrames) return;
  // It is checked now, while a fault can still be put down to its sender.
  context_.run->feeds[frame.feed].decode(frame.data, frame.from, frame.to, scratch_);
  early.insert(std::ranges::upper_bound(early, frame.from, {}, &Frame::from), frame);
}

void Inlets::take(const Frame& frame) {
  if (frame.to <= known_until(frame.feed)) return;
  context_.run->feeds[frame.feed].decode(frame.data, frame.from, frame.to, scratch_);
  extend(frame.feed, scratch_);
}

void Inlets::extend(FeedId id, const Raster& ticks) {
  Inlet& inlet = inlets_[id];
  const Feed& feed = context_.run->feeds[id];
  if (ticks.to() <= inlet.known.to()) return;
  fed_.push_back(feed.target);
  if (feed.kind != Feed::Kind::kLink) return inlet.known.extend(ticks, ticks.to());
  while (inlet.known.to() < ticks.to()) push_packed(inlet.known, ticks.at(inlet.known.to()));

  const Supplier& preferred = inlet.suppliers.front();
  hedging_.overtaken(preferred.node, ticks.to() - feed.calm_batch - preferred.delivered);
}

void Inlets::hand_over(FeedId feed, Raster& intake, Tick stop) {
  const Raster& known = inlets_[feed].known;
  if (context_.run->feeds[feed].kind != Feed::Kind::kLink) return intake.extend(known, stop);
  while (intake.to() < stop) intake.push(unpacked(known.at(intake.to()), neurons_));
}

Nanos Inlets::starved(FeedId feed, Tick tick, Nanos since) {
  Inlet& inlet = inlets_[feed];
  Nanos wake = context_.now + rested(kStarvedAskGap);
  for (Supplier& supplier : inlet.suppliers) {
    const Nanos last = std::max(since, supplier.contact);
    const Nanos gap =
        std::max(std::min(2 * (last - since), kStarvedAskGap), context_.patience(supplier.node));
    if (context_.now >= last + rested(gap)) {
      ask(feed, supplier);
    } else {
      wake = std::min(wake, last + rested(gap));
    }
  }
  if (inlet.suppliers.empty() || context_.run->feeds[feed].kind != Feed::Kind::kLink) return wake;
  return std::min(wake, hedging_.starved(inlet.suppliers.front().node, tick, since));
}

Nanos Inlets::rested(Nanos gap) const { return std::max(gap, std::ssize(open_) * kRestForEachFeed); }

void Inlets::ask(FeedId feed, Supplier& supplier) {
  supplier.asked = supplier.contact = context_.now;
  wants_[supplier.node].wants.push_back({feed, inlets_[feed].known.to()});
}

void Inlets::choose_suppliers(FeedId id, std::vector<NodeId>& nodes) const {
  const Feed& feed = context_.run->feeds[id];
  if (feed.kind == Feed::Kind::kSensor) {
    nodes = context_.view.members;
    return;
  }
  nodes.clear();
  for (const Holder& holder : context_.holders(feed.source)) {
    if (holder.computes) nodes.push_back(holder.node);
  }
  if (nodes.size() < 2) return;
  // First holders hear first holders and second hear second, so one machine's loss stalls one side only.
  const bool second = context_.view.placement->role(feed.target, context_.self) != HolderRole::kPrimary;
  if (nodes[0] != context_.self && (second || nodes[1] == context_.self)) std::swap(nodes[0], nodes[1]);
  if (!hedging_.suspects(nodes[0])) nodes.resize(1);
}

void Inlets::sweep() {
  const bool over = context_.view.over();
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

Nanos Inlets::poll() {
  const std::int64_t version = context_.view.placement->version;
  const bool moved = std::exchange(placement_version_, version) != version;
  if (hedging_.take_risen() || moved || context_.now >= sweep_at_) sweep();
  return sweep_at_;
}

}  // namespace myelin
