// The protocol of one member. member.cpp has what every role does, election.cpp how a ballot begins, and
// replication.cpp how its entries spread. docs/internals/input-log.md gives the reasons why it is safe.
#pragma once

#include <map>

#include "consensus/catch_up.h"
#include "consensus/log_writer.h"
#include "consensus/outlines.h"
#include "consensus/round_trip.h"

namespace myelin::consensus {

class Member final : public ReplicatedLog {
 public:
  Member(Host& host, LogUser& user, LogOptions options);

  void receive(NodeId from, ByteView bytes) override;
  Nanos poll() override;

  std::uint64_t leadership() const override;
  void propose(Bytes entry) override;
  void propose_outlined(Bytes entry, Bytes outline) override;
  bool replace_member(NodeId out, NodeId in) override;
  bool reinstate_member() override;
  void hand_over(NodeId to) override;
  bool outruns_a_member() const override;
  LogIndex synced_by(NodeId member) const override;
  void await(NodeId member) override { to_await_ = member; }
  LogIndex held_back() const override;
  Nanos heard_at() const override { return heard_at_; }

  const std::vector<NodeId>& members() const override { return log_.epoch.members; }
  NodeId leader() const override { return leader_; }
  bool voting() const override;
  std::shared_ptr<const Marks> synced_as_voter() const override;
  bool all_vote() const override;
  LogIndex synced_by_all() const override;
  const LogState* state() const override { return takes_part() ? &log_ : nullptr; }
  std::string disk_error() const override { return disk_.error(); }

  void compact(LogIndex next, Bytes snapshot) override;
  void set_patience(Nanos silence) override;
  void hurry(Nanos silence) override;
  void retire(NodeId node) override { retired_.push_back(node); }
  void heed_additions(const IsAdded& is_added) override { is_added_ = is_added; }
  void add_nodes(const std::vector<std::string>& names) override {
    options_.nodes = names.size();
    options_.names = names;
  }
  void store_commit_mark() override { disk_.store_commit_mark(log_); }
  bool owes_commit_mark() const override { return disk_.owes_commit_mark(log_); }
  void rewrite() override { disk_.rewrite_by(host_.now()); }

 private:
  struct Contact {
    Sender last;
    std::optional<Nanos> heard_at;
    RoundTrip round_trip;
    LogIndex synced = 0;         // committed entries that it is known to have had on disk
    CatchUpAllowance allowance;  // outlasts a reign
    Incarnation rival = 0;       // the last that has shown another history
  };

  struct Answer {
    Standing standing = Standing::kBlank;
    Promise promise;
    Bytes history;
  };

  // A candidate binds itself only once it has won, so a campaign that nobody joins disturbs nothing.
  struct Campaign {
    Ballot ballot;
    Nanos began_at = 0;
    std::map<NodeId, Incarnation> admitted;  // those known to be running before it began
    std::map<NodeId, Answer> answers;
  };

  struct Follower {
    NodeId node = kNoNode;
    Incarnation admitted = 0;
    LogIndex next = 0;    // everything before it has been sent
    LogIndex unsent = 0;  // from here on, not even once
    LogIndex told = 0;    // the sum of the commit and vote marks last sent
    std::optional<Hold> told_hold;
    Nanos sent_at = 0;
    Nanos heartbeat_at = 0;
    Nanos rewound_at = INT64_MIN;
    Nanos supported_at = 0;
    std::optional<CatchUpSender> catch_up;   // while its pieces are being sent
    std::optional<Nanos> catching_up_until;  // and afterwards
    std::optional<CatchUpSender> sent;       // all its pieces, of which some may be lost
  };

  struct Reign {
    std::uint64_t number = 0;  // outlasts a change of ballot that loses nothing
    LogIndex inherited = 0;
    std::vector<Follower> followers;
    Outlines outlines{};
    Nanos poll_at = kNever;
    Nanos judged_at = 0;
    LogIndex polled_end = 0;
    bool has_proposed = false;
    Nanos lag = 0;  // how late its polls have come, on average
  };

  struct Request {
    NodeId from = kNoNode;
    Prepare prepare;
  };

