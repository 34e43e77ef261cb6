#include "trial/firing.h"

#include <algorithm>
#include <cmath>

#include "engine/lockstep.h"
#include "trial/miniature.h"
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

double scale_for(const Model& model, Tick ticks) {
  double neurons = 0;
  double synapses = 0;
  double bytes = 0;
  for (const ModuleSpec& module : model.modules) neurons += module.size();
  for (const Projection& projection : model.projections) synapses += projection.synapses();
  const Wiring wiring(model);
  for (ModuleId module = 0; module < model.modules.size(); ++module)
    bytes += expected_bytes(model, wiring, module);
  const double wholes = std::max({1.0, neurons / kWholeNeurons, synapses / kWholeSynapses});
  const double length = std::clamp(static_cast<double>(ticks) / kUsualTicks, 1.0, std::min(wholes, kLongest));
  return std::min({1 / std::sqrt(wholes * length), kMostWholes / (wholes * length), kMostBytes / bytes});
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

}  // namespace

Firing observe_firing(const Model& model, const Segments& segments, Parallel& parallel,
                      const std::function<void(double)>& tell, std::chrono::seconds longest) {
  std::vector<Window> windows = choose_windows(model, follow_for(model, segments));
  Tick ticks = 0;
  for (const Window& window : windows) ticks += window.weight > 0 ? window.ticks : 0;
  const double scale = scale_for(model, ticks);
  windows.back().ticks += round_up(ticks, kStretchTicks) - ticks;
  Miniature small = shrink(model, segments, std::vector(model.modules.size(), scale));
  splice(small.model, windows);
  if (scale < kFarSmaller) spread_volleys(small.model);

  Serial serial;
  Lockstep run(small.model, {.fails_unless_finite = false}, scale < 1 ? parallel : serial, serial);
  Observer observer(segments, small);
  const auto began = std::chrono::steady_clock::now();
  const auto spent = [&] { return std::chrono::steady_clock::now() - began; };
  // The modules of a smaller model stay in cache anyway.
  std::vector outputs(scale < kFarSmaller && model.modules.size() > 1 ? run.stride() : 1, run.outputs());
  std::size_t seen = 0;
  for (const Window& window : windows) {
    for (Tick tick = window.first; tick < window.first + window.ticks; ++tick) {
      if (observer.has_begun() && spent() >= longest) return std::move(observer).finish();
      const std::size_t slot = seen++ % outputs.size();
      if (slot == 0) run.step_many(outputs);
      // With too little time to let the start die away, the start is what there is to go by.
      const double weight = window.weight == 0 && 2 * spent() >= longest ? 1 : window.weight;
      if (weight > 0) observer.count(outputs[slot], tick, weight);
      tell(std::min(1.0, static_cast<double>(run.tick()) / static_cast<double>(ticks)));
    }
  }
  return std::move(observer).finish();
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
