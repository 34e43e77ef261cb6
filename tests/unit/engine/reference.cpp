#include "unit/engine/reference.h"

#include <bit>
#include <cmath>

#include "engine/cells/parameters.h"
#include "engine/inputs/stimuli.h"
#include "engine/numerics.h"

namespace myelin::engine {
namespace {

std::uint32_t word_of(const Key& key, std::uint32_t index, std::uint32_t sequence, std::uint64_t high) {
  return key.draw({index / 4, sequence, static_cast<std::uint32_t>(high),
                   static_cast<std::uint32_t>(high >> 32U)})[index % 4];
}

std::uint32_t drawn_weight(const Weights& weights, std::uint32_t word, std::uint32_t width) {
  if (weights.kind == Weights::Kind::kCoarse) return weights.coarse.at(word * width >> 16U);
  word *= kStir;
  if (weights.kind == Weights::Kind::kBell) return static_cast<int>(weights.offset) + weights.bell.at(word);
  if (weights.kind == Weights::Kind::kPower) {
    const std::uint32_t exponent = std::min(weights.power.middle + weights.bell.at(word), weights.power.most);
    std::uint32_t fraction = 0;
    for (const std::uint32_t term : Power::kTerms)
      fraction = (fraction + term) * (exponent % 65'536) / 65'536;
    return std::lrint(std::ldexp(65'536 + fraction, static_cast<int>(exponent / 65'536) - 127 - 16));
  }
  const float variable = weights.kind == Weights::Kind::kUniform ? static_cast<float>(word >> 8U)
                                                                 : static_cast<float>(weights.bell.at(word));
  if (weights.kind == Weights::Kind::kLognormal) {
    const float size =
        std::min<float>(power_of_two(variable * weights.slope + weights.offset), weights.largest);
    return static_cast<std::uint32_t>(size + 0.5F);  // NOLINT(bugprone-incorrect-roundings): as the kernel
  }
  constexpr float kRounder = 0x1.8p23F;
  return static_cast<std::uint32_t>(
      std::max(variable * weights.slope + (weights.offset + kRounder) - kRounder, 0.0F));
}

// The targets of a subrow, each with the index of its random word.
std::vector<std::pair<std::uint32_t, std::uint32_t>> shuffled_targets(const Bundle& bundle, std::uint32_t row,
                                                                      std::uint32_t strip) {
  const std::uint32_t width = bundle.slots_of_strip(strip).size();
  const Deck& deck = bundle.shuffle.decks[strip];
  const std::uint32_t prime = deck.prime;
  Quad keys = bundle.shuffle.key.draw({0, row / bundle.rows_per_source, strip, 0});
  const std::uint32_t cut = choose(keys[Shuffle::kCut], deck.size);
  const std::uint32_t flips = keys[Shuffle::kFlips] % std::bit_floor(prime);
  const std::uint32_t step = (keys[Shuffle::kFlips] >> 16U) % std::bit_floor(prime);
  const std::uint32_t term = choose(keys[Shuffle::kTerm], prime);
  std::uint64_t factor = 1 + choose(keys[Shuffle::kFactor], prime - 1);
  for (int halving = 0; halving < 16; ++halving) factor = (factor + factor % 2 * prime) / 2;
  const auto [first, last] = bundle.shuffle.places(bundle.subrows.size(row, strip));
  std::vector<std::pair<std::uint32_t, std::uint32_t>> targets;
  for (std::uint32_t place = first; place < last; ++place) {
    std::uint32_t card = (deck.cards[(cut + place) % deck.size] + step) % prime;
    if ((card ^ flips) < prime) card ^= flips;
    const std::uint32_t target = (card + term) * factor % prime;
    if (target < width) targets.emplace_back(target, place - first);
  }
  return targets;
}

std::uint32_t poisson_count(const PoissonTable& table, const Key& key, std::uint32_t slot, Tick tick) {
  if (table.coarse) {
    const std::uint16_t half = word_of(key, slot / 2, 0, tick) >> (slot % 2 * 16);
    const std::uint32_t first =
        std::min(half, (*table.coarse)[half % PoissonTable::kCoarse]) % PoissonTable::kCoarse;
    return first != PoissonTable::kUndecided ? first
                                             : table.count([&] { return word_of(key, slot, 1, tick); });
  }
  std::uint32_t count = table.least;
  for (std::uint32_t draw = 0; draw < table.draws; ++draw) {
    const std::uint32_t word = word_of(key, slot, draw, tick);
    count += std::min(word, table.entries[word % table.entries.size()]) % table.entries.size();
  }
  return count;
}

bool acts_in(const Stimulus& stimulus, Tick tick) {
  const Tick repeats = stimulus.every == 0 ? 0 : std::max<Tick>(tick - stimulus.start, 0) / stimulus.every;
  tick -= repeats * stimulus.every;
  return tick >= stimulus.start && tick < stimulus.stop;
}

bool holds(NeuronRange range, std::uint32_t index) { return index >= range.first && index < range.last; }

float sampled(const Neuron& neuron, const CellGroup& group, std::uint32_t slot, const std::string& variable) {
  const bool alpha = group.cell == Cell::kIfCondAlpha;
  if (variable == "gsyn_exc") return alpha ? neuron.alpha_excitation : neuron.excitation;
  if (variable == "gsyn_inh") return alpha ? neuron.alpha_inhibition : neuron.inhibition;
  return variable == "v" ? neuron.v + *group.terms[Term::kRest].at(slot) : neuron.adaptation;
}

}  // namespace

std::vector<ReferenceSynapse> reference_synapses(const Bundle& bundle, std::uint32_t source) {
  std::vector<ReferenceSynapse> synapses;
  const StoredSynapses& stored = bundle.stored;
  const std::uint32_t run = source >> stored.run_bits;
  std::size_t first = bundle.is_stored() ? stored.first[run] : 0;
  for (std::uint32_t row = (run << stored.run_bits) * bundle.rows_per_source;
       row < source * bundle.rows_per_source; ++row) {
    for (std::uint32_t strip = 0; strip < bundle.strips; ++strip) first += bundle.subrows.size(row, strip);
  }
  for (std::uint32_t subrow = 0; subrow < bundle.subrows_per_source(); ++subrow) {
    const std::uint32_t later = subrow / bundle.strips;
    const std::uint32_t row = source * bundle.rows_per_source + later;
    const std::uint32_t strip = subrow % bundle.strips;
    const NeuronRange slots = bundle.slots_of_strip(strip);
    std::vector<std::pair<std::uint32_t, std::uint32_t>> shuffled;
    if (bundle.is_shuffled()) shuffled = shuffled_targets(bundle, row, strip);
    const std::uint32_t size = bundle.is_shuffled() ? shuffled.size() : bundle.subrows.size(row, strip);
    for (std::uint32_t index = 0; index < size; ++index) {
      const std::size_t place = first + synapses.size();
      std::uint32_t word =
          word_of(bundle.key, bundle.is_shuffled() ? shuffled[index].second : index, row, strip);
      std::uint32_t weight = bundle.weights.are_drawn() ? drawn_weight(bundle.weights, word, slots.size())
                                                        : bundle.weights.largest;
      if (bundle.converges && !bundle.is_redrawn()) word &= 0xffff0000;
      std::uint32_t wait = bundle.converges ? choose(word, bundle.waits) : 0;
      const std::uint32_t target = bundle.is_stored()     ? stored.target[place]
                                   : bundle.is_shuffled() ? shuffled[index].first
                                                          : choose(word, slots.size());
      if (!bundle.converges) wait = choose(word, bundle.waits);
      if (bundle.weights.kind == Weights::Kind::kListed) {
        weight = stored.weight_high[place] * 65'536 + stored.weight_low[place];
        wait = stored.wait.size() > 0 ? stored.wait[place] : 0;
      }
      if (stored.compact) {
        const std::uint32_t octave = weight / 65'536 % 8;
        wait = weight >> kCompactWeightBits;
        weight = octave == 0 ? weight % 65'536 * 2 : (65'536 + weight % 65'536) << octave;
      }
      synapses.push_back({slots.first + target, weight, bundle.min_delay + later + wait});
    }
  }
  return synapses;
}

Reference::Module::Module(const Model& model, const Wiring& wiring, ModuleId id)
    : layout(model.modules[id]),
      groups(model.modules[id].populations.size()),
      plan(model.modules[id], layout) {
  CellState initial(model.modules[id], layout);
  for (std::uint32_t index = 0; index < groups.size(); ++index) {
    const NeuronRange slots = layout.slots_of_population(index);
    if (!is_empty(slots)) groups[index] = build_cells(model, id, index, layout, initial);
  }
  for (std::uint32_t slot = 0; slot < layout.slots(); ++slot) {
    neurons.push_back(
        {.v = initial.v()[slot], .adaptation = initial.arrays() > 3 ? initial.adaptation()[slot] : 0});
  }
  Serial serial;
  History unused;
  for (const std::uint32_t projection : wiring.modules[id].projections) {
    for (Bundle& bundle : build_bundles(model, projection, layout, serial)) {
      plan.add(bundles.emplace_back(std::move(bundle)), std::array{InputChannels::Origin{&unused, 1}});
    }
  }
  plan.plan_channels();
}

Reference::Reference(const Model& model, Tick first_tick) : model_(model), tick_(first_tick) {
  const FloatMode mode;
  const Wiring wiring(model);
  for (ModuleId id = 0; id < model.modules.size(); ++id) modules_.emplace_back(model, wiring, id);
  for (const Sensor& sensor : model.sensors) sensed_.emplace_back(sensor.channels);
  for (const Actuator& actuator : model.actuators) rates_.emplace_back(actuator.channels);
}

void Reference::sense(std::uint32_t sensor, const std::vector<float>& sample) { sensed_[sensor] = sample; }

void Reference::fire_sources(ModuleId id, std::uint32_t index, std::vector<NeuronId>& fired) const {
  const Population& population = model_.modules[id].populations[index];
  const Parameters parameters(model_, id, index);
  const Key key(model_.seed, Purpose::kPoissonSource, id, index);
  for (NeuronId neuron = 0; neuron < population.neurons.size(); ++neuron) {
    const bool fires =
        population.cell == Cell::kArraySource
            ? std::ranges::binary_search(population.spike_ticks[neuron], tick_)
            : word_of(key, neuron, 0, tick_) >> 1U < std::round(parameters["rate"][neuron] / 1000 * 0x1p31) &&
                  tick_ >= parameters["start"][neuron] &&
                  tick_ < parameters["start"][neuron] + parameters["duration"][neuron];
    if (fires) fired.push_back(population.neurons.first + neuron);
  }
}

float Reference::current_into(ModuleId id, const CellGroup& group, std::uint32_t slot) const {
  const SlotLayout& layout = modules_[id].layout;
  float current = *group.terms[Term::kOffset].at(slot);
  for (const Stimulus& stimulus : model_.stimuli) {
    if (stimulus.kind != Stimulus::Kind::kCurrent || stimulus.to.module != id) continue;
    if (acts_in(stimulus, tick_) && holds(layout.slots_of(stimulus.to), slot)) {
      current += static_cast<float>(stimulus.amplitude);
    }
  }
  for (std::size_t index = 0; index < model_.sensors.size(); ++index) {
    const Sensor& sensor = model_.sensors[index];
    if (sensor.to.module != id || !holds(layout.slots_of(sensor.to), slot)) continue;
    const std::size_t channel =
        (slot - layout.slots_of(sensor.to).first) * sensor.channels / sensor.to.size();
    current += static_cast<float>(sensed_[index][channel] * sensor.gain);
  }
  return current;
}

void Reference::take_in(ModuleId id, Tick lag) {
  Module& module = modules_[id];
  const auto add = [&](std::uint32_t slot, bool inhibitory, float size) {
    if (lag_of(module.groups[module.layout.population_at(slot)].cell) != lag) return;
    (inhibitory ? module.neurons[slot].inhibition : module.neurons[slot].excitation) += size;
  };
  for (const auto& [place, sum] : module.arriving[tick_]) {
    const InputChannel& channel = module.plan.channels()[place.second];
    if (channel.lag != lag) continue;
    const float unit = std::ldexp(1.0F, channel.exponent);
    add(place.first, channel.inhibitory, static_cast<float>(sum % (1U << 31U)) * unit);
    for (std::uint64_t carry = sum >> 31U; carry > 0; --carry)
      add(place.first, channel.inhibitory, kCarry * unit);
  }
  for (std::uint32_t index = 0; index < model_.stimuli.size(); ++index) {
    const Stimulus& stimulus = model_.stimuli[index];
    if (stimulus.kind != Stimulus::Kind::kPoisson || stimulus.to.module != id || !acts_in(stimulus, tick_))
      continue;
    const PoissonTable table(stimulus.rate / 1000, draws_in_two_stages(stimulus, 1, kNumericsVersion));
    const Key key(model_.seed, Purpose::kStimulus, index);
    const NeuronRange slots = module.layout.slots_of(stimulus.to);
    for (std::uint32_t slot = slots.first; slot < slots.last; ++slot) {
      add(slot, stimulus.amplitude < 0,
          static_cast<float>(poisson_count(table, key, slot, tick_)) *
              static_cast<float>(std::abs(stimulus.amplitude)));
    }
  }
}

void Reference::send(const std::vector<TickOutput>& outputs) {
  for (Module& module : modules_) {
    module.arriving.erase(tick_);
    for (std::size_t index = 0; index < module.plan.channels().size(); ++index) {
      const InputChannel& channel = module.plan.channels()[index];
      for (const Route& route : channel.routes) {
        const Bundle& bundle = route.bundle();
        for (const NeuronId neuron : outputs[bundle.source_module].fired) {
          if (!holds(bundle.sources, neuron)) continue;
          for (const auto [slot, weight, delay] : reference_synapses(bundle, neuron - bundle.sources.first)) {
            module.arriving[tick_ + delay][{slot, index}] += std::uint64_t{weight}
                                                             << channel.shift_of(bundle);
          }
        }
      }
    }
  }
}

void Reference::read_out(std::vector<TickOutput>& outputs) {
  for (std::size_t index = 0; index < model_.actuators.size(); ++index) {
    const Actuator& actuator = model_.actuators[index];
    TickOutput& output = outputs[actuator.from.module];
    const NeuronId width = actuator.from.size() / actuator.channels;
    NeuronId first = extent(actuator.from).first;
    for (double& rate : rates_[index]) {
      const auto spikes =
          std::ranges::count_if(output.fired, [&](NeuronId n) { return holds({first, first + width}, n); });
      rate += exp_slope(-1 / actuator.tau) / actuator.tau * (spikes * 1000.0 / width - rate);
      output.actuators.push_back(static_cast<float>(rate));
      first += width;
    }
  }
  for (const Probe& probe : model_.probes) {
    const Module& module = modules_[probe.of.module];
    const NeuronRange slots = module.layout.slots_of(probe.of);
    for (std::uint32_t slot = slots.first; slot < slots.last; ++slot) {
      const CellGroup& group = module.groups[module.layout.population_at(slot)];
      outputs[probe.of.module].probes.push_back(sampled(module.neurons[slot], group, slot, probe.variable));
    }
  }
}

std::vector<TickOutput> Reference::step() {
  const FloatMode mode;
  std::vector<TickOutput> outputs(modules_.size());
  for (ModuleId id = 0; id < modules_.size(); ++id) {
    take_in(id, 0);
    for (std::uint32_t index = 0; index < modules_[id].groups.size(); ++index) {
      const CellGroup& group = modules_[id].groups[index];
      if (is_empty(group.slots)) fire_sources(id, index, outputs[id].fired);
      for (std::uint32_t slot = group.slots.first; slot < group.slots.last; ++slot) {
        if (!advance_neuron(modules_[id].neurons[slot], group, slot, current_into(id, group, slot))) continue;
        outputs[id].fired.push_back(group.first_neuron + slot - group.slots.first);
      }
    }
    take_in(id, 1);
  }
  send(outputs);
  read_out(outputs);
  ++tick_;
  return outputs;
}

}  // namespace myelin::engine
