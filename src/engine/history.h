#pragma once

#include <algorithm>
#include <optional>

#include "base/types.h"

namespace myelin::engine {

// One module's spikes of the last few ticks: those that are still on their way along some synapse.
class History {
 public:
  // Makes room for spikes that arrive `reach` ticks after they were fired and are last needed after `age`.
  void keep(Tick reach, Tick age) { ticks_.resize(std::max<Tick>(ticks_.size(), age - reach + 1)); }

  // What the next put() will bring, or null if that is not known yet. It is no part of the state.
  void expect(Tick sent, const std::vector<NeuronId>* neurons) {
    next_ = sent;
    knows_next_ = neurons != nullptr;
    if (knows_next_) expected_ = *neurons;
  }
  const std::vector<NeuronId>* expected() const { return next_ && knows_next_ ? &expected_ : nullptr; }
  // Takes the place of the oldest tick.
  void put(Tick sent, const std::vector<NeuronId>& neurons) {
    next_.reset();
    if (!ticks_.empty()) ticks_[place_of(sent)] = neurons;
  }
  // Null if they are not known yet.
  const std::vector<NeuronId>* find(Tick sent) const {
    return sent == next_ ? expected() : &ticks_[place_of(sent)];
  }

  void load(std::vector<std::vector<NeuronId>> ticks) {
    next_.reset();
    ticks_ = std::move(ticks);
  }
  const std::vector<std::vector<NeuronId>>& ticks() const { return ticks_; }

 private:
  // A delay before tick 0 gives a tick below it, though never by 512.
  std::size_t place_of(Tick sent) const { return (sent + 512) % ticks_.size(); }

  std::vector<std::vector<NeuronId>> ticks_;
  std::optional<Tick> next_;
  bool knows_next_ = false;
  std::vector<NeuronId> expected_;
};

}  // namespace myelin::engine
