#include "trial/trial.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "placement/upkeep.h"
#include "platform/posix/compute_pool.h"
#include "protocol/setup.h"
#include "trial/abridging.h"
#include "trial/bench.h"
#include "trial/phases.h"
#include "trial/pooling.h"
#include "trial/size.h"

namespace myelin {
namespace {

using namespace trial;

constexpr double kTicksInSecond = double{kSecond} / kTickLength;
// A module is timed again at its extremes only if they are this many times off its mean.
constexpr double kNotablyOff = 1.25;

// Cores against busyness, between the points that were timed.
class Curve {
 public:
  void add(double busyness, double cores) {
    points_.emplace_back(busyness, points_.empty() ? cores : std::max(cores, points_.back().second));
  }

  double operator()(double busyness) const {
    const auto above = std::ranges::lower_bound(points_, busyness, {}, &Point::first);
    if (above == points_.begin()) return above->second * busyness / above->first;
    const Point& below = *std::prev(above);
    if (above == points_.end()) return below.second * busyness / below.first;
    return std::lerp(below.second, above->second, (busyness - below.first) / (above->first - below.first));
  }

 private:
  using Point = std::pair<double, double>;
  std::vector<Point> points_;
};

// A module, as far as the trial has come with it.
struct Subject {
  std::vector<double> busy;           // by stretch
  std::vector<const Stretch*> timed;  // ascending in that
  Timings timings;
  Curve curve;
  double speed = 0;  // of the core, while it was timed
};

class Trial {
 public:
  Trial(const Model& model, const TrialOptions& options)
      : model_(model),
        options_(options),
        wiring_(model),
        segments_(model),
        team_(options.threads),
        firing_(observe_firing(model, segments_, team_, [&](double done) { options.tell(done / 2); })),
        stimuli_(model.modules.size()),
        noises_(model.modules.size()),
        cores_(firing_.stretches.size()) {
    for (const Stimulus& stimulus : model.stimuli) {
      stimuli_[stimulus.to.module].push_back(&stimulus);
      if (stimulus.kind == Stimulus::Kind::kPoisson) noises_[stimulus.to.module].push_back(&stimulus);
    }
    double in_tick = 0;
    for (ModuleId module = 0; module < model.modules.size(); ++module)
      in_tick += busyness(module, firing_.mean);
    all_busyness_ = in_tick;
    for (const Projection& projection : model.projections) {
      if (!projection.plasticity) continue;
      plastic_.insert(projection.to.module);
      in_tick += plastic_work(projection);
    }
    most_ticks_ = options.most_work / in_tick;
  }

  Costs costs() {
    Costs costs{.activity = activity()};
    for (ModuleId module = 0; module < model_.modules.size(); ++module) add_subject(module);
    const std::vector<Abridgement> abridged = abridge(model_, wiring_, busyness_, options_.most_building);
    abridged.empty() ? time_in_turn() : time_abridged(abridged);
    std::vector<double> speeds;
    std::vector<double> mean_busyness;
    for (ModuleId module = 0; module < model_.modules.size(); ++module) {
      const Subject& like = subjects_[abridged.empty() ? module : abridged[module].like];
      costs.modules.push_back(cost_of(module, like.curve, like.timings));
      speeds.push_back(like.speed);
      mean_busyness.push_back(busyness_[module].mean);
    }
    find_phases(firing_.stretches, cores_, costs);
    costs.speed =
        static_cast<float>(std::reduce(speeds.begin(), speeds.end()) / static_cast<double>(speeds.size()));
    for (ModuleId module = 0; module < model_.modules.size(); ++module)
      costs.modules[module].scale(speeds[module] / costs.speed);
    pool_like_modules(model_, wiring_, mean_busyness, costs.modules);
    for (ModuleId module = 0; module < model_.modules.size(); ++module)
      add_upkeep(module, costs.modules[module]);
    return costs;
  }

 private:
  // The things that a tick does, all counted alike. Their cost is measured, so this only has to rise with it.
  double busyness(ModuleId module, const std::vector<float>& rates) const {
    const NeuronRange all{0, model_.modules[module].size()};
    double things =
        all.size() * model_.modules[module].steps + spikes_of(segments_, rates, module, {&all, 1});
    for (const std::uint32_t index : wiring_.modules[module].projections)
      things += events_of(segments_, rates, model_.projections[index]);
    return things;
  }

