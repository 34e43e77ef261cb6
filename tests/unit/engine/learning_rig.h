// Small networks that learn, and what holds them to the reference and to their own bits.
#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "engine/isa.h"
#include "model/intervention.h"
#include "unit/engine/reference_own_rules.h"
#include "unit/engine/simulation.h"

namespace myelin::learning_rig {

inline std::string learns(const std::string& rule) {
  return rule.empty() ? "" : "plasticity = {" + rule + "}\n";
}

inline std::string reward_for(const std::string& rule) {
  if (rule.find("reward") == std::string::npos) return "";
  return "[[sensor]]\nname = 'reward'\nkind = 'level'\nto = 'b'\nchannels = 3\ngain = 0.1\ndeadline = "
         "1\ndelay = 2\n";
}

// Cells of both lags, from silent to firing in every other tick, with sources between them. Everything is
// quiet from tick 700 to 2,000.
inline std::string cells(NeuronId size) {
  const std::string params = "tau_refrac = 1, i_offset = {uniform = [0, 0.7]}";
  return population("late", size, "IF_curr_exp", params) +
         population("gap", 4, "SpikeSourcePoisson", "rate = 20") +
         population("soon", size / 2, "IF_curr_delta", params) +
         population("probed", size / 2, "IF_cond_exp", params + ", e_rev_E = -64");
}

inline std::string drive(const std::string& to) {
  return stimulus(to, "poisson = {rate = 200, weight = 0.8}\nstart = 0\nstop = 700\nevery = 2000") +
         stimulus(to, "current = -20\nstart = 700\nstop = 1950") +
         stimulus(to, "current = 30\nstart = 300\nstop = 380");
}

// Every rule of connection, within `b` and into it.
inline Model small_network(const std::string& rule, const std::string& keys_of_a = "",
                           const std::string& keys_of_b = "") {
  const char* const drawn = "{normal = [0.5, 0.2]}";
  std::string text = module("a") + keys_of_a + cells(6) +
                     population("third", 4, "SpikeSourcePoisson", "rate = 8") + module("b") + keys_of_b +
                     cells(12) + drive("a") + drive("b") + probe("b.probed", "gsyn_exc") + reward_for(rule) +
                     synapse_table_for(rule);
  for (const std::string& projection_text :
       {projection("a", "b", "{fixed_outdegree = 9}", drawn, "{uniform = [1, 3]}"),
        projection("a", "b", "{fixed_total = 60}", 0.5, "{uniform = [2, 40]}"),  // queued, if it were static
        projection("b", "b.late", "{fixed_indegree = 4}", "{uniform = [0.3, 0.7]}", 1),
        projection("b.late", "b.soon", "{probability = 0.4}", drawn, "{uniform = [4, 5]}"),
        projection("a.soon", "b.probed", "'all_to_all'", 0.5, 20),
        projection("b.soon", "b.probed", "'one_to_one'", 0.4, 2),
        listed("a", "b", "[0, 3, 0.9, 1], [0, 3, 0.3, 7], [7, 20, 0.5, 255], [7, 14, 0.25, 2]")})
    text += projection_text + learns(rule);
  return seeded(text);
}

using Experiment = std::multimap<Tick, Intervention>;

inline constexpr const char* kTakesInterventions = "interventions = {deadline = 0, delay = 0}\n";

inline std::vector<float> packed_for(const Experiment& plan, Tick tick) {
  std::vector<float> sample;
  for (auto [next, end] = plan.equal_range(tick); next != end; ++next)
    std::ranges::copy(pack_intervention(next->second, 0), std::back_inserter(sample));
  return sample;
}

inline std::uint16_t twin_at(const std::vector<Synapse>& sorted, std::size_t place) {
  const auto ends = [](const Synapse& synapse) { return std::pair(synapse.source, synapse.target); };
  return place - (std::ranges::lower_bound(sorted, ends(sorted[place]), {}, ends) - sorted.begin());
}

// Runs a model, and keeps all that its synapses depend on.
class Recording {
 public:
  explicit Recording(const Model& model, const EngineOptions& options = {})
      : run(model, options, serial, threads), model_(model), first_(options.first_tick) {}

