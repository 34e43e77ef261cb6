#include "trial/bench.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <fstream>
#include <random>
#include <utility>

#include "engine/buffer.h"
#include "engine/cells/slot_layout.h"
#include "engine/engine.h"
#include "protocol/raster.h"
#include "protocol/setup.h"
#include "trial/miniature.h"
#include "trial/size.h"

namespace myelin::trial {
namespace {

constexpr Tick kTimedTicks = 9;
// Among very many modules, errors even out.
constexpr std::size_t kManyModules = 256;
constexpr Tick kTimedTicksOfMany = 3;
constexpr std::size_t kCacheLine = 64;
// Fewer ticks are timed once they have taken this long.
constexpr Nanos kLongEnough = 100 * kMillisecond;
// Modules are sliced as for a node of this many threads.
constexpr unsigned kUsualThreads = 8;
// A holder has the newest checkpoint, the one before, and room for the next.
constexpr double kCheckpointsHeld = 3;
constexpr int kShrinkings = 3;
// The first ticks allocate, so a bench is judged only once it has used this share of its time.
constexpr double kTellingShare = 0.125;
// With fewer, the fixed costs of a tick would be scaled up as if they were the neurons'.
constexpr double kFewestTimedNeurons = 1000;
// At a fine step a spike's synapses are spread over many delays, and an event may take this many times the
// usual. That is allowed for at once, since building a large module only to give it up takes long too.
constexpr double kFineStepWork = 16;
// Both grow faster than a module, by these powers: it has more strips, and misses the cache more.
constexpr double kTimeGrowth = 0.04;
constexpr double kMemoryGrowth = 0.15;
constexpr auto kGrace = std::chrono::seconds(5);
constexpr double kBenchBytes = 3e6;  // that even the smallest module takes here, so they are not scaled up

double resident_bytes() {
  malloc_trim(0);
  double mapped = 0;
  double resident = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident;
  return resident * static_cast<double>(sysconf(_SC_PAGESIZE));
}

double allocated_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<double>(heap.uordblks + heap.hblkhd + engine::allocated_bytes());
}

// In a run, other modules have had the core since the last tick.
void clear_cache() {
  static const Bytes other(2 * std::max(sysconf(_SC_LEVEL2_CACHE_SIZE), 1L << 19), 1);
  const volatile std::uint8_t* bytes = other.data();
  for (std::size_t at = 0; at < other.size(); at += kCacheLine) static_cast<void>(bytes[at]);
}

// The module as number 0, and then one of mere spike sources for each module that it hears, itself included.
struct Rig {
  Model model;
  std::vector<ModuleId> originals;  // of those modules
  // By module: some of its neurons, and those of the original that they stand for.
  std::vector<std::vector<std::pair<NeuronRange, NeuronRange>>> stand_for;
};

bool is_plastic(const Rig& rig) {
  return std::ranges::any_of(rig.model.projections,
                             [](const Projection& projection) { return projection.plasticity.has_value(); });
}

double bytes_of_module(const Model& rig) { return expected_bytes(rig, Wiring(rig), 0); }

// A node has its list as well, and the static table from which plastic synapses are made.
double bytes_until_built(const Projection& projection) {
  constexpr double kTargetBytes = 2;
  constexpr double kListedBytes = 6;  // with a weight and a delay
  const auto list = static_cast<double>(bytes_of(projection.list.packed).size());
  if (!projection.plasticity || projection.is_redrawn()) return list;
  return list + (projection.rule == Rule::kList ? kListedBytes : kTargetBytes) * projection.synapses();
}

// Plastic synapses also take memory for each source, so if fewer targets do not save enough, there are fewer
// of both. Returns the share of the targets that are kept.
double shrink_to(Rig& rig, double scale, double source_scale, double most_bytes) {
  const Segments segments(rig.model);
  std::vector<double> scales(rig.model.modules.size(), source_scale);
  scales[0] = scale;
  Miniature small = shrink(rig.model, segments, scales);
  // Tables fall in steps, and not at all once the fewest neurons are left.
  for (int attempt = 0; attempt < kShrinkings && is_plastic(rig); ++attempt) {
    const double bytes = bytes_of_module(small.model);
    if (bytes <= most_bytes) break;
    for (double& each : scales) each *= most_bytes / bytes;
    small = shrink(rig.model, segments, scales);
  }
  rig.model = std::move(small.model);
  for (ModuleId module = 0; module < scales.size(); ++module) {
    rig.stand_for[module].clear();
    for (const SegmentId id : segments.of(module))
      rig.stand_for[module].emplace_back(small.neurons[id], segments[id]);
  }
  return scales[0];
}

Rig isolate(const Model& model, const ModuleWiring& wiring, ModuleId module) {
  Rig rig{.model = {.seed = model.seed, .modules = {model.modules[module]}}, .originals = {module}};
  std::map<ModuleId, ModuleId> stand_ins;
  const auto hear = [&](Group& from) {
    const auto [stand_in, is_new] = stand_ins.try_emplace(from.module, rig.originals.size());
    if (is_new) {
      rig.originals.push_back(from.module);
      std::vector<Population>& sources =
          rig.model.modules.emplace_back(ModuleSpec{.steps = model.steps_of(from)}).populations;
      for (const Population& population : model.modules[from.module].populations)
        sources.push_back(
            {.neurons = population.neurons, .cell = Cell::kArraySource, .shape = population.shape});
    }
    from.module = stand_in->second;
  };
  for (const std::uint32_t index : wiring.projections) {
    Projection& projection = rig.model.projections.emplace_back(model.projections[index]);
    hear(projection.from);
    projection.to.module = 0;
    if (!projection.plasticity || !projection.plasticity->modulator) continue;
    Modulator& modulator = *projection.plasticity->modulator;
    if (modulator.sensor) {
      modulator.sensor = std::ranges::find(wiring.sensors, *modulator.sensor) - wiring.sensors.begin();
    } else {
      hear(modulator.from);
    }
  }
  for (const std::uint32_t index : wiring.sensors) {
    Group& to = rig.model.sensors.emplace_back(model.sensors[index]).to;
    if (to.module == module) {
      to.module = 0;
    } else {
      hear(to);  // a level that serves several modules
    }
  }
  for (const std::uint32_t index : wiring.probes) {
    if (!model.probes[index].projection) rig.model.probes.emplace_back(model.probes[index]).of.module = 0;
  }
  for (const std::uint32_t index : wiring.actuators)
    rig.model.actuators.emplace_back(model.actuators[index]).from.module = 0;
  for (Population& population : rig.model.modules[0].populations) {
    if (population.cell != Cell::kPoissonSource) continue;
    population.params.at("start") = {};
    population.listed.erase("start");
  }
  for (const ModuleSpec& spec : rig.model.modules)
    rig.stand_for.push_back({{{0, spec.size()}, {0, spec.size()}}});
  return rig;
}

class Bench {
 public:
  // It gives up as soon as it sees that `planned` ticks would take too long, unless that is 0.
  Bench(const BenchSetting& setting, const Rig& rig, Tick planned)
      : setting_(setting), rig_(rig), wiring_(rig.model), heard_(wiring_.links.size()), planned_(planned) {
    intake_.links.resize(wiring_.links.size());
    intake_.samples.resize(rig.model.sensors.size());
    for (const Link& link : wiring_.links) senders_.push_back(senders_of(link));
    engine_ = Engine::build(rig.model, wiring_, 0, {.threads = kUsualThreads, .fails_unless_finite = false},
                            setting.parallel);
    if (planned != 0) return;
    // A static module's share of the time may be so short that a busy machine alone would use it up.
    const std::chrono::nanoseconds time(setting.most_time);
    deadline_ = Clock::now() + (is_plastic(rig) ? time : time + kGrace);
  }

