#pragma once

#include <deque>
#include <map>

#include "consensus/replicated_log.h"
#include "control/intervention_queue.h"
#include "control/ledger.h"

namespace myelin {

// A member's dealings with one sensor. Every member holds the offers that it gets and answers them from the
// ledger; the leader also seals ticks and marks late samples. So a new leader needs nothing from the old one.
// A sample is on time if any member had it by its deadline: followers bear witness to a leader that lacks it.
class SampleSealer {
 public:
  SampleSealer(RunContext& context, const Ledger& ledger, ReplicatedLog& log, std::uint32_t sensor);

  void receive(Peer from, msg::Offers& offers);
  // `may_seal` is false while an entry that ends the run is under way. In lock-step a robot need not say that
  // it has no intervention: their ticks are sealed as far as `sensed`, where the last sensor has got to.
  void poll(bool may_seal, std::optional<Tick> sensed = {});
  Tick proposed() const { return proposed_; }

 private:
  struct Waiter {
    Peer peer;
    std::uint32_t fingerprint;
    bool operator==(const Waiter&) const = default;
  };
  struct Pending {
    msg::Offer offer;
    Nanos arrived = 0;  // local
    // Unknown if it came before this member knew the run to be running, as after a restart.
    std::optional<bool> on_time;
    bool certain = false;  // on time whatever the error of this member's clock
    bool forwarded = false;
    std::uint64_t proposed_under = 0;  // a leadership
    std::vector<Waiter> waiters;
  };

  Tick sealed() const { return ledger_.progress().sealed[sensor_]; }
  Tick oldest() const { return ledger_.oldest_known(sensor_); }
  bool paced_now() const;
  Tick offers_end() const;
  Tick current_tick() const;

  bool takes(msg::Offer::Kind kind) const;
  std::string malformed(const msg::Offers& offers, const msg::Offer& offer) const;
  std::string out_of_range(const msg::Offer& offer) const;
  bool is_intervention(const msg::Offer& offer) const;
  void follow_clock();
  void hold(Peer from, msg::Offer offer, bool witnessed);
  void hold_intervention(Peer from, msg::Offer offer);
  bool meets_deadline(Tick tick, Nanos run_time) const;
  bool decided(const msg::Offer& offer) const;
  void answer(const Waiter& waiter, const msg::Offer& offer);
  void refuse(const Waiter& waiter, Tick tick, std::string error);
  void resolve();
  Tick overdue() const;
  void watch_deadlines();
  void bear_witness();
  Tick sealable(std::optional<Tick> sensed);
  void propose(Tick to);

  RunContext& context_;
  const Ledger& ledger_;
  ReplicatedLog& log_;
  const std::uint32_t sensor_;
  const Sensor& spec_;
  const SensorMode mode_;
  const Tick stride_;  // of a paced run's seals
  const Tick grace_;   // how long the leader waits for witnesses

  std::map<Tick, Pending> pending_;
  InterventionQueue interventions_{ledger_.interventions(sensor_)};
  std::uint64_t clock_ = 0;  // under which they are held
  std::map<Peer, msg::Answers> answers_;
  std::int64_t resolved_at_entry_ = 0;
  bool offered_ = false;
  std::uint64_t leadership_ = 0;
  Tick proposed_ = 0;  // under that leadership
  Tick catching_up_to_ = 0;

  std::deque<Tick> overdue_;  // as of the last few ticks in which this member ran
  Tick watched_ = -1;         // the last of those ticks
  Tick witnessed_ = 0;        // what came on time for the ticks before it has gone to `witnessed_to_`
  NodeId witnessed_to_ = kNoNode;
};

}  // namespace myelin
