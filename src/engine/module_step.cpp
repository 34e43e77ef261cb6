// What a module does in a tick.
#include "base/errors.h"
#include "engine/cell_kernels.h"
#include "engine/module_engine.h"
#include "engine/numerics.h"

namespace myelin::engine {
namespace {

bool ascend_within(const std::vector<NeuronId>& neurons, const std::vector<NeuronRange>& ranges) {
  if (std::ranges::adjacent_find(neurons, std::greater_equal()) != neurons.end()) return false;
  auto next = neurons.begin();
  for (const NeuronRange range : ranges) {
    if (next == neurons.end() || *next < range.first) break;
    next = std::lower_bound(next, neurons.end(), range.last);
  }
  return next == neurons.end();
}

bool precedes_digest(Tick tick) { return (tick + 1) % kDigestTicks == 0; }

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
  for (std::size_t pieces = open(intake, threads); pieces > 0; pieces = proceed())
    share_out(pieces, [this](std::size_t piece) { work(piece); });
  if (threads > 1) {
    share_out(slices_.size(), [this](std::size_t slice) { advance(tick_, slice); });
  } else {
    Workspace& workspace = Workspace::afresh();
    for (Slice& slice : slices_) advance(tick_, slice, layout_.own_slots(), workspace);
  }
  close(output);
}

void ModuleEngine::relearn(const Intake& intake, std::span<const NeuronId> fired, Parallel& parallel) {
  const FloatMode mode;
  MYELIN_CHECK(opened_ == tick_);
  take_in(intake);
  const unsigned threads = std::min(parallel.width(), threads_);
  for (std::size_t pieces = learning_.open(opened_++, intake, threads, false); pieces > 0;
       pieces = learning_.proceed())
    parallel.for_each(pieces, [this](std::size_t piece) { learning_.work(piece); });
  histories_.back().put(tick_, {fired.begin(), fired.end()});
  learning_.close(tick_++);
}

// Slices read sensors' currents from a copy, and all else that samples change from the one place.
bool ModuleEngine::may_overlap(const Intake& intake) const {
  return !hears_own_last_tick_ && learning_.empty() && !fresh_input_ &&
         !source_sensors_.acts_on(intake.samples) && !interventions_.acts_on(intake.samples);
}

void ModuleEngine::take_in(const Intake& intake) {
  MYELIN_CHECK(intake.links.size() == links_.size() && intake.samples.size() == samples_);
  MYELIN_CHECK(opened_ - tick_ <= (may_overlap(intake) ? 1 : 0));
  for (std::size_t link = 0; const auto& [sent, neurons] : intake.links) {
    MYELIN_CHECK(sent == opened_ - links_[link]->reach);
    MYELIN_WELL_FORMED(sent >= first_tick_ || neurons.empty());
    MYELIN_CHECK(ascend_within(neurons, links_[link]->senders));
    histories_[link++].put(sent, neurons);
  }
  interventions_.take(intake.samples, opened_);
  source_sensors_.take(intake.samples);
  stimuli_.hold(intake.samples);
}

std::size_t ModuleEngine::open(const Intake& intake, unsigned threads) {
  const FloatMode mode;
  take_in(intake);
  OpenTick& shared = open_ticks_[opened_ % 2];
  shared.sensor_currents = stimuli_.held();
  shared.probes.resize(readout_.probe_values());
  if (fresh_input_) fresh_input_->sum(opened_);
  const bool overlaps = opened_ > tick_;
  learning_pieces_ = learning_.open(opened_, intake, threads, true);
  delivery_pieces_ = delivery_.open(opened_++, threads, overlaps);
  return learning_pieces_ + delivery_pieces_;
}

void ModuleEngine::work(std::size_t piece) {
  piece < learning_pieces_ ? learning_.work(piece) : delivery_.work(piece - learning_pieces_);
}

std::size_t ModuleEngine::proceed() {
  if (learning_pieces_ > 0) learning_pieces_ = learning_.proceed();
  if (delivery_pieces_ > 0) delivery_pieces_ = delivery_.proceed();
  return learning_pieces_ + delivery_pieces_;
}

void ModuleEngine::advance(Tick tick, std::size_t slice) {
  advance(tick, slices_[slice], slices_[slice].slots, Workspace::afresh());
}

// `together` are the slots that this use of the workspace goes through.
void ModuleEngine::advance(Tick tick, Slice& slice, NeuronRange together, Workspace& workspace) {
  const FloatMode mode;
  OpenTick& shared = open_ticks_[tick % 2];
  auto& [fired, events] = slice.harvests[tick % 2];
  fired.clear();
  events = 0;
  for (const Sources::Piece& piece : slice.sources) {
    const std::span<const NeuronId> spikes = sources_.fire(piece, tick, workspace.fired);
    fired.insert(fired.end(), spikes.begin(), spikes.end());
  }
  for (NeuronRange band; const auto& [group, slots, stimuli] : slice.segments) {
    if (slots.first >= band.last) {
      band = overlap(slice.slots, layout_.rest_of_band(slots.first));
      Upcoming upcoming(state_.v() + band.first, band.size() * sizeof(float), state_.arrays(),
                        (state_.array(1) - state_.array(0)) * sizeof(float));
      events += delivery_.deliver(tick, together, band, workspace.delivery, upcoming, state_);
    }
    learning_.deliver(lag_of(group->cell), slots, workspace.delivery.space, state_);
    if (fresh_input_) fresh_input_->add_previews(learning_, slots, workspace.delivery.space);
    const Tick taken_in = tick - lag_of(group->cell);
    if (taken_in >= first_tick_) stimuli_.add_noise(stimuli, taken_in, slots, state_);
    const Column currents = stimuli_.currents(stimuli, tick, shared.sensor_currents, slots,
                                              group->terms[Term::kOffset], workspace.currents.data());
    NeuronId* const spikes = workspace.fired.data();
    fired.insert(fired.end(), spikes, advance_cells(*group, slots, currents, state_, spikes));
    if (precedes_digest(tick) && slots.last == band.last) {
      const std::uint32_t index = band.first / layout_.band_width();
      band_digests_[index] = digest_of_band(index);
    }
  }
  interventions_.silence(tick, fired);
  readout_.sample(slice.slots, state_, shared.probes);
}

void ModuleEngine::gather(Tick tick, bool only_sent, std::vector<NeuronId>& fired) const {
  fired.clear();
  for (const Slice& slice : slices_) {
    if (only_sent && !slice.sends) continue;
    const std::vector<NeuronId>& more = slice.harvests[tick % 2].fired;
    const auto middle = fired.insert(fired.end(), more.begin(), more.end());
    // Sources may lie between cells.
    if (!slice.sources.empty()) std::inplace_merge(fired.begin(), middle, fired.end());
  }
}

void ModuleEngine::close(TickOutput& output) {
  const FloatMode mode;
  gather(tick_, false, output.fired);
  output.synaptic_events = delivery_.shared_events(tick_);
  for (const Slice& slice : slices_) output.synaptic_events += slice.harvests[tick_ % 2].events;
  output.probes = open_ticks_[tick_ % 2].probes;
  readout_.filter(output.fired, output.actuators);
  histories_.back().put(tick_, output.fired);
  output.synaptic_events += learning_.close(tick_);
  if (precedes_digest(tick_)) digested_ = tick_ + 1;
  ++tick_;
}

}  // namespace myelin::engine