  Tick tick() const { return engine_->tick(); }
  // How many times its time it would have taken, if it has given up.
  std::optional<double> excess() const { return excess_; }
  // Learnt weights, unless they are few, are saved in pages that no holder keeps in memory.
  std::size_t state_bytes() const { return engine_->save_unlearnt({}).size(); }

  void run_to(Tick end, const Stretch& stretch) {
    while (!excess_ && tick() < end && Clock::now() < deadline_) spend(step(stretch));
  }

  // Goes on to `least` for a while after the deadline.
  void warm_up(Tick least, Tick end, const Stretch& stretch) {
    while (!excess_ && tick() < (Clock::now() < deadline_ ? end : least) &&
           Clock::now() - kGrace < deadline_) {
      take_in(stretch);
      const Nanos began = thread_time();
      engine_->step(intake_, output_, setting_.parallel);
      spend(thread_time() - began);
    }
  }

  // The median tick's processor time, and a tick's part of what is done once in a block.
  Nanos time_alone(const Stretch& stretch) {
    fired_.reset(0);
    for (Raster& spikes : heard_) spikes.reset(0);
    const std::vector<Nanos> times = time_ticks(stretch);
    const Nanos began = thread_time();
    engine_->digest();
    const Nanos digested = thread_time();
    code_spikes();
    const Nanos coding = (thread_time() - digested) / std::ssize(times);
    return times[times.size() / 2] + (digested - began) / kBlockTicks + coding;
  }

