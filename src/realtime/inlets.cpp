#include "realtime/inlets.h"

#include <algorithm>
#include <numeric>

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
// Of spikes that wait for modules: for all links together, though each may have the lesser.
constexpr std::size_t kHoardBytes = 64 << 20;
constexpr std::size_t kLeastHoardBytes = 1 << 20;

}  // namespace

Inlets::Inlets(TickContext& context, const RunView& view, const Nanos& now)
    : context_(context),
      view_(view),
      now_(now),
      inlets_(context.run->feeds.size()),
      giving_way_(context.run->wiring.modules.size()) {}

void Inlets::need_from(ModuleId module, Tick tick) {
  for (const FeedId feed : context_.run->feeds.into(module)) {
    Track& heard = context_.heard[feed];
    const Tick first_needed = tick - context_.run->feeds[feed].reach;
    if (!std::exchange(inlets_[feed].open, true)) {
      open_.push_back(feed);
      sweep_at_ = now_;
    }
    const bool goes_back = first_needed < heard.from();
    goes_back ? heard.reset(first_needed) : heard.drop_before(first_needed);
    if (Tick& until = inlets_[feed].sated_until; until >= 0 && (goes_back || first_needed >= until)) {
      until = -1;
      review_suppliers();
    }
    while (heard.to() < context_.run->options.first_tick) heard.push({});
  }
}

void Inlets::close(ModuleId module) {
  for (const FeedId feed : context_.run->feeds.into(module)) {
    for (const Supplier& supplier : inlets_[feed].suppliers)
      wants_[supplier.node].wants.push_back({feed, msg::kCancel});
    inlets_[feed] = Inlet();
    context_.heard[feed].close();
  }
  std::erase_if(open_, [this](FeedId feed) { return !inlets_[feed].open; });
}

void Inlets::note_giving_way(ModuleId module, bool gives_way) {
  if (gives_way && !giving_way_[module]) review_suppliers();
  giving_way_[module] = gives_way;
}

void Inlets::receive(NodeId from, const msg::Frames& frames) {
  // The compute threads have had these lines last, and each would be a wait of its own.
  for (const Frame& frame : frames.frames) {
    if (inlets_[frame.feed].open) __builtin_prefetch(&context_.heard[frame.feed], 1);
    __builtin_prefetch(inlets_[frame.feed].suppliers.data(), 1);
  }
  for (const Frame& frame : frames.frames) {
    if (!note_frame(from, frame)) continue;
    const Track& heard = context_.heard[frame.feed];
    frame.from > heard.to() ? keep_early(frame) : take(frame.feed, frame.from, frame.to, frame.data);
    std::vector<Frame>& early = inlets_[frame.feed].early;
    for (; !early.empty() && early.front().from <= heard.to(); early.erase(early.begin()))
      take(frame.feed, early.front().from, early.front().to, early.front().data);
    if (heard.to() - heard.from() > kFeedHistory) check_hoard(frame.feed);
  }
}

// It listens again when half is used, so that the module need not wait.
void Inlets::check_hoard(FeedId id) {
  const Track& heard = context_.heard[id];
  if (context_.run->feeds[id].kind != Feed::Kind::kLink ||
      heard.bytes() <= std::max(kHoardBytes / open_.size(), kLeastHoardBytes))
    return;
  inlets_[id].sated_until = std::max<Tick>(std::midpoint(heard.from(), heard.to()), 0);
  review_suppliers();
}

void Inlets::take_logged(const Block& block) {
  const std::vector<FeedId>& feeds = context_.run->feeds.into(block.module);
  MYELIN_WELL_FORMED(block.intake.size() == feeds.size());
  for (std::size_t index = 0; const FeedId feed : feeds) {
    const Tick reach = context_.run->feeds[feed].reach;
    MYELIN_CHECK(block.from - reach <= context_.heard[feed].to());
    take(feed, block.from - reach, block.to() - reach, block.intake[index++]);
  }
}

// False unless the feed is wanted from that node.
bool Inlets::note_frame(NodeId from, const Frame& frame) {
  std::vector<Supplier>& suppliers = inlets_[frame.feed].suppliers;
  const auto supplier = std::ranges::find(suppliers, from, &Supplier::node);
  if (supplier == suppliers.end()) {
    wants_[from].wants.push_back({frame.feed, msg::kCancel});
    return false;
  }
  // Another supplier will fill a gap. One that trails is told to skip ahead, which keeps it quiet until it
  // gets there.
  const Tick mark = context_.heard[frame.feed].to();
  const bool astray = (frame.from > mark && suppliers.size() == 1) || frame.to + kBlockTicks < mark;
  if (astray && now_ >= supplier->asked + patience(from)) ask(frame.feed, *supplier);
  if (frame.from <= mark) supplier->contact = now_;
  return true;
}

