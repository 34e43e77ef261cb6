// What a client knows of the run and its nodes. It asks the input log's leader, and everyone when the
// leader is silent.
#pragma once

#include <set>
#include <utility>

#include "client/cluster/steady_clock.h"
#include "client/outbox.h"
#include "control/founding/quorum.h"

namespace myelin {

struct NodeView {
  std::optional<msg::Status> status;  // its latest
  Nanos answered = 0;                 // when that came
  Nanos asked = 0;                    // for it, in the last round
  Nanos probed = kNever;              // since when a step has been waiting for another
  Nanos loaded = 0;        // when bytes of a large message last did, behind which others may be queued
  Nanos delivered = 0;     // when a whole one did
  bool reachable = false;  // it has sent something since its connection last ended
  std::int64_t disconnections = 0;
  std::optional<msg::Opened> opened;  // its answer to Commands::open
  Inflow inflow;
  bool spoke = false;  // a whole message has come since the last poll

  // Its status may be behind a transfer.
  Nanos sign_of_life() const { return std::max(answered, loaded); }
};

class ClusterView {
 public:
  explicit ClusterView(const Setup& setup);

  const Setup& setup() const { return setup_; }
  // By node: those of the setup, and then any others that the run has turned out to have.
  const std::vector<NodeSpec>& specs() const { return specs_; }
  // The setup with all of those. After a node has joined, the first call copies the model.
  const Setup& setup_with_all_nodes() const;
  // Adds the nodes that it does not know yet, to the host too.
  void meet(const msg::Roster& roster, Host& host);
  // The progress is certain, or everyone has had time to answer.
  bool known() const { return known_; }
  // The progress has all that was saved when this view was made. Otherwise it may be a stale node's.
  bool certain() const { return certain_; }
  // The saved mark, without the ticks that a later generation is known to have given up.
  Tick surely_saved() const { return std::min(progress_.saved, kept_of(generation_).saved); }
  // Says why it is not certain, and what to do. One who cannot do without a node gives the line that stops
  // the run.
  std::string doubt(std::string_view stop_line = {}) const;
  // Why the inputs for the ticks before `to` may be more than a certain view has; empty if they cannot.
  std::string doubt_of_inputs(Tick to) const;
  // Without a leader, the entries that count on that node though they are past its commit mark; or 0.
  std::int64_t adopted_on(NodeId node) const { return leader_ == kNoNode && node == adopter_ ? adopted_ : 0; }
  // What the nodes have said of the input log, as far as this view has heard. It does not outlive a poll.
  Quorum quorum() const;
  // The run's nodes, if they are later than the setup's. It may number them otherwise than this view.
  const std::optional<msg::Roster>& later_roster() const { return roster_; }
  // That node's number in a message to the run.
  NodeId in_run(NodeId node) const;
  std::uint32_t generation() const { return generation_; }
  // These only move forward, short of a founding that gives ticks up.
  const Progress& progress() const { return progress_; }
  const Placement& placement() const { return placement_; }
  const std::vector<NodeId>& members() const { return members_; }

  NodeId leader() const { return leader_; }  // kNoNode while none answers
  bool halted() const { return leader_ != kNoNode && nodes_[leader_].status->halted; }
  // The leader has the run's clock. One that lacks it takes a moment to find that the run is halted.
  bool clocked() const {
    return leader_ != kNoNode && progress_.clock != 0 &&
           nodes_[leader_].status->reading.clock == progress_.clock;
  }
  const std::vector<NodeView>& nodes() const { return nodes_; }
  // When any node was last sending something large, which may leave no room on the link for the others.
  Nanos loaded() const { return loaded_; }
  // The leader's, by node. Empty unless surveying, or just after a look at it.
  std::span<const NodeHealth> health() const;
  // Every node has answered, or could not be reached.
  bool surveyed() const;
  // No node is running, and their disks answer for them.
  bool stored() const { return stored_; }
  // No more ticks will be saved, short of a resume.
  bool ended() const { return stored_ || (certain_ && progress_.over()); }
  // Every node that has the run has left it, whether it was over or not.
  bool shelved() const;
  // When a node that has the run last answered; kNever before that.
  Nanos last_contact() const { return last_contact_; }

  // The run's clock at a local time, while the run is running.
  std::optional<Nanos> time(Nanos local) const;
  Nanos round_trip() const { return clock_.round_trip(); }  // to the leader, at best
  bool knows_round_trip() const { return clock_.knows_round_trip(); }
  // The tick that this clock is in. Without one, as in an unpaced run, the next tick to be sealed or saved.
  Tick tick(Nanos local) const;
  // What earlier generations had saved and this one keeps. The progress has less while new members read
  // their log.
  Tick inherited_ticks() const { return std::min(earlier_saved_, kept_of(earlier_generation_).saved); }

