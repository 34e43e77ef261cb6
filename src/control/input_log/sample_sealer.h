#pragma once

#include <deque>
#include <map>
#include <set>
#include <tuple>

#include "consensus/replicated_log.h"
#include "control/input_log/awaited_samples.h"
#include "control/input_log/clock_gaps.h"
#include "control/input_log/hearing.h"
#include "control/input_log/intervention_turns.h"
#include "control/input_log/sample_budget.h"
#include "control/input_log/verdicts.h"

namespace myelin {

// Seals without samples that are yet to be proposed, by their first and last ticks. Each stands for all the
// sensors that have it.
using SilentSeals = std::map<std::pair<Tick, Tick>, entry::Seal>;

// A member's dealings with one sensor, or with one module's interventions. Every member holds the offers that
// it gets and answers them from the ledger; the leader also seals ticks and marks late samples. So a new
// leader needs nothing from the old one. A sample is on time if any member had it by its deadline: followers
// bear witness to a leader that lacks it. What members say to each other is in witnessing.cpp.
class SampleSealer {
 public:
  SampleSealer(RunContext& context, const Ledger& ledger, InputSearch& search, ReplicatedLog& log,
               SampleBudget& budget, std::uint32_t sensor);

  void receive(Peer from, msg::Offers& offers);
  // `may_log` is false once an entry that ends the run is under way. In lock-step a robot need not say that
  // it has no intervention: their ticks are sealed as far as `sensed`, where the last sensor has got to.
  // If there is `silent`, the caller proposes what is left there. Sensors must take their turns in order.
  void poll(bool may_log, std::optional<Tick> sensed = {}, SilentSeals* silent = nullptr);
  // It holds nothing, so in a paced run it needs a poll only once in each tick.
  bool is_idle() const {
    return pending_.empty() && answers_.empty() && !hearing_ && !summons_.next && wanted_.empty();
  }
  Tick proposed() const { return leadership_ == log_.leadership() ? proposed_ : sealed(); }
  // Of the offer that it holds for that tick, if any.
  const PackedFloats* held_values(Tick tick) const;
  Tick current_tick() const;
  // As in NodeUsage.
  std::uint64_t refused_in_time() const { return refused_in_time_; }

 private:
  // Any other offer competes for its tick, and has only that in its key.
  using Key = InterventionKey;
  static bool is_intervention(const Key& key) { return key.fingerprint != kFingerprintOfNothing; }

  static constexpr std::size_t kMaxValuesForwarded = 1 << 15;  // in one message
  // Of older ticks a follower speaks only when it is summoned.
  static constexpr Tick kMaxWitnessedTicks = 64;
  // Longer than a take-over from one lost leader, who would be waited for in vain.
  static constexpr Tick kOutageTicks = 24;
  // What it counts for against the limits on values.
  static std::size_t weight(const msg::Offer& offer) {
    return std::max<std::size_t>(offer.sample.values.size(), 1);
  }

  struct Waiter {
    Peer peer;
    msg::Fingerprint fingerprint;
    std::optional<msg::Fingerprint> stands_for;  // of a step's repeat
    bool operator==(const Waiter&) const = default;
  };
  struct Pending {
    msg::Offer offer;
    msg::Fingerprint fingerprint = kFingerprintOfNothing;
    Nanos arrived = 0;  // local
    Nanos gaps = 0;     // the total of `gaps_` by then
    // Unknown until this member knows the run to be running, and its clock.
    std::optional<bool> on_time;
    bool certain = false;  // on time whatever the error of this member's clock
    bool vouched = false;  // for, by a witness
    bool surplus = false;  // an intervention that found no room. Its values are dropped
    bool forwarded = false;
    NodeId passed_to = kNoNode;
    std::uint64_t proposed_under = 0;  // a leadership
    std::vector<Waiter> waiters;
  };
  using Held = std::map<Key, Pending>;
  // The last that this member got, and how far it has answered.
  struct Summons {
    NodeId leader = kNoNode;
    Nanos hearing = 0;
    std::optional<Key> next;  // none once it has told all
    Tick told_in = -1;
  };

  Tick sealed() const { return ledger_.progress().sealed[sensor_]; }
  bool paced_now() const;
  Tick offers_end() const;

