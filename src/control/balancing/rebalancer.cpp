#include "control/balancing/rebalancer.h"

#include <algorithm>
#include <ranges>

#include "control/repair/repair.h"

namespace myelin {
namespace {

// A module that has moved, or a node that has failed to take one, is left alone for this long, and each
// further time for three times as long.
constexpr Nanos kFirstRest = 60 * kSecond;
constexpr Nanos kLongestRest = 3600 * kSecond;

}  // namespace

void Rebalancer::Rest::begin(Nanos now) {
  if (now < until) return;
  length = std::clamp(3 * length, kFirstRest, kLongestRest);
  until = now + length;
}

Rebalancer::Rebalancer(const RunContext& context, const FailureDetector& detector)
    : context_(context),
      detector_(detector),
      node_rests_(context.run->nodes.size()),
      module_rests_(context.run->plan.homes.size()) {}

Rebalancer::Sample Rebalancer::take_sample() {
  const std::vector<bool> none(context_.run->nodes.size());
  Sample sample{take_measurements(context_, detector_), none, none};
  for (NodeId node = 0; node < context_.run->nodes.size(); ++node) {
    if (sample.measured.at_work[node]) slowness_[node] = sample.measured.slowness[node];
    if (slowness_.contains(node)) sample.measured.slowness[node] = slowness_[node];
  }
  const Tick half_lead = context_.run->options.lead / kTickLength / 2;
  for (ModuleId module = 0; const std::vector<Holder>& holders : context_.placement.holders) {
    for (const Holder& holder : holders) {
      if (detector_.lag(module, holder.node).value_or(-half_lead) > -half_lead)
        sample.pressed[holder.node] = true;
    }
    for (std::size_t slot = 0; slot < context_.run->options.copies; ++slot) {
      const NodeId next = destination(context_, detector_, module, slot);
      if (detector_.lag(module, next) && !keeps_up(detector_, module, next, holders[slot].node))
        sample.trailing[next] = true;
    }
    ++module;
  }
  return sample;
}

Measurements Rebalancer::extremes(bool most) const {
  Measurements extreme = samples_.back().measured;
  for (const Sample& sample : samples_) {
    for (const auto figures : {&Measurements::work, &Measurements::slowness, &Measurements::round_trip_ms}) {
      std::ranges::transform(extreme.*figures, sample.measured.*figures, (extreme.*figures).begin(),
                             [&](double one, double other) { return most == (one < other) ? other : one; });
    }
  }
  return extreme;
}

bool Rebalancer::may_move() const {
  const RunOptions& options = context_.run->options;
  return options.paced && !options.stay && context_.running();
}

Rebalancing Rebalancer::replace_slow_nodes() {
  const auto trails = [&](NodeId node) { return detector_.only_trails(node); };
  if (!may_move() || std::ranges::none_of(std::views::iota(NodeId{0}, NodeId(node_rests_.size())), trails))
    return {};
  const Measurements now = take_sample().measured;
  Trends trends{.least = now, .most = now, .resting = std::vector<bool>(module_rests_.size())};
  for (const Rest& rest : node_rests_) trends.unfit.push_back(context_.now < rest.until);
  return myelin::replace_slow_nodes(context_, detector_, trends);
}

Rebalancing Rebalancer::review() {
  if (!may_move()) return {};
  // After a gap, another member has led meanwhile.
  if (version_ != context_.placement.version || context_.now > sampled_at_ + 2 * kSampleGap) {
    samples_.clear();
    version_ = context_.placement.version;
    sampled_at_ = context_.now;
  }
  if (context_.now < sampled_at_ + kSampleGap) return {};
  sampled_at_ = context_.now;
  samples_.push_back(take_sample());
  if (samples_.size() > kSamples) samples_.pop_front();
  if (samples_.size() < kSamples) return {};

  const auto throughout = [&](std::vector<bool> Sample::* flags) {
    std::vector<bool> all = samples_.back().*flags;
    for (const Sample& sample : samples_)
      std::transform(all.begin(), all.end(), (sample.*flags).begin(), all.begin(), std::logical_and());
    return all;
  };
  Trends trends{extremes(false), extremes(true), throughout(&Sample::pressed)};
  std::vector<NodeId> still_slow;
  for (NodeId node = 0; const bool trailing : throughout(&Sample::trailing)) {
    if (trailing) node_rests_[node].begin(context_.now);
    if (trailing && detector_.ever_slow(node)) still_slow.push_back(node);
    trends.unfit.push_back(context_.now < node_rests_[node++].until);
  }
  for (const Rest& rest : module_rests_) trends.resting.push_back(context_.now < rest.until);
  Rebalancing decided = find_relief(context_, detector_, trends);
  for (const entry::Move& move : decided.place.moves) module_rests_[move.module].begin(context_.now);
  decided.still_slow = std::move(still_slow);
  return decided;
}

}  // namespace myelin