  void step() {
    const Tick tick = run.tick();
    for (ModuleId part = 0; part < model_.part_count(); ++part) {
      for (std::size_t index = 0; std::vector<float> & sample : run.samples(part)) {
        if (model_.sensors[run.wiring().modules[part].sensors[index++]].takes_interventions()) {
          sample = packed_for(plan, tick);
          continue;
        }
        if (tick % 37 != 5) continue;
        levels_[tick] = sample = {std::sin(0.1F * (tick % 1000)), -0.5F, tick % 2 == 0 ? 2.0F : -2.0F};
      }
    }
    last_samples = run.samples(model_.part_count() - 1);
    run.step();
    for (ModuleId part = 0; part < model_.part_count(); ++part) {
      const std::uint32_t n = model_.module_of(part).steps;
      for (const NeuronId spike : run.outputs()[part].fired)
        spikes_[{model_.part(part).module, neuron_of(spike, n)}].insert(tick * n + step_of(spike, n));
    }
  }

  // In an order that does not depend on the weights or the parts.
  std::vector<Synapse> synapses(std::uint32_t index) {
    std::vector<Synapse> all;
    for (const ModuleId part : parts_of(model_, model_.projections[index].to.module)) {
      run.engine(part)->for_each_synapse(
          index, {0, model_.projections[index].from.size()},
          [&](std::span<const Synapse> some) { all.insert(all.end(), some.begin(), some.end()); });
    }
    return sorted(std::move(all));
  }
  static std::vector<Synapse> sorted(std::vector<Synapse> all) {
    std::ranges::stable_sort(all, {},
                             [](const Synapse& s) { return std::tuple(s.source, s.target, s.delay); });
    return all;
  }

  SynapseFate fate(std::uint32_t index, const Synapse& initial, std::uint16_t twin = 0) {
    const Projection& projection = model_.projections[index];
    const std::uint32_t n = model_.steps_of(projection.to);
    SynapseEvents events{
        .delay = initial.delay, .post = spikes_of(projection.to, initial.target), .step = in_ms(1, n)};
    const auto hear = [&](const Group& group, NeuronId member, std::multiset<Tick>& heard) {
      const std::uint32_t its = model_.steps_of(group);
      for (const Step step : spikes_of(group, member))
        heard.insert(step / its * n + target_step(step % its, its, n));
    };
    hear(projection.from, initial.source, events.pre);
    for (const auto& [tick, intervention] : plan) {
      const ProjectionChange& change = *intervention.change;
      if (change.projection != index) continue;
      const std::size_t place =
          std::ranges::find(change.synapses, synapse_key(initial.source, initial.target, twin)) -
          change.synapses.begin();
      events.edits.emplace(
          tick * n + intervention.step,
          SynapseEdit{
              change.learning, change.scale,
              place < change.weights.size() ? std::optional<double>(change.weights[place]) : std::nullopt});
    }
    if (const Modulator* modulator = projection.modulating_spikes()) {
      const NeuronId width = modulator->from.size() / modulator->channels;
      const NeuronId first = initial.target / (projection.to.size() / modulator->channels) * width;
      for (NeuronId member = first; member < first + width; ++member)
        hear(modulator->from, member, events.modulator);
    } else if (projection.plasticity && projection.plasticity->modulator) {
      const Sensor& sensor = model_.sensors.front();
      const Group& divided = sensor.to.module == projection.to.module ? sensor.to : projection.to;
      const NeuronId before = clipped(divided, {0, member_of(projection.to, initial.target)}).size();
      for (const auto& [tick, sample] : levels_)
        events.levels[tick * n] = sensor.gain * sample[before * 3 / divided.size()];
    }
    const Plasticity still{.w_max = 1e9};
    const Plasticity rule = projection.plasticity.value_or(still);
    return (rule.own ? own_fate_of : fate_of)(rule, initial.weight, events, first_ * n, run.tick() * n);
  }

