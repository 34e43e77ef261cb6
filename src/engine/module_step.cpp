// What a module does in a tick.
//
// Each step has two phases. First the synapses, static and plastic, do their pieces of work. Then each slice
// takes its input and advances its neurons. Only this file and the checkpoint know of ticks: delivery,
// learning, stimuli and sources count steps, and learn of spikes from the histories alone.
#include "base/errors.h"
#include "engine/cell_kernels.h"
#include "engine/module_engine.h"
#include "engine/numerics.h"
#include "engine/own/own_cells.h"

namespace myelin::engine {
namespace {

bool ascend_within(const std::vector<NeuronId>& neurons, const Link& link) {
  if (std::ranges::adjacent_find(neurons, std::greater_equal()) != neurons.end()) return false;
  auto next = neurons.begin();
  for (const NeuronRange senders : link.senders) {
    const NeuronRange range = spike_range(senders, link.source_steps);
    if (next == neurons.end() || *next < range.first) break;
    next = std::lower_bound(next, neurons.end(), range.last);
  }
  return next == neurons.end();
}

bool precedes_digest(Tick tick) { return (tick + 1) % kDigestTicks == 0; }

// Slices of cells come in order. Sources may lie between cells.
void join_fired(std::vector<NeuronId>& fired, const std::vector<NeuronId>& more, bool of_sources) {
  const auto middle = fired.insert(fired.end(), more.begin(), more.end());
  if (of_sources) std::inplace_merge(fired.begin(), middle, fired.end());
}

}  // namespace

// A thread uses the same for all modules, which keeps it in cache.
struct ModuleEngine::Workspace {
  static Workspace& afresh() {
    thread_local Workspace workspace;
    workspace.delivery.space.begin();
    return workspace;
  }

