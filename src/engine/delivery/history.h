#pragma once

#include <algorithm>
#include <atomic>
#include <span>
#include <vector>

#include "model/model.h"
#include "model/steps.h"

namespace myelin::engine {

// Of ascending spikes. The search has no branches, which would be mispredicted half the time.
inline std::span<const NeuronId> spikes_among(std::span<const NeuronId> spikes, NeuronRange neurons) {
  if (spikes.empty()) return {};
  const NeuronId* first = spikes.data();
  const NeuronId* last = first;
  for (std::size_t count = spikes.size(); count > 1; count -= count / 2) {
    first += count / 2 & -std::size_t{first[count / 2 - 1] < neurons.first};
    last += count / 2 & -std::size_t{last[count / 2 - 1] < neurons.last};
  }
  return {first + (*first < neurons.first ? 1 : 0), last + (*last < neurons.last ? 1 : 0)};
}

// One module's spikes that are still on their way along some synapse, by the steps of the module that takes
// them in. Each step has its neurons in order. A sender with other steps may have one there several times.
class History {
 public:
  // Makes room for spikes that come `reach` steps or more after they were fired and are last needed after
  // `age`.
  void keep(Step reach, Step age) { steps_.resize(std::max<Step>(steps_.size(), age - reach + 1)); }

  // Takes the place of the oldest step.
  void put(Step sent, const std::vector<NeuronId>& neurons) {
    note(sent, !neurons.empty());
    if (!steps_.empty() && sent - std::ssize(steps_) <= last_active()) steps_[place_of(sent)] = neurons;
  }
  // The same for all `steps` of a tick, from the spikes that a link brings.
  void put_tick(Tick sent, const std::vector<NeuronId>& spikes, std::uint32_t sender_steps,
                std::uint32_t steps);
  const std::vector<NeuronId>& at(Step sent) const { return steps_[place_of(sent)]; }
  // No later step has a spike. A tick that opens may read this while the one before is put.
  Step last_active() const { return std::atomic_ref(last_active_).load(std::memory_order_relaxed); }

  void load(std::vector<std::vector<NeuronId>> steps) {
    steps_ = std::move(steps);
    last_active_ = kUnknown;
  }
  const std::vector<std::vector<NeuronId>>& steps() const { return steps_; }

 private:
  static constexpr Step kUnknown = INT64_MAX;
  void note(Step sent, bool has_spikes) {
    if (has_spikes || last_active() == kUnknown)
      std::atomic_ref(last_active_).store(sent, std::memory_order_relaxed);
  }

  // A delay before tick 0 gives a step below it. Checkpoints hold the ring as it lies, so the 512 must stay.
  std::size_t place_of(Step sent) const {
    const Step place = (sent + 512) % std::ssize(steps_);
    return place < 0 ? place + std::ssize(steps_) : place;
  }

  std::vector<std::vector<NeuronId>> steps_;
  mutable Step last_active_ = kUnknown;
};

}  // namespace myelin::engine
