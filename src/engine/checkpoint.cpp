// A module's state as bytes, and its digest.
#include "base/codec.h"
#include "base/hash.h"
#include "engine/module_engine.h"
#include "engine/numerics.h"
#include "engine/own/own_cells.h"
#include "model/limits.h"

namespace myelin {

Bytes Engine::save(Bytes room) const {
  Bytes bytes = save_unlearnt(std::move(room));
  bytes.reserve(bytes.size() + learnt().bytes());
  learnt().append_to(bytes);
  return bytes;
}

namespace engine {
namespace {

// A checkpoint is the length of this as eight bytes, this, the neurons' arrays as they are in memory, and
// what synapses have learnt unless that is in pages.
struct Header {
  std::uint32_t numerics_version = 0;
  Tick tick = 0;
  Tick first_tick = 0;
  std::vector<float> sensor_currents;
  std::vector<double> actuator_rates;
  std::vector<std::vector<std::vector<NeuronId>>> histories;
  std::vector<float> sensor_rates;
  Bytes interventions;
  Learning::State learning;
  std::optional<Reseeding> reset_noise;
  std::vector<std::vector<float>> last_samples;
  MYELIN_FIELDS(numerics_version, tick, first_tick, sensor_currents, actuator_rates, histories, sensor_rates,
                interventions, learning, reset_noise, last_samples)
};

// A module that has no sensors' rates, interventions, learning or resets leaves those out, so that its
// checkpoints are the same bytes in every release with these numerics.
void append_header(Bytes& bytes, const Header& header, const Learning& learning) {
  const auto basics = std::tie(header.numerics_version, header.tick, header.first_tick,
                               header.sensor_currents, header.actuator_rates, header.histories);
  const auto with_inputs = std::tuple_cat(basics, std::tie(header.sensor_rates, header.interventions));
  if (!header.last_samples.empty()) {
    append_encoded(bytes, std::tuple_cat(with_inputs, std::make_tuple(learning.save(), header.reset_noise,
                                                                      std::cref(header.last_samples))));
  } else if (!learning.empty()) {
    // Not by way of the header: this is on the tick path, and each copy would take fresh memory.
    append_encoded(bytes, std::tuple_cat(with_inputs, std::make_tuple(learning.save())));
  } else if (!header.sensor_rates.empty() || !header.interventions.empty()) {
    append_encoded(bytes, with_inputs);
  } else {
    append_encoded(bytes, basics);
  }
}

ByteView bytes_at(const CellState& state, std::size_t array, NeuronRange slots) {
  return {reinterpret_cast<const std::uint8_t*>(state.array(array) + slots.first),
          slots.size() * sizeof(float)};
}

}  // namespace

Bytes ModuleEngine::save_unlearnt(Bytes room) const {
  Header header{numerics_, tick_, first_tick_, stimuli_.held(), readout_.rates()};
  for (const History& history : histories_) header.histories.push_back(history.steps());
  header.sensor_rates = source_sensors_.held();
  header.interventions = interventions_.save();
  header.reset_noise = seeds_.reset;
  header.last_samples = last_samples_;
  std::uint64_t length = 0;
  Bytes bytes = std::move(room);
  bytes.assign(sizeof length, 0);
  append_header(bytes, header, learning_);
  length = bytes.size() - sizeof length;
  std::memcpy(bytes.data(), &length, sizeof length);
  bytes.reserve(bytes.size() + state_.arrays() * layout_.own_slots().size() * sizeof(float));
  for (std::size_t array = 0; array < state_.arrays(); ++array) {
    for (const NeuronRange slots : layout_.cut(layout_.bands()))
      append(bytes, bytes_at(band_states_.at(slots.first), array, slots));
  }
  return bytes;
}

void ModuleEngine::load(ByteView state) {
  const std::size_t array_bytes = layout_.own_slots().size() * sizeof(float);
  std::uint64_t length = 0;
  MYELIN_WELL_FORMED(state.size() >= sizeof length + state_.arrays() * array_bytes);
  std::memcpy(&length, state.data(), sizeof length);
  MYELIN_WELL_FORMED(length <= state.size() - sizeof length - state_.arrays() * array_bytes);
  const ByteView learnt = state.subspan(sizeof length + length + state_.arrays() * array_bytes);
  MYELIN_WELL_FORMED(learnt.empty() || learnt.size() == learnt_.bytes());
  auto header = decode<Header>(state.subspan(sizeof length, length));
  MYELIN_WELL_FORMED(header.numerics_version == numerics_);
  MYELIN_WELL_FORMED(header.first_tick >= 0 && header.tick >= header.first_tick &&
                     header.tick <= limits::kTick / steps_);
  MYELIN_WELL_FORMED(!header.reset_noise ||
                     (header.reset_noise->tick >= 0 && header.reset_noise->tick <= header.first_tick));
  MYELIN_WELL_FORMED(header.last_samples.size() == last_samples_.size());
  for (std::size_t index = 0; const std::vector<float>& sample : header.last_samples) {
    const Sensor& sensor = model_.sensors[wiring_.sensors[index++]];
    MYELIN_WELL_FORMED(sample.empty() || (sensor.holds() && sample.size() == sensor.channels));
  }
  MYELIN_WELL_FORMED(header.sensor_currents.size() == stimuli_.held().size());
  MYELIN_WELL_FORMED(header.actuator_rates.size() == readout_.rates().size());
  MYELIN_WELL_FORMED(header.histories.size() == histories_.size());
  for (std::size_t index = 0; index < histories_.size(); ++index) {
    MYELIN_WELL_FORMED(header.histories[index].size() == histories_[index].steps().size());
    // Delivery finds a bundle's sources by bisection, and so reads only its own rows.
    MYELIN_WELL_FORMED(std::ranges::all_of(header.histories[index], std::ranges::is_sorted));
  }

  const FloatMode mode;
  band_states_.join();
  source_sensors_.load(std::move(header.sensor_rates));
  interventions_.load(header.interventions, header.tick * steps_);
  tick_ = opened_ = header.tick;
  digested_ = -1;
  first_tick_ = header.first_tick;
  last_samples_ = std::move(header.last_samples);
  stimuli_.held() = std::move(header.sensor_currents);
  readout_.rates() = std::move(header.actuator_rates);
  for (std::size_t index = 0; index < histories_.size(); ++index) {
    histories_[index].load(std::move(header.histories[index]));
  }
  for (std::size_t array = 0; array < state_.arrays(); ++array) {
    std::memcpy(state_.array(array) + layout_.own_slots().first,
                state.data() + sizeof length + length + array * array_bytes, array_bytes);
  }
  if (!learnt.empty()) learnt_.load(learnt);
  learning_.load(std::move(header.learning), tick_ * steps_);
  if (std::exchange(seeds_.reset, header.reset_noise) || seeds_.reset) follow_seeds();
  restore_inputs();
}

// From the histories.
void ModuleEngine::restore_inputs() {
  delivery_.restore(tick_ * steps_);
  for (SliceInput& input : slice_inputs_) input.restore(tick_ * steps_);
  if (fresh_input_) fresh_input_->restore(tick_ * steps_);
}

void ModuleEngine::reseed(std::uint64_t seed) {
  seeds_.from_start = seed;
  follow_seeds();
}

void ModuleEngine::follow_seeds() {
  stimuli_.reseed(seeds_);
  sources_.reseed(seeds_);
  learning_.reseed(seeds_);
  for (const CellGroup& group : groups_) {
    if (group.own) group.own->reseed(seeds_);
  }
}

Digest ModuleEngine::digest_of_band(std::uint32_t band) const {
  const NeuronRange slots = layout_.own_among(layout_.slots_of_bands(band, band + 1));
  const CellState& state = is_empty(slots) ? state_ : band_states_.at(slots.first);
  Digest digest = 0;
  for (std::size_t array = 0; array < state_.arrays(); ++array)
    digest = hash(bytes_at(state, array, slots), digest);
  return digest;
}

Digest ModuleEngine::digest() const {
  std::vector<Digest> parts(layout_.bands());
  for (std::uint32_t band = layout_.own_bands().first; band < layout_.own_bands().last; ++band) {
    const Digest known = digested_ == tick_ ? band_digests_[band] : 0;
    parts[band] = known != 0 ? known : digest_of_band(band);  // no slice has an empty band
  }
  Digest digest = hash(bytes_of(parts), tick_);
  digest = hash(bytes_of(std::vector{first_tick_}), digest);
  if (seeds_.reset) digest = hash(encode(*seeds_.reset), digest);
  digest = hash(bytes_of(stimuli_.held()), digest);
  if (!source_sensors_.held().empty()) digest = hash(bytes_of(source_sensors_.held()), digest);
  digest = learning_.digest(interventions_.digest(digest));
  digest = hash(bytes_of(readout_.rates()), digest);
  for (const History& history : histories_) {
    for (const std::vector<NeuronId>& spikes : history.steps()) digest = hash(bytes_of(spikes), digest);
  }
  return digest;
}

}  // namespace engine
}  // namespace myelin
