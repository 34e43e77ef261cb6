// A fixed piece of an engine's work. A trial times it beside each module, and nodes time it under load, so
// costs carry over from one machine to another, and from one moment to the next.
#pragma once

#include "engine/engine.h"

namespace myelin::trial {

// Used so far by the calling thread, which other programs on the machine disturb least.
Nanos thread_time();

class Yardstick {
 public:
  Yardstick();

  void step() { engine_->step({}, output_, serial_); }

  void time_once();
  // Steps in a second, by the median since the last call. It must have been timed.
  double take_speed();

 private:
  Model model_;
  Wiring wiring_;
  Serial serial_;
  std::unique_ptr<Engine> engine_;
  TickOutput output_;
  std::vector<Nanos> times_;
};

}  // namespace myelin::trial
