// One connection's side of a run in lock-step. Its samples, interventions and steps take effect in the order
// of the calls, whenever they reach the input log. A step does not wait for its ticks to be saved, so the
// brain and the robot work at the same time as far as the sensors' delays allow.
#pragma once

#include <set>

#include "client/client.h"

namespace myelin {

class Steps {
 public:
  using Values = std::vector<std::vector<float>>;  // by actuator
  // What a step has for one sensor.
  struct Supply {
    std::optional<std::vector<float>> same;               // in every tick
    std::vector<std::optional<std::vector<float>>> each;  // or these, by tick
    bool elsewhere = false;                               // or it leaves the sensor to another connection
  };

  Steps(const Setup& setup, Client& client) : setup_(setup), client_(client) {}

  // Where a new connection's first step begins, as far as the view knows.
  static Tick first_open_tick(const Setup& setup, const ClusterView& cluster);
  // Where this one's next step begins.
  Tick next() const;
  // Where the last that was not refused ends.
  std::optional<Tick> stepped() const { return stepped_; }

  // A sample or an intervention.
  void offer(std::uint32_t sensor, Sample sample, SensorSender::Done done);
  // Of those, the ones that the client has not been given yet.
  std::size_t held_back() const;

  // By sensor. Throws InputError unless the last has been taken. Without `confirm`, it asks the input log
  // nothing first, and is ready before its samples are answered.
  void begin(Tick ticks, std::vector<Supply> supplies, bool confirm);
  bool under_way() const { return under_way_; }
  // Returns when the client next needs a poll, and this a call.
  Nanos advance(Nanos now);
  bool ready() const;
  // Once ready. Throws InputError if the step was refused, which changes nothing, and RunError if it failed.
  Values take();

  // Asks until the steps' ticks are saved, or the run has ended.
  void watch_saving();
  bool saved() const;
  // Throws RunError, once, if a step that has been taken lost a sample.
  void report_loss();
  Tick seen_saved() const { return saved_; }

 private:
  struct Offer {
    std::uint32_t sensor;
    msg::Offer offer;
    SensorSender::Done done;
  };
  struct Step {
    Tick ticks = 0;
    std::vector<Supply> supplies;
  };
  struct Input {
    Tick sealed = 0;
    Tick supplied = 0;                 // up to here, by this connection or before it came
    std::set<Tick> later;              // and these
    std::multimap<Tick, Offer> early;  // too far ahead for the input log to hold
    Supply supply;

    bool has(Tick tick) const { return tick < supplied || later.contains(tick); }
    void add(Tick tick);
  };

  bool view_is_current(Nanos now);
  void start_at(Tick tick);
  bool take_next_call(Nanos now);
  void accept(Offer call);
  std::string refusal_of(const Step& step) const;
  void admit(Step step);
  void send(Offer call);
  msg::Offer next_offer(std::uint32_t sensor);
  bool has_room() const;
  void offer_more();
  void collect();
  Nanos watch_leader(Nanos now);
  bool answered_before(Tick tick) const;
  bool supplied() const;
  bool sealed() const;
  bool complete() const;

  const Setup& setup_;
  Client& client_;
  std::deque<std::variant<Offer, Step>> calls_;
  std::optional<Nanos> asked_;          // for a current view
  bool placed_ = false;                 // in the run: what follows is known
  std::optional<Nanos> waiting_since_;  // for the input log
  Nanos next_look_ = 0;                 // for another leader
  bool seen_ended_ = false;
  bool has_news_ = false;

  std::vector<Input> inputs_;  // by sensor
  std::multiset<Tick> unanswered_;
  std::size_t values_under_way_ = 0;  // of the step
  Tick begin_ = 0;
  Tick offered_ = 0;
  Tick end_ = 0;
  Tick unconfirmed_end_ = 0;  // of the last step that did not wait for its answers
  Tick in_doubt_ = kNoEnd;    // the first for which the log may or may not have an input
  std::optional<Tick> stepped_;

  bool under_way_ = false;
  bool confirm_ = true;
  Tick queued_ticks_ = 0;  // of a step that is still among the calls
  std::string refusal_;
  std::string loss_;
  std::vector<std::shared_ptr<ActuatorStream>> actuators_;
  std::vector<ActuatorValue> newest_;
  std::shared_ptr<RecordStream> last_tick_;
  Tick saved_ = 0;
};

}  // namespace myelin
