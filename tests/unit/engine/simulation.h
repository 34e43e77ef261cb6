// Short ways for a test to write a model and to run it.
#pragma once

#include <fmt/format.h>

#include <set>
#include <thread>

#include "engine/isa.h"
#include "engine/lockstep.h"
#include "model/load.h"

namespace myelin {

// A thread for each index.
class Threads final : public Parallel {
 public:
  void for_each(std::size_t count, const std::function<void(std::size_t)>& body) override {
    std::vector<std::jthread> threads;
    threads.reserve(count);
    for (std::size_t index = 0; index < count; ++index) threads.emplace_back(body, index);
  }
  unsigned width() const override { return 64; }
};

// Those that this machine has.
inline std::set<std::string> instruction_sets() {
  engine::apply_instruction_set_limit();
  std::set<std::string> sets;
  for (const char* limit : {"scalar", "sse4", "avx2", "avx2-vaes", "avx512", "avx512-vaes"}) {
    engine::limit_instruction_set(limit);
    sets.insert(instruction_set());
  }
  return sets;
}

inline std::string module(std::string_view name) { return fmt::format("[[module]]\nname = '{}'\n", name); }

inline std::string population(std::string_view name, std::size_t size, std::string_view cell,
                              std::string_view params = "", std::string_view initial = "") {
  return fmt::format(
      "[[module.population]]\nname = '{}'\nsize = {}\ncell = '{}'\nparams = {{{}}}\ninitial = {{{}}}\n", name,
      size, cell, params, initial);
}

inline std::string own_cell(std::string_view name, std::string_view equations, std::string_view more = "") {
  return fmt::format("[[cell]]\nname = '{}'\nequations = '''{}'''\n{}\n", name, equations, more);
}

// The population m.p.
inline std::string own_population(std::size_t size, std::string_view equations, std::string_view more = "",
                                  std::string_view params = "") {
  return own_cell("c", equations, more) + module("m") + "interventions = {deadline = 0, delay = 0}\n" +
         population("p", size, "c", params);
}

// One neuron that fires in these ticks.
inline std::string firing_at(std::string_view name, std::string_view ticks) {
  return population(name, 1, "SpikeSourceArray", fmt::format("spike_ticks = [[{}]]", ticks));
}

// Its `v` is the sum of all its input so far.
inline std::string integrator(std::string_view name, std::size_t size) {
  return population(name, size, "IF_curr_delta", "tau_m = 1e12, v_rest = 0, v_thresh = 1e9");
}

template <class Weight, class Delay>
std::string projection(std::string_view from, std::string_view to, std::string_view rule,
                       const Weight& weight, const Delay& delay) {
  return fmt::format("[[projection]]\nfrom = '{}'\nto = '{}'\nconnect = {}\nweight = {}\ndelay = {}\n", from,
                     to, rule, weight, delay);
}

inline std::string listed(std::string_view from, std::string_view to, std::string_view rows) {
  return fmt::format("[[projection]]\nfrom = '{}'\nto = '{}'\nconnect = {{list = [{}]}}\n", from, to, rows);
}

inline std::string stimulus(std::string_view to, std::string_view rest) {
  return fmt::format("[[stimulus]]\nto = '{}'\n{}\n", to, rest);
}

inline std::string probe(std::string_view of, std::string_view variable = "v") {
  return fmt::format("[[probe]]\nof = '{}'\nvariable = '{}'\n", of, variable);
}

inline Model seeded(const std::string& text, std::uint64_t seed = 1) {
  return parse_model(fmt::format("seed = {}\n{}", seed, text));
}

// What the last module put out, tick by tick.
struct Trace {
  std::vector<TickOutput> ticks;

  float probed(std::size_t tick, std::size_t index = 0) const { return ticks.at(tick).probes.at(index); }
  std::vector<Tick> spikes_of(NeuronId neuron) const {
    std::vector<Tick> spikes;
    for (std::size_t tick = 0; tick < ticks.size(); ++tick) {
      if (std::ranges::binary_search(ticks[tick].fired, neuron)) spikes.push_back(tick);
    }
    return spikes;
  }
};

inline Trace simulate(const std::string& text, Tick ticks, Tick first_tick = 0) {
  const Model model = seeded(text);
  Serial serial;
  Lockstep run(model, {.first_tick = first_tick}, serial, serial);
  Trace trace;
  for (Tick tick = 0; tick < ticks; ++tick) {
    run.step();
    trace.ticks.push_back(run.outputs().back());
  }
  return trace;
}

inline std::vector<Synapse> synapses_of(const Model& model, std::uint32_t index = 0) {
  std::vector<Synapse> all;
  for_each_synapse(model, index,
                   [&](std::span<const Synapse> some) { all.insert(all.end(), some.begin(), some.end()); });
  return all;
}

}  // namespace myelin
