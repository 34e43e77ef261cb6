// Offers one sensor's samples to the members of the input log until each is answered.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "base/members.h"
#include "client/cluster/cluster_view.h"

namespace myelin {

class SensorSender {
 public:
  // Gets nothing if the run ended before an answer came.
  using Done = std::function<void(const std::optional<msg::Answer>&)>;

  SensorSender(const ClusterView& cluster, std::uint32_t sensor, bool intervenes, bool paced);

  // Goes out at the next poll. `done` is called once, from receive() or poll(), and may offer more.
  void offer(msg::Offer offer, Done done, bool replayed = false);
  // The same for a live sample of a paced run. If it is small and due soon, packets leave before that poll.
  void offer_at_once(msg::Offer fresh, Done done, const Outbox& out);
  // The same for one that may be past its deadline. That is noted now, since the clock may be gone by the
  // poll.
  void offer_overdue(msg::Offer stale, Done done, Nanos now);
  // From now on, offers that have no answer when a new clock begins get nothing, and are not made again.
  void keep_to_one_clock() { one_clock_ = true; }
  // The same for the clock that the run has now, once a poll has ended the offers of the last.
  void keep_to_present_clock(Nanos now) {
    keep_to_one_clock();
    follow_members(now);
  }
  std::size_t unanswered() const { return pending_.size(); }

  void receive(NodeId from, const msg::Answers& answers);
  // Offers that would let `held_from` or a later tick be sealed stay behind.
  void poll(Outbox& out, std::optional<Tick> held_from = {});
  // Of the offers that have a sample and no answer, but for those that can `ride` along with every offer that
  // closes their tick.
  std::optional<Tick> earliest_unanswered(bool ride) const;

 private:
  using Id = std::pair<Tick, std::uint64_t>;  // then in the order of the calls
  static constexpr Nanos kHeld = kNever;
  struct Pending {
    msg::Offer offer;
    msg::Fingerprint fingerprint = 0;
    bool replayed = false;
    Done done;
    Nanos found_far_ahead = kNever;
    Nanos sent = kNever;                   // when it was last let out
    std::array<Nanos, kMembers> copies{};  // by seat: when it last went there, or kHeld
    bool tick_decided = false;             // another sample for its tick is in the log
    std::uint64_t late_under = 0;          // the clock by which it was past its deadline at once
    Nanos found_late = 0;                  // when
  };
  // Offers go to a member again only once it has read them, and the last that went again. Copies that queue
  // up behind each other would delay the answers, and so cause ever more. An early sample has no answer until
  // its tick, so each member also says which it holds.
  struct Seat {
    NodeId node = kNoNode;
    std::int64_t disconnections = 0;
    std::set<Id> queue;            // for room on the connection
    Nanos confirmed = 0;           // it has told of all that went to it before that time
    Nanos awaited_since = kNever;  // its word
    bool has_spoken = false;
    bool spoke = false;       // since the last poll
    std::vector<Id> overdue;  // go again when it next speaks
    Nanos resent = 0;         // when some last did
    Id unheld_from{};         // it holds all early ones that were let out before this
    Nanos searched = -1;      // `confirmed`, when those that it lacks were last sought
  };

  auto of_tick(Tick tick) {
    return std::ranges::subrange(pending_.lower_bound({tick, 0}), pending_.upper_bound({tick, UINT64_MAX}));
  }
  Done finish(Id id);
  NodeId unreached(Nanos now) const;
  void note_departure(Pending& pending, Nanos now) const;
  bool was_late_by_earlier_clock(const Pending& pending) const;
  void judge_again(Pending& pending) const;
  bool awaits_time(Nanos now) const;
  Tick horizon(Nanos now) const;
  Tick first_early(Nanos now) const;
  Tick first_confirmed(Nanos now) const;
  bool follows_another(Id id);
  void wake_followers(const msg::Answer& answer);
  void resend_read(Seat& seat, Nanos now);
  void follow_members(Nanos now);
  void let_out(Id id, Nanos now);
  void release(Outbox& out, std::optional<Tick> held_from);
  void send_queued(Outbox& out);
  void send(std::span<const Id> batch, std::span<const NodeId> members, Outbox& out);
  void add_interventions(msg::Offers& message) const;
  void ask(const Seat& seat, Outbox& out) const;
  void resend_oldest(Outbox& out, Nanos sent_by);
  bool queue_unheld(Seat& seat, Nanos now);
  void resend_early(Outbox& out);

  const ClusterView& cluster_;
  std::uint32_t sensor_;
  bool intervenes_;
  bool paced_;
  bool one_clock_ = false;
  std::map<Id, Pending> pending_;
  std::uint64_t calls_ = 0;
  std::set<Id> fresh_;  // those that have not been let out yet, but for those that wait for another's answer
  std::array<Seat, kMembers> seats_;
  std::uint64_t clock_ = 0;          // under which the seats hold what they do
  std::uint64_t offered_under_ = 0;  // the clock that the newest message named
  Tick answered_to_ = 0;
  Tick early_from_ = 0;      // first_confirmed(), at the last resend
  NodeId leader_ = kNoNode;  // the last that was known
  Nanos next_resend_ = 0;
  Nanos give_up_ = kNever;
};

}  // namespace myelin