  // Roughly, in static events, and at its worst.
  double plastic_work(const Projection& projection) const {
    constexpr double kInKernel = 10;
    constexpr double kOneByOne = 100;
    const Plasticity& plasticity = projection.plasticity.value();
    const Group& to = projection.to;
    const double events = events_of(segments_, firing_.mean, projection);
    if (plasticity.rule == Plasticity::Rule::kTeacher) {
      const Modulator& teacher = plasticity.modulator.value();
      return events * (kOneByOne + 1.0 * teacher.from.size() / teacher.channels);
    }
    const double pairs =
        plasticity.pairs_spikes() || plasticity.own
            ? spikes_of(segments_, firing_.mean, to.module, to.ranges) * projection.synapses() / to.size()
            : 0;
    // At a fine step a spike may have thousands of rows, each of which is looked up.
    const double rows = model_.steps_of(to) == 1 ? 0
                                                 : spikes_of(segments_, firing_.mean, projection.from.module,
                                                             projection.from.ranges) *
                                                       (projection.max_delay - projection.min_delay + 1);
    return rows * kOneByOne +
           (events + pairs) * (plasticity.is_modulated() || plasticity.own || !plasticity.drawn.empty()
                                   ? kOneByOne
                                   : kInKernel);
  }

  Nanos time_for(ModuleId module) const {
    if (plastic_.contains(module)) return options_.most_time / std::ssize(plastic_);
    const double share = std::max(busyness(module, firing_.mean) / all_busyness_,
                                  1 / static_cast<double>(model_.modules.size()));
    return std::llround(share * static_cast<double>(options_.most_time));
  }

  double draws(ModuleId module, Tick tick) const {
    const std::uint32_t steps = model_.modules[module].steps;
    double neurons = 0;
    for (const Stimulus* stimulus : noises_[module]) {
      if (stimulus->is_on(tick * steps)) neurons += stimulus->to.size() * steps;
    }
    return neurons;
  }

  // In a tick: what it fires, takes in and reads out.
  double logged_bytes(ModuleId module) const {
    constexpr double kSpikeBytes = 1.5;
    const ModuleWiring& wired = wiring_.modules[module];
    const NeuronRange all{0, model_.modules[module].size()};
    double spikes = spikes_of(segments_, firing_.mean, module, {&all, 1});
    for (const LinkId id : wired.incoming)
      spikes += spikes_of(segments_, firing_.mean, wiring_.links[id].source, wiring_.links[id].senders);
    return spikes * kSpikeBytes +
           static_cast<double>((wired.probe_values + wired.actuator_values) * sizeof(float));
  }

  // From the engine's cost to a copy's.
  void add_upkeep(ModuleId module, ModuleCost& cost) const {
    const double logged = logged_bytes(module);
    const double fixed = scheduling_cores(wiring_.modules[module]) + logged * kLoggedByteCores;
    cost.scale(kSharingFactor);
    cost.cores += fixed;
    for (float& cores : cost.by_phase) cores += static_cast<float>(fixed);
    // Its ticks since the checkpoint, and those of the chunk that is being written.
    cost.tail_bytes = logged * 2 * kChunkTicks;
    cost.bytes += cost.tail_bytes;
  }

  void add_subject(ModuleId module) {
    const std::vector<Stretch>& stretches = firing_.stretches;
    std::vector<double>& busy = subjects_.emplace_back().busy;
    double mean = busyness(module, firing_.mean);
    for (const Stretch& stretch : stretches) {
      busy.push_back(busyness(module, stretch.rates) + draws(module, stretch.middle));
      mean += stretch.share * draws(module, stretch.middle);
    }
    const auto usual = std::ranges::min_element(busy, {}, [&](double one) { return std::abs(one - mean); });
    const auto [least, most] = std::ranges::minmax_element(busy);
    busyness_.push_back({mean, *most});
    std::vector<const Stretch*>& timed = subjects_.back().timed;
    if (*least * kNotablyOff < *usual) timed.push_back(&stretches[least - busy.begin()]);
    timed.push_back(&stretches[usual - busy.begin()]);
    if (*most > kNotablyOff * *usual) timed.push_back(&stretches[most - busy.begin()]);
  }

  void note(ModuleId module, Timings timings, Yardstick& yardstick) {
    Subject& subject = subjects_[module];
    for (std::size_t index = 0; const Stretch* stretch : subject.timed)
      subject.curve.add(subject.busy[stretch - firing_.stretches.data()], timings.cores[index++]);
    subject.timings = std::move(timings);
    subject.speed = yardstick.take_speed();
  }

  void tell_timed(std::size_t done, std::size_t all) const {
    options_.tell((1 + static_cast<double>(done) / static_cast<double>(all)) / 2);
  }

