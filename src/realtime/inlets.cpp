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
// A relay keeps so many ticks, for a node that has lost a frame or turns to it from the other relay.
constexpr Tick kRelayHistory = 2 * kBlockTicks;
// After the pacer has let its last tick begin. Its sender's side has then used half of the usual lead.
constexpr Nanos kLateFrame = 4 * kMillisecond;
// For that, one supplier is doubted in this time, since the other side may be as late. If that shows itself
// to be ahead, all may be for as long.
constexpr Nanos kDoubtGap = 16 * kMillisecond;

}  // namespace

Inlets::Inlets(TickContext& context, const RunView& view, const Nanos& now)
    : context_(context),
      view_(view),
      now_(now),
      inlets_(context.run->feeds.size()),
      giving_way_(context.run->wiring.modules.size()) {}

void Inlets::listen(FeedId feed) {
  if (!inlets_[feed].relays) open_.push_back(feed);
  review_suppliers();
}

void Inlets::shut(FeedId feed) {
  for (const Supplier& supplier : inlets_[feed].suppliers)
    wants_[supplier.node].wants.push_back({feed, msg::kCancel});
  inlets_[feed] = Inlet();
  context_.heard[feed].close();
  std::erase(open_, feed);
}

// It never goes back, which would rob the other subscribers. One that is so far behind turns to the source.
void Inlets::relay(const msg::Want& want) {
  Inlet& inlet = inlets_[want.feed];
  Track& heard = context_.heard[want.feed];
  if (!inlet.open) {
    if (want.from < 0) return shut(want.feed);
    if (!inlet.relays) listen(want.feed);
    if (!inlet.relays || want.from > heard.to() + kRelayHistory) heard.reset(want.from);
  }
  inlet.relays = want.from >= 0;
}