  // The stages of a tick overlap with those of the next, so the longest one sets the pace. With plasticity
  // they do not.
  void time_stages(const Stretch& stretch, Timings& timings) {
    take_in(stretch);
    const Nanos began = thread_time();
    Nanos last = began;
    const auto lap = [&] {
      const Nanos before = std::exchange(last, thread_time());
      return last - before;
    };
    Nanos opening = 0;
    Nanos staged = 0;
    for (std::size_t pieces = engine_->open(intake_); pieces > 0; pieces = engine_->proceed()) {
      opening += lap();
      for (std::size_t piece = 0; piece < pieces; ++piece) engine_->work(piece);
      staged += lap();
    }
    opening += lap();
    Nanos slice = 0;
    for (std::size_t index = 0; index < engine_->slices(); ++index) {
      engine_->advance(tick(), index);
      slice = std::max(slice, lap());
    }
    engine_->close(output_);
    const Nanos closing = lap();
    const Nanos all = std::max<Nanos>(1, last - began);
    // A node with more threads cuts finer slices, unless they could not be cut evenly even for these.
    // So does a module that is larger than this.
    slice = std::llround(static_cast<double>(slice) * setting_.share);
    if (slice * kUsualThreads < all) slice = 0;
    // And that looks its spikes up in pieces.
    const Nanos in_pieces = std::llround(static_cast<double>(opening) * (1 - setting_.share));
    opening -= in_pieces;
    staged += in_pieces;
    const auto share = [&](Nanos time) { return static_cast<double>(time) / static_cast<double>(all); };
    const Nanos serial = is_plastic(rig_) ? opening + slice + closing : std::max({opening, slice, closing});
    timings.serial = std::min(timings.serial, share(serial));
    timings.staged = std::min(timings.staged, share(staged));
  }

 private:
  using Clock = std::chrono::steady_clock;

  void spend(Nanos on_tick) {
    spent_ += on_tick;
    const auto allowed = static_cast<double>(std::max<Nanos>(setting_.most_time, 1));
    if (planned_ == 0 || static_cast<double>(spent_) < kTellingShare * allowed) return;
    const auto expected = static_cast<double>(spent_ + on_tick * (planned_ - tick()));
    if (expected > allowed) excess_ = expected / allowed;
  }

  // Sorted.
  std::vector<Nanos> time_ticks(const Stretch& stretch) {
    const Tick ticks = setting_.model.modules.size() > kManyModules ? kTimedTicksOfMany : kTimedTicks;
    std::vector<Nanos> times;
    for (Nanos all = 0; std::ssize(times) < ticks && all < kLongEnough; all += times.back()) {
      setting_.yardstick.time_once();
      clear_cache();
      times.push_back(step(stretch));
    }
    std::ranges::sort(times);
    return times;
  }

  Nanos step(const Stretch& stretch) {
    take_in(stretch);
    const Nanos began = thread_time();
    engine_->step(intake_, output_, serial_);
    const Nanos took = thread_time() - began;
    fired_.push(output_.fired);
    return took;
  }

  void take_in(const Stretch& stretch) {
    for (LinkId link = 0; link < wiring_.links.size(); ++link) {
      draw_spikes(wiring_.links[link], stretch, intake_.links[link]);
      heard_[link].push(intake_.links[link].neurons);
    }
  }

  void draw_spikes(const Link& link, const Stretch& stretch, LinkSpikes& spikes) {
    spikes.sent = tick() - link.reach;
    spikes.neurons.clear();
    if (spikes.sent < 0) return;
    for (const auto& [id, neurons] : senders_[&link - wiring_.links.data()]) {
      if (stretch.rates[id] <= 0) continue;
      std::geometric_distribution<std::uint64_t> gap(
          std::min(double{stretch.rates[id]} / link.source_steps, 0.999));
      const NeuronRange part = spike_range(neurons, link.source_steps);
      for (std::uint64_t spike = part.first + gap(random_); spike < part.last; spike += 1 + gap(random_))
        spikes.neurons.push_back(spike);
    }
  }

