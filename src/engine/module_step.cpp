// What a module does in a tick.
//
// Each step has two phases. First the synapses, static and plastic, do their pieces of work. Then each slice
// takes its input and advances its neurons. Only this file and the checkpoint know of ticks: delivery,
// learning, stimuli and sources count steps, and learn of spikes from the histories alone.
//
// Several steps are taken in *rounds*. A round is as many steps as no spike of it can act in, so slices go
// through it without meeting. Whatever must be done between steps for the whole module makes it one step.
#include <utility>

#include "base/errors.h"
#include "engine/cells/cell_kernels.h"
#include "engine/cells/state_prefetch.h"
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

struct EndOfWorkAhead {
  ~EndOfWorkAhead() { parallel.settle(); }
  Parallel& parallel;
};

void fold_by_sign(NeuronRange slots, auto& addends, CellState& state) {
  for (const bool inhibitory : {false, true}) {
    fold_sums(slots, std::exchange(addends[inhibitory ? 1 : 0], {}), state.input(inhibitory));
  }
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
  BandSums last_sums;
  Buffer<float> currents{kWidestBand};
  Buffer<std::uint16_t> noise{kWidestBand};
  std::vector<NeuronId> fired_in_step;
  Buffer<NeuronId> fired{std::max(kWidestBand, Sources::kLargestPiece)};
};

void ModuleEngine::step(const Intake& intake, TickOutput& output, Parallel& parallel) {
  const FloatMode mode;  // which makes the stages' own cheap
  MYELIN_CHECK(opened_ == tick_);
  const unsigned threads = std::min(parallel.width(), threads_);
  const auto share_out = [&](std::size_t count, const auto& body) {
    std::atomic<std::size_t> next = 0;
    parallel.for_each(std::min<std::size_t>(threads, count), [&](std::size_t /*thread*/) {
      for (std::size_t index = next++; index < count; index = next++) body(index);
    });
  };
  const Intake& heeded = take_in(intake);
  // An intervention may rebuild what a band sums ahead from.
  const auto* const ahead = has_rounds() && interventions_.are_idle() ? &sum_ahead_ : nullptr;
  const EndOfWorkAhead at_last{parallel};
  for (;; step_ += round_) {
    for (std::size_t pieces = open_round(step_ == 0 ? heeded : no_intake_, threads); pieces > 0;
         pieces = proceed_in_round())
      share_out(pieces, [this](std::size_t piece) { work(piece); });
    if (steps_ > 1) {
      // A round is too short for a slice to change threads, which `parallel` can see to.
      parallel.repeat(slices_.size(), advance_round_, ahead);
    } else if (threads > 1) {
      share_out(slices_.size(), [this](std::size_t slice) { advance(tick_, slice); });
    } else {
      Workspace& workspace = Workspace::afresh();
      for (Slice& slice : slices_) advance(tick_, slice, layout_.own_slots(), workspace);
    }
    if (is_last_round()) return close(output);
    close_round();
  }
}

void ModuleEngine::relearn(const Intake& intake, std::span<const NeuronId> fired, Parallel& parallel) {
  const FloatMode mode;
  MYELIN_CHECK(opened_ == tick_);
  const unsigned threads = std::min(parallel.width(), threads_);
  const Intake& heeded = take_in(intake);
  deal_by_step(fired);
  for (; step_ < steps_; ++step_) {
    const Intake& taken = step_ == 0 ? heeded : no_intake_;
    take_samples(taken);
    for (std::size_t pieces = learning_.open(present_step(), taken, threads, false); pieces > 0;
         pieces = learning_.proceed())
      parallel.for_each(pieces, [this](std::size_t piece) { learning_.work(piece); });
    learning_.close(layout_.own_slots(), fired_by_step_[step_]);
    close_step(present_step(), fired_by_step_[step_]);
  }
  events_ = 0;
  ++tick_;
}

// Slices read sensors' currents from a copy, and all else that samples change from the one place.
// With several steps they read the histories.
bool ModuleEngine::may_overlap(const Intake& intake) const {
  return overlaps_usually() && !projection_changes_.delivers() && !source_sensors_.acts_on(intake.samples) &&
         !interventions_.acts_on(intake.samples) && !brings_reset(intake) && !resumes_rates();
}

