// One connection's side of a run in lock-step. Its samples, interventions and steps take effect in the order
// of the calls, whenever they reach the input log. A step does not wait for its ticks to be saved, so the
// brain and the robot work at the same time as far as the sensors' delays allow.
#pragma once

#include <set>

#include "client/client.h"
#include "client/steps/holder_watch.h"
#include "client/steps/step_losses.h"
#include "client/steps/step_place.h"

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
  // A local run needs a new connection after each resume, which goes on from the old one's place.
  const std::optional<StepPlace>& place() const { return place_; }
  void go_on_from(StepPlace place) { place_ = std::move(place); }

  // A sample or an intervention.
  void offer(std::uint32_t sensor, Sample sample, SensorSender::Done done);
  // The calls that the client has not been given yet.
  std::size_t held_back() const;
  // Those of offer() that have no answer, held back or not.
  std::size_t open_offers() const { return open_offers_; }

  // By sensor. Throws InputError unless the last has been taken. Without `confirm`, it asks the input log
  // nothing first, and is ready before its samples are answered. `again` is an earlier cut_step().
  void begin(Tick ticks, std::vector<Supply> supplies, bool confirm, std::optional<CutStep> again);
  // Its values have not been taken.
  bool under_way() const { return stage_ != Stage::kNone; }
  // Returns when the client next needs a poll, and this a call.
  Nanos advance(Nanos now);
  bool ready() const { return stage_ == Stage::kOver || stage_ == Stage::kOwed; }
  // Once ready. Throws InputError if the step was refused, which supplies nothing, and RunError if it failed.
  // If only an earlier one did, the next call gives the values.
  Values take();
  // The last step, if the run ended in it.
  std::optional<CutStep> cut_step() const { return cut_step_; }
  // The same for one that is under way, if another connection is to finish it.
  std::optional<CutStep> untaken_step() const;
  // Of a step that is under way: the first tick for which the input log has not accepted its offers.
  std::optional<Tick> unlogged_from() const;

  // Asks until the ticks of the steps that have been taken are saved, or the run has ended.
  void watch_saving();
  bool saved() const;
  // Whether the input log has answered for those steps.
  bool answered() const { return answered_before(std::min(unconfirmed_end_, taken_end_)); }
  // Throws RunError, once, if one of them lost a sample.
  void report_loss();
  // Empty unless the run has ended without the ticks of a confirmed step that was taken.
  std::string shortfall() const;
  Tick seen_saved() const { return saved_; }

 private:
  enum class Stage : std::uint8_t { kNone, kQueued, kRunning, kOver, kOwed };  // of the last step
  struct Offer {
    std::uint32_t sensor;
    msg::Offer offer;
    SensorSender::Done done;
  };
  struct Step {
    Tick ticks = 0;
    std::vector<Supply> supplies;
    std::optional<CutStep> again;
  };
  struct Input {
    Tick sealed = 0;
    Tick supplied = 0;                 // up to here, by this connection or before it came
    std::set<Tick> later;              // and these
    std::multimap<Tick, Offer> early;  // too far ahead for the input log to hold
    Tick found = 0;                    // where the log was when this connection took its place
    bool sent = false;                 // since then, by this connection and not in a step
    Tick refused = -1;                 // the last that may therefore be open again
    Supply supply;
    msg::Fingerprint fingerprint = 0;  // of `supply.same`

    bool has(Tick tick) const { return tick < supplied || later.contains(tick); }
    void add(Tick tick);
  };

  // The input log seals interventions along with the sensors, if there are any.
  static bool is_awaited(const Setup& setup, std::uint32_t sensor);
  bool view_is_current(std::optional<Nanos>& asked, Nanos now);
  Tick first_open_tick_but(const std::vector<bool>& elsewhere) const;
  Tick find_place() const;
  void take_place();
  void remember_place(Tick least, Tick most);
  void start_at(Tick tick);
  void leave_place();
  bool needs_current_view(const Step* step) const;
  bool take_next_call(Nanos now);
  void accept(Offer call);
  bool may_take(const Step& step);
  void move_past_others(const Step& step, std::uint32_t sensor, Tick tick);
  void admit(Step step);
  void send(Offer call);
  msg::Offer next_offer(std::uint32_t sensor);
  bool has_room() const;
  void offer_more();
  void collect();
  Nanos watch_leader(Nanos now);
  Nanos watch_holders(Nanos now);
  bool lost_place(Nanos now);
  void cut_short(std::string failure);
  void conclude();
  Tick logged_to() const;
  bool answered_before(Tick tick) const;
  bool ends_early() const;
  bool supplied() const;
  bool sealed() const;
  bool is_ahead() const;
  void ask_for_lease();
  bool outlasts_a_stop() const;
  bool complete() const;

  const Setup& setup_;
  Client& client_;
  std::deque<std::variant<Offer, Step>> calls_;
  std::size_t open_offers_ = 0;
  std::optional<StepPlace> place_;
  std::optional<Nanos> asked_;            // for a current view, for the next call
  std::size_t calls_asked_for_ = 0;       // those that had been made by then
  std::optional<Nanos> asked_for_holes_;  // the same, after a refusal
  bool placed_ = false;                   // in the run: what follows is known
  bool leaves_place_ = false;             // once no step is running
  std::optional<Nanos> waiting_since_;    // for the input log
  Nanos next_look_ = 0;                   // for another leader
  bool seen_ended_ = false;
  bool has_news_ = false;

  std::vector<Input> inputs_;  // by sensor
  std::multiset<Tick> unanswered_;
  std::size_t values_under_way_ = 0;  // of the step
  Tick closes_from_ = 0;
  Tick begin_ = 0;
  Tick offered_ = 0;
  Tick end_ = 0;
  Tick unaccepted_ = kNoEnd;          // the first of the step's offers that had another answer
  std::optional<Tick> skipped_from_;  // the next step also closes the ticks from here
  Tick unconfirmed_end_ = 0;          // of the last step that did not wait for its answers
  Tick taken_end_ = 0;                // of the last that was taken
  Tick confirmed_end_ = 0;            // of the last confirmed one that returned
  Tick in_doubt_ = kNoEnd;            // the first for which the log may or may not have an input
  std::optional<Tick> stepped_;
  std::optional<CutStep> cut_step_;

  Stage stage_ = Stage::kNone;
  bool confirm_ = true;
  bool again_ = false;
  Tick queued_ticks_ = 0;  // of a step that is still among the calls
  std::string refusal_;
  std::string failure_;
  StepLosses losses_;
  StepLosses::Step admitted_ = 0;
  StepLosses::Step taken_ = 0;
  std::vector<std::shared_ptr<ActuatorStream>> actuators_;
  std::vector<ActuatorValue> newest_;
  std::shared_ptr<RecordStream> last_tick_;
  Tick saved_ = 0;
  HolderWatch holders_;
};

}  // namespace myelin