  // Before the first poll. If they show a run that is going on under its clock, no other node is asked how
  // far it is. Otherwise any may know of a later history, and all are.
  void ask_members_first() { members_first_ = true; }
  // Keeps asking every node, and the leader for everyone's health.
  void survey(bool on);
  // From now on it gathers the input log's notes, from the first. Each is taken once.
  void ask_for_notes() { wants_notes_ = true; }
  std::vector<msg::LoggedNote> take_notes() { return std::exchange(notes_, {}); }
  bool has_all_notes() const { return known_ && notes_to_ >= progress_.entries; }
  // With those so far, they are all before that entry.
  void add_notes(std::span<const msg::LoggedNote> notes, std::int64_t to);
  // Asks at the next poll.
  void refresh() { next_request_ = 0; }
  // The same, of all members, and of every node if none leads.
  void refresh_all();
  // The same, of all members, in case another has taken over.
  void look_for_leader() { asks_members_ = true; }
  // The same, of those nodes, and of the leader with everyone's health.
  void look_at_health(std::vector<NodeId> doubted) { doubted_ = std::move(doubted); }
  // The progress has all that the run had saved, and any end that it had come to, at that local time.
  bool current_as_of(Nanos local) const;
  // Some node that has the run has answered a request of that local time, or a later one.
  bool answered_since(Nanos local) const;
  void ask(std::span<const NodeId> nodes, Outbox& out) const;
  void recall(const RunHints& folder) { folder_ = folder; }
  void turn_to_disks(const Progress& progress, const Placement& placement, std::vector<NodeId> members,
                     std::vector<ReplicaState> replicas);

  // From the answer of a node that has missed a founding.
  void leave_out_what_was_given_up(msg::Items& items) const;
  void heard(NodeId node, std::size_t bytes, Nanos now);
  void receive(NodeId node, msg::Status status, Nanos now);
  void receive(NodeId node, msg::Opened opened) { nodes_[node].opened = std::move(opened); }
  void disconnected(NodeId node);
  void poll(Outbox& out);

 private:
  void check(const msg::Status& status) const;
  Founding kept_of(std::uint32_t generation) const;
  Quorum quorum_without(std::span<const std::string> gone) const;
  bool is_retired(const std::string& name) const;
  bool awaits_second_copy(const Quorum& found) const;
  std::string reason_to_doubt() const;
  void adopt_last_entries(Outbox& out);
  msg::StatusRequest request(Outbox& out, bool with_health) const;
  void ask_for_health(std::vector<NodeId> doubted, Outbox& out);
  void note_load(NodeView& node, Nanos now);
  void ask_those_rested(std::vector<NodeId> nodes, Outbox& out);
  void ask_those_not_loaded(std::vector<NodeId> nodes, Outbox& out);
  bool members_may_do(Outbox& out);
  void follow_generation();
  void follow_progress(const msg::Status& status);
  void follow_leader(NodeId node, const msg::Status& status);

  const Setup& setup_;
  Progress progress_;
  Placement placement_;
  std::vector<NodeId> members_;
  std::vector<NodeSpec> specs_ = setup_.nodes;
  mutable std::shared_ptr<Setup> with_all_nodes_;
  std::vector<NodeView> nodes_;
  std::vector<ReplicaState> replicas_;  // by node
  RunHints folder_;
  std::set<std::string> in_service_;  // as any node has it; empty until one has told
  std::uint32_t generation_;          // of the progress
  bool generations_differ_ = false;
  std::uint32_t earlier_generation_ = 0;
  Tick earlier_saved_ = 0;
  std::optional<msg::Roster> roster_;
  SteadyClock clock_;
  NodeId leader_ = kNoNode;
  NodeId adopter_ = kNoNode;
  std::int64_t adopted_ = 0;
  Nanos next_adoption_ = 0;
  bool known_ = false;
  bool certain_ = false;
  bool stored_ = false;
  bool surveying_ = false;
  bool asks_members_ = false;
  bool members_first_ = false;
  bool asks_everyone_ = false;  // in the next round
  Nanos members_first_until_ = kNever;
  std::optional<std::vector<NodeId>> doubted_;
  bool wants_notes_ = false;
  std::vector<msg::LoggedNote> notes_;
  std::int64_t notes_to_ = 0;
  Nanos first_contact_ = kNever;
  Nanos last_contact_ = kNever;
  Nanos loaded_ = 0;
  Nanos next_request_ = 0;
  Nanos next_round_ = 0;
};

}  // namespace myelin