  // Of every so many synapses of all plastic projections, as a share of w_max. Also counts those that have
  // moved.
  double worst_error(std::size_t every = 1) {
    double worst = 0;
    for (std::uint32_t index = 0; index < model_.projections.size(); ++index) {
      if (!model_.projections[index].plasticity) continue;
      const std::vector<Synapse> before = sorted(synapses_of(model_, index));
      const std::vector<Synapse> now = synapses(index);
      EXPECT_EQ(now.size(), before.size());
      const double scale = model_.projections[index].plasticity->w_max != 0
                               ? std::abs(model_.projections[index].plasticity->w_max)
                               : 1;
      for (std::size_t place = 0; place < now.size(); place += every) {
        EXPECT_EQ(std::tie(now[place].source, now[place].target, now[place].delay),
                  std::tie(before.at(place).source, before[place].target, before[place].delay));
        worst = std::max(
            worst,
            std::abs(now[place].weight - fate(index, before[place], twin_at(before, place)).weight) / scale);
        moved += std::abs(now[place].weight - before[place].weight) > 0.005 * scale ? 1 : 0;
      }
    }
    return worst;
  }

  Serial serial;
  Threads threads;
  Lockstep run;
  std::size_t moved = 0;
  Experiment plan;
  std::vector<std::vector<float>> last_samples;  // of the last part

 private:
  static NeuronId member_of(const Group& group, NeuronId index) {
    auto range = group.ranges.begin();
    for (; index >= range->size(); ++range) index -= range->size();
    return range->first + index;
  }
  const std::set<Tick>& spikes_of(const Group& group, NeuronId index) {
    return spikes_[{group.module, member_of(group, index)}];
  }

