#include "node/refill/stream_tap.h"

namespace myelin {

std::vector<NodeId> StreamTap::holders() const {
  if (stream_ == kLogStream) return context_.members;
  std::vector<NodeId> nodes;
  for (const Holder& holder : context_.placement.holders[stream_]) nodes.push_back(holder.node);
  return nodes;
}

bool StreamTap::receive(NodeId from, msg::Items& items) {
  constexpr Nanos kPauseAfterNone = 50 * kMillisecond;
  if (piece_ || items.from != next_) return false;
  if (items.items.empty() || items.limit <= next_) {
    if (from == asked_) ask_at_ = context_.now + kPauseAfterNone;
    if (stream_ == kLogStream || items.limit <= next_ || !items.error.empty() || items.archived) return false;
    lacking_.insert(from);
    const auto lacks = [&](NodeId node) { return lacking_.contains(node); };
    if (std::ranges::all_of(context_.placement.staying(stream_), lacks))
      lacked_since_ = std::min(lacked_since_, context_.now);
    return false;
  }
  const std::int64_t step = positions_per_item(stream_);
  const std::int64_t limit =
      stream_ == kLogStream ? items.limit : computed_end(context_.run->options, items.limit);
  const std::int64_t end = std::min(next_ + std::ssize(items.items) * step, limit);
  items.items.resize((round_up(end, step) - next_) / step);
  piece_ = {std::move(items.items), items.limit};
  next_ = round_down(end, step);
  const std::vector<NodeId> nodes = holders();
  turn_ = std::ranges::find(nodes, from) - nodes.begin();
  asked_ = kNoNode;
  ask_at_ = INT64_MIN;
  lacking_.clear();
  lacked_since_ = kNever;
  return true;
}

void StreamTap::poll() {
  // Many taps share the wire, and a late answer still counts.
  constexpr Nanos kPatience = 2 * kSecond;
  if (piece_ || !context_.reached(ask_at_)) return;
  const std::vector<NodeId> nodes = holders();
  asked_ = nodes[turn_++ % nodes.size()];
  context_.send(asked_, msg::Read{.stream = stream_, .from = next_, .purpose = msg::Read::Purpose::kItems},
                Channel::kBulk);
  context_.wake_at(ask_at_ = context_.now + kPatience);
}

}  // namespace myelin
