#pragma once

#include <set>

#include "control/balancing/capacity.h"
#include "control/balancing/speed_gauge.h"
#include "control/health/broken_links.h"
#include "control/health/service_meter.h"
#include "control/health/slowness.h"
#include "control/input_log/ledger.h"
#include "protocol/run_context.h"

namespace myelin {

// The newest report of every node, and what it says about that node's health. Every member keeps one, so a
// new leader knows at once what the old one knew.
class FailureDetector {
 public:
  explicit FailureDetector(RunContext& context);
  // Some have joined the run. They count as missed, so that they are invited at once.
  void add_nodes() {
    nodes_.resize(context_.run->nodes.size(), {.heard = context_.now - kSecond,
                                               .slowness = Slowness(context_.run->options),
                                               .since = context_.now});
    links_.add_nodes();
    capacity_.add_nodes(*context_.run);
  }

  // Returns whether it is now that node's newest.
  bool receive(NodeId node, msg::Report report, bool relayed = false);
  // The same for one of a pair's nodes, with its report if the pair had those.
  bool receive(const std::shared_ptr<const msg::Pair>& pair, const msg::Sign& sign, msg::Report* report);
  // Looks for nodes that have fallen silent or behind.
  void review();
  // The same for a member that does not lead. It takes the leader's word on who is too slow, or each
  // take-over would blame another node and move modules again.
  void review_as_noted(const Ledger& ledger);

  // For one that has not kept up with the modules that it was to get back.
  void find_still_slow(NodeId node);

  // Null until the node is heard.
  const msg::Report* report(NodeId node) const {
    return nodes_[node].report ? &*nodes_[node].report : nullptr;
  }
  // The node's, if that is the newest word of both its nodes, and both are up.
  const msg::Pair* pair(NodeId node) const;
  const msg::CopyReport* copy(ModuleId module, NodeId node) const;
  // That copy's status, if the node is up.
  const CopyStatus* status(ModuleId module, NodeId node) const;
  // Whether that copy is up and can give the module's state at the saved mark.
  bool has_saved_state(ModuleId module, NodeId node) const;

  bool up(NodeId node) const;
  // Unheard for so long that its relays may have failed, but maybe not yet for long enough to count as down.
  bool missed(NodeId node) const;
  // The first two steps towards counting as down. Only the leader of a paced run takes them.
  bool overdue(NodeId node) const { return nodes_[node].overdue; }
  bool suspected(NodeId node) const { return nodes_[node].suspected; }
  // Empty unless the node's work should go elsewhere.
  const std::string& trouble(NodeId node) const { return nodes_[node].trouble; }
  bool only_slow(NodeId node) const { return trouble(node) == kTooSlow; }
  // Nothing is wrong with it but a broken link to another node.
  bool only_gives_way(NodeId node) const {
    return up(node) && report(node)->trouble.empty() && links_.blamed_for(node) != kNoNode;
  }
  // What this member last found it too slow for.
  const std::string& why_slow(NodeId node) const { return nodes_[node].why_slow; }
  bool ever_slow(NodeId node) const { return nodes_[node].slow_for > 0; }
  // For how long that has been so, or not so.
  Nanos unchanged_for(NodeId node) const { return context_.now - nodes_[node].since; }
  bool healthy(NodeId node) const { return up(node) && trouble(node).empty(); }
  bool sound(NodeId node) const { return healthy(node) && !suspected(node); }
  // A node that comes and goes should not drag modules and seats to and fro.
  bool steady(NodeId node) const {
    return sound(node) && !context_.progress.is_draining(node) && unchanged_for(node) > kSteadyTime;
  }
  // It answers and can sync blocks, though it may be too slow to compute them.
  bool can_store(NodeId node) const {
    return up(node) && !suspected(node) && (trouble(node).empty() || only_slow(node));
  }
  // The nodes that can store, and would outlast any failure that takes this one.
  std::vector<NodeId> storing_apart_from(NodeId node) const;
  bool link_broken(NodeId one, NodeId other) const { return links_.broken(one, other); }
  const BrokenLinks& links() const { return links_; }
  const CapacityGauge& capacity() const { return capacity_; }
  // Empty in an unpaced run.
  const ServiceMeter& meter(NodeId node) const { return nodes_[node].meter; }
  // As SpeedGauge has it, at the last review.
  double slowdown(NodeId node) const { return node < slowdowns_.size() ? slowdowns_[node] : 1; }
  // The share of its threads that its computing copies need, once all of them are live.
  std::optional<double> load(NodeId node) const;
  // How many ticks behind the clock a copy was at its node's last report, if it computes and the run is
  // paced.
  std::optional<Tick> lag(ModuleId module, NodeId node) const;

