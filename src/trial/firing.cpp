#include "trial/firing.h"

#include <algorithm>
#include <cmath>
#include <mutex>

#include "engine/lockstep.h"
#include "trial/miniature.h"
#include "trial/sampling.h"
#include "trial/size.h"
#include "trial/timeline.h"
#include "trial/volleys.h"

namespace myelin::trial {
namespace {

// A model of up to this size is tried whole. One of n times that is shrunk by the square root of n, since the
// fewer the neurons, the more inputs they share, which raises their rates. See journal/measured-costs.md.
constexpr double kWholeNeurons = 20'000;
constexpr double kWholeSynapses = 20'000'000;
constexpr double kMostWholes = 32;    // in a miniature
constexpr double kMostBytes = 1.5e9;  // likewise
// A longer trial counts as a larger model, up to this many times.
constexpr double kUsualTicks = 1000;
constexpr double kLongest = 8;

constexpr double kFarSmaller = 0.25;  // the volleys of a larger miniature are much like the model's own

// Shorter peaks are mostly absorbed by the lead, and in a miniature they are mostly chance.
constexpr Tick kStretchTicks = 50;

// A long trial of a large model is cut into *spans* that run side by side, since the ticks of one miniature
// are too short to keep many threads busy. Each span begins early, to find the state of the one before.
constexpr Tick kLeastSpanTicks = 2000;
constexpr Tick kMostSpans = 4;
constexpr Tick kSpanLeadIn = 300;
// Two spans must fire about as much in the last of the ticks that they share.
constexpr Tick kSeamTicks = 100;
constexpr double kSeamRatio = 1.25;

double bytes_of_all(const Model& model) {
  const Wiring wiring(model);
  double bytes = 0;
  for (ModuleId module = 0; module < model.modules.size(); ++module)
    bytes += expected_bytes(model, wiring, module);
  return bytes;
}

double scale_for(const Model& model, Tick ticks) {
  double neurons = 0;
  double synapses = 0;
  for (const ModuleSpec& module : model.modules) neurons += module.size();
  for (const Projection& projection : model.projections) synapses += projection.synapses();
  const double wholes = std::max({1.0, neurons / kWholeNeurons, synapses / kWholeSynapses});
  const double length = std::clamp(static_cast<double>(ticks) / kUsualTicks, 1.0, std::min(wholes, kLongest));
  return std::min(
      {1 / std::sqrt(wholes * length), kMostWholes / (wholes * length), kMostBytes / bytes_of_all(model)});
}

// Shrinking leaves the number of these, so a model with very many is followed for less long.
Tick follow_for(const Model& model, const Segments& segments) {
  constexpr Tick kSteps = Tick{1} << 22;
  const auto pieces =
      static_cast<Tick>(8 * model.modules.size() + segments.size() + model.projections.size());
  return std::clamp<Tick>(round_down(kSteps / pieces, kStretchTicks), kStretchTicks, 10 * kStretchTicks);
}

class Observer {
 public:
  Observer(const Segments& segments, const Miniature& small)
      : segments_(segments), small_(small), weighted_spikes_(segments.size()) {}

  void count(const std::vector<TickOutput>& outputs, Tick tick, double weight) {
    if (ticks_ == 0) stretches_.push_back({.first = tick, .rates = std::vector<float>(segments_.size())});
    Stretch& stretch = stretches_.back();
    if (ticks_ <= kStretchTicks / 2) stretch.middle = tick;
    stretch.share += weight;
    for (ModuleId module = 0; module < outputs.size(); ++module) {
      SegmentId id = segments_.of(module).front();
      const std::uint32_t steps = small_.model.modules[module].steps;
      for (const NeuronId spike : outputs[module].fired) {
        while (spike >= spike_range(small_.neurons[id], steps).last) ++id;
        ++stretch.rates[id];
        weighted_spikes_[id] += weight;
      }
    }
    if (++ticks_ == kStretchTicks) close_stretch();
  }

  bool has_begun() const { return !stretches_.empty(); }

  void append(Observer later) {
    if (ticks_ > 0) close_stretch();
    std::ranges::move(later.stretches_, std::back_inserter(stretches_));
    std::ranges::transform(weighted_spikes_, later.weighted_spikes_, weighted_spikes_.begin(), std::plus());
    ticks_ = later.ticks_;
  }

  Firing finish() && {
    if (ticks_ > 0) close_stretch();
    double all = 0;
    for (const Stretch& stretch : stretches_) all += stretch.share;
    for (Stretch& stretch : stretches_) stretch.share /= all;
    std::vector<float> mean;
    mean.reserve(weighted_spikes_.size());
    for (SegmentId id = 0; const double spikes : weighted_spikes_)
      mean.push_back(static_cast<float>(spikes / all / small_.neurons[id++].size()));
    return {std::move(stretches_), std::move(mean)};
  }

 private:
  void close_stretch() {
    for (SegmentId id = 0; float& rate : stretches_.back().rates)
      rate /= static_cast<float>(ticks_ * small_.neurons[id++].size());
    ticks_ = 0;
  }

  const Segments& segments_;
  const Miniature& small_;
  std::vector<Stretch> stretches_;
  std::vector<double> weighted_spikes_;  // by segment
  Tick ticks_ = 0;                       // in the last stretch, while it is open
};

struct Span {
  std::vector<Window> windows;
  Observer observer;
  std::vector<double> spikes{0};  // before each of its ticks, and in all

