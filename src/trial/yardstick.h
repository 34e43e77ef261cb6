// A core can take half as long again from one moment to the next, as when its other thread is in use. A fixed
// piece of work, timed beside each module, shows by how much.
#pragma once

#include "engine/engine.h"

namespace myelin::trial {

class Yardstick {
 public:
  Yardstick();

  void time_once();
  // The median since the last call. It must have been timed.
  double take();

 private:
  Model model_;
  Wiring wiring_;
  Serial serial_;
  std::unique_ptr<Engine> engine_;
  TickOutput output_;
  std::vector<Nanos> times_;
};

}  // namespace myelin::trial