  void follow_clock();
  Key key_of(const msg::Offer& offer) const;
  std::optional<msg::Answer> verdict(const Key& key, const Waiter& waiter);
  void take(Peer from, const msg::Offers& offers, msg::Offer offer);
  bool is_large(const msg::Offer& offer) const;
  std::size_t budgeted_bytes(const msg::Offer& offer) const;
  bool fits_budget(const msg::Offer& offer) const;
  bool admits(const msg::Offer& offer) const;
  bool has_room(const msg::Offer& offer) const;
  Nanos arrival() const;
  Pending& hold(const Key& key, msg::Offer offer, msg::Fingerprint fingerprint, bool witnessed);
  void set_offer(Pending& pending, msg::Offer offer, msg::Fingerprint fingerprint = kFingerprintOfNothing);
  Nanos deadline_of(const Pending& pending) const;
  void judge(Pending& pending) const;
  void judge_as_timekeeper();
  void watch_gaps();
  void refuse(const Waiter& waiter, Tick tick, std::string error);
  void note_refusal(const Pending& pending);
  void resolve();
  void send_answers();
  Tick overdue_in(Tick tick) const;
  Tick overdue() const { return overdue_in(current_tick()); }
  Tick witness_end() const;
  void watch_deadlines();
  std::size_t tell_of(const Pending& pending, msg::Offers& offers) const;
  msg::Offers testimony(Held::iterator& next) const;
  bool is_due(Held::iterator next) const;
  void bear_witness();
  bool lacks_a_witness() const;
  void hold_hearing();
  void receive_in_hearing(NodeId from, const msg::Offers& offers);
  void answer_summons();
  void pass_on(NodeId leader);
  void send_whole(NodeId leader, const Pending& pending);
  void hear_mentions(NodeId from, const msg::Offers& offers);
  void send_wanted();
  Tick past_offers(Tick tick, Tick stop) const;
  bool awaits_last_sample() const;
  Tick sealable(std::optional<Tick> sensed) const;
  bool awaits_search(const Key& key) const;
  bool may_repeat(msg::Fingerprint fingerprint);
  void add_samples(entry::Seal& seal);
  void add_interventions(entry::Seal& seal);
  void propose(Tick to, SilentSeals* silent);

  RunContext& context_;
  const Ledger& ledger_;
  InputSearch& search_;
  ReplicatedLog& log_;
  SampleBudget& budget_;
  const std::uint32_t sensor_;
  const Sensor& spec_;
  const SensorMode mode_;
  const Tick stride_;  // of a paced run's seals
  const Tick grace_;   // how long the leader waits for witnesses
  Verdicts verdicts_{ledger_, search_, spec_, sensor_};

  Held pending_;
  std::size_t held_values_ = 0;  // in those
  std::uint64_t clock_ = 0;      // under which they are held
  bool unjudged_ = false;        // some may lack `on_time`
  ClockGaps gaps_;               // meanwhile
  std::map<Peer, msg::Answers> answers_;
  // In lock-step: what it has found accepted while it did not lead.
  std::deque<std::tuple<Peer, Tick, msg::Fingerprint>> withheld_;
  std::int64_t resolved_at_entry_ = 0;
  std::int64_t resolved_at_search_ = 0;
  bool offered_ = false;
  std::uint64_t refused_in_time_ = 0;
  NodeId refused_by_ = kNoNode;
  std::vector<Nanos> refused_at_;  // lately, of those that this member could vouch for
  Nanos offered_at_ = 0;
  std::uint64_t leadership_ = 0;
  Tick proposed_ = 0;                              // under that leadership
  std::optional<msg::Fingerprint> last_proposed_;  // of the last values accepted, likewise
  InterventionTurns turns_;
  Tick catching_up_to_ = 0;

  std::deque<Tick> overdue_;  // as of the last few ticks in which this member ran
  Tick watched_ = -1;         // the last of those ticks
  Key witnessed_;             // what came on time before it has gone to `witnessed_to_`
  NodeId witnessed_to_ = kNoNode;
  Key passed_;  // likewise for pass_on()
  NodeId passed_to_ = kNoNode;
  // Somebody was heard after the deadlines of the ticks before these: as of the last tick but one, and the
  // last.
  Tick heard_past_ = 0;
  Tick next_heard_past_ = 0;
  bool interrupted_ =
      true;  // this member has not led and run all the time since it last looked for an outage
  std::optional<Hearing> hearing_;
  std::vector<NodeId> sat_out_;  // the last one of this leadership, and have said nothing since
  Tick heard_until_ = 0;         // the last tick in which it led, and no hearing was open
  Summons summons_;
  AwaitedSamples awaited_;
  std::set<Tick> wanted_;  // by the leader
};

}  // namespace myelin