  const Model& model_;
  Tick first_;
  std::map<std::pair<ModuleId, NeuronId>, std::set<Tick>> spikes_;
  std::map<Tick, std::vector<float>> levels_;
};

class EachRule : public testing::TestWithParam<std::pair<const std::string, std::string>> {
 protected:
  static const std::string& rule() { return GetParam().second; }
  void TearDown() override { engine::limit_instruction_set("avx512-vaes"); }
};

// A potential or a conductance that does not decay rises by what is sent.
inline Model summing_network(const std::string& rule, int rate = 40, const std::string& keys_of_a = "",
                             const std::string& keys_of_b = "") {
  const std::string rest = "v_thresh = 6, v_rest = 0, v_reset = 0, tau_m = 1e12, tau_refrac = 0";
  return seeded(
      module("a") + keys_of_a + population("in", 5, "SpikeSourcePoisson", fmt::format("rate = {}", rate)) +
      population("third", 4, "SpikeSourcePoisson", fmt::format("rate = {}", rate / 5)) + module("b") +
      keys_of_b +
      population("late", 3, "IF_cond_exp",
                 rest + ", tau_syn_E = 1e12, e_rev_E = 7, cm = 1e4, i_offset = 1e3") +
      population("soon", 3, "IF_curr_delta", rest) + probe("b.late", "gsyn_exc") + probe("b.soon") +
      reward_for(rule) + synapse_table_for(rule) +
      projection("a.in", "b", "{fixed_outdegree = 8}", "{uniform = [0.3, 0.7]}", "{uniform = [1, 4]}") +
      learns(rule));
}

inline void expect_the_references_input(const Model& model, const Experiment& plan = {}) {
  const std::uint32_t n = model.modules.back().steps;
  Recording recording(model);
  recording.plan = plan;
  Trace trace;
  while (recording.run.tick() < 1500) {
    recording.step();
    trace.ticks.push_back(recording.run.outputs().back());
    for (NeuronId& spike : trace.ticks.back().fired) spike = neuron_of(spike, n);
  }
  std::vector<std::map<Tick, double>> sent(6);
  const std::vector<Synapse> synapses = Recording::sorted(synapses_of(model));
  for (std::size_t place = 0; const Synapse& synapse : synapses) {
    for (const auto& [step, weight] : recording.fate(0, synapse, twin_at(synapses, place++)).sent)
      sent[synapse.target][step / n] += weight;
  }
  for (NeuronId target = 0; target < sent.size(); ++target) {
    const std::vector<Tick> spikes = trace.spikes_of(target);
    EXPECT_GT(spikes.size(), 2U);
    for (Tick tick = 1; tick < 1500; ++tick) {
      // A spike resets the potential, and changes a weight after a probe has shown it.
      if (std::ranges::binary_search(spikes, tick) ||
          (target < 3 && std::ranges::binary_search(spikes, tick - 1)))
        continue;
      ASSERT_NEAR(trace.probed(tick, target) - trace.probed(tick - 1, target), sent[target][tick], 1e-3)
          << target << " at " << tick;
    }
  }
}

// Cuts through populations and strips.
inline Model in_parts(Model model) {
  for (ModuleId id = 0; id < model.modules.size(); ++id) {
    const NeuronId size = model.modules[id].size();
    for (NeuronId first = 0; const NeuronId last : {size / 5, size * 2 / 3, size})
      model.parts.push_back({id, {std::exchange(first, last), last}});
  }
  check_decoded(model);
  return model;
}

inline std::vector<float> weights_of(Recording& recording, const Model& model) {
  std::vector<float> weights;
  for (std::uint32_t index = 0; index < model.projections.size(); ++index) {
    for (const Synapse& synapse : recording.synapses(index)) weights.push_back(synapse.weight);
  }
  return weights;
}

template <class Value>
std::vector<Value> joined(const Lockstep& run, std::vector<Value> TickOutput::* member) {
  std::vector<Value> all;
  for (const TickOutput& output : run.outputs())
    all.insert(all.end(), (output.*member).begin(), (output.*member).end());
  return all;
}

inline std::uint64_t events_of(const Lockstep& run) {
  std::uint64_t events = 0;
  for (const TickOutput& output : run.outputs()) events += output.synaptic_events;
  return events;
}

// Against one thread and whole modules, with another instruction set in each tick, and with checkpoints
// loaded into new engines about so often.
inline void expect_the_same_bits(const Model& model, Tick first_tick, Tick ticks, Tick between_loads,
                                 std::uint32_t numerics = kNumericsVersion, const Experiment& plan = {}) {
  const auto options = [&](unsigned threads) {
    return EngineOptions{.first_tick = first_tick, .threads = threads, .numerics = numerics};
  };
  const Model cut = in_parts(model);
  Recording plain(model, options(1));
  Recording divided(model, options(5));
  Recording split(cut, options(2));
  plain.plan = divided.plan = split.plan = plan;
  std::mt19937_64 random(ticks);
  Serial serial;
  for (Tick tick = 0; tick < ticks; ++tick) {
    SCOPED_TRACE(fmt::format("tick {}", tick));
    engine::limit_instruction_set("avx512-vaes");
    plain.step();
    if (random() % between_loads == 0) {
      for (const auto& [other, its] : {std::pair{&divided, &model}, std::pair{&split, &cut}}) {
        const ModuleId part = its->part_count() - 1;
        const Bytes saved = other->run.engine(part)->save({});
        if (random() % 2 == 0)
          other->run.engine(part) =
              Engine::build(*its, other->run.wiring(), part, {.threads = 5, .numerics = numerics}, serial);
        other->run.engine(part)->load(saved);
      }
    }
    engine::limit_instruction_set(std::array{"sse4", "avx2", "avx2-vaes", "avx512", "avx512-vaes",
                                             "scalar"}[tick % (tick % 50 == 5 ? 6 : 5)]);
    divided.step();
    split.step();
    ASSERT_EQ(divided.run.digests(), plain.run.digests());
    ASSERT_EQ(joined(split.run, &TickOutput::fired), joined(plain.run, &TickOutput::fired));
    ASSERT_EQ(joined(split.run, &TickOutput::probes), joined(plain.run, &TickOutput::probes));
    ASSERT_EQ(events_of(divided.run), events_of(plain.run));
    if (numerics == 1) continue;  // which counts them by part
    ASSERT_EQ(events_of(split.run), events_of(plain.run));
  }
  engine::limit_instruction_set("avx512-vaes");
  EXPECT_TRUE(divided.run.engine(1)->save({}) == plain.run.engine(1)->save({}));
  EXPECT_TRUE(weights_of(split, model) == weights_of(plain, model));
}

inline void expect_to_be_relearnt(const Model& model, const Experiment& plan = {}) {
  Recording recording(model);
  recording.plan = plan;
  Serial serial;
  const auto other = Engine::build(model, recording.run.wiring(), 1, {}, serial);
  while (recording.run.tick() < 900) {
    recording.step();
    Intake intake = recording.run.intake(1);
    intake.samples = recording.last_samples;
    other->relearn(intake, recording.run.outputs()[1].fired, serial);
  }
  other->load(recording.run.engine(1)->save_unlearnt({}));
  EXPECT_TRUE(other->save({}) == recording.run.engine(1)->save({}));
}

}  // namespace myelin::learning_rig