  Delivery::Workspace delivery;
  Buffer<float> currents{kWidestBand};
  Buffer<NeuronId> fired{std::max(kWidestBand, Sources::kLargestPiece)};
};

void ModuleEngine::step(const Intake& intake, TickOutput& output, Parallel& parallel) {
  MYELIN_CHECK(opened_ == tick_);
  const unsigned threads = std::min(parallel.width(), threads_);
  const auto share_out = [&](std::size_t count, const auto& body) {
    std::atomic<std::size_t> next = 0;
    parallel.for_each(std::min<std::size_t>(threads, count), [&](std::size_t /*thread*/) {
      for (std::size_t index = next++; index < count; index = next++) body(index);
    });
  };
  take_in(intake);
  for (;; close_inner_step()) {
    for (std::size_t pieces = open_step(step_ == 0 ? intake : no_intake_, threads); pieces > 0;
         pieces = proceed_in_step())
      share_out(pieces, [this](std::size_t piece) { work(piece); });
    if (threads > 1) {
      share_out(slices_.size(), [this](std::size_t slice) {
        advance(tick_, step_, slices_[slice], slices_[slice].slots, Workspace::afresh());
      });
    } else {
      Workspace& workspace = Workspace::afresh();
      for (Slice& slice : slices_) advance(tick_, step_, slice, layout_.own_slots(), workspace);
    }
    if (is_last_step()) return close(output);
  }
}

void ModuleEngine::relearn(const Intake& intake, std::span<const NeuronId> fired, Parallel& parallel) {
  const FloatMode mode;
  MYELIN_CHECK(opened_ == tick_);
  const unsigned threads = std::min(parallel.width(), threads_);
  for (take_in(intake); step_ < steps_; ++step_) {
    const Intake& taken = step_ == 0 ? intake : no_intake_;
    take_samples(taken);
    for (std::size_t pieces = learning_.open(present_step(), taken, threads, false); pieces > 0;
         pieces = learning_.proceed())
      parallel.for_each(pieces, [this](std::size_t piece) { learning_.work(piece); });
    fired_in_step_.clear();
    for (const NeuronId spike : fired) {
      if (step_of(spike, steps_) == step_) fired_in_step_.push_back(neuron_of(spike, steps_));
    }
    close_step(present_step(), fired_in_step_);
  }
  events_ = 0;
  ++tick_;
}

// Slices read sensors' currents from a copy, and all else that samples change from the one place.
// Several steps are mostly pieces, which need the last tick's neurons to be done.
bool ModuleEngine::may_overlap(const Intake& intake) const {
  return steps_ == 1 && !hears_own_last_tick_ && learning_.empty() && !fresh_input_ &&
         !projection_changes_.delivers() && !source_sensors_.acts_on(intake.samples) &&
         !interventions_.acts_on(intake.samples);
}

void ModuleEngine::take_in(const Intake& intake) {
  const FloatMode mode;
  MYELIN_CHECK(intake.links.size() == links_.size() && intake.samples.size() == no_intake_.samples.size());
  MYELIN_CHECK(opened_ - tick_ <= (may_overlap(intake) ? 1 : 0));
  for (std::size_t link = 0; const auto& [sent, neurons] : intake.links) {
    MYELIN_CHECK(sent == opened_ - links_[link]->reach);
    MYELIN_WELL_FORMED(sent >= first_tick_ || neurons.empty());
    MYELIN_CHECK(ascend_within(neurons, *links_[link]));
    histories_[link].put_tick(sent, neurons, links_[link]->source_steps, steps_);
    ++link;
  }
  interventions_.take(intake.samples);
  stimuli_.hold(intake.samples);
  OpenTick& shared = open_ticks_[opened_++ % 2];
  shared.sensor_currents = stimuli_.held();
  shared.probes.assign(readout_.probe_values(), 0);
  step_ = 0;
}

void ModuleEngine::take_samples(const Intake& intake) {
  interventions_.carry_out(opened_ - 1, step_);
  source_sensors_.take(intake.samples);
}

std::size_t ModuleEngine::open_step(const Intake& intake, unsigned threads) {
  const FloatMode mode;
  take_samples(intake);
  if (fresh_input_) fresh_input_->sum(present_step());
  const bool overlaps = opened_ - 1 > tick_;
  learning_pieces_ = learning_.open(present_step(), intake, threads, true);
  delivery_pieces_ = delivery_.open(present_step(), threads, overlaps);
  return learning_pieces_ + delivery_pieces_;
}

std::size_t ModuleEngine::proceed_in_step() {
  if (learning_pieces_ > 0) learning_pieces_ = learning_.proceed();
  if (delivery_pieces_ > 0) delivery_pieces_ = delivery_.proceed();
  return learning_pieces_ + delivery_pieces_;
}

// Once the synapses have no more pieces, the slices are the next, unless the step is the tick's last.
std::size_t ModuleEngine::pieces_or_slices(std::size_t pieces) {
  pieces_are_slices_ = pieces == 0 && !is_last_step();
  return pieces_are_slices_ ? slices_.size() : pieces;
}

std::size_t ModuleEngine::open(const Intake& intake) {
  take_in(intake);
  return pieces_or_slices(open_step(intake, threads_));
}

void ModuleEngine::work(std::size_t piece) {
  if (pieces_are_slices_)
    return advance(tick_, step_, slices_[piece], slices_[piece].slots, Workspace::afresh());
  piece < learning_pieces_ ? learning_.work(piece) : delivery_.work(piece - learning_pieces_);
}

std::size_t ModuleEngine::proceed() {
  if (!pieces_are_slices_) return pieces_or_slices(proceed_in_step());
  close_inner_step();
  return pieces_or_slices(open_step(no_intake_, threads_));
}

void ModuleEngine::advance(Tick tick, std::size_t slice) {
  advance(tick, steps_ - 1, slices_[slice], slices_[slice].slots, Workspace::afresh());
}

// `step` counts within the tick. `together` are the slots that this use of the workspace goes through.
void ModuleEngine::advance(Tick tick, std::uint32_t step, Slice& slice, NeuronRange together,
                           Workspace& workspace) {
  auto& [spikes, events] = slice.harvests[tick % 2];
  if (step == 0) {
    spikes.clear();
    events = 0;
  }
  events += advance_neurons(tick, tick * steps_ + step, slice, together, workspace,
                            steps_ == 1 ? spikes : slice.fired_in_step);
  if (steps_ == 1) return;
  for (const NeuronId neuron : slice.fired_in_step) spikes.push_back(spike_of(neuron, step, steps_));
  if (step + 1 == steps_) std::ranges::sort(spikes);
}

// Overwrites `fired`, and returns the synaptic events that it summed.
std::uint64_t ModuleEngine::advance_neurons(Tick tick, Step step, const Slice& slice, NeuronRange together,
                                            Workspace& workspace, std::vector<NeuronId>& fired) {
  const FloatMode mode;
  OpenTick& shared = open_ticks_[tick % 2];
  const bool digests = precedes_digest(tick) && step + 1 == (tick + 1) * steps_;
  std::uint64_t events = 0;
  fired.clear();
  for (const Sources::Piece& piece : slice.sources) {
    const std::span<const NeuronId> spikes = sources_.fire(piece, step, workspace.fired);
    fired.insert(fired.end(), spikes.begin(), spikes.end());
  }
  for (NeuronRange band; const auto& [group, slots, stimuli] : slice.segments) {
    if (slots.first >= band.last) {
      band = overlap(slice.slots, layout_.rest_of_band(slots.first));
      Upcoming upcoming(state_.v() + band.first, band.size() * sizeof(float), state_.arrays(),
                        (state_.array(1) - state_.array(0)) * sizeof(float));
      events += delivery_.deliver(step, together, band, workspace.delivery, upcoming, state_);
    }
    learning_.deliver(lag_of(group->cell), slots, workspace.delivery.space, state_);
    if (fresh_input_)
      fresh_input_->add_previews(learning_, projection_changes_, step, slots, workspace.delivery.space);
    const Step taken_in = step - lag_of(group->cell);
    projection_changes_.deliver(taken_in, slots, state_);
    if (taken_in >= first_tick_ * steps_) stimuli_.add_noise(stimuli, taken_in, slots, state_);
    const Column currents = stimuli_.currents(stimuli, step, shared.sensor_currents, slots,
                                              group->terms[Term::kOffset], workspace.currents.data());
    NeuronId* const spikes = workspace.fired.data();
    fired.insert(fired.end(), spikes,
                 group->own ? group->own->advance(step, slots, currents, state_,
                                                  fresh_input_ ? &fresh_input_->state() : nullptr, spikes)
                            : advance_cells(*group, slots, currents, state_, spikes));
    if (digests && slots.last == band.last) {
      const std::uint32_t index = band.first / layout_.band_width();
      band_digests_[index] = digest_of_band(index);
    }
  }
  interventions_.silence(tick, fired);
  readout_.sample(step, slice.slots, state_, shared.probes);
  return events;
}

void ModuleEngine::gather(Tick tick, bool only_sent, std::vector<NeuronId>& fired) const {
  fired.clear();
  for (const Slice& slice : slices_) {
    if (slice.sends || !only_sent) join_fired(fired, slice.harvests[tick % 2].fired, !slice.sources.empty());
  }
}

const std::vector<NeuronId>& ModuleEngine::gather_step() {
  fired_in_step_.clear();
  for (const Slice& slice : slices_) join_fired(fired_in_step_, slice.fired_in_step, !slice.sources.empty());
  return fired_in_step_;
}

void ModuleEngine::close_step(Step step, const std::vector<NeuronId>& fired) {
  histories_.back().put(step, fired);
  events_ += delivery_.shared_events(step) + learning_.close(step);
}

void ModuleEngine::close_inner_step() {
  const FloatMode mode;
  close_step(present_step(), gather_step());
  ++step_;
}

void ModuleEngine::close(TickOutput& output) {
  const FloatMode mode;
  gather(tick_, false, output.fired);
  close_step((tick_ + 1) * steps_ - 1, steps_ == 1 ? output.fired : gather_step());
  output.synaptic_events = std::exchange(events_, 0);
  for (const Slice& slice : slices_) output.synaptic_events += slice.harvests[tick_ % 2].events;
  output.probes = open_ticks_[tick_ % 2].probes;
  readout_.filter(output.fired, output.actuators);
  if (precedes_digest(tick_)) digested_ = tick_ + 1;
  ++tick_;
}

}  // namespace myelin::engine
