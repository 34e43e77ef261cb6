#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "model/members.h"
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

// A step's spikes, and perhaps how many lie before each of its history's cuts.
struct CutSpikes {
  std::span<const NeuronId> among(NeuronRange neurons, NeuronRange cuts) const {
    if (before == nullptr) return spikes_among(all, neurons);
    return {all.data() + before[cuts.first], all.data() + before[cuts.last]};
  }

  std::span<const NeuronId> all;
  const std::uint32_t* before;
};

// One module's spikes that are still on their way along some synapse, by the steps of the module that takes
// them in. Each step has its neurons in order. A sender with other steps may have one there several times.
class History {
 public:
  // Makes room for spikes that come `reach` steps or more after they were fired and are last needed after
  // `age`.
  void keep(Step reach, Step age);
  // A *selection*: one that follows this, with the spikes of a scattered group as their indices in it. It is
  // no part of the state.
  History& among(const Group& group);
  const History& whole() const { return whole_ != nullptr ? *whole_ : *this; }

  // Before any spike is put: many will ask for those of these neurons. Each step is then cut at their ends.
  void cut_at(NeuronRange neurons);
  // After the last such call: the places of both ends among all.
  NeuronRange cuts_of(NeuronRange neurons) const;

  // Takes the place of the oldest step.
  void put(Step sent, const std::vector<NeuronId>& neurons) {
    note(sent, !neurons.empty());
    if (!selections_.empty()) pass_on(sent, neurons);
    if (steps_.empty() || sent - std::ssize(steps_) > last_active()) return;
    const std::size_t place = place_of(sent);
    steps_[place] = neurons;
    if (!edges_.empty()) cut(place);
  }
  // The same for all `steps` of a tick, from the spikes that a link brings.
  void put_tick(Tick sent, const std::vector<NeuronId>& spikes, std::uint32_t sender_steps,
                std::uint32_t steps);
  const std::vector<NeuronId>& at(Step sent) const { return steps_[place_of(sent)]; }
  CutSpikes cut_spikes_at(Step sent) const {
    const std::size_t place = place_of(sent);
    return {steps_[place], is_worth_cutting(place) ? cuts_[place].data() : nullptr};
  }
  // No later step has a spike. A tick that opens may read this while the one before is put.
  Step last_active() const { return std::atomic_ref(last_active_).load(std::memory_order_relaxed); }

  void load(std::vector<std::vector<NeuronId>> steps);
  const std::vector<std::vector<NeuronId>>& steps() const { return steps_; }

 private:
  struct Selection {
    Members members;
    std::unique_ptr<History> history;
    std::vector<NeuronId> newest;
  };

  static constexpr Step kUnknown = INT64_MAX;
  void pass_on(Step sent, const std::vector<NeuronId>& neurons);
  void note(Step sent, bool has_spikes) {
    if (has_spikes || last_active() == kUnknown)
      std::atomic_ref(last_active_).store(sent, std::memory_order_relaxed);
  }

  // Few spikes are soon searched, and the cuts then never take much more memory than they do.
  bool is_worth_cutting(std::size_t place) const {
    return steps_[place].size() >= std::max<std::size_t>(edges_.size() / 2, 64);
  }
  void cut(std::size_t place);

  // A delay before tick 0 gives a step below it. Checkpoints hold the ring as it lies, so the 512 must stay.
  std::size_t place_of(Step sent) const {
    const Step place = (sent + 512) % std::ssize(steps_);
    return place < 0 ? place + std::ssize(steps_) : place;
  }

  std::vector<std::vector<NeuronId>> steps_;
  std::vector<NeuronId> edges_;                   // ascending
  std::vector<std::vector<std::uint32_t>> cuts_;  // as the steps lie
  mutable Step last_active_ = kUnknown;
  std::map<Bytes, Selection> selections_;  // by their ranges
  History* whole_ = nullptr;               // of a selection
};

}  // namespace myelin::engine