  double spikes_at_seam(std::size_t end) const { return spikes[end] - spikes[end - kSeamTicks]; }
};

// Not if activity outlasts its cause, as in an attractor. If time ran out, there is none to try again.
bool continues(const Span& earlier, const Span& later) {
  if (std::min(earlier.spikes.size(), later.spikes.size()) <= kLeastSpanTicks) return true;
  const double one = earlier.spikes_at_seam(earlier.spikes.size() - 1);
  const double other = later.spikes_at_seam(kSpanLeadIn);
  return std::max(one, other) <= kSeamRatio * std::min(one, other);
}

class MiniatureRun {
 public:
  MiniatureRun(const Model& model, const Segments& segments, Parallel& parallel,
               const std::function<void(double)>& tell, std::chrono::seconds longest)
      : segments_(segments),
        parallel_(parallel),
        tell_(tell),
        longest_(longest),
        windows_(choose_windows(model, follow_for(model, segments))) {
    for (const Window& window : windows_) (window.weight > 0 ? ticks_ : settling_) += window.ticks;
    scale_ = scale_for(model, ticks_);
    windows_.back().ticks += round_up(ticks_, kStretchTicks) - ticks_;
    ticks_ = round_up(ticks_, kStretchTicks);
    small_ = shrink(model, segments, std::vector(model.modules.size(), scale_), sample_projections(model));
  }

  Firing observe() {
    std::vector<Span> spans = run_spans(span_count());
    if (std::ranges::adjacent_find(spans, std::not_fn(continues)) != spans.end()) spans = run_spans(1);
    for (Span& later : std::span(spans).subspan(1)) spans[0].observer.append(std::move(later.observer));
    return std::move(spans[0].observer).finish();
  }

 private:
  using Clock = std::chrono::steady_clock;

  Tick span_count() const {
    if (scale_ >= kFarSmaller || ticks_ < 2 * kLeastSpanTicks ||
        std::ranges::any_of(small_.model.projections, &Projection::learns))
      return 1;
    const auto fitting =
        static_cast<Tick>(std::clamp<double>(kMostBytes / bytes_of_all(small_.model), 1, kMostSpans));
    return std::min(ticks_ / kLeastSpanTicks, fitting);
  }

  std::vector<Span> run_spans(Tick count) {
    const auto start_of = [&](Tick span) {
      return settling_ + round_down(ticks_ * span / count, kStretchTicks);
    };
    std::vector<Span> spans;
    for (Tick span = 0; span < count; ++span) {
      const Tick start = start_of(span);
      std::vector<Window> windows = windows_between(windows_, span == 0 ? 0 : start - kSpanLeadIn, start);
      for (Window& window : windows) window.weight = 0;
      std::ranges::copy(windows_between(windows_, start, start_of(span + 1)), std::back_inserter(windows));
      spans.push_back({std::move(windows), Observer(segments_, small_)});
    }
    const Tick in_turn = (count + parallel_.width() - 1) / parallel_.width();
    parallel_.for_each(spans.size(), [&](std::size_t index) { run(spans[index], longest_ / in_turn); });
    return spans;
  }

  void run(Span& span, Clock::duration longest) {
    Model model = small_.model;
    splice(model, span.windows);
    if (scale_ < kFarSmaller) spread_volleys(model);
    Serial serial;
    // Threads share out the modules, or the bands of the only one if even its miniature has long steps.
    const bool splits = model.modules.size() == 1 && model.modules[0].steps > 1 && scale_ < kFarSmaller / 4;
    Lockstep run(model, {.threads = splits ? parallel_.width() : 1, .fails_unless_finite = false},
                 scale_ < 1 && !splits ? parallel_ : serial, splits ? parallel_ : serial);
    const Clock::time_point began = Clock::now();
    // The modules of a smaller model stay in cache anyway.
    std::vector outputs(scale_ < kFarSmaller && model.modules.size() > 1 ? run.stride() : 1, run.outputs());
    for (const Window& window : span.windows) {
      for (Tick tick = window.first; tick < window.first + window.ticks; ++tick) {
        const Clock::duration spent = Clock::now() - began;
        if (span.observer.has_begun() && spent >= longest) return;
        const std::size_t slot = (span.spikes.size() - 1) % outputs.size();
        if (slot == 0) run.step_many(outputs);
        // With too little time to let the start die away, the start is what there is to go by.
        const double weight = window.weight == 0 && 2 * spent >= longest ? 1 : window.weight;
        if (weight > 0) span.observer.count(outputs[slot], tick, weight);
        span.spikes.push_back(span.spikes.back());
        for (const TickOutput& output : outputs[slot])
          span.spikes.back() += static_cast<double>(output.fired.size());
        const std::lock_guard lock(telling_);
        tell_(std::min(1.0, ++ticks_done_ / static_cast<double>(ticks_)));
      }
    }
  }

  const Segments& segments_;
  Parallel& parallel_;
  const std::function<void(double)>& tell_;
  const Clock::duration longest_;
  std::vector<Window> windows_;
  Tick settling_ = 0;
  Tick ticks_ = 0;  // after those
  double scale_ = 1;
  Miniature small_;
  std::mutex telling_;
  double ticks_done_ = 0;
};

}  // namespace

Firing observe_firing(const Model& model, const Segments& segments, Parallel& parallel,
                      const std::function<void(double)>& tell, std::chrono::seconds longest) {
  return MiniatureRun(model, segments, parallel, tell, longest).observe();
}

double spikes_of(const Segments& segments, const std::vector<float>& rates, ModuleId module,
                 std::span<const NeuronRange> ranges) {
  double spikes = 0;
  segments.for_each(module, ranges,
                    [&](SegmentId id, NeuronRange part) { spikes += 1.0 * rates[id] * part.size(); });
  return spikes;
}

double events_of(const Segments& segments, const std::vector<float>& rates, const Projection& projection) {
  const Group& from = projection.from;
  return spikes_of(segments, rates, from.module, from.ranges) * projection.synapses() / from.size();
}

}  // namespace myelin::trial