  BenchSetting setting_for(ModuleId module, Parallel& parallel, Yardstick& yardstick) const {
    return {model_,      wiring_,         segments_, parallel, yardstick, options_.most_bytes,
            most_ticks_, time_for(module)};
  }

  void time_in_turn() {
    Yardstick yardstick;
    for (ModuleId module = 0; module < subjects_.size(); ++module) {
      note(module,
           time_module(setting_for(module, team_, yardstick), module, stimuli_[module],
                       subjects_[module].timed),
           yardstick);
      tell_timed(module + 1, subjects_.size());
    }
  }

  // In groups that fit the memory, and whose modules take about as long.
  void time_abridged(const std::vector<Abridgement>& abridged) {
    std::vector<ModuleId> order;
    for (ModuleId module = 0; module < abridged.size(); ++module) {
      if (abridged[module].like == module) order.push_back(module);
    }
    std::ranges::stable_sort(order, std::greater(), [&](ModuleId module) { return abridged[module].work; });
    std::vector<std::optional<Yardstick>> yardsticks(
        std::min(order.size(), std::size_t{2} * options_.threads));
    team_.for_each(yardsticks.size(), [&](std::size_t index) { yardsticks[index].emplace(); });
    Serial serial;
    for (std::size_t next = 0; next < order.size(); tell_timed(next, order.size())) {
      std::vector<BenchJob> jobs;
      for (double bytes = 0; next < order.size() && jobs.size() < yardsticks.size(); ++next) {
        const ModuleId module = order[next];
        bytes += expected_bytes(model_, wiring_, module) * abridged[module].share;
        if (!jobs.empty() && 2 * bytes > options_.most_bytes) break;
        BenchSetting setting = setting_for(module, serial, yardsticks[jobs.size()].value());
        setting.share = abridged[module].share;
        jobs.push_back({setting, module, stimuli_[module], subjects_[module].timed});
      }
      std::vector<Timings> timings = time_side_by_side(jobs, team_);
      for (std::size_t index = 0; const BenchJob& job : jobs)
        note(job.module, std::move(timings[index++]), job.setting.yardstick);
    }
  }

  ModuleCost cost_of(ModuleId module, const Curve& curve, const Timings& timings) {
    const std::vector<Stretch>& stretches = firing_.stretches;
    const std::vector<double>& busy = subjects_[module].busy;
    // A stretch may join a burst to a long calm, whose weight the burst must not get. So the stretches give
    // only the bend of the curve, and the mean rates its height.
    double cores = 0;
    double weighed = 0;
    for (std::size_t index = 0; index < stretches.size(); ++index) {
      cores_[index].push_back(static_cast<float>(curve(busy[index])));
      cores += stretches[index].share * curve(busy[index]);
      weighed += stretches[index].share * busy[index];
    }
    return {.cores = cores * curve(busyness_[module].mean) / curve(weighed),
            .serial = timings.serial,
            .bytes = timings.bytes,
            .staged = timings.staged};
  }

  MeanActivity activity() const {
    MeanActivity activity;
    const auto in_second = [](double in_tick) { return static_cast<float>(in_tick * kTicksInSecond); };
    for (ModuleId module = 0; module < model_.modules.size(); ++module) {
      std::vector<float>& spikes = activity.spikes.emplace_back();
      for (const Population& population : model_.modules[module].populations)
        spikes.push_back(in_second(spikes_of(segments_, firing_.mean, module, {&population.neurons, 1})));
    }
    for (const Projection& projection : model_.projections)
      activity.events.push_back(in_second(events_of(segments_, firing_.mean, projection)));
    for (const Link& link : wiring_.links)
      activity.link_spikes.push_back(
          in_second(spikes_of(segments_, firing_.mean, link.source, link.senders)));
    return activity;
  }

  const Model& model_;
  const TrialOptions& options_;
  Wiring wiring_;
  Segments segments_;
  posix::ComputePool team_;
  Firing firing_;
  std::vector<std::vector<const Stimulus*>> stimuli_;  // by module
  std::vector<std::vector<const Stimulus*>> noises_;   // those of them that draw
  std::vector<Subject> subjects_;                      // by module
  std::vector<Busyness> busyness_;                     // by module
  std::vector<std::vector<float>> cores_;              // by stretch, then module
  double most_ticks_ = 0;                              // of each module at its full size
  double all_busyness_ = 0;
  std::set<ModuleId> plastic_;
};

}  // namespace

Costs run_trial(const Model& model, const TrialOptions& options) { return Trial(model, options).costs(); }

}  // namespace myelin