  // A link's senders, by the segment of the original at whose rate they fire. Ascending.
  using Senders = std::vector<std::pair<SegmentId, NeuronRange>>;
  Senders senders_of(const Link& link) const {
    Senders senders;
    for (const auto& [neurons, original] : rig_.stand_for[link.source]) {
      const auto stand_in = [&](NeuronId neuron) -> NeuronId {
        return neurons.first + std::uint64_t{neuron - original.first} * neurons.size() / original.size();
      };
      setting_.segments.for_each(
          rig_.originals[link.source], {&original, 1}, [&](SegmentId id, NeuronRange part) {
            const NeuronRange small{stand_in(part.first), stand_in(part.last)};
            for (auto range = std::ranges::upper_bound(link.senders, small.first, {}, &NeuronRange::last);
                 range != link.senders.end() && range->first < small.last; ++range)
              senders.emplace_back(id, engine::overlap(*range, small));
          });
    }
    return senders;
  }

  // Spikes are coded for the record. Those of a link are coded by its sender, decoded, and coded for the log.
  void code_spikes() {
    encode_spikes(fired_, spike_width(rig_.model.modules[0]));
    for (LinkId link = 0; link < heard_.size(); ++link) {
      const ModuleId source = wiring_.links[link].source;
      if (rig_.originals[source] == rig_.originals[0]) continue;
      const NeuronId width = spike_width(rig_.model.modules[source]);
      decode_spikes(encode_spikes(heard_[link], width), 0, heard_[link].to(), width, heard_[link]);
      encode_spikes(heard_[link], width);
    }
  }

  const BenchSetting& setting_;
  const Rig& rig_;
  Wiring wiring_;
  std::unique_ptr<Engine> engine_;
  Serial serial_;
  std::minstd_rand random_{static_cast<std::uint32_t>(rig_.model.seed)};
  Intake intake_;
  TickOutput output_;
  Raster fired_;
  std::vector<Raster> heard_;     // by link
  std::vector<Senders> senders_;  // likewise
  Tick planned_;
  Nanos spent_ = 0;  // on the ticks that are not timed
  std::optional<double> excess_;
  // Past it, only timed ticks are taken.
  Clock::time_point deadline_ = Clock::time_point::max();
};

// A module that has been timed, and still has its memory.
struct Timed {
  // `taken` is what the bench was found to take, and up to `fixed` of that does not grow with the module.
  Timings with_bytes(double taken, double fixed) const {
    // Not all of the least grows with the targets, so only the rest is scaled.
    const double rest = taken + beyond_least;
    Timings all = timings;
    all.bytes += std::clamp(rest, 0.0, fixed) + std::max(rest - fixed, 0.0) / timings.scale;
    return all;
  }

