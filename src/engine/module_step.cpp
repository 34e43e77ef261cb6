// A module's step, and how threads share it. They meet once: inside the one loop, each takes what work is
// ready, and waits only for pieces that another is working on.
#include <thread>
#include <utility>

#include "base/errors.h"
#include "engine/cell_kernels.h"
#include "engine/module_engine.h"
#include "engine/numerics.h"

namespace myelin::engine {
namespace {

constexpr Cost kWorthAThread = 24'000;  // about what waking one costs the caller
constexpr std::uint32_t kSlice = 2048;  // of a band, if threads may share it
constexpr unsigned kPausesBeforeYield = 1024;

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

// A piece takes microseconds, unless its thread has lost its core, perhaps to this one.
void wait_a_little(unsigned& pauses) {
  ++pauses < kPausesBeforeYield ? __builtin_ia32_pause() : std::this_thread::yield();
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
  stimuli_.hold(intake.samples);
  run_pass(false, parallel);
  gather_spikes(output.fired);
  output.synaptic_events = events_;
  histories_.back().put(tick_, output.fired);
  readout_.read(state_, output);
  ++tick_;
}

void ModuleEngine::run_pass(bool ahead, Parallel& parallel) {
  if (!std::exchange(ahead_, ahead)) events_ = 0;
  const unsigned width = width_of(parallel);
  const Cost cells = layout_.own_slots().size();
  const Cost neurons_cost = cells + (layout_.own_neurons().size() - cells) / 4;
  const Cost cost = delivery_.begin_pass(tick_, ahead, width, parallel) + (ahead ? cells / 4 : neurons_cost);
  working_ = std::clamp<Cost>(cost / kWorthAThread, 1, width);
  delivery_.share_among(working_);
  failed_.store(false, std::memory_order_relaxed);
  for (Band& band : bands_) {
    const std::uint32_t first = is_empty(band.slots) ? band.slots.last : round_down(band.slots.first, kLanes);
    band.next_slot.store(first, std::memory_order_relaxed);
  }
  for (SourceClaim& claim : source_claims_) claim.taken.store(false, std::memory_order_relaxed);
  const auto work = [this](std::size_t index) {
    try {
      const FloatMode mode;
      this->work(index);
    } catch (...) {
      failed_.store(true, std::memory_order_relaxed);
      throw;
    }
  };
  working_ == 1 ? work(0) : parallel.for_each(working_, work);
  for (unsigned index = 0; index < working_; ++index) events_ += workers_[index].delivery.events;
}

// A thread begins with the same bands in every tick, since their state is in its cache. Then it goes backward
// through the others', takes what they have not begun, and at last helps with what they have.
void ModuleEngine::work(std::size_t thread) {
  Worker& worker = workers_[thread];
  worker.delivery.events = 0;
  worker.spikes.clear();
  worker.runs.clear();
  delivery_.locate(worker.delivery);
  const std::uint32_t pieces = ahead_ ? 0 : source_claims_.size();
  const auto edge = [&](std::size_t part) -> std::uint32_t { return pieces * part / working_; };
  fire_sources({edge(thread), edge(thread + 1)}, worker);
  unsigned pauses = 0;
  for (; !delivery_.is_located(); wait_a_little(pauses)) {
    if (failed_.load(std::memory_order_relaxed)) return;
  }
  const NeuronRange home = home_of(thread, working_);
  for (std::uint32_t band = home.first; band < home.last; ++band) visit(band, true, true, worker);
  if (working_ == 1) return;
  fire_sources({edge(thread + 1), pieces}, worker);
  fire_sources({0, edge(thread)}, worker);
  const NeuronRange own = layout_.own_bands();
  for (bool helps = false; !failed_.load(std::memory_order_relaxed); helps = true) {
    bool unfinished = !helps;
    bool free = helps;  // to advance others' neurons, which moves their state
    for (std::uint32_t back = 1; back <= own.size(); ++back) {
      const std::uint32_t band = home.last - back + (home.last - own.first < back ? own.size() : 0);
      const bool at_home = back <= home.size();
      if (!visit(band, helps, at_home || free, worker)) continue;
      unfinished = true;
      free &= !at_home;
    }
    if (!unfinished) return;
    if (helps) wait_a_little(pauses);
  }
}

void ModuleEngine::fire_sources(NeuronRange pieces, Worker& worker) {
  for (std::uint32_t index = pieces.first; index < pieces.last; ++index) {
    std::atomic<bool>& taken = source_claims_[index].taken;
    if (taken.load(std::memory_order_relaxed) || taken.exchange(true, std::memory_order_relaxed)) continue;
    const Sources::Piece& piece = sources_.pieces()[index];
    worker.note(piece.neurons, sources_.fire(piece, tick_, worker.fired));
  }
}

// Says whether the band may still have work for this thread.
bool ModuleEngine::visit(std::uint32_t index, bool helps, bool advances, Worker& worker) {
  Band& band = bands_[index];
  const bool taken = band.next_slot.load(std::memory_order_relaxed) >= band.slots.last;
  if (taken && !ahead_) return false;
  Upcoming upcoming(state_.v() + band.slots.first, band.slots.size() * sizeof(float),
                    ahead_ ? 0 : state_.arrays(), (state_.array(1) - state_.array(0)) * sizeof(float));
  const bool summed = delivery_.sum(index, helps, worker.delivery, upcoming);
  if (ahead_) {
    if (!taken && band.next_slot.exchange(band.slots.last, std::memory_order_relaxed) < band.slots.last)
      draw_noise(band);
    return summed;
  }
  if (!(advances || summed) || !delivery_.is_summed(index)) return true;
  delivery_.collect(index, worker.delivery);
  const std::uint32_t slice = working_ == 1 ? layout_.band_width() : kSlice;
  while (true) {
    const std::uint32_t first = band.next_slot.fetch_add(slice, std::memory_order_relaxed);
    if (first >= band.slots.last) return false;
    advance(band, overlap(band.slots, {first, first + slice}), worker);
  }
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
