#include "engine/delivery/history.h"

#include "base/codec.h"
#include "base/errors.h"

namespace myelin::engine {

void History::keep(Step reach, Step age) {
  if (whole_ != nullptr) return whole_->keep(reach, age);
  if (age - reach < std::ssize(steps_)) return;
  steps_.resize(age - reach + 1);
  for (auto& [ranges, selection] : selections_) selection.history->steps_.resize(steps_.size());
}

History& History::among(const Group& group) {
  const Bytes ranges = encode(group.ranges);
  if (const auto found = selections_.find(ranges); found != selections_.end()) return *found->second.history;
  History& added = *selections_.emplace(ranges, Selection{Members(group), std::make_unique<History>()})
                        .first->second.history;
  added.whole_ = this;
  added.steps_.resize(steps_.size());
  return added;
}

void History::pass_on(Step sent, const std::vector<NeuronId>& neurons) {
  for (auto& [ranges, selection] : selections_) {
    selection.members.select(neurons, selection.newest);
    selection.history->put(sent, selection.newest);
  }
}

void History::load(std::vector<std::vector<NeuronId>> steps) {
  steps_ = std::move(steps);
  last_active_ = kUnknown;
  for (std::size_t place = 0; place < steps_.size() && !edges_.empty(); ++place) cut(place);
  for (auto& [ranges, selection] : selections_) {
    std::vector<std::vector<NeuronId>> selected(steps_.size());
    for (std::size_t place = 0; place < steps_.size(); ++place)
      selection.members.select(steps_[place], selected[place]);
    selection.history->load(std::move(selected));
  }
}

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
  for (std::uint32_t step = 0; step < steps && !edges_.empty(); ++step) cut(place_of(sent * steps + step));
  for (Step step = sent * steps; !selections_.empty() && step < (sent + 1) * steps; ++step)
    pass_on(step, at(step));
}

void History::cut_at(NeuronRange neurons) {
  for (const NeuronId edge : {neurons.first, neurons.last}) {
    const auto place = std::ranges::lower_bound(edges_, edge);
    if (place == edges_.end() || *place != edge) edges_.insert(place, edge);
  }
}

NeuronRange History::cuts_of(NeuronRange neurons) const {
  const auto place = [this](NeuronId edge) -> std::uint32_t {
    return std::ranges::lower_bound(edges_, edge) - edges_.begin();
  };
  return {place(neurons.first), place(neurons.last)};
}

void History::cut(std::size_t place) {
  if (!is_worth_cutting(place)) return;
  cuts_.resize(steps_.size());
  cuts_[place].resize(edges_.size());
  const std::span<const NeuronId> spikes = steps_[place];
  for (std::size_t edge = 0; edge < edges_.size(); ++edge)
    cuts_[place][edge] = spikes_among(spikes, {0, edges_[edge]}).size();
}

}  // namespace myelin::engine
