#include "placement/layout.h"

#include <cmath>
#include <numeric>

namespace myelin {
namespace {

// At this many messages a tick, in and out, a node's messages count double: the busiest node is late first.
constexpr double kCrowdedMessages = 16;
// Estimates of work are rough, so messages decide among layouts that are this close to even.
constexpr double kImbalanceTolerated = 0.04;
// With this few modules on a node, one more or less is tolerated too: whole loops may then fit.
constexpr double kFewModules = 4;
constexpr double kSlightImbalancePrice = 5;
constexpr double kOverloadPrice = 250;
constexpr double kUnderloadPrice = 120;
constexpr double kFullSharePrice = 60;

double traffic_price(double messages) { return messages / 2 * (1 + messages / kCrowdedMessages); }

}  // namespace

Layout::Layout(const Problem& problem, std::vector<Pair> homes, const std::vector<NodeId>& in_use)
    : problem_(problem),
      homes_(std::move(homes)),
      channel_of_(problem.nodes.size() * problem.nodes.size()),
      traffic_(problem.nodes.size()),
      work_(problem.nodes.size()),
      residents_(problem.nodes.size()) {
  double threads = 0;
  for (const NodeId node : in_use) threads += problem.nodes[node].threads;
  mean_threads_ = threads / static_cast<double>(in_use.size());
  fair_work_per_thread_ =
      std::accumulate(problem.work.begin(), problem.work.end(), 0.0) * problem.copies / threads;
  overload_ = std::max(1.0, fair_work_per_thread_ * kThreadsPerCore);
  const double modules_each =
      static_cast<double>(homes_.size() * problem.copies) / static_cast<double>(in_use.size());
  const bool lumpy = problem.fill == Fill::kFitted && modules_each <= kFewModules;
  tolerated_ = kImbalanceTolerated + (lumpy ? 2 / modules_each : 0);
  for (const NodeId node : in_use) cost_ += work_price(node);
  for (ModuleId module = 0; module < homes_.size(); ++module) count_work(module, 1);
  for (const Link& link : problem.wiring.links) count_link(link, 1);
}

void Layout::move(ModuleId module, Pair to) {
  count_module(module, -1);
  homes_[module] = to;
  count_module(module, 1);
}

double Layout::price_of_share(double share) const {
  const double relative = share / overload_;
  const double cube = relative * relative * relative;
  return kFullSharePrice * cube * cube;
}

double Layout::sent_per_tick(NodeId node) const {
  std::int64_t total = 0;
  for (const std::uint32_t channel : std::span(channel_of_).subspan(node * work_.size(), work_.size()))
    total += channels_[channel].rate();
  return static_cast<double>(total) / kPeriod;
}

Tick Layout::batch(NodeId from, NodeId to) const {
  return channels_[channel_of_[from * work_.size() + to]].batch();
}

unsigned Layout::heard_copy(const Link& link, unsigned copy) const {
  const bool other_is_local =
      problem_.copies == 2 && homes_[link.source][1 - copy] == homes_[link.target][copy];
  return other_is_local ? 1 - copy : copy;
}

void Layout::count_module(ModuleId module, int sign) {
  count_work(module, sign);
  const Wiring& wiring = problem_.wiring;
  for (const LinkId link : wiring.modules[module].incoming) count_link(wiring.links[link], sign);
  for (const LinkId link : wiring.modules[module].outgoing) count_link(wiring.links[link], sign);
}

void Layout::count_work(ModuleId module, int sign) {
  for (const NodeId node : std::span(homes_[module]).first(problem_.copies)) {
    cost_ -= work_price(node);
    work_[node] += sign * problem_.work[module];
    if (sign > 0) {
      residents_[node].push_back(module);
    } else {
      std::erase(residents_[node], module);
    }
    cost_ += work_price(node);
  }
}

void Layout::count_link(const Link& link, int sign) {
  const Tick batch = batch_ticks(link.reach);
  for (unsigned copy = 0; copy < problem_.copies; ++copy) {
    const NodeId from = homes_[link.source][heard_copy(link, copy)];
    const NodeId to = homes_[link.target][copy];
    if (from == to) continue;
    std::uint32_t& index = channel_of_[from * work_.size() + to];
    if (index == 0) {
      index = channels_.size();
      channels_.emplace_back();
    }
    Channel& channel = channels_[index];
    const std::int64_t before = channel.rate();
    channel.links[batch] += sign;
    if (channel.links[batch] == (sign > 0 ? 1 : 0)) channel.batches ^= std::uint64_t{1} << batch;
    if (const std::int64_t change = channel.rate() - before; change != 0) {
      add_traffic(from, change);
      add_traffic(to, change);
    }
  }
}

void Layout::add_traffic(NodeId node, std::int64_t change) {
  const double before = traffic_price(traffic(node));
  traffic_[node] += change;
  cost_ += traffic_price(traffic(node)) - before;
}

double Layout::work_price(NodeId node) const {
  const double threads = problem_.nodes[node].threads;
  const double off = work_[node] / (threads * fair_work_per_thread_) - 1;
  const double excess = std::max(0.0, std::abs(off) - tolerated_);
  const double price = off > 0 ? kOverloadPrice : kUnderloadPrice;
  return (kSlightImbalancePrice * off * off + price * excess * excess) * threads / mean_threads_ +
         price_of_share(load(node));
}

}  // namespace myelin