  // member.cpp
  void start(LoadedLog loaded);
  bool shows_another_history(const Message& message) const;
  void ignore_rival(NodeId node, Incarnation incarnation);
  void note_sender(NodeId from, Sender sender);
  std::vector<NodeId> written_off() const;
  bool is_written_off(NodeId node) const { return contains(written_off(), node); }
  void write_off(NodeId node);
  bool end_epoch(NodeId out, NodeId in);
  void send(NodeId to, Body body, Channel channel = Channel::kUrgent);
  void send_to_members(const Body& body);
  void send_status(NodeId to);
  void allow_for_own_stall();
  void count_votes();
  void enter(Epoch epoch);
  void review_hold();
  void limit_commit_mark();
  LogIndex applicable() const { return std::min(log_.commit, hold_ ? hold_->synced : INT64_MAX); }
  void apply_committed();
  bool takes_part() const { return started_ && !rereading_; }
  bool is_added(NodeId node) const {
    return is_added_ && node < options_.names.size() && is_added_(options_.names[node]);
  }
  bool is_given_up(NodeId node) const {
    return is_written_off(node) || (contains(retired_, node) && !is_added(node));
  }
  bool is_member() const { return contains(members(), options_.self); }
  bool is_newcomer() const { return log_.epoch.newcomer == options_.self; }
  Nanos patience_with(NodeId node) const;

  // election.cpp
  void handle(NodeId from, Prepare& prepare);
  void handle(NodeId from, Promise& promise);
  void handle(NodeId from, Resign& resign);
  Nanos poll_election();
  Nanos consider_request();
  void send_promise();
  Nanos campaign_time() const;
  bool needs_new_ballot() const;
  bool may_lead() const { return !is_written_off(options_.self) && written_off().size() < 2; }
  void begin_campaign();
  bool campaign_won() const;
  bool includes_a_stray(const Campaign& campaign);
  void lead();
  void resign(NodeId successor = kNoNode);
  void raise_ceiling(std::uint64_t round);
  bool ceiling_covers(const Ballot& ballot) const {
    return !disk_.failed() && disk_.synced().ceiling >= ballot;
  }

  // replication.cpp
  void handle(NodeId from, Append& append);
  void handle(NodeId from, Status& status);
  void take(Arrival arrival);
  Nanos take_waiting();
  void accept_log(bool admitted);
  bool resume_catch_up(Follower& follower, const Status& status, bool overdue);
  bool answers(const Follower& follower) const;
  bool heard_within(const Follower& follower, Nanos time) const;
  LogIndex needed_by_followers() const;
  bool should_hand_over();
  Nanos poll_leader();
  Nanos feed(Follower& follower);
  Nanos send_piece(Follower& follower);
  Nanos poll_follower();
  Nanos report_to_leader();
  Nanos share_vote();
  void tell_other_follower();

  Host& host_;
  LogUser& user_;
  LogOptions options_;
  Incarnation incarnation_;
  LogState log_;
  LogWriter disk_;
  bool started_ = false;
  std::vector<NodeId> retired_;
  IsAdded is_added_;
  Nanos now_ = 0;
  Nanos heard_at_ = 0;
  LogIndex applied_ = 0;
  LogIndex stored_commit_ = 0;  // as read from the disk
  bool rereading_ = false;      // applying the entries before that is taking several polls
  NodeId to_await_ = kNoNode;
  std::optional<Hold> hold_;  // of the last leader, or this member's own until one has spoken
  bool has_followed_ = false;
  std::map<NodeId, Contact> contacts_;

  Ballot promised_;
  std::uint64_t highest_round_ = 0;
  NodeId leader_ = kNoNode;  // or the candidate last promised to
  Nanos patience_ = 100 * kMillisecond;
  Nanos leaders_patience_ = 0;
  Nanos quiet_since_ = 0;
  Nanos poll_due_ = kNever;
  bool silence_excused_ = false;  // by a stall of this member, since it last heard its leader or a supporter
  int attempts_ = 0;              // campaigns begun or joined since there was a leader
  std::uint64_t jitter_ = 0;
  std::optional<Request> request_;  // waits for the leader to fall silent
  std::optional<Request> granted_;  // waits for the disk
  std::optional<Campaign> campaign_;
  std::optional<Reign> reign_;
  Nanos may_hand_over_at_ = INT64_MIN;

  CatchUpReceiver catch_up_;
  WaitingAppends waiting_;
  Position reported_vote_;
  Nanos reported_at_ = 0;
  Nanos greet_at_ = 0;
  LogIndex awaited_commit_ = 0;  // the end of a vote, which goes to the other follower too at `share_at_`
  Nanos share_at_ = kNever;
  bool report_owed_ = false;
  std::optional<Nanos> gap_;
};

}  // namespace myelin::consensus
