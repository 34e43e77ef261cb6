#pragma once

#include "sim/cluster/trial.h"
#include "sim/fork/forking.h"

namespace myelin::sim {

// One seed's run, a fork of it, and a fork of that. Each weathers storms and is judged like any run, and then
// loses one more machine before it is forked.
class ForkLine {
 public:
  ForkLine(std::uint64_t seed, Tally& tally);

  // Throws Violation, or whatever ended a node.
  void run();
  World& world() { return trial_->world(); }

 private:
  void fork();
  std::vector<Files*> disks_but_one();
  Tick draw_tick(Tick saved, bool promised);
  Setup draw_fork(Tick at);
  void draw_snapshots(RunOptions& options);

  Random random_;
  Tally& tally_;
  std::unique_ptr<Trial> trial_;
};

}  // namespace myelin::sim
