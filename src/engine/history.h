#pragma once

#include <algorithm>
#include <vector>

#include "base/types.h"

namespace myelin::engine {

// One module's spikes of the last few ticks: those that are still on their way along some synapse.
class History {
 public:
  // Makes room for spikes that arrive `reach` ticks after they were fired and are last needed after `age`.
  void keep(Tick reach, Tick age) { ticks_.resize(std::max<Tick>(ticks_.size(), age - reach + 1)); }

  // Takes the place of the oldest tick.
  void put(Tick sent, const std::vector<NeuronId>& neurons) {
    if (!ticks_.empty()) ticks_[place_of(sent)] = neurons;
  }
  const std::vector<NeuronId>& at(Tick sent) const { return ticks_[place_of(sent)]; }

  void load(std::vector<std::vector<NeuronId>> ticks) { ticks_ = std::move(ticks); }
  const std::vector<std::vector<NeuronId>>& ticks() const { return ticks_; }

 private:
  // A delay before tick 0 gives a tick below it, though never by 512.
  std::size_t place_of(Tick sent) const { return (sent + 512) % ticks_.size(); }

  std::vector<std::vector<NeuronId>> ticks_;
};

}  // namespace myelin::engine