const Intake& ModuleEngine::take_in(const Intake& intake) {
  const FloatMode mode;
  MYELIN_CHECK(intake.links.size() == links_.size() && intake.samples.size() == no_intake_.samples.size());
  MYELIN_CHECK(opened_ - tick_ <= (may_overlap(intake) ? 1 : 0));
  for (std::size_t link = 0; const auto& [sent, neurons] : intake.links) {
    MYELIN_CHECK(sent == opened_ - links_[link]->reach);
    MYELIN_WELL_FORMED(sent >= first_tick_ || neurons.empty() || model_.takes_resets());
    MYELIN_CHECK(ascend_within(neurons, *links_[link]));
    static const std::vector<NeuronId> kCancelled;
    histories_[link].put_tick(sent, sent >= first_tick_ ? neurons : kCancelled, links_[link]->source_steps,
                              steps_);
    ++link;
  }
  const Intake& heeded = model_.takes_resets() ? follow_resets(intake) : intake;
  interventions_.take(heeded.samples);
  stimuli_.hold(heeded.samples);
  OpenTick& shared = open_ticks_[opened_++ % 2];
  shared.sensor_currents = stimuli_.held();
  shared.probes.assign(readout_.probe_values(), 0);
  step_ = 0;
  for (std::vector<NeuronId>& fired : fired_by_step_) fired.clear();
  return heeded;
}

void ModuleEngine::take_samples(const Intake& intake) {
  if (!interventions_.are_idle()) {
    band_states_.join();
  } else if (step_ == 0) {
    band_states_.set_apart();
  }
  interventions_.carry_out(opened_ - 1, step_);
  source_sensors_.take(intake.samples);
}

std::size_t ModuleEngine::open_round(const Intake& intake, unsigned threads) {
  const FloatMode mode;
  const bool intervenes = !interventions_.are_idle();
  // A sensor's spikes are taken back after one step.
  round_ =
      intervenes || source_sensors_.acts_on(intake.samples) ? 1 : std::min(longest_round_, steps_ - step_);
  take_samples(intake);
  if (intervenes) {
    for (SliceInput& input : slice_inputs_) input.follow_gains(present_step());
    if (fresh_input_) fresh_input_->follow_gains(present_step());
  }
  if (fresh_input_) fresh_input_->sum(present_step());
  const bool overlaps = opened_ - 1 > tick_;
  learning_pieces_ = learning_.open(present_step(), intake, threads, true);
  // All other threads would wait for it. But pieces that it is likely to have belong among learning's.
  opens_delivery_beside_ = steps_ == 1 && learning_pieces_ > 0 && first_delivery_pieces_ == 0;
  if (steps_ == 1 && !opens_delivery_beside_)
    first_delivery_pieces_ = delivery_.open(present_step(), threads, overlaps);
  delivery_pieces_ = first_delivery_pieces_;
  round_threads_ = threads;
  return learning_pieces_ + delivery_pieces_;
}

std::size_t ModuleEngine::proceed_in_round() {
  if (learning_pieces_ > 0) learning_pieces_ = learning_.proceed();
  if (delivery_pieces_ > 0) delivery_pieces_ = delivery_.proceed();
  if (std::exchange(opens_delivery_beside_, false)) delivery_pieces_ = first_delivery_pieces_;
  return learning_pieces_ + delivery_pieces_;
}

// Once the synapses have no more pieces, the slices are the next, unless the round is the tick's last.
std::size_t ModuleEngine::pieces_or_slices(std::size_t pieces) {
  pieces_are_slices_ = pieces == 0 && !is_last_round();
  return pieces_are_slices_ ? slices_.size() : pieces;
}

std::size_t ModuleEngine::open(const Intake& intake) {
  return pieces_or_slices(open_round(take_in(intake), threads_));
}

