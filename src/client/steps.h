// A robot's side of a run in lock-step: it supplies a step's ticks, and collects the actuators' values at
// their end. It does not wait for the ticks to be saved, so the brain and the robot work at the same time as
// far as the sensors' delays allow.
#pragma once

#include "client/client.h"

namespace myelin {

class Steps {
 public:
  using Samples = std::vector<std::optional<std::vector<float>>>;  // by sensor
  using Values = std::vector<std::vector<float>>;                  // by actuator

  // Goes on where the input log ends, which the client must know.
  Steps(const Setup& setup, Client& client);

  // Where the last step that was begun ends.
  Tick end() const { return end_; }
  // The last must have been taken. Throws InputError if the run ends too soon.
  void begin(Tick ticks, Samples samples);
  // True if the client has something new to send.
  bool advance();
  bool ready() const;
  // Once ready. Throws InputError for a refused sample, and RunError if the run has ended.
  Values take();

  // Asks until the ticks before end() are saved, or the run has ended.
  void watch_saving();
  bool saved() const { return saved_ >= end_ || client_.cluster().ended(); }
  Tick seen_saved() const { return saved_; }

 private:
  msg::Offer next_offer(std::uint32_t sensor);
  bool offer_more();
  void collect();
  bool complete() const;

  const Setup& setup_;
  Client& client_;
  const std::vector<Tick> sealed_;  // before this robot came
  Tick end_;
  Tick offered_;
  Samples samples_;
  bool under_way_ = false;
  std::vector<std::shared_ptr<ActuatorStream>> actuators_;
  std::vector<ActuatorValue> newest_;
  std::string refusal_;
  std::shared_ptr<RecordStream> last_tick_;
  Tick saved_;
};

}  // namespace myelin
