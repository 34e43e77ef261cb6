// A part of an edited model takes over the state that it had in the parent. Its populations are the same, and
// so are its slots.
#include "engine/module_engine.h"
#include "engine/own/own_cells.h"
#include "model/cells.h"
#include "model/members.h"

namespace myelin::engine {
namespace {

// Where each one's channels begin, among the values of those that are `wanted`.
std::map<std::uint32_t, std::size_t> first_channels(const std::vector<std::uint32_t>& indices,
                                                    const auto& specs, const auto& wanted) {
  std::map<std::uint32_t, std::size_t> firsts;
  for (std::size_t next = 0; const std::uint32_t index : indices) {
    if (wanted(specs[index])) firsts[index] = std::exchange(next, next + specs[index].channels);
  }
  return firsts;
}

// Of a link's or of the module's own, whose newest steps lie before those.
void copy_history(const History& from, Step from_end, History& to, Step to_end) {
  const Step first = std::max(from_end - std::ssize(from.steps()), to_end - std::ssize(to.steps()));
  for (Step step = first; step < std::min(from_end, to_end); ++step) to.put(step, from.at(step));
}

}  // namespace

std::optional<std::size_t> ModuleEngine::former_link(const Link& link, const Kinship& kinship) const {
  const auto found = std::ranges::find_if(
      links_, [&](const Link* former) { return kinship.parts[link.source] == former->source; });
  return found == links_.end() ? std::nullopt : std::optional(found - links_.begin());
}

std::vector<NeuronId> ModuleEngine::spikes_for(const Link& link, Tick tick, const Kinship& kinship,
                                               const SentSpikes& sent) const {
  const std::optional<std::size_t> former = former_link(link, kinship);
  if (!former || tick < first_tick_) return {};
  return crossing(link, sent(*links_[*former], tick));
}

// A link reaches as far as its shortest projection allows, so an edit may move the end of its history.
void ModuleEngine::take_histories(const ModuleEngine& parent, const Kinship& kinship,
                                  const SentSpikes& sent) {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    const Link& link = *links_[index];
    const std::optional<std::size_t> former = parent.former_link(link, kinship);
    if (!former) continue;
    const Tick taken_in = tick_ - parent.links_[*former]->reach;
    const Tick end = tick_ - link.reach;
    copy_history(parent.histories_[*former], taken_in * steps_, histories_[index], end * steps_);
    for (Tick tick = taken_in; tick < end; ++tick)
      histories_[index].put_tick(tick, parent.spikes_for(link, tick, kinship, sent), link.source_steps,
                                 steps_);
  }
}

// For the parent's engine. Most cells add their input a step after it arrives. A rule has those spikes by
// then, so the history may have let them go.
History ModuleEngine::own_past(const Kinship& kinship) const {
  const Step end = tick_ * steps_;
  History past;
  past.keep(1, std::ssize(histories_.back().steps()) + 1);
  copy_history(histories_.back(), end, past, end);
  const Step oldest = end - std::ssize(past.steps());
  std::set<NeuronId> fired;
  for (const auto& [index, origin] : kinship.with_other_rule) {
    const Projection& projection = model_.projections[origin];
    if (projection.from.module != projection.to.module || end - 1 - projection.min_delay != oldest) continue;
    const Members sources(projection.from);
    for (const std::uint32_t source : learning_.last_arrivals(origin, end - 1)) {
      const NeuronId neuron = sources.neuron_at(source);
      if (neuron - layout_.own_neurons().first < layout_.own_neurons().size()) fired.insert(neuron);
    }
  }
  past.put(oldest, {fired.begin(), fired.end()});
  return past;
}

// A new rule has none of those spikes. So a copy that began a step earlier sends them, and is forgotten.
void ModuleEngine::deliver_last_arrivals(const History& own, const Kinship& kinship) {
  const Step now = tick_ * steps_;
  const auto open = [&](Step step, bool sending) {
    for (std::size_t pieces = learning_.open(step, no_intake_, 1, sending); pieces > 0;
         pieces = learning_.proceed()) {
      for (std::size_t piece = 0; piece < pieces; ++piece) learning_.work(piece);
    }
  };
  Bytes weights;
  learnt_.append_to(weights);
  learning_.begin_anew(now - 1, learnt_);
  copy_history(own, now, histories_.back(), now - 1);
  open(now - 1, false);
  learning_.close(layout_.own_slots(), {});
  histories_.back().put(now - 1, {});
  learning_.close();
  open(now, true);
  learning_.keep_input_of([&](std::uint32_t index) { return kinship.with_other_rule.contains(index); });
  SumSpace space;
  for (const CellGroup& group : groups_) {
    if (!responds_next_tick(group.cell)) continue;
    for (std::uint32_t slot = group.slots.first; slot < group.slots.last;) {
      const NeuronRange slots = overlap(group.slots, layout_.rest_of_band(slot));
      slot = slots.last;
      learning_.deliver(1, slots, space, state_);
      if (group.own) group.own->absorb_arrivals(slots, state_);
    }
  }
  learnt_.load(weights);
  learning_.begin_anew(now, learnt_);
}