void Inlets::keep_early(const Frame& frame) {
  std::vector<Frame>& early = inlets_[frame.feed].early;
  if (early.size() == kMostEarlyFrames) return;
  // It is checked now, while a fault can still be put down to its sender.
  context_.run->feeds[frame.feed].decode(frame.data, frame.from, frame.to, scratch_);
  early.insert(std::ranges::upper_bound(early, frame.from, {}, &Frame::from), frame);
}

void Inlets::take(FeedId id, Tick from, Tick to, ByteView data) {
  Track& heard = context_.heard[id];
  if (to <= heard.to()) return;
  const Feed& feed = context_.run->feeds[id];
  if (feed.kind == Feed::Kind::kLink && data.empty()) return heard.pad_to(to);
  feed.decode(data, from, to, scratch_);
  if (feed.kind != Feed::Kind::kLink) return heard.extend(scratch_);
  heard.extend(scratch_, [this](Track::Values spikes) { return packed(spikes, bitmap_); });
}

Nanos Inlets::starved(FeedId feed, Nanos since) {
  Inlet& inlet = inlets_[feed];
  inlet.own_is_stuck = now_ >= since + kAskGap;
  Nanos wake = now_ + rested(kStarvedAskGap);
  for (Supplier& supplier : inlet.suppliers) {
    const Nanos last = std::max(since, supplier.contact);
    const Nanos gap = rested(std::max(std::min(2 * (last - since), kStarvedAskGap), patience(supplier.node)));
    if (now_ >= last + gap) ask(feed, supplier);
    wake = std::min(wake, std::max(since, supplier.contact) + gap);
  }
  return wake;
}

// How long to wait for a node's answer or its next frame: frames may be two ticks apart.
Nanos Inlets::patience(NodeId node) const {
  return std::max(context_.round_trips.to(node), 2 * kTickLength) + kTickLength;
}

Nanos Inlets::rested(Nanos gap) const { return std::max(gap, std::ssize(open_) * kRestForEachFeed); }

void Inlets::ask(FeedId feed, Supplier& supplier) {
  supplier.asked = supplier.contact = now_;
  wants_[supplier.node].wants.push_back({feed, context_.heard[feed].to()});
}

void Inlets::choose_suppliers(FeedId id, std::vector<NodeId>& nodes) {
  const Feed& feed = context_.run->feeds[id];
  nodes.clear();
  if (inlets_[id].sated_until >= 0) return;
  if (feed.kind == Feed::Kind::kSensor) {
    nodes = view_.members;
  } else {
    const Track& own = context_.source_of(feed);
    const Tick mark = context_.heard[id].to();
    const bool stuck = std::exchange(inlets_[id].own_is_stuck, false);
    if (!stuck && !giving_way_[feed.source] && own.from() <= mark && mark <= own.to()) return;
    for (const Holder& holder : view_.placement->holders[feed.source]) {
      if (holder.computes) nodes.push_back(holder.node);
    }
  }
  std::erase(nodes, context_.self);
}

void Inlets::sweep() {
  const bool over = view_.over();
  sweep_at_ = open_.empty() ? kNever : now_ + rested(over ? kAskGap : kSweepGap);
  std::vector<NodeId> nodes;
  std::vector<Supplier> suppliers;
  for (const FeedId feed : open_) {
    Inlet& inlet = inlets_[feed];
    choose_suppliers(feed, nodes);
    suppliers.clear();
    for (const NodeId node : nodes) {
      const auto before = std::ranges::find(inlet.suppliers, node, &Supplier::node);
      suppliers.push_back(before != inlet.suppliers.end() ? *before : Supplier{node});
    }
    for (const Supplier& before : inlet.suppliers) {
      if (std::ranges::find(nodes, before.node) == nodes.end())
        wants_[before.node].wants.push_back({feed, msg::kCancel});
    }
    inlet.suppliers = suppliers;

    for (Supplier& supplier : inlet.suppliers) {
      if (!over && now_ >= supplier.contact + rested(kAskGap)) ask(feed, supplier);
    }
  }
}

Nanos Inlets::poll() {
  const std::int64_t version = view_.placement->version;
  if (std::exchange(placement_version_, version) != version || now_ >= sweep_at_) sweep();
  for (auto& [node, subscribe] : std::exchange(wants_, {})) context_.send(node, std::move(subscribe));
  return sweep_at_;
}

}  // namespace myelin