void ModuleEngine::work(std::size_t piece) {
  if (pieces_are_slices_) return advance_round(slices_[piece]);
  if (opens_delivery_beside_ && piece == 0) {
    const FloatMode mode;
    first_delivery_pieces_ = delivery_.open(present_step(), round_threads_, false);
  }
  // The two kinds are mixed evenly, so that a thread that owns a run of pieces has its share of each.
  const auto learning_before = [all = learning_pieces_ + delivery_pieces_, this](std::size_t index) {
    return (index * learning_pieces_ + all - 1) / all;
  };
  const std::size_t before = learning_before(piece);
  before < learning_before(piece + 1) ? learning_.work(before) : delivery_.work(piece - before);
}

std::size_t ModuleEngine::proceed() {
  if (!pieces_are_slices_) return pieces_or_slices(proceed_in_round());
  close_round();
  step_ += round_;
  return pieces_or_slices(open_round(no_intake_, threads_));
}

void ModuleEngine::advance(Tick tick, std::size_t slice) {
  if (steps_ > 1) return advance_round(slices_[slice]);
  advance(tick, slices_[slice], slices_[slice].slots, Workspace::afresh());
}

bool ModuleEngine::advance_hedged(Tick tick, std::size_t slice, BandClaims& claims) {
  return advance(tick, slices_[slice], slices_[slice].slots, Workspace::afresh(), &claims);
}

// For a tick of one step. `together` are the slots that this use of the workspace goes through. Until a band
// is claimed, the tick may be long closed, and only what is held or never changes may be read.
bool ModuleEngine::advance(Tick tick, Slice& slice, NeuronRange together, Workspace& workspace,
                           BandClaims* claims) {
  const FloatMode mode;
  const Delivery::Hold rows(delivery_, tick);
  const std::optional<std::uint32_t> joined = claims != nullptr ? claims->free_band(tick) : 0;
  if (!joined) return false;
  NeuronRange band = is_empty(slice.slots) ? slice.slots : band_at(slice, slice.slots.first);
  for (std::uint32_t index = 0; index < *joined; ++index) band = band_at(slice, band.last);
  Harvest& harvest = slice.harvests[tick % 2];
  for (std::uint32_t index = *joined;; ++index, band = band_at(slice, band.last)) {
    std::uint64_t events = 0;
    if (!is_empty(band)) {
      Upcoming upcoming = state_of(band, true);
      events = delivery_.sum_band(rows, together, band, index > 0 && index == *joined, workspace.delivery,
                                  upcoming);
    }
    if (claims != nullptr && !claims->claim(tick, index)) return false;
    if (index == 0) {
      harvest.fired.clear();
      harvest.events = 0;
      fire_sources(tick, slice, workspace, harvest.fired);
    }
    if (is_empty(band)) break;
    harvest.events += events;
    const bool sums_come_last = cells_take_input_ && learning_.empty() && !projection_changes_.delivers();
    LastInput last;
    delivery_.fold_band(tick, band, workspace.delivery, state_, sums_come_last ? &last : nullptr);
    advance_band(tick, slice, band, workspace, harvest.fired, last);
    if (band.last == slice.slots.last) break;
    if (claims != nullptr) claims->offer(tick, index + 1);
  }
  interventions_.silence(tick, harvest.fired);
  learning_.close(slice.slots, harvest.fired);
  return true;
}