  Timings timings;          // with only the bytes that are known beforehand
  double beyond_least = 0;  // its checkpoints, less what of those bytes the bench has
  std::shared_ptr<Rig> rig;
  std::unique_ptr<Bench> bench;
};

Timed time_on_bench(const BenchJob& job, const std::function<void()>& before_building) {
  const auto& [setting, module, stimuli, stretches] = job;
  const auto whole = std::make_shared<Rig>(isolate(setting.model, setting.wiring.modules[module], module));
  Rig& rig = *whole;
  // No link carries spikes before its reach has passed, and a change of rate takes the rest of the delays.
  const Step steps = rig.model.modules[0].steps;
  Tick lead_in = 0;
  Tick settling = 0;
  std::map<ModuleId, Tick> least_delays;
  for (const Projection& projection : rig.model.projections) {
    Tick& least = least_delays.try_emplace(projection.from.module, kMaxDelay).first->second;
    least = std::min<Tick>(least, projection.min_delay / steps);
  }
  for (const Projection& projection : rig.model.projections) {
    lead_in = std::max(lead_in, least_delays[projection.from.module]);
    settling = std::max(settling, projection.max_delay / steps - least_delays[projection.from.module]);
  }
  const Tick each = settling + 2 + kTimedTicks;
  const auto ticks = static_cast<double>(lead_in + each * std::ssize(stretches));
  const Tick all_heard = lead_in;
  lead_in +=
      learning_lead_in(setting.model, setting.wiring.modules[module], setting.segments, *stretches.front());
  for (Tick start = 0, stop = lead_in + each; const Stretch* stretch : stretches) {
    for (const Stimulus* stimulus : stimuli) {
      if (!stimulus->is_on(stretch->middle * steps)) continue;
      Stimulus& held = rig.model.stimuli.emplace_back(*stimulus);
      held.to.module = 0;
      held.start = start * steps;
      held.stop = stretch == stretches.back() ? INT64_MAX : stop * steps;
      held.every = 0;
    }
    start = std::exchange(stop, stop + each);
  }

  const double least = expected_bytes(setting.model, setting.wiring, module);
  const double affordable = std::min({1.0, setting.most_bytes / least, setting.most_ticks / ticks});
  const Tick planned = lead_in + each * std::ssize(stretches);
  // An event or a cell's update may take many times the usual, which only running them shows. The next
  // attempt then has fewer sources as well as targets, so that a spike keeps its synapses and an event its
  // cost.
  double thinned = std::min(1.0, setting.share / affordable);
  if (steps > 1) {
    const double fewest = kFewestTimedNeurons / rig.model.modules[0].size();
    thinned = std::min(
        thinned,
        std::max(fewest, setting.most_ticks / (kFineStepWork * static_cast<double>(planned))) / affordable);
  }
  for (int attempt = 0;; ++attempt) {
    double scale = affordable * thinned;
    Timed timed{.rig = scale < 1 ? std::make_shared<Rig>(rig) : whole};
    if (scale < 1) scale = shrink_to(*timed.rig, scale, thinned, setting.most_bytes);
    const Rig& tried = *timed.rig;

    clear_cache();  // whose memory is not the module's
    before_building();
    const double fewest = kFewestTimedNeurons / tried.model.modules[0].size();
    const bool is_last = is_plastic(rig) || attempt == kShrinkings || fewest > 0.5;
    timed.bench = std::make_unique<Bench>(setting, tried, is_last ? 0 : planned);
    Bench& bench = *timed.bench;
    bench.warm_up(all_heard, lead_in, *stretches.front());
    Timings& timings = timed.timings = {.bytes = least, .scale = scale};
    for (Tick end = lead_in + each; const Stretch* stretch : stretches) {
      bench.run_to(end - kTimedTicks, *stretch);
      if (bench.excess()) break;
      timings.cores.push_back(static_cast<double>(bench.time_alone(*stretch)) / kTickLength / scale);
      end += each;
    }
    if (const std::optional<double> excess = bench.excess()) {
      // Ticks grow dearer while the delays fill, so the estimate is low.
      thinned *= std::max(0.5 / *excess, fewest);
      continue;
    }
    // The first such ticks allocate, and an interrupt only ever adds to a stage.
    for (Tick tick = 0; tick < kTimedTicksOfMany; ++tick) bench.time_stages(*stretches.back(), timings);
    timed.beyond_least =
        kCheckpointsHeld * static_cast<double>(bench.state_bytes()) - bytes_of_module(tried.model);
    for (const std::uint32_t index : setting.wiring.modules[module].projections)
      timings.bytes += bytes_until_built(setting.model.projections[index]);
    return timed;
  }
}

}  // namespace

Tick learning_lead_in(const Model& model, const ModuleWiring& wiring, const Segments& segments,
                      const Stretch& stretch) {
  constexpr double kSpikesOfEach = 3;
  constexpr double kShortest = 64;
  constexpr double kLongest = 640;
  double ticks = 0;
  for (const std::uint32_t index : wiring.projections) {
    const Projection& projection = model.projections[index];
    if (!projection.learns()) continue;
    const Group& from = projection.from;
    const double rate = spikes_of(segments, stretch.rates, from.module, from.ranges) / from.size();
    ticks = std::max({ticks, kShortest, kSpikesOfEach / std::max(rate, kSpikesOfEach / kLongest)});
  }
  return std::llround(ticks);
}

Timings time_module(const BenchSetting& setting, ModuleId module, const std::vector<const Stimulus*>& stimuli,
                    const std::vector<const Stretch*>& stretches) {
  double before = 0;
  const Timed timed =
      time_on_bench({setting, module, stimuli, stretches}, [&] { before = resident_bytes(); });
  return timed.with_bytes(resident_bytes() - before, kBenchBytes);
}

std::vector<Timings> time_side_by_side(const std::vector<BenchJob>& jobs, Parallel& team) {
  std::vector<Timed> all(jobs.size());
  team.for_each(jobs.size(), [&](std::size_t index) { all[index] = time_on_bench(jobs[index], [] {}); });
  // They share pages, so each one's memory is what it gives back.
  std::vector<Timings> timings;
  for (Timed& timed : all) {
    const double larger = 1 / jobs[timings.size()].setting.share;
    for (double& cores : timed.timings.cores) cores *= std::pow(larger, kTimeGrowth);
    const double before = allocated_bytes();
    timed.bench.reset();
    timings.push_back(timed.with_bytes((before - allocated_bytes()) * std::pow(larger, kMemoryGrowth), 0));
  }
  return timings;
}

}  // namespace myelin::trial