void Inlets::need_from(ModuleId module, Tick tick) {
  for (const FeedId feed : context_.run->feeds.into(module)) {
    Track& heard = context_.heard[feed];
    const Tick first_needed = tick - context_.run->feeds[feed].reach;
    if (!inlets_[feed].open) listen(feed);
    inlets_[feed].open = true;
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
  for (const FeedId feed : context_.run->feeds.into(module)) shut(feed);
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
    Track& heard = context_.heard[frame.feed];
    frame.from > heard.to() ? keep_early(frame) : take(frame.feed, frame.from, frame.to, frame.data, from);
    std::vector<Frame>& early = inlets_[frame.feed].early;
    for (; !early.empty() && early.front().from <= heard.to(); early.erase(early.begin()))
      take(frame.feed, early.front().from, early.front().to, early.front().data);
    if (inlets_[frame.feed].relays) context_.relayed.push_back(frame.feed);
    if (!inlets_[frame.feed].open) heard.drop_before(heard.to() - kRelayHistory);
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
  if (astray && now_ >= supplier->asked + patience(frame.feed, from)) ask(frame.feed, *supplier);
  if (frame.from > mark) return true;
  judge(*supplier, frame);
  supplier->contact = now_;
  return true;
}

bool Inlets::has_one_side(FeedId feed) const {
  return choice_.is_one_sided() && inlets_[feed].breadth == Supply::Breadth::kUsual &&
         inlets_[feed].suppliers.size() == 1 && context_.run->feeds[feed].kind == Feed::Kind::kLink;
}

// By a frame that fits.
void Inlets::judge(Supplier& supplier, const Frame& frame) {
  constexpr Nanos kFramesInMean = 512;
  const Tick reach = context_.run->feeds[frame.feed].reach;
  const Nanos gap = now_ - std::min(std::exchange(supplier.heard, view_.running() ? now_ : kMaxTime), now_);
  const bool was_in_time = supplier.in_time > 0;
  const bool in_time = frame.to + reach > context_.heard[frame.feed].to();
  supplier.in_time = in_time ? supplier.in_time + frame.to - frame.from : 0;
  if (reach >= kRelayedReach || !choice_.has_choice()) return;
  if (!in_time && choice_.is_one_sided()) choice_.note_trailing(supplier.node, frame);
  if (was_in_time && view_.running())
    departure_gap_ += (std::min(gap, 2 * departure_gap_) - departure_gap_) / kFramesInMean;
  if (!in_time && supplier.node == doubted_) rightly_doubted_at_ = std::min(now_, doubted_at_ + kDoubtGap);
  // A supplier that is only slow sets the pace of its whole side, so it is never overdue by that.
  const RunOptions& options = context_.run->options;
  const bool may_doubt = now_ >= doubted_at_ + kDoubtGap || now_ < rightly_doubted_at_ + kDoubtGap;
  if (options.paced && view_.running() && may_doubt && has_one_side(frame.feed) &&
      now_ > view_.start_of(frame.to) - options.lead + kLateFrame)
    doubt(supplier.node);
}

void Inlets::keep_early(const Frame& frame) {
  std::vector<Frame>& early = inlets_[frame.feed].early;
  if (early.size() == kMostEarlyFrames) return;
  // It is checked now, while a fault can still be put down to its sender.
  context_.run->feeds[frame.feed].decode(frame.data, frame.from, frame.to, scratch_);
  early.insert(std::ranges::upper_bound(early, frame.from, {}, &Frame::from), frame);
}

void Inlets::take(FeedId id, Tick from, Tick to, ByteView data, NodeId supplier) {
  Track& heard = context_.heard[id];
  if (to <= heard.to()) return;
  const Feed& feed = context_.run->feeds[id];
  if (feed.kind == Feed::Kind::kLink && data.empty()) return heard.pad_to(to);
  feed.decode(data, from, to, scratch_);
  if (feed.of_samples && supplier != kNoNode) inlets_[id].sensor.note_first(supplier, scratch_);
  if (feed.kind != Feed::Kind::kLink) return heard.extend(scratch_);
  heard.extend(scratch_, [this](Track::Values spikes) { return packed(spikes, bitmap_); });
}

Nanos Inlets::starved(FeedId feed, Nanos since) {
  Inlet& inlet = inlets_[feed];
  inlet.own_is_stuck = now_ >= since + kAskGap;
  Nanos wake = std::min(now_ + rested(kStarvedAskGap), hedge(feed, since));
  for (Supplier& supplier : inlet.suppliers) {
    const Nanos last = std::max(since, supplier.contact);
    const Nanos gap =
        rested(std::max(std::min(2 * (last - since), kStarvedAskGap), patience(feed, supplier.node)));
    if (now_ >= last + gap) ask(feed, supplier);
    wake = std::min(wake, std::max(since, supplier.contact) + gap);
  }
  return wake;
}

// Widens the supply of a link that is overdue, by the pace at which the run goes. Returns when it will be.
Nanos Inlets::hedge(FeedId feed, Nanos since) {
  Inlet& inlet = inlets_[feed];
  if (inlet.sensor.is_wide()) {
    if (const Nanos overdue = inlet.sensor.overdue_at(context_, view_, feed, since); now_ < overdue)
      return overdue;
    if (inlet.sensor.hear_all(now_)) review_suppliers();
    return kNever;
  }
  const Nanos gap = view_.running() ? departure_gap() : kAskGap;
  if (has_one_side(feed)) {
    if (const Nanos overdue = since + 3 * gap / 2; now_ < overdue) return overdue;
    doubt(inlet.suppliers[0].node);
  }
  if (!inlet.relay || inlet.breadth == Supply::Breadth::kAll) return kNever;
  if (const Nanos overdue = since + 4 * gap; now_ < overdue) return overdue;
  inlet.breadth = Supply::Breadth::kAll;
  for (Supplier& supplier : inlet.suppliers) supplier.in_time = 0;
  review_suppliers();
  return kNever;
}

Nanos Inlets::departure_gap() const { return std::max(departure_gap_, kTimetableTicks * kTickLength); }

// A module's wait shows too late for the lead to cover it, so a short link's silence counts by itself.
void Inlets::watch_short_links() {
  const Nanos longest = 2 * departure_gap() - kTickLength;
  watch_at_ = now_ + longest;
  for (const FeedId feed : open_) {
    if (context_.run->feeds[feed].reach >= kRelayedReach || !has_one_side(feed)) continue;
    const Supplier& supplier = inlets_[feed].suppliers[0];
    const Nanos overdue = supplier.heard + longest;
    now_ < overdue ? void(watch_at_ = std::min(watch_at_, overdue)) : doubt(supplier.node);
  }
}

// All that comes from the node is heard from the other side too, or each link would have its own wait.
void Inlets::doubt(NodeId node) {
  doubted_ = node;
  doubted_at_ = now_;
  for (const FeedId feed : open_) {
    Inlet& inlet = inlets_[feed];
    const auto supplier = std::ranges::find(inlet.suppliers, node, &Supplier::node);
    if (supplier == inlet.suppliers.end()) continue;
    supplier->in_time = 0;
    inlet.breadth = std::max(inlet.breadth, Supply::Breadth::kBothSides);
  }
  review_suppliers();
}

// How long to wait for a node's answer or its next frame: frames may be two ticks apart.
Nanos Inlets::patience(FeedId feed, NodeId node) const {
  // A large sample may still be on its way, and would be sent again.
  if (inlets_[feed].sensor.is_wide()) return kStarvedAskGap + context_.round_trips.to(node);
  return std::max(context_.round_trips.to(node), 2 * kTickLength) + kTickLength;
}

Nanos Inlets::rested(Nanos gap) const { return std::max(gap, std::ssize(open_) * kRestForEachFeed); }

void Inlets::ask(FeedId feed, Supplier& supplier) {
  supplier.asked = supplier.contact = now_;
  wants_[supplier.node].wants.push_back({feed, context_.heard[feed].to(), supplier.leg});
}

void Inlets::choose_suppliers(FeedId id, std::vector<Supplier>& chosen) {
  const Feed& feed = context_.run->feeds[id];
  Inlet& inlet = inlets_[id];
  chosen.clear();
  if (inlet.sated_until >= 0) return;
  if (feed.kind == Feed::Kind::kSensor) return inlet.sensor.choose(context_, view_, id, now_, chosen);
  if (!inlet.open) return choice_.choose(feed, msg::Leg::kToRelay, inlet, chosen);
  if (!std::exchange(inlet.is_routed, true)) choice_.route(id, inlet);
  const Track& own = context_.source_of(feed);
  const Tick mark = context_.heard[id].to();
  const bool stuck = std::exchange(inlet.own_is_stuck, false);
  if (stuck || giving_way_[feed.source] || mark < own.from() || mark > own.to())
    choice_.choose(feed, msg::Leg::kDirect, inlet, chosen);
}

void Inlets::sweep() {
  const bool over = view_.over();
  sweep_at_ = open_.empty() ? kNever : now_ + rested(over ? kAskGap : kSweepGap);
  const bool rerouted = choice_.refresh();
  std::vector<Supplier> chosen;
  for (const FeedId feed : open_) {
    Inlet& inlet = inlets_[feed];
    if (rerouted) inlet.is_routed = false;
    choose_suppliers(feed, chosen);
    for (const Supplier& before : inlet.suppliers) {
      const auto still = std::ranges::find(chosen, before.node, &Supplier::node);
      if (still == chosen.end()) {
        wants_[before.node].wants.push_back({feed, msg::kCancel});
      } else if (still->leg == before.leg) {
        *still = before;
      }
    }
    inlet.suppliers = chosen;

    for (Supplier& supplier : inlet.suppliers) {
      if (!over && now_ >= supplier.contact + rested(kAskGap)) ask(feed, supplier);
    }
  }
}

Nanos Inlets::poll() {
  for (const msg::Want& want : std::exchange(context_.to_relay, {})) relay(want);
  const bool watches = choice_.is_one_sided() && view_.running() && !open_.empty();
  if (watches && now_ >= watch_at_) watch_short_links();
  const std::int64_t version = view_.placement->version;
  if (std::exchange(placement_version_, version) != version || now_ >= sweep_at_) sweep();
  for (auto& [node, subscribe] : std::exchange(wants_, {})) context_.send(node, std::move(subscribe));
  return watches ? std::min(sweep_at_, watch_at_) : sweep_at_;
}

}  // namespace myelin
