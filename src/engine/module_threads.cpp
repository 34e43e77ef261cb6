// How threads share a pass. Inside one loop, each takes what work is ready, and waits only for pieces that
// another is working on. See journal/engine-sharing-a-step.md.
#include <bit>
#include <utility>

#include "engine/module_engine.h"
#include "engine/numerics.h"

namespace myelin::engine {
namespace {

constexpr Cost kWorthAThread = 24'000;  // about what waking one costs the caller
// Waits are counted in looks at a band, of about 5 ns. After this many, a thread takes others' neurons.
constexpr std::uint32_t kPatience = 256;
// No piece takes so long, unless its thread has lost its core.
constexpr std::uint32_t kLongestWait = 32'768;
constexpr std::uint32_t kLooksInPause = 4;
constexpr Slices kQuarter = (1U << kSlices / 4) - 1;

}  // namespace

void ModuleEngine::run_pass(bool ahead, Parallel& parallel) {
  if (!std::exchange(ahead_, ahead)) events_ = 0;
  const unsigned width = width_of(parallel);
  const Cost cells = layout_.own_slots().size();
  const Cost neurons_cost = cells + (layout_.own_neurons().size() - cells) / 4;
  const Cost cost = delivery_.begin_pass(tick_, ahead, width, parallel) + (ahead ? cells / 4 : neurons_cost);
  working_ = std::clamp<Cost>(cost / kWorthAThread, 1, width);
  delivery_.share_among(working_);
  for (Band& band : bands_) band.free.store(is_empty(band.slots) ? 0 : kAllSlices, std::memory_order_relaxed);
  for (SourceClaim& claim : source_claims_) claim.taken.store(false, std::memory_order_relaxed);
  failed_.store(false, std::memory_order_relaxed);
  if (working_ == 1) {
    work(0);
  } else {
    seats_.vacate(working_);
    parallel.for_each(working_, [this](std::size_t /*index*/) {
      try {
        work(seats_.take());
      } catch (...) {
        failed_.store(true, std::memory_order_relaxed);
        throw;
      }
    });
  }
  if (gave_up_.load(std::memory_order_relaxed)) {
    gave_up_.store(false, std::memory_order_relaxed);
    help(Home(layout_.own_bands(), 0, 1), workers_[0]);
  }
  for (unsigned seat = 0; seat < working_; ++seat) events_ += workers_[seat].delivery.events;
}

void ModuleEngine::work(std::uint32_t seat) {
  const FloatMode mode;
  Worker& worker = workers_[seat];
  worker.delivery.events = 0;
  worker.spikes.clear();
  worker.runs.clear();
  delivery_.locate(worker.delivery);
  const std::uint32_t pieces = ahead_ ? 0 : source_claims_.size();
  const NeuronRange sources = {pieces * seat / working_, pieces * (seat + 1) / working_};
  fire_sources(sources, worker);
  for (std::uint64_t idle = 0; !delivery_.is_located(); idle += kLooksInPause) {
    if (failed_.load(std::memory_order_relaxed)) return;
    idle < kLongestWait ? __builtin_ia32_pause() : std::this_thread::yield();
  }
  const Home home(layout_.own_bands(), seat, working_);
  for (const NeuronRange bands : {home.whole_bands(), home.shared_bands()}) {
    for (std::uint32_t band = bands.first; band < bands.last; ++band) visit(band, home, Reach::kHome, worker);
  }
  if (working_ == 1) return;
  fire_sources({sources.last, pieces}, worker);
  fire_sources({0, sources.first}, worker);
  // Or it would race the others for their first work, and sums and queues would move in every tick.
  for (std::uint32_t idle = 0; worker.delivery.events == 0 && idle < kPatience; idle += kLooksInPause)
    __builtin_ia32_pause();
  help(home, worker);
}

// Backward from home, so as to meet each other thread from the end of its bands.
void ModuleEngine::help(const Home& home, Worker& worker) {
  const NeuronRange own = layout_.own_bands();
  const std::uint32_t start = (is_empty(home.whole_bands()) ? home.shared_bands() : home.whole_bands()).last;
  std::uint32_t idle = 0;
  for (Reach reach = Reach::kUnbegun; !failed_.load(std::memory_order_relaxed);) {
    const std::uint64_t events = worker.delivery.events;
    bool unfinished = reach == Reach::kUnbegun;
    for (std::uint32_t back = 1; back <= own.size(); ++back) {
      unfinished |= visit(start - back + (start - own.first < back ? own.size() : 0), home, reach, worker);
    }
    if (!unfinished) return;
    idle = (worker.delivery.events == events ? idle : 0) + own.size() + kLooksInPause;
    // Yielding here would hold up the end of the loop, by a whole time slice on a busy machine.
    if (idle > kLongestWait && reach == Reach::kNeurons)
      return gave_up_.store(true, std::memory_order_relaxed);
    reach = idle < kPatience ? Reach::kBegun : Reach::kNeurons;
    __builtin_ia32_pause();
  }
}

void ModuleEngine::fire_sources(NeuronRange pieces, Worker& worker) {
  for (std::uint32_t index = pieces.first; index < pieces.last; ++index) {
    std::atomic<bool>& taken = source_claims_[index].taken;
    if (taken.load(std::memory_order_relaxed) || taken.exchange(true, std::memory_order_relaxed)) continue;
    fire(sources_.pieces()[index], worker);
  }
}

// Says whether the band may still have work for this thread.
bool ModuleEngine::visit(std::uint32_t index, const Home& home, Reach reach, Worker& worker) {
  Band& band = bands_[index];
  const Slices free = band.free.load(std::memory_order_relaxed);
  if (free == 0 && !ahead_) return false;
  Slices wanted = home.slices_of(index);
  Upcoming upcoming(state_.v() + band.slots.first, band.slots.size() * sizeof(float),
                    !ahead_ && wanted == kAllSlices ? state_.arrays() : 0,
                    (state_.array(1) - state_.array(0)) * sizeof(float));
  const bool summed = delivery_.sum(index, reach == Reach::kHome ? home.wide_before() : UINT32_MAX,
                                    reach != Reach::kUnbegun, worker.delivery, upcoming);
  if (ahead_) {
    if (free != 0 && band.free.exchange(0, std::memory_order_relaxed) != 0) draw_noise(band);
    return summed;
  }
  if (reach == Reach::kNeurons) wanted = kAllSlices;
  if ((!summed && (free & wanted) == 0) || !delivery_.is_summed(index)) return true;
  const bool all_here = delivery_.collect(index, worker.delivery);
  if (summed && all_here && !home.is_left_over(index)) wanted = kAllSlices;
  if (working_ == 1 || (all_here && !band.takes_substeps)) {
    advance_free(band, wanted, worker);
  } else {
    for (Slices some = kQuarter; (some & kAllSlices) != 0; some <<= kSlices / 4)
      advance_free(band, wanted & some, worker);
  }
  return band.free.load(std::memory_order_relaxed) != 0;
}

void ModuleEngine::advance_free(Band& band, Slices wanted, Worker& worker) {
  if ((band.free.load(std::memory_order_relaxed) & wanted) == 0) return;
  const std::uint32_t origin = round_down(band.slots.first, kLanes);
  const std::uint32_t width = round_up((band.slots.last - origin - 1) / kSlices + 1, kLanes);
  for (Slices got = band.free.fetch_and(~wanted, std::memory_order_relaxed) & wanted; got != 0;) {
    const std::uint32_t first = std::countr_zero(got);
    const std::uint32_t last = first + std::countr_one(got >> first);
    const NeuronRange slots = overlap(band.slots, {origin + first * width, origin + last * width});
    if (!is_empty(slots)) advance(band, slots, worker);
    got = got >> last << last;
  }
}

}  // namespace myelin::engine
