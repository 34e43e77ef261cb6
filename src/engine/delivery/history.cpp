#include "engine/delivery/history.h"

#include "base/errors.h"

namespace myelin::engine {

void History::put_tick(Tick sent, const std::vector<NeuronId>& spikes, std::uint32_t sender_steps,
                       std::uint32_t steps) {
  if (steps_.empty()) return;
  if (sender_steps == 1 && steps == 1) return put(sent, spikes);
  MYELIN_CHECK(steps_.size() >= steps);
  note((sent + 1) * steps - 1, !spikes.empty());
  for (std::uint32_t step = 0; step < steps; ++step) steps_[place_of(sent * steps + step)].clear();
  for (const NeuronId spike : spikes) {
    const std::uint32_t step = target_step(step_of(spike, sender_steps), sender_steps, steps);
    steps_[place_of(sent * steps + step)].push_back(neuron_of(spike, sender_steps));
  }
}

}  // namespace myelin::engine
