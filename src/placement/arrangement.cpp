#include "placement/arrangement.h"

#include <cmath>
#include <numeric>
#include <utility>

#include "placement/delays.h"
#include "placement/memory.h"
#include "protocol/routes.h"

namespace myelin {
namespace {

// At this many messages a tick, in and out, a node's messages count double: the busiest node is late first.
constexpr double kCrowdedMessages = 16;
// Measurements of work are noisy, so messages decide among arrangements that are this close to even.
constexpr double kImbalanceTolerated = 0.04;
// With this few modules on a node, one more or less is tolerated too: whole loops may then fit.
constexpr double kFewModules = 4;
constexpr double kEmptiest = 0.55;
constexpr double kSlightImbalancePrice = 5;
constexpr double kOverloadPrice = 250;
constexpr double kUnderloadPrice = 120;
constexpr double kUnevenPrice = 20000;  // of either, where the user has asked for even work
// Times the sixth power of a node's load: what is not used is there for bursts, and for a failed node's
// modules.
constexpr double kFullLoadPrice = 300;
// Above all others: a slow node loses time, but one that is short of memory cannot run.
constexpr double kOverfillPrice = 1e8;
// Even a quiet peer costs a connection, and may stall a node. This keeps brains on nodes of their own.
constexpr double kPeerPrice = 0.4;
// More modules than this on a node are small ones, which send together.
constexpr double kMostSenders = 4;

double traffic_price(double messages) { return messages / 2 * (1 + messages / kCrowdedMessages); }

std::vector<bool> riding_links(const Problem& problem, const std::vector<Pair>& homes) {
  if (!problem.options.relayed) return {};
  std::vector<Homes> computers;
  computers.reserve(homes.size());
  for (const Pair& pair : homes) computers.emplace_back(pair.begin(), pair.begin() + problem.copies);
  return links_on_lines(problem.wiring, computers);
}

}  // namespace

Arrangement::Arrangement(const Problem& problem, std::vector<Pair> homes, const std::vector<NodeId>& in_use)
    : problem_(problem),
      homes_(std::move(homes)),
      rides_(riding_links(problem, homes_)),
      node_pair_of_(problem.nodes.size() * problem.nodes.size()),
      traffic_(problem.nodes.size()),
      work_(problem.nodes.size()),
      bytes_(problem.nodes.size(), model_bytes(problem.model)),
      bulk_ms_(problem.nodes.size()),
      extra_ms_(extra_delays(problem.nodes)),
      phase_work_(problem.nodes.size() * problem.costs.phases.size()),
      prices_{std::vector<double>(problem.wiring.links.size()), std::vector<double>(homes_.size())},
      step_price_(problem.nodes.size()),
      queue_price_(problem.nodes.size()),
      residents_(problem.nodes.size()) {
  double threads = 0;
  for (const NodeId node : in_use) threads += fair_threads(node);
  mean_threads_ = threads / static_cast<double>(in_use.size());
  fair_work_per_thread_ =
      std::accumulate(problem.work.begin(), problem.work.end(), 0.0) * problem.copies / threads;
  overload_ = std::max(1.0, fair_work_per_thread_);
  const double modules_each =
      static_cast<double>(homes_.size() * problem.copies) / static_cast<double>(in_use.size());
  const bool lumpy = problem.options.fill == Fill::kFitted && modules_each <= kFewModules;
  tolerated_ = kImbalanceTolerated + (lumpy ? std::max(1.0, kFewModules - modules_each) / modules_each : 0);
  for (const NodeId node : in_use) cost_ += work_price(node);
  count_priced(1);
  for (LinkId link = 0; link < rides_.size(); ++link) {
    if (rides_[link]) count_link(link, 1);
  }
}

void Arrangement::set_prices(DelayPrices prices) {
  count_priced(-1);
  prices_ = std::move(prices);
  prices_.by_link.resize(problem_.wiring.links.size());
  prices_.by_step.resize(homes_.size());
  count_priced(1);
}

void Arrangement::count_priced(int sign) {
  for (ModuleId module = 0; module < homes_.size(); ++module) count_work(module, sign);
  for (LinkId link = 0; link < problem_.wiring.links.size(); ++link) {
    if (!rides(link)) count_link(link, sign);
  }
}

void Arrangement::move(ModuleId module, Pair to) {
  count_module(module, -1);
  homes_[module] = to;
  count_module(module, 1);
}

double Arrangement::overfill(NodeId node) const {
  const double memory = problem_.nodes[node].memory;
  return memory > 0 ? std::max(0.0, bytes_[node] / memory - 1) : 0;
}

double Arrangement::sent_per_tick(NodeId node) const {
  std::int64_t total = 0;
  for (const std::uint32_t node_pair : std::span(node_pair_of_).subspan(node * work_.size(), work_.size()))
    total += node_pairs_[node_pair].rate;
  return static_cast<double>(total) * (problem_.options.one_sided ? 1 : problem_.copies) / kPeriod;
}

double Arrangement::traffic_saved(NodeId node) const {
  double senders = 0;
  for (const std::uint32_t node_pair : std::span(node_pair_of_).subspan(node * work_.size(), work_.size()))
    senders += std::max(0.0, node_pairs_[node_pair].senders(0) - 1);
  return 2 * senders * problem_.options.departures / kTimetableTicks;
}

bool Arrangement::sends(NodeId from, NodeId to) const {
  return node_pairs_[node_pair_of_[from * work_.size() + to]].batches != 0;
}

unsigned Arrangement::heard_copy(const Link& link, unsigned copy) const {
  const bool other_is_local =
      problem_.copies == 2 && homes_[link.source][1 - copy] == homes_[link.target][copy];
  return other_is_local ? 1 - copy : copy;
}

void Arrangement::count_module(ModuleId module, int sign) {
  count_work(module, sign);
  const Wiring& wiring = problem_.wiring;
  for (const LinkId link : wiring.modules[module].incoming) count_link(link, sign);
  for (const LinkId link : wiring.modules[module].outgoing) count_link(link, sign);
}

void Arrangement::count_work(ModuleId module, int sign) {
  for (const NodeId node : std::span(homes_[module]).first(problem_.copies)) {
    cost_ -= work_price(node);
    const std::vector<float>& by_phase = problem_.costs.modules[module].by_phase;
    work_[node] = 0;
    for (double* sum = &phase_work_[node * by_phase.size()]; const double cores : by_phase)
      work_[node] = std::max(work_[node], *sum++ += sign * cores);
    bytes_[node] += sign * problem_.costs.modules[module].bytes;
    step_price_[node] += sign * prices_.by_step[module] / problem_.copies;
    if (sign > 0) {
      residents_[node].push_back(module);
    } else {
      residents_[node].erase(std::ranges::find(residents_[node], module));
    }
    cost_ += work_price(node);
  }
}

void Arrangement::count_link(LinkId id, int sign) {
  if (rides(id) && problem_.costs.bulk_ms.empty()) return;
  const Link& link = problem_.wiring.links[id];
  const Cadence cadence = problem_.cadence(link);
  const Tick batch = cadence.timetabled ? 0 : cadence.batch;
  const double price = sign * prices_.by_link[id] * (problem_.copies == 1 ? 1 : 0.5);
  for (unsigned copy = 0; copy < problem_.copies; ++copy) {
    const NodeId from = homes_[link.source][heard_copy(link, copy)];
    const NodeId to = homes_[link.target][copy];
    if (from == to) continue;
    if (!problem_.costs.bulk_ms.empty()) bulk_ms_[from] += sign * double{problem_.costs.bulk_ms[id]};
    if (rides(id)) continue;
    // As in Timing::hop.
    const double queue_price = price * (kQueueMs / 2);
    cost_ += price * (problem_.options.one_way_ms + kWakeMs + extra_ms(from, to)) +
             queue_price * (traffic(from) + traffic(to));
    queue_price_[from] += queue_price;
    queue_price_[to] += queue_price;

    NodePair& node_pair = open_pair(from, to);
    node_pair.links[batch] += sign;
    if (node_pair.links[batch] == (sign > 0 ? 1 : 0)) node_pair.batches ^= std::uint64_t{1} << batch;
    if (batch > 1 + std::countr_zero(node_pair.batches >> 1U)) continue;
    const std::int32_t before =
        std::exchange(node_pair.rate, node_pair.fresh_rate(problem_.options.departures));
    if (node_pair.rate == before) continue;
    if (before == 0 || node_pair.rate == 0) cost_ += sign * kPeerPrice;
    add_traffic(from, node_pair.rate - before);
    add_traffic(to, node_pair.rate - before);
  }
}

// There are about as many as targets.
double Arrangement::NodePair::senders(int batch) const {
  return std::min(std::sqrt(links[batch]), kMostSenders);
}

// Modules are not in step, and the first whose batch is full takes the others' frames along. So k senders
// shorten the time between messages by 1 - 1/k of a tick. Those with a timetable wait for each other.
std::int32_t Arrangement::NodePair::fresh_rate(Tick departures) const {
  const auto timetabled =
      static_cast<std::int32_t>(links[0] > 0 ? kPeriod / kTimetableTicks * departures : 0);
  if (batches <= 1) return timetabled;
  const int batch = 1 + std::countr_zero(batches >> 1U);
  return std::max(timetabled, static_cast<std::int32_t>(kPeriod / (batch - 1 + 1 / senders(batch))));
}

Arrangement::NodePair& Arrangement::open_pair(NodeId from, NodeId to) {
  std::uint32_t& index = node_pair_of_[from * work_.size() + to];
  if (index == 0) {
    index = node_pairs_.size();
    node_pairs_.emplace_back();
  }
  return node_pairs_[index];
}

void Arrangement::add_traffic(NodeId node, std::int64_t change) {
  const double before = traffic(node);
  traffic_[node] += change;
  cost_ +=
      traffic_price(traffic(node)) - traffic_price(before) + queue_price_[node] * (traffic(node) - before);
}

double Arrangement::fair_threads(NodeId node) const {
  return problem_.options.fill == Fill::kEven ? problem_.nodes[node].threads : problem_.nodes[node].power();
}

double Arrangement::work_price(NodeId node) const {
  const double threads = fair_threads(node);
  const double off = work_[node] / (threads * fair_work_per_thread_) - 1;
  const double excess =
      std::max(0.0, std::abs(off) - (off > 0 ? tolerated_ : std::min(tolerated_, kEmptiest)));
  const double price = problem_.options.fill == Fill::kEven ? kUnevenPrice
                       : off > 0                            ? kOverloadPrice
                                                            : kUnderloadPrice;
  const double full = load(node) / overload_;
  const double cube = full * full * full;
  return (kSlightImbalancePrice * off * off + price * excess * excess) * threads / mean_threads_ +
         step_price_[node] * load(node) + kFullLoadPrice * cube * cube +
         kOverfillPrice * std::sqrt(overfill(node));
}

}  // namespace myelin
