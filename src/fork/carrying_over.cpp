#include "fork/carrying_over.h"

#include <fmt/core.h>

#include "client/log_reader.h"
#include "fork/inherited_log.h"
#include "model/intervention.h"
#include "model/read_plasticity.h"
#include "platform/host.h"

namespace myelin {
namespace {

// By index in the parent: that in the edited model.
std::map<std::uint32_t, std::uint32_t> heirs_of(const Kinship::Origins& origins) {
  std::map<std::uint32_t, std::uint32_t> heirs;
  for (std::uint32_t index = 0; index < origins.size(); ++index) {
    if (const auto origin = origins[index]) heirs[*origin] = index;
  }
  return heirs;
}

// The parent's inputs that have yet to act. Earlier lesions and changes of static weights are in the state,
// but readers work those out from the log, so it gets them too, in dormant ticks. Held samples and freezes
// act once more in the fork's first tick, since a new gain or rule has not had them.
class CarriedInputs {
 public:
  CarriedInputs(const Setup& parent, const ModelEdit& edit)
      : parent_(parent.model),
        model_(edit.model),
        kinship_(edit.kinship),
        at_(model_.carried.value().tick),
        first_(first_tick_of_edited_fork(parent, at_)),
        modules_(heirs_of(edit.kinship.modules)),
        projections_(heirs_of(edit.kinship.projections)),
        sensors_(heirs_of(edit.kinship.sensors)),
        sealed_(model_.sensors.size(), first_) {
    for (const auto& [index, origin] : edit.kinship.with_other_rule) projections_[origin] = index;
  }

  // In the order of their ticks.
  void take(Input input) {
    const Sensor& former = parent_.sensors[input.sensor];
    const Tick acting = input.sample.tick + former.delay;
    const auto found = sensors_.find(input.sensor);
    if (input.late || found == sensors_.end()) return;
    const std::uint32_t sensor = found->second;
    const Tick now_acting = input.sample.tick + model_.sensors[sensor].delay;
    if (former.takes_interventions()) {
      for (Intervention& each : unpack_interventions(input.sample.values))
        take(std::move(each), sensor, acting);
    } else if (former.holds() && std::min(acting, now_acting) <= at_) {
      held_[sensor] = std::move(input.sample.values);
    } else if (acting >= at_) {
      if (now_acting < at_)
        throw InputError(fmt::format(
            "sensor \"{}\" has spikes under way from tick {}, which its shorter delay would put before the "
            "fork: keep the delay, or fork after a pause in its spikes",
            former.name, input.sample.tick));
      samples_.emplace_back(sensor, std::move(input.sample));
    }
  }

  std::vector<entry::Seal> finish() {
    for (auto& [sensor, values] : held_) seal(sensor, {acting_first(sensor), std::move(values)});
    for (auto& [sensor, sample] : samples_) seal(sensor, std::move(sample));
    for (const auto& [index, freeze] : freezes_) {
      // With the same rule the state has it, and only a later edit needs it.
      const Tick tick = kinship_.projections[index] ? first_ : acting_first(freeze.sensor);
      seal({freeze.sensor, tick, freeze.intervention});
    }
    for (const Logged& each : interventions_) seal(each);
    return std::move(seals_);
  }

  std::set<std::uint32_t> changed;  // the parent's projections that interventions have acted on

 private:
  struct Logged {
    std::uint32_t sensor = 0;
    Tick tick = 0;
    Intervention intervention;
  };

  void take(Intervention intervention, std::uint32_t sensor, Tick acting) {
    if (!intervention.reset) intervention.group.module = modules_.at(intervention.group.module);
    bool is_read = intervention.kind == Intervention::Kind::kSilence;
    if (intervention.change) {
      ProjectionChange& change = *intervention.change;
      if (acting < at_) changed.insert(change.projection);
      if (!projections_.contains(change.projection)) return;
      const std::uint32_t index = change.projection = projections_.at(change.projection);
      const bool learns = model_.projections[index].learns();
      // With another rule, its list has the changed weights.
      is_read = !learns && kinship_.projections[index].has_value();
      if (acting < at_ && learns && change.learning) {
        freezes_.erase(index);
        if (!*change.learning) freezes_[index] = {sensor, 0, freeze_of(intervention.group, index)};
      }
    }
    const Tick delay = model_.sensors[sensor].delay;
    const Tick tick = std::max(acting - delay, first_);
    // Only near the run's first tick can a longer delay make it act again.
    if (acting < at_ && (!is_read || tick + delay >= at_)) return;
    if (std::optional<Tick>& duration = intervention.duration; duration && *duration > 0 && acting < at_) {
      *duration -= tick + delay - acting;
      if (*duration <= 0) return;  // it is over, and a duration of 0 would end other lesions too
    }
    interventions_.push_back({sensor, tick, std::move(intervention)});
  }