void ModuleEngine::take_cells(const ModuleEngine& parent) {
  for (std::size_t population = 0; population < groups_.size(); ++population) {
    const CellGroup& group = groups_[population];
    const CellGroup& former = parent.groups_[population];
    for (std::uint32_t slot = group.slots.first; slot < group.slots.last;) {
      const NeuronRange slots = overlap(group.slots, layout_.rest_of_band(slot));
      slot = slots.last;
      const CellState& from = parent.band_states_.at(slots.first);
      if (group.own) {
        group.own->take_over(*former.own, from, slots, state_);
        continue;
      }
      const auto copy = [&](const float* values, float* to) {
        std::copy_n(values + slots.first, slots.size(), to + slots.first);
      };
      const CellSpec& spec = spec_of(group.cell);
      const bool adapts = spec.variables.size() > 1;
      copy(from.v(), state_.v());
      if (adapts) copy(from.adaptation(), state_.adaptation());
      for (const bool second : {false, true}) {
        copy(from.input(second), state_.input(second));
        if (spec.synapse == SynapseKind::kAlpha) copy(from.alpha(second), state_.alpha(second));
        if (group.keeps_remainders && former.keeps_remainders && (adapts || !second))
          copy(from.remainder(second), state_.remainder(second));
      }
      for (std::uint32_t each = slots.first; each < slots.last; ++each) {
        const double change =
            double{*former.terms[Term::kRest].at(each)} - *group.terms[Term::kRest].at(each);
        if (change != 0) group.shift_potential(state_, each, change);
      }
    }
  }
}

void ModuleEngine::take_over(const ModuleEngine& parent, const Kinship& kinship, const SentSpikes& sent) {
  if (!kinship.kept_weights.empty()) {
    for (const ProjectionChange& change : kinship.kept_weights) learning_.amend(change, {});
    learning_.settle(tick_ * steps_, no_intake_);
    learning_.begin_anew(tick_ * steps_, learnt_);
  }
  first_tick_ = parent.first_tick_;
  seeds_.reset = parent.seeds_.reset;
  interventions_.take_over(parent.interventions_, kinship.projections, tick_ * steps_);
  take_cells(parent);
  take_histories(parent, kinship, sent);
  const History own = parent.own_past(kinship);
  const auto has_new_rule = [&](std::uint32_t index) {
    return model_.projections[index].plasticity && kinship.with_other_rule.contains(index);
  };
  if (tick_ > first_tick_ && std::ranges::any_of(wiring_.projections, has_new_rule))
    deliver_last_arrivals(own, kinship);
  copy_history(own, tick_ * steps_, histories_.back(), tick_ * steps_);
  learning_.take_over(parent.learning_, kinship.projections, tick_ * steps_);

  const auto copy = [&](auto indices, auto specs, const Kinship::Origins& origins, const auto& wanted,
                        const auto& from, auto& to) {
    const auto former = first_channels(parent.wiring_.*indices, parent.model_.*specs, wanted);
    for (const auto& [index, first] : first_channels(wiring_.*indices, model_.*specs, wanted)) {
      if (const auto origin = origins[index])
        std::copy_n(&from[former.at(*origin)], (model_.*specs)[index].channels, &to[first]);
    }
  };
  const auto copy_held = [&](Sensor::Kind kind, const std::vector<float>& from, std::vector<float>& to) {
    const auto is_of_kind = [kind](const Sensor& sensor) { return sensor.kind == kind; };
    copy(&ModuleWiring::sensors, &Model::sensors, kinship.sensors, is_of_kind, from, to);
  };
  copy_held(Sensor::Kind::kCurrent, parent.stimuli_.held(), stimuli_.held());
  std::vector<float> rates = source_sensors_.held();
  copy_held(Sensor::Kind::kRate, parent.source_sensors_.held(), rates);
  source_sensors_.load(std::move(rates));
  for (std::size_t index = 0; index < last_samples_.size() && !parent.last_samples_.empty(); ++index) {
    const auto former = std::ranges::find(parent.wiring_.sensors, kinship.sensors[wiring_.sensors[index]]);
    if (former != parent.wiring_.sensors.end())
      last_samples_[index] = parent.last_samples_[former - parent.wiring_.sensors.begin()];
  }
  const auto any = [](const Actuator& /*actuator*/) { return true; };
  copy(&ModuleWiring::actuators, &Model::actuators, kinship.actuators, any, parent.readout_.rates(),
       readout_.rates());
}

}  // namespace myelin::engine
