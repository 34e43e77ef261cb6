#include "control/census.h"

#include <algorithm>

namespace myelin {
namespace {

// Long enough for a restart or a hiccup to pass without moving anything, and short enough to save again
// within 2 s.
constexpr Nanos kSilence = 750 * kMillisecond;
constexpr Nanos kMissed = 400 * kMillisecond;
constexpr Nanos kTimeToAppear = 2 * kSecond;
constexpr Tick kLagTicks = 750;
constexpr Tick kOnTimeTicks = 250;
constexpr Nanos kSlowTime = 10 * kSecond;

}  // namespace

Census::Census(RunContext& context)
    : context_(context),
      patient_until_(context.now + kSilence + (context.led_since == kNever ? kTimeToAppear : 0)),
      nodes_(context.run->nodes.size(), {.heard = context.now, .since = context.now}) {}

bool Census::receive(NodeId node, msg::Report report, bool relayed) {
  Entry& entry = nodes_[node];
  if (entry.report) {
    const bool same_process = entry.report->usage.incarnation == report.usage.incarnation;
    if (same_process && report.serial < entry.report->serial) return false;
    // A relay that was paused may pass on the last words of a node that has since died, or lost its disk.
    if (relayed && !(same_process && up(node))) return false;
  }
  report.usage.node = node;
  entry.report = std::move(report);
  entry.heard = context_.now;
  return true;
}

const msg::CopyReport* Census::copy(ModuleId module, NodeId node) const {
  if (!nodes_[node].report) return nullptr;
  const auto& copies = nodes_[node].report->copies;
  const auto found = std::ranges::lower_bound(copies, module, {},
                                              [](const msg::CopyReport& copy) { return copy.status.module; });
  return found != copies.end() && found->status.module == module ? &*found : nullptr;
}

const CopyStatus* Census::status(ModuleId module, NodeId node) const {
  const msg::CopyReport* found = up(node) ? copy(module, node) : nullptr;
  return found == nullptr ? nullptr : &found->status;
}

bool Census::up(NodeId node) const {
  return nodes_[node].report && context_.now < nodes_[node].heard + kSilence;
}

bool Census::missed(NodeId node) const { return context_.now >= nodes_[node].heard + kMissed; }

// Behind a twin that keeps time. When both are late, the run is overloaded and moving work would not help.
bool Census::lags(const msg::Report& report) const {
  if (!context_.run->options.paced || !context_.running()) return false;
  const Tick due =
      std::min((context_.run_time() - context_.progress.origin) / kTickLength, context_.progress.end);
  return std::ranges::any_of(report.copies, [&](const msg::CopyReport& copy) {
    const CopyStatus& own = copy.status;
    const auto& holders = context_.placement.holders[own.module];
    const NodeId node = report.usage.node;
    if (holders[0].node != node && holders[1].node != node) return false;
    // A copy that is catching up, or waits for others, is not to blame.
    const bool computes_slowly = own.live && own.waiting_for == kNoFeed && own.computed + kLagTicks < due;
    const bool writes_slowly = own.durable > own.base && own.durable + kLagTicks < own.held;
    const CopyStatus* twin = status(own.module, holders[holders[0].node == node ? 1 : 0].node);
    return (computes_slowly || writes_slowly) && twin != nullptr && twin->durable + kOnTimeTicks > due;
  });
}

void Census::review() {
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    Entry& entry = nodes_[node];
    if (up(node) && lags(*entry.report)) entry.slow_until = context_.now + kSlowTime;
    std::string trouble;
    if (entry.report ? !up(node) : context_.now >= patient_until_) {
      trouble = "silent";
    } else if (entry.report && !entry.report->trouble.empty()) {
      trouble = entry.report->trouble;
    } else if (context_.now < entry.slow_until) {
      trouble = "too slow";
    }
    if (trouble.empty() != entry.trouble.empty()) entry.since = context_.now;
    entry.trouble = std::move(trouble);
  }
}

std::vector<NodeHealth> Census::health() const {
  std::vector<NodeHealth> all(nodes_.size());
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    all[node] = {.up = up(node), .trouble = trouble(node)};
    if (!up(node)) continue;
    all[node].voting = report(node)->voting;
    all[node].log_gap = report(node)->log_gap;
    for (const msg::CopyReport& copy : report(node)->copies) all[node].copies.push_back(copy.status);
  }
  return all;
}

}  // namespace myelin
