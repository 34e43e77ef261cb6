#include "trial/timeline.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <numeric>

#include "base/hash.h"

namespace myelin::trial {
namespace {

constexpr Tick kLastTick = Tick{1} << 42;  // no run gets further
constexpr Tick kQuickPeriod = 256;         // a stimulus that repeats this often counts as one that stays on
constexpr Tick kMostRepeats = 64;          // that are looked at, of one stimulus
constexpr Tick kCountedTicks = 32;         // over which listed spikes make a rate
constexpr Tick kLeastFollow = 8;
constexpr Tick kMostFollows = 24;  // the length of a trial, beyond which each combination gets less

// From this tick on, the drive is another. Drives are told apart by the XOR of all changes so far.
using Changes = std::map<Tick, Digest>;

Digest mark(std::uint64_t kind, std::uint64_t index, std::uint64_t level = 0) {
  return hash(bytes_of(std::vector{kind, index, level}));
}

void add_span(Changes& changes, Tick start, Tick stop, Digest what) {
  if (start < kLastTick) changes[start] ^= what;
  if (stop < kLastTick) changes[stop] ^= what;
}

bool repeats_slowly(const Stimulus& stimulus, Step steps) { return stimulus.every > kQuickPeriod * steps; }

// How many ticks have some of the steps before `stop`.
Tick ticks_until(Step stop, Step steps) { return stop / steps + (stop % steps > 0 ? 1 : 0); }

Tick tick_of(double ms) { return static_cast<Tick>(std::clamp<double>(std::ceil(ms), 0, kLastTick)); }

void add_sources(Changes& changes, const Population& population, Step steps, std::uint64_t index) {
  if (population.cell == Cell::kPoissonSource) {
    const double start = population.params.at("start").mean();
    add_span(changes, tick_of(start), tick_of(start + population.params.at("duration").mean()),
             mark(1, index));
  }
  std::map<Tick, std::uint64_t> counts;
  for (const std::vector<Step>& train : population.spike_ticks) {
    for (const Step step : train) ++counts[round_down(step / steps, kCountedTicks)];
  }
  for (const auto& [tick, count] : counts) {
    const std::uint64_t hz = count * 1000 / kCountedTicks / population.neurons.size();
    if (hz > 1) add_span(changes, tick, tick + kCountedTicks, mark(2, index, std::bit_width(hz) / 2));
  }
}

struct Drive {
  Changes changes{{0, 0}};
  Tick end = 0;  // by when it has done all that it ever does
};

Drive drive_of(const Model& model, Tick follow) {
  Drive drive;
  std::uint64_t index = 0;
  for (const ModuleSpec& module : model.modules) {
    for (const Population& population : module.populations)
      add_sources(drive.changes, population, module.steps, index++);
  }
  for (const Stimulus& stimulus : model.stimuli) {
    const Step steps = model.steps_of(stimulus.to);
    if (!repeats_slowly(stimulus, steps)) {
      add_span(drive.changes, stimulus.start / steps,
               stimulus.every == 0 ? ticks_until(stimulus.stop, steps) : kLastTick, mark(0, index));
    }
    ++index;
  }
  // What stays for ever counts as much as all that went before.
  const Tick last = drive.changes.rbegin()->first;
  drive.end = last + std::max(last, follow);
  for (const Stimulus& stimulus : model.stimuli) {
    const Step steps = model.steps_of(stimulus.to);
    if (!repeats_slowly(stimulus, steps) || stimulus.start / steps >= kLastTick) continue;
    const Tick stop = std::min(ticks_until(stimulus.stop, steps), kLastTick);
    drive.end = std::max({drive.end, stimulus.every / steps, stop + follow});
  }
  drive.end = std::min(drive.end, kLastTick);
  for (const Stimulus& stimulus : model.stimuli) {
    ++index;
    const Step steps = model.steps_of(stimulus.to);
    if (!repeats_slowly(stimulus, steps)) continue;
    const Step length = std::min(stimulus.stop - stimulus.start, kLastTick * steps);
    for (Step start = stimulus.start, repeat = 0; start / steps < drive.end && repeat < kMostRepeats;
         ++repeat) {
      add_span(drive.changes, start / steps, ticks_until(start + length, steps), mark(0, index));
      start += stimulus.every;
    }
  }
  drive.changes.erase(drive.changes.lower_bound(drive.end), drive.changes.end());
  return drive;
}

std::vector<Window> windows_of(const Drive& drive, Tick follow, Tick settling) {
  struct Seen {
    Tick simulated = 0;
    Tick skipped = 0;
  };
  std::map<Digest, Seen> seen;
  std::vector<Window> windows;
  std::vector<Digest> drives;  // of the windows
  Digest current = 0;
  for (auto change = drive.changes.begin(); change != drive.changes.end();) {
    const Tick first = std::max(change->first, settling);
    current ^= change->second;
    const Tick length = (++change == drive.changes.end() ? drive.end + settling : change->first) - first;
    Seen& so_far = seen[current];
    const Tick ticks = std::min(length, follow - so_far.simulated);
    so_far.simulated += ticks;
    so_far.skipped += length - ticks;
    if (ticks > 0) {
      windows.push_back({first, ticks});
      drives.push_back(current);
    }
  }
  for (std::size_t index = 0; index < windows.size(); ++index) {
    const Seen& all = seen[drives[index]];
    windows[index].weight += static_cast<double>(all.skipped) / static_cast<double>(all.simulated);
  }
  if (settling > 0) windows.insert(windows.begin(), {0, settling, 0});
  return windows;
}

// Maps a run's steps to a trial's, in a module with so many in a tick. Those that are cut out go to the start
// of the next window.
class Splicer {
 public:
  Splicer(const std::vector<Window>& windows, std::uint32_t steps)
      : windows_(windows), steps_(steps), starts_{0} {
    for (const Window& window : windows) starts_.push_back(starts_.back() + window.ticks * steps);
  }

