// What a module does in a step. module_threads.cpp shares it out.
#include "base/errors.h"
#include "engine/cell_kernels.h"
#include "engine/module_engine.h"
#include "engine/numerics.h"

namespace myelin::engine {
namespace {

bool ascend_within(const std::vector<NeuronId>& neurons, const std::vector<NeuronRange>& ranges) {
  auto range = ranges.begin();
  NeuronId least = 0;
  for (const NeuronId neuron : neurons) {
    while (range != ranges.end() && neuron >= range->last) ++range;
    if (range == ranges.end() || neuron < std::max(least, range->first)) return false;
    least = neuron + 1;
  }
  return true;
}

}  // namespace

void ModuleEngine::check(std::size_t link, const LinkSpikes& spikes) const {
  MYELIN_CHECK(spikes.sent == tick_ - links_[link]->reach);
  MYELIN_WELL_FORMED(spikes.sent >= first_tick_ || spikes.neurons.empty());
  const std::vector<NeuronId>* expected = histories_[link].expected();
  MYELIN_CHECK(expected != nullptr ? spikes.neurons == *expected
                                   : ascend_within(spikes.neurons, links_[link]->senders));
}

void ModuleEngine::prepare(const Intake& intake, Parallel& parallel) {
  MYELIN_CHECK(!ahead_ && intake.links.size() == links_.size());
  for (std::size_t link = 0; link < links_.size(); ++link) {
    const LinkSpikes& spikes = intake.links[link];
    if (spikes.sent != kNotYet) check(link, spikes);
    histories_[link].expect(tick_ - links_[link]->reach, spikes.sent != kNotYet ? &spikes.neurons : nullptr);
  }
  run_pass(true, parallel);
}

void ModuleEngine::step(const Intake& intake, TickOutput& output, Parallel& parallel) {
  const FloatMode mode;
  MYELIN_CHECK(intake.links.size() == links_.size());
  for (std::size_t link = 0; link < links_.size(); ++link) {
    check(link, intake.links[link]);
    histories_[link].put(intake.links[link].sent, intake.links[link].neurons);
  }
  MYELIN_CHECK(intake.samples.size() == samples_);
  interventions_.take(intake.samples, tick_);
  source_sensors_.take(intake.samples);
  stimuli_.hold(intake.samples);
  run_pass(false, parallel);
  gather_spikes(output.fired);
  interventions_.silence(tick_, output.fired);
  output.synaptic_events = events_;
  if (fresh_input_) fresh_input_->sum(tick_);
  histories_.back().put(tick_, output.fired);
  readout_.read(state_, output);
  ++tick_;
}

void ModuleEngine::fire(const Sources::Piece& piece, Worker& worker) {
  worker.note(piece.neurons, sources_.fire(piece, tick_, worker.fired));
}

void ModuleEngine::draw_noise(Band& band) {
  for (Segment& segment : band.segments) {
    const Tick taken_in = tick_ - lag_of(segment.group->cell);
    if (taken_in >= first_tick_) stimuli_.draw_noise(segment.stimuli, taken_in, segment.slots, segment.noise);
  }
}

void ModuleEngine::advance(const Band& band, NeuronRange slice, Worker& worker) {
  delivery_.fold(slice, worker.delivery, state_);
  for (const Segment& segment : band.segments) {
    const CellGroup& group = *segment.group;
    const NeuronRange slots = overlap(segment.slots, slice);
    if (is_empty(slots)) continue;
    const Tick taken_in = tick_ - lag_of(group.cell);
    if (taken_in >= first_tick_) stimuli_.add_noise(segment.stimuli, taken_in, slots, segment.noise, state_);
    const Column currents =
        stimuli_.currents(segment.stimuli, tick_, slots, group.terms[Term::kOffset], worker.currents.data());
    const NeuronId first = group.first_neuron + (slots.first - group.slots.first);
    worker.note({first, first + slots.size()},
                {worker.fired.data(), advance_cells(group, slots, currents, state_, worker.fired.data())});
  }
}

void ModuleEngine::Worker::note(NeuronRange neurons, std::span<const NeuronId> those_fired) {
  if (runs.empty() || runs.back().neurons.last != neurons.first) runs.push_back({neurons, spikes.size()});
  spikes.insert(spikes.end(), those_fired.begin(), those_fired.end());
  runs.back().neurons.last = neurons.last;
  runs.back().spikes += those_fired.size();
}

void ModuleEngine::gather_spikes(std::vector<NeuronId>& fired) {
  gathered_.clear();
  for (unsigned index = 0; index < working_; ++index) {
    const Worker& worker = workers_[index];
    for (const Worker::Run& run : worker.runs) {
      if (run.spikes != 0) gathered_.emplace_back(worker.spikes.data() + run.first_spike, run.spikes);
    }
  }
  std::ranges::sort(gathered_, {}, [](std::span<const NeuronId> run) { return run.front(); });
  fired.clear();
  for (const std::span<const NeuronId> run : gathered_) fired.insert(fired.end(), run.begin(), run.end());
}

}  // namespace myelin::engine
