#pragma once

#include "client/repair/refounder.h"
#include "sim/cluster/users.h"

namespace myelin::sim {

// Does what `myelin run` and `myelin resume` do, and what a person does who wants every tick of the run.
class Operator final : public User {
 public:
  explicit Operator(Cluster& cluster);
  ~Operator() override { second_terminal_.kill(); }

  // The run is resumed whenever it ends before this tick.
  Tick wanted;
  // As with Ctrl-C.
  void interrupt() { interrupting_ = true; }
  // The leader has said for a while that every machine is well and everything has two copies.
  bool sees_redundancy() const;
  // Before that, a member may not have a log yet, so the loss of another would be the second.
  bool has_seen_redundancy() const { return was_redundant_; }
  // A node has refused the run, at which `myelin run` gives up.
  bool was_refused() const { return was_refused_; }
  // Forgets what it has said so far.
  void doubt() {
    redundant_since_ = kNever;
    doubted_ = cluster_.history().saved();
  }
  // Of the input log, as last heard.
  const std::vector<NodeId>& members() const { return members_; }
  // For empty disks, even if it has seen an uncommitted first entry on the old ones.
  void launch_anew() {
    founding_ = true;
    start();
  }

 private:
  Nanos act(Client& client, Nanos now) override;
  void forget() override;
  bool is_redundant(const ClusterView& view) const;
  bool has_two_copies(const ClusterView& view, ModuleId module) const;
  bool needs_founding(const ClusterView& view, bool unfinished);
  void begin_founding();
  void end_founding();
  void restart_everything();

  std::vector<NodeId> members_;
  bool founding_ = true;
  Tick doubted_ = 0;  // later ticks are saved with the machines as they are now
  bool opened_ = false;
  bool was_redundant_ =
      cluster_.setup().options.forked_at.has_value();  // its members have logs from the start
  bool was_refused_ = false;
  bool interrupting_ = false;
  std::optional<std::uint64_t> resumed_after_;  // a clock
  std::uint64_t restarted_after_ = 0;

  Machine& second_terminal_ = cluster_.world().add_client();
  Setup without_the_gone_;
  const Refounder* refounder_ = nullptr;  // runs there

  Nanos going_at_ = 0;  // in true time, as are the next
  Nanos printed_at_ = 0;
  Nanos redundant_since_ = kNever;
};

}  // namespace myelin::sim