  Step operator()(Step step) const {
    const std::size_t index = window_from(step);
    return starts_[index] +
           (index < windows_.size() ? std::max<Step>(0, step - windows_[index].first * steps_) : 0);
  }

  void add(std::vector<Stimulus>& spliced, const Stimulus& stimulus) const {
    Stimulus piece = stimulus;
    const Step length = stimulus.stop - stimulus.start;
    if (!repeats_slowly(stimulus, steps_)) {
      piece.start = (*this)(stimulus.start);
      piece.stop = stimulus.every == 0 ? (*this)(stimulus.stop) : piece.start + length;
      if (piece.start < piece.stop) spliced.push_back(piece);
      return;
    }
    piece.every = 0;
    for (Step start = stimulus.start; window_from(start) < windows_.size();) {
      piece.start = (*this)(start);
      piece.stop = (*this)(start + length);
      if (piece.start < piece.stop) spliced.push_back(piece);
      const Step gap = windows_[window_from(start)].first * steps_ - start;
      start += std::max(stimulus.every, round_down(gap, stimulus.every));
    }
  }

  void retime(Population& population) const {
    for (std::vector<Step>& train : population.spike_ticks) {
      std::erase_if(train, [&](Step step) { return (*this)(step) == (*this)(step + 1); });
      for (Step& step : train) step = (*this)(step);
    }
    if (population.cell != Cell::kPoissonSource) return;
    // All of them together, which can only raise their peak.
    Distribution& start = population.params.at("start");
    Distribution& duration = population.params.at("duration");
    const auto retimed = [&](double ms) { return in_ms((*this)(tick_of(ms) * steps_), steps_); };
    const double stop = retimed(start.mean() + duration.mean());
    start = {.a = retimed(start.mean())};
    duration = {.a = stop - start.a};
    population.listed.erase("start");
    population.listed.erase("duration");
  }

 private:
  // The first that ends after the step.
  std::size_t window_from(Step step) const {
    const auto ended = [&](const Window& window) { return (window.first + window.ticks) * steps_ <= step; };
    return std::ranges::partition_point(windows_, ended) - windows_.begin();
  }

  const std::vector<Window>& windows_;
  std::uint32_t steps_;
  std::vector<Step> starts_;
};

}  // namespace

std::vector<Window> choose_windows(const Model& model, Tick follow) {
  const Drive drive = drive_of(model, follow);
  const Tick steady = drive.changes.size() == 1 ? drive.end : std::next(drive.changes.begin())->first;
  const Tick settling = steady > follow / 4 ? follow / 4 : 0;
  for (Tick each = follow;; each /= 2) {
    std::vector<Window> windows = windows_of(drive, each, settling);
    const Tick ticks = std::transform_reduce(windows.begin(), windows.end(), Tick{0}, std::plus(),
                                             std::mem_fn(&Window::ticks));
    if (ticks <= kMostFollows * follow || each <= kLeastFollow) return windows;
  }
}

std::vector<Window> windows_between(const std::vector<Window>& windows, Tick first, Tick stop) {
  std::vector<Window> between;
  for (Tick start = 0; const Window& window : windows) {
    const Tick skipped = std::max<Tick>(first - start, 0);
    const Tick ticks = std::min(window.ticks, stop - start) - skipped;
    if (ticks > 0) between.push_back({window.first + skipped, ticks, window.weight});
    start += window.ticks;
  }
  return between;
}

void splice(Model& model, const std::vector<Window>& windows) {
  std::map<std::uint32_t, Splicer> splicers;
  for (const ModuleSpec& module : model.modules) splicers.try_emplace(module.steps, windows, module.steps);
  std::vector<Stimulus> stimuli;
  for (const Stimulus& stimulus : model.stimuli)
    splicers.at(model.steps_of(stimulus.to)).add(stimuli, stimulus);
  model.stimuli = std::move(stimuli);
  for (ModuleSpec& module : model.modules) {
    for (Population& population : module.populations) splicers.at(module.steps).retime(population);
  }
}

}  // namespace myelin::trial