void ModuleEngine::advance_round(Slice& slice) {
  const FloatMode mode;
  const Tick tick = tick_;
  Harvest& harvest = slice.harvests[tick % 2];
  if (step_ == 0) {
    harvest.fired.clear();
    harvest.events = 0;
  }
  harvest.before_round = is_last_round() ? 0 : harvest.fired.size();
  const bool needs_remainders = !std::ranges::all_of(
      slice.segments, [&](const Segment& segment) { return is_driven_hard(segment, present_step()); });
  const auto take_steps = [&](NeuronRange slots) {
    for (std::uint32_t within = step_; within < step_ + round_; ++within) {
      const Step step = tick * steps_ + within;
      const StatePrefetch::Nearby nearby(!layout_.has_wide_bands() || within > step_);
      Workspace& workspace = Workspace::afresh();
      std::vector<NeuronId>& fired = workspace.fired_in_step;
      fired.clear();
      fire_sources(step, slice, workspace, fired);
      for (std::uint32_t slot = slots.first; slot < slots.last; slot = band_at(slice, slot).last) {
        const NeuronRange band = band_at(slice, slot);
        if (within == step_) slice.input->admit(band, step, round_);
        Upcoming upcoming =
            state_of(within == step_ ? band : NeuronRange{band.first, band.first}, needs_remainders);
        BandSums* const left =
            slice.input->has_separate_bands() ? &slice.input->sums_for(band, workspace.last_sums) : nullptr;
        harvest.events +=
            slice.input->deliver(band, step, workspace.delivery, upcoming, band_states_.at(band.first), left);
        advance_band(step, slice, band, workspace, fired, {}, left);
      }
      interventions_.silence(tick, fired);
      learning_.close(slots, fired);
      for (const NeuronId neuron : fired) harvest.fired.push_back(spike_of(neuron, within, steps_));
    }
  };
  if (slice.input != nullptr && slice.input->has_separate_bands()) {
    // A band's state then stays in cache for the round.
    for (std::uint32_t slot = slice.slots.first; slot < slice.slots.last; slot = band_at(slice, slot).last)
      take_steps(band_at(slice, slot));
  } else {
    take_steps(slice.slots);
  }
  if (is_last_round()) std::ranges::sort(harvest.fired);
}

void ModuleEngine::sum_ahead(const Slice& slice) {
  const FloatMode mode;
  if (slice.input != nullptr && slice.input->has_separate_bands()) slice.input->sum_ahead();
}

Upcoming ModuleEngine::state_of(NeuronRange band, bool with_remainders) const {
  const CellState& state = band_states_.at(band.first);
  const bool skips_last = !with_remainders && state.remainder(false) == state.array(state.arrays() - 1);
  return {state.v() + band.first, band.size() * sizeof(float), state.arrays() - (skips_last ? 1 : 0),
          (state.array(1) - state.array(0)) * sizeof(float)};
}

void ModuleEngine::fire_sources(Step step, const Slice& slice, Workspace& workspace,
                                std::vector<NeuronId>& fired) const {
  for (const Sources::Piece& piece : slice.sources) {
    const std::span<const NeuronId> spikes = sources_.fire(piece, step, workspace.fired);
    fired.insert(fired.end(), spikes.begin(), spikes.end());
  }
}

// Or completes it with the noise, and returns true, if the cells had better add it themselves.
bool ModuleEngine::add_last_input(const Segment& segment, Step taken_in, Workspace& workspace,
                                  CellState& state, LastInput& last) const {
  const auto& [group, slots, stimuli] = segment;
  const bool has_begun = taken_in >= first_tick_ * steps_;
  if (last.has_short_sums() && group->has_fine_steps()) fold_by_sign(slots, last.sums, state);
  if (last.has_short_sums() || last.has_wide_sums()) {
    if (last.has_short_sums()) fold_by_sign(slots, last.wide_sums, state);
    if (const std::optional<Addend> noise =
            has_begun ? stimuli_.noise_as_addend(stimuli, taken_in, slots, workspace.noise.data())
                      : std::nullopt) {
      last.noise = *noise;
      return true;
    }
    last.has_short_sums() ? fold_by_sign(slots, last.sums, state)
                          : fold_by_sign(slots, last.wide_sums, state);
  }
  if (has_begun) stimuli_.add_noise(stimuli, taken_in, slots, state);
  return false;
}