  static Intervention freeze_of(const Group& targets, std::uint32_t projection) {
    return {.kind = Intervention::Kind::kProjection,
            .group = targets,
            .change = ProjectionChange{.projection = projection, .learning = false}};
  }

  // The tick whose sample acts in the fork's first.
  Tick acting_first(std::uint32_t index) const {
    const Sensor& sensor = model_.sensors[index];
    if (at_ - sensor.delay < first_)
      throw InputError(fmt::format(
          "the longer delay of \"{}\" reaches back before the run's first tick: fork at tick {} or later",
          sensor.name, first_ + sensor.delay));
    return at_ - sensor.delay;
  }

  void seal(std::uint32_t sensor, Sample sample) {
    const Tick to = sample.tick + 1;
    seals_.push_back({sensor, std::exchange(sealed_[sensor], to), to, {std::move(sample)}});
  }
  void seal(const Logged& logged) {
    if (const std::string fault = fault_in(logged.intervention, model_); !fault.empty())
      throw InputError("an intervention that the parent has accepted does not fit the edited model: " +
                       fault);
    seals_.push_back({logged.sensor,
                      first_,
                      first_,
                      {{logged.tick, pack_intervention(logged.intervention, seals_.size())}}});
  }

  const Model& parent_;
  const Model& model_;
  const Kinship& kinship_;
  const Tick at_;
  const Tick first_;
  const std::map<std::uint32_t, std::uint32_t> modules_;
  std::map<std::uint32_t, std::uint32_t> projections_;
  const std::map<std::uint32_t, std::uint32_t> sensors_;
  std::vector<Tick> sealed_;
  // All by index in the edited model.
  std::map<std::uint32_t, std::vector<float>> held_;
  std::vector<std::pair<std::uint32_t, Sample>> samples_;
  std::map<std::uint32_t, Logged> freezes_;
  std::vector<Logged> interventions_;
  std::vector<entry::Seal> seals_;
};

[[noreturn]] void refuse_size(std::string_view what) {
  throw InputError(
      fmt::format("a fork with an edited model can carry at most 1 GiB over, and {} take more", what));
}

ProjectionChange change_to(const SynapseList& list, std::uint32_t projection) {
  ProjectionChange change{projection};
  std::vector<std::tuple<NeuronId, std::uint16_t, float>> synapses;  // target, delay and weight
  for (const NeuronId source : list.sources) {
    synapses.clear();
    for (const std::uint64_t& packed : list.of(source))
      synapses.emplace_back(NeuronId{unpacked(packed).target}, list.delay(packed), unpacked(packed).weight);
    std::ranges::stable_sort(synapses, {},
                             [](const auto& each) { return std::pair(get<0>(each), get<1>(each)); });
    for (const auto& [target, delay, weight] : synapses) {
      append_key(source, target, change.synapses);
      change.weights.push_back(weight);
    }
  }
  return change;
}

void keep_weights(const RunFolder& parent, std::uint32_t origin, ModelEdit& edit, std::uint32_t index,
                  unsigned threads, const SavedSynapses::Listener& listener) {
  Model& model = edit.model;
  Projection& projection = model.projections[index];
  if (projection.synapses() > limits::kListedSynapses)
    refuse_size("the weights of " + describe_projection(model, index));
  SavedSynapses saved(parent, {&parent.setup()->model.projections[origin].to.module, 1}, threads);
  saved.go_to(model.carried.value().tick, listener);
  std::vector<std::vector<ListedRow>> pieces;
  Projection listed{projection.from, projection.to, Rule::kList};
  listed.min_delay = projection.max_delay;
  listed.max_delay = projection.min_delay;
  // The same bound may round to another float.
  const limits::Bounds bounds =
      projection.learns() ? weight_bounds(projection.plasticity.value()) : limits::kAmplitude;
  saved.for_each(origin, [&](std::span<const Synapse> some) {
    std::vector<ListedRow>& rows = pieces.emplace_back();
    for (const auto& [source, target, weight, delay] : some) {
      const auto within = static_cast<float>(std::clamp<double>(weight, bounds.least, bounds.most));
      rows.emplace_back(source, target,
                        std::abs(within - weight) <= 1e-6F * std::abs(weight) ? within : weight, delay);
      listed.min_delay = std::min(listed.min_delay, delay);
      listed.max_delay = std::max(listed.max_delay, delay);
    }
  });
  listed.list = sort_by_source(std::move(pieces));
  if (listed.list.size() == 0) return;
  listed.plasticity = projection.plasticity;
  listed.receptors = projection.receptors;
  if (const auto fault =
          listed.plasticity ? listed_weight_fault(listed.list, *listed.plasticity) : std::nullopt)
    throw InputError(fmt::format("{} cannot keep its weights under the new rule: {}",
                                 describe_projection(model, index), *fault));
  if (projection.learns())
    return edit.kinship.kept_weights.push_back(with_spanned_targets(change_to(listed.list, index), model));
  projection = std::move(listed);
}

// The parts that are recomputed together.
std::vector<std::vector<ModuleId>> batches_of(const Setup& parent, const Kinship& kinship, double memory) {
  std::vector<std::vector<ModuleId>> batches;
  double left = 0;
  for (ModuleId part = 0; part < kinship.parts.size(); ++part) {
    const std::optional<ModuleId> origin = kinship.parts[part];
    if (!origin) continue;
    const double bytes = parent.plan.bytes.empty() ? 0 : parent.plan.bytes[*origin];
    if (batches.empty() || bytes > left) {
      batches.emplace_back();
      left = memory;
    }
    batches.back().push_back(part);
    left -= bytes;
  }
  return batches;
}

void carry_states(const RunFolder& parent, ModelEdit& edit, unsigned threads, double memory,
                  const SavedSynapses::Listener& listener) {
  Model& model = edit.model;
  const Tick at = model.carried.value().tick;
  const Wiring wiring(model);
  posix::ComputePool pool(threads);
  std::vector<std::vector<Bytes>> states(model.modules.size());
  std::size_t bytes = 0;
  for (const std::vector<ModuleId>& parts : batches_of(*parent.setup(), edit.kinship, memory)) {
    std::vector<ModuleId> origins(parts.size());
    std::ranges::transform(parts, origins.begin(),
                           [&](ModuleId part) { return edit.kinship.parts[part].value(); });
    Recomputation former(parent, origins, pool);
    StreamReader record(parent, false, at);
    listener.recomputing(former.seek(record, at), at);
    former.advance(record, at, listener.interrupted);
    const SentSpikes sent = [&](const Link& link, Tick tick) {
      return former.group().spikes(link.source, tick);
    };
    for (std::size_t index = 0; const ModuleId part : parts) {
      if (listener.interrupted()) throw RunError("no fork was made");
      bytes += states[model.part(part).module]
                   .emplace_back(carry_state(former.engine(origins[index++]), sent, model, wiring, part,
                                             edit.kinship, parent.setup()->numerics, pool))
                   .size();
      if (bytes > kMaxMessageBytes) refuse_size("the parent's cells and learnt weights");
    }
  }
  for (ModuleId module = 0; module < states.size(); ++module) {
    if (!states[module].empty())
      model.carried.value().states[module] = join_states(std::exchange(states[module], {}));
  }
}

}  // namespace

Tick first_tick_of_edited_fork(const Setup& parent, Tick at) {
  return round_down(std::max(at - kLongestReach, parent.options.first_tick), kChunkTicks);
}

std::vector<entry::Seal> carry_over(const RunFolder& parent, ModelEdit& edit, unsigned threads, double memory,
                                    const SavedSynapses::Listener& listener) {
  const Model& former = parent.setup()->model;
  const Tick at = edit.model.carried.value().tick;
  CarriedInputs inputs(*parent.setup(), edit);
  if (!former.sensors.empty()) {
    InputReader reader(parent, 0, at);
    while (std::optional<Input> input = reader.next()) inputs.take(std::move(*input));
  }
  std::vector<entry::Seal> seals = inputs.finish();
  for (const auto& [index, origin] : edit.kinship.with_other_rule) {
    const Projection& before = former.projections[origin];
    // Only a projection without a rule may draw coarse weights.
    const bool draws_others =
        before.rule != Rule::kList && before.weight.kind != Distribution::Kind::kConstant &&
        before.plasticity.has_value() != edit.model.projections[index].plasticity.has_value();
    // An earlier edit may have listed other weights than the declared ones.
    const bool leaves_list = before.rule == Rule::kList && edit.model.projections[index].learns();
    if (before.learns() || draws_others || leaves_list || inputs.changed.contains(origin))
      keep_weights(parent, origin, edit, index, threads, listener);
  }
  carry_states(parent, edit, threads, memory, listener);
  return seals;
}

void begin_edited(const Setup& fork, const NodeDisks& disks, std::span<const entry::Seal> carried,
                  std::span<const entry::Seal> planned) {
  const std::vector<Snapshot> none;
  InheritedLog log(fork, none, [&](archive::ForkRequest whole) {
    for (const archive::ForkRequest& request : archive::split_request(std::move(whole))) {
      for (const NodeId member : fork.plan.members) disks[member]->call(fork.id, request);
    }
  });
  const Tick at = fork.options.forked_at.value();
  // An intervention that now has a shorter delay may be for one of the fork's own ticks.
  std::vector<entry::Seal> later;
  for (const entry::Seal& seal : carried) {
    if (seal.accepted.at(0).tick < at) {
      log.take(seal);
    } else {
      later.push_back({seal.sensor, at, at, seal.accepted});
    }
  }
  later.insert(later.end(), planned.begin(), planned.end());
  log.finish(later);
}

}  // namespace myelin