  // Before the first tick, so many nodes have just got into trouble that they are more likely busy than gone.
  bool swamped() const;
  // There was no leader until lately, and a node that is otherwise sound may only have yet to hear of this
  // one.
  bool awaits_news_of_leader(const Ledger& ledger) const;

  std::vector<NodeHealth> health() const;

 private:
  struct Entry {
    std::optional<msg::Report> report;
    std::shared_ptr<const msg::Pair> pair;  // which that report is part of
    Nanos heard = 0;
    bool overdue = false;
    bool suspected = false;
    Nanos trusted_until = INT64_MIN;  // after a false alarm
    Nanos stalled = INT64_MIN;        // when it was last heard after a silence that was its own
    Tick due = 0;                     // by the run's clock, when it made the report
    ServiceMeter meter;
    Slowness slowness;
    Nanos slow_for = 0;
    Nanos slow_until = INT64_MIN;
    bool acquitted = true;  // the ledger has no verdict, whatever `slow_until` says
    std::string why_slow;
    std::string trouble;
    Nanos since = 0;
  };

  static constexpr const char* kTooSlow = "too slow";
  static constexpr Nanos kSteadyTime = 2 * kSecond;

  bool preparing() const { return context_.progress.phase == Phase::kPreparing; }
  std::optional<Tick> due_tick() const;
  Tick due_at(msg::ClockReading reading, Tick due) const;
  bool is_outdated(NodeId node, std::uint64_t incarnation, std::int64_t serial, bool relayed) const;
  void hear(Entry& entry, std::uint64_t incarnation, std::int64_t serial) const;
  bool silent(NodeId node) const;
  void watch(NodeId node, const msg::Report& report, Tick due);
  bool is_saved_without(ModuleId module, NodeId node, Tick due) const;
  Sighting sighting(ModuleId module, NodeId node) const;
  std::string describe(Slowness::Verdict verdict) const;
  void compare_service_times();
  void compare_round_trips();
  void find_what_the_run_awaits();
  void find_slow_nodes();
  bool is_slow(const Entry& entry) const { return !entry.acquitted && context_.now < entry.slow_until; }
  void count_as_slow(Entry& entry) const;
  void find_suspects();
  bool are_too_many(const std::vector<NodeId>& failed) const;
  bool suggest_overload(const std::vector<NodeId>& missing) const;
  void name_troubles();

  RunContext& context_;
  bool is_overloaded_ = false;  // so missed nodes get longer, since verdicts would add to that
  Nanos reviewed_ = context_.now;
  Nanos patient_until_;          // with nodes that have yet to be heard
  double usual_service_ms_ = 0;  // the median of the nodes that compute
  Nanos usual_round_trip_ = 0;
  double usual_slowdown_ = 1;
  Tick run_lag_ = 0;
  std::set<NodeId> awaited_;  // they have some module's only copy, and are in trouble or catching up
  std::vector<Entry> nodes_;
  CapacityGauge capacity_{*context_.run};
  SpeedGauge gauge_;
  std::vector<double> slowdowns_;
  BrokenLinks links_{context_};
};

}  // namespace myelin