// Once the static synapses have delivered to it, but for `last` or what is `left`. Appends to `fired`.
void ModuleEngine::advance_band(Step step, const Slice& slice, NeuronRange band, Workspace& workspace,
                                std::vector<NeuronId>& fired, const LastInput& of_band, BandSums* left) {
  const Tick tick = step / steps_;
  CellState& state = band_states_.at(band.first);
  OpenTick& shared = open_ticks_[tick % 2];
  const auto first_slot = [](const Segment& segment) { return segment.slots.first; };
  for (auto segment = std::ranges::lower_bound(slice.segments, band.first, {}, first_slot);
       segment != slice.segments.end() && segment->slots.first < band.last; ++segment) {
    const auto& [group, slots, stimuli] = *segment;
    LastInput last = of_band.within(slots);
    if (left != nullptr) {
      left->find(slots, last);
      if (!learning_.empty() || projection_changes_.delivers()) fold_by_sign(slots, last.wide_sums, state);
    }
    learning_.deliver(lag_of(group->cell), slots, workspace.delivery.space, state);
    if (fresh_input_)
      fresh_input_->add_previews(learning_, projection_changes_, step, slots, workspace.delivery.space);
    const Step taken_in = step - lag_of(group->cell);
    projection_changes_.deliver(taken_in, slots, state);
    const bool is_left = add_last_input(*segment, taken_in, workspace, state, last);
    const Column currents = stimuli_.currents(stimuli, step, shared.sensor_currents, slots,
                                              group->terms[Term::kOffset], workspace.currents.data());
    const bool is_driven = is_driven_hard(*segment, taken_in);
    if (is_driven && !is_driven_hard(*segment, taken_in - 1))
      std::fill_n(state.remainder(false) + slots.first, slots.size(), 0);
    const bool are_some_driven =
        !is_driven && taken_in >= first_tick_ * steps_ && !stimuli.strong_on_some.on(taken_in).empty();
    if (are_some_driven) stimuli_.clear_remainders(stimuli, taken_in, slots, state);
    NeuronId* const spikes = workspace.fired.data();
    fired.insert(fired.end(), spikes,
                 group->own ? group->own->advance(step, slots, currents, state,
                                                  fresh_input_ ? &fresh_input_->state() : nullptr, spikes)
                            : advance_cells(*group, slots, currents, state, spikes, is_left ? &last : nullptr,
                                            is_driven));
    if (are_some_driven) stimuli_.clear_remainders(stimuli, taken_in, slots, state);
  }
  if (left != nullptr) left->end();
  if (precedes_digest(tick) && step + 1 == (tick + 1) * steps_) {
    const std::uint32_t index = band.first / layout_.band_width();
    band_digests_[index] = digest_of_band(index);
  }
  readout_.sample(step, band, state, shared.probes);
}

void ModuleEngine::gather(Tick tick, bool only_sent, std::vector<NeuronId>& fired) const {
  fired.clear();
  for (const Slice& slice : slices_) {
    if (slice.sends || !only_sent) join_fired(fired, slice.harvests[tick % 2].fired, !slice.sources.empty());
  }
}

// Those of earlier rounds are left out.
void ModuleEngine::deal_by_step(std::span<const NeuronId> spikes) {
  for (const NeuronId spike : spikes) {
    const std::uint32_t step = step_of(spike, steps_);
    if (step >= step_) fired_by_step_[step].push_back(neuron_of(spike, steps_));
  }
}

void ModuleEngine::close_step(Step step, const std::vector<NeuronId>& fired) {
  histories_.back().put(step, fired);
  events_ += delivery_.shared_events(step) + learning_.close();
}

void ModuleEngine::close_round() {
  const FloatMode mode;
  const auto spikes_of = [parity = tick_ % 2](const Slice& slice) {
    return std::span(slice.harvests[parity].fired).subspan(slice.harvests[parity].before_round);
  };
  // They are in other cores' caches, and every thread waits meanwhile.
  for (const Slice& slice : slices_) __builtin_prefetch(spikes_of(slice).data());
  for (const Slice& slice : slices_) deal_by_step(spikes_of(slice));
  for (std::uint32_t step = step_; step < step_ + round_; ++step) {
    // The cells' ascend, and then the sources'.
    std::vector<NeuronId>& fired = fired_by_step_[step];
    std::ranges::inplace_merge(fired, std::ranges::is_sorted_until(fired));
    close_step(tick_ * steps_ + step, fired);
  }
}

void ModuleEngine::close(TickOutput& output) {
  const FloatMode mode;
  if (steps_ > 1) close_round();
  gather(tick_, false, output.fired);
  if (steps_ == 1) close_step(tick_, output.fired);
  output.synaptic_events = std::exchange(events_, 0);
  for (const Slice& slice : slices_) output.synaptic_events += slice.harvests[tick_ % 2].events;
  output.probes = open_ticks_[tick_ % 2].probes;
  readout_.close(tick_, learning_, output);
  if (precedes_digest(tick_)) digested_ = tick_ + 1;
  ++tick_;
}

}  // namespace myelin::engine
