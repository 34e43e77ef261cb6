#include "unit/engine/random_model.h"

#include <random>
#include <ranges>

#include "unit/engine/simulation.h"

namespace myelin {
namespace {

// Each statement draws at most once, or in a braced list, so the order of evaluation is fixed.
class Writer {
 public:
  Writer(std::uint64_t seed, Tick first_tick, bool alpha)
      : random_(seed), first_tick_(first_tick), alpha_(alpha) {}

  std::string write(NeuronId largest) {
    add_module("a", largest);
    add_module("b", 300);
    add_module("c", 40);
    for (int index = 0; index < 28; ++index) add_projection(index);
    for (int index = 0; index < 8; ++index) add_stimulus();
    return text_;
  }

 private:
  struct Part {
    std::string name;
    NeuronId size;
  };

  NeuronId below(NeuronId count) { return random_() % count; }
  std::string one_of(const std::vector<std::string>& choices) { return choices[below(choices.size())]; }

  std::string number(double mean) {
    return one_of(
        {fmt::format("{}", mean), fmt::format("{{normal = [{}, {}]}}", mean, std::abs(mean) / 2),
         fmt::format("{{normal = [{}, {}]}}", mean, std::abs(mean) / 10),
         fmt::format("{{lognormal = [{}, {}]}}", mean, std::abs(mean)),
         fmt::format("{{uniform = [{}, {}]}}", mean - std::abs(mean) / 2, mean + std::abs(mean) / 2)});
  }

  std::string params(const std::string& cell) {
    if (cell == "Izhikevich") return "d = " + number(4);
    const std::vector<std::string> chosen = {number(0.6), one_of({"0", "2", "{uniform = [0, 3]}"}),
                                             one_of({"20", "20", number(15)})};
    return fmt::format("cm = 0.3, i_offset = {}, tau_refrac = {}, tau_m = {}", chosen[0], chosen[1],
                       chosen[2]);
  }

  void add_module(const std::string& name, NeuronId size) {
    std::vector<std::string> cells = {"IF_curr_exp", "IF_curr_delta", "IF_cond_exp", "Izhikevich",
                                      "EIF_cond_exp_isfa_ista"};
    // Without cells that respond at once, a link reaches a tick further.
    if (name == "b") cells = {"IF_curr_exp", "IF_cond_exp", "IF_curr_exp"};
    if (alpha_) cells.insert(cells.end(), {"IF_cond_alpha", "IF_curr_alpha"});
    std::rotate(cells.begin(), cells.begin() + below(cells.size()), cells.end());
    text_ += module(name);
    NeuronId total = 0;
    for (std::size_t index = 0; index < cells.size(); ++index) {
      const Part part = {fmt::format("{}.p{}", name, index), size / 8 + below(size / 6)};
      text_ += population(part.name.substr(2), part.size, cells[index], params(cells[index]),
                          "v = {uniform = [-70, -45]}");
      text_ += probe(fmt::format("{}[{}:{}]", part.name, part.size - std::min(part.size, 200U), part.size));
      if (cells[index] == "Izhikevich") text_ += probe(part.name + "[0:3]", "u");
      if (cells[index] == "IF_cond_alpha")
        text_ += probe(part.name + "[0:3]", "gsyn_exc") + probe(part.name + "[1:4]", "gsyn_inh");
      targets_.push_back(part);
      sources_.push_back(part);
      total += part.size;
      if (index == 1) add_sources(name);
    }
    targets_.insert(targets_.end(), 3, {name, total});
    sources_.push_back({name, total + 39});
    text_ += fmt::format(
        "[[sensor]]\nname = '{0}'\nto = '{0}.p1[1:4]'\nchannels = 3\ngain = 0.7\ndeadline = 1\ndelay = 2\n"
        "[[actuator]]\nname = '{0}'\nfrom = '{0}.noise'\nchannels = 2\ntau = 5\n",
        name);
  }

  void add_sources(const std::string& name) {
    text_ += population(
        "noise", 38, "SpikeSourcePoisson",
        fmt::format("rate = {}, start = {{uniform = [{}, {}]}}", number(200), first_tick_, first_tick_ + 9));
    text_ += firing_at("array", fmt::format("{}, {}", first_tick_, first_tick_ + 1 + below(20)));
    sources_.push_back({name + ".noise", 38});
  }

  std::string rows(NeuronId sources, NeuronId targets) {
    std::string text;
    for (int row = 0; row < 200; ++row) {
      const std::array drawn = {below(std::min(sources, 30U)), below(targets), below(2000), below(4),
                                below(9)};
      text += fmt::format("[{}, {}, {}e-{}, {}],", drawn[0], drawn[1], drawn[2] - 500.0, 3 + 2 * drawn[3],
                          1 + drawn[4]);
    }
    return text;
  }

  void add_projection(int index) {
    const Part from = sources_[below(sources_.size())];
    const Part to = targets_[below(targets_.size())];
    if (index % 7 == 0) {
      text_ += listed(from.name, to.name, rows(from.size, to.size));
      return;
    }
    // About 20,000 synapses whatever the sizes, in rows that are long or short.
    const NeuronId pairs = std::min(from.size, to.size);
    const NeuronId sources = std::min(from.size, index % 2 == 0 ? 12U : 4000U);
    const std::string few =
        from.name.size() == 1 ? from.name + ".noise" : fmt::format("{}[0:{}]", from.name, sources);
    const double share = std::min(0.5, 20'000.0 / sources / to.size);
    const std::string weight = number(std::array{0.004, -0.01, 3e-7, 0.02}[below(4)]);
    const std::string delay = one_of({"1", "2", "7", "{uniform = [1, 3]}", "{uniform = [2, 12]}"});
    const auto add = [&](const std::string& source, const std::string& target, const std::string& rule) {
      text_ += projection(source, target, rule, weight, delay);
    };
    if (index % 7 == 1) add(few, to.name, fmt::format("{{fixed_outdegree = {}}}", 20'000 / sources));
    if (index % 7 == 2) add(from.name, to.name, fmt::format("{{fixed_indegree = {}}}", 1 + 3000 / to.size));
    if (index % 7 == 3) add(few, to.name, "{fixed_total = 20000}");
    if (index % 7 == 4) add(few, to.name, fmt::format("{{probability = {}}}", share));
    if (index % 7 == 5) add("c.array", to.name, "'all_to_all'");
    if (index % 7 == 6 && from.name.size() > 1 && to.name.size() > 1) {
      add(fmt::format("{}[0:{}]", from.name, pairs), fmt::format("{}[0:{}]", to.name, pairs), "'one_to_one'");
    }
  }

  void add_stimulus() {
    const std::string kind =
        one_of({"poisson = {rate = 4000, weight = 0.001}", "poisson = {rate = 20000, weight = -0.0001}",
                "poisson = {rate = 500000, weight = 1e-5}", "current = 0.003"});
    const std::string window =
        one_of({"", fmt::format("\nstart = {}\nstop = {}\nevery = 7", first_tick_ + 3, first_tick_ + 6)});
    text_ += stimulus(targets_[below(targets_.size())].name, kind + window);
  }

  std::mt19937_64 random_;
  Tick first_tick_;
  bool alpha_;
  std::string text_;
  std::vector<Part> sources_;
  std::vector<Part> targets_;
};

}  // namespace

Model random_model(std::uint64_t seed, NeuronId largest, Tick first_tick, bool alpha) {
  return seeded(Writer(seed, first_tick, alpha).write(largest), seed);
}

Model in_finer_steps(Model model, const std::array<std::uint32_t, 3>& steps, bool short_delays) {
  for (ModuleId id = 0; ModuleSpec & module : model.modules) {
    module.steps = steps.at(id++);
    for (Population& population : module.populations) {
      for (Step& step : std::views::join(population.spike_ticks))
        step = step * module.steps + step % module.steps;
    }
  }
  for (std::size_t index = 0; Projection & projection : model.projections) {
    const std::uint32_t n = model.steps_of(projection.to);
    const std::uint32_t shorter = short_delays && projection.from.module == projection.to.module ? n - 1 : 0;
    projection.min_delay = projection.min_delay * n - shorter;
    projection.max_delay = projection.max_delay * n - shorter;
    std::vector<ListedRow> rows;
    for (const NeuronId source : projection.list.sources) {
      for (const ListedSynapse synapse : std::views::transform(projection.list.of(source), unpacked))
        rows.emplace_back(source, synapse.target, synapse.weight, synapse.delay * n - shorter);
    }
    projection.list = sort_by_source({rows});
    if (++index % 3 != 0 && rows.empty() && projection.min_delay < projection.max_delay)
      projection.normal_delay = {2.5 * n, 1.0 * n, 1.0 * projection.min_delay, 1.0 * projection.max_delay};
  }
  for (Stimulus& stimulus : model.stimuli) {
    if (stimulus.every == 0) continue;
    stimulus.start *= model.steps_of(stimulus.to);
    stimulus.stop = stimulus.start + 3;
  }
  for (Step every = 0; Probe & probe : model.probes) probe.every = 3 * (every++ % 5);
  check_decoded(model);
  return model;
}

}  // namespace myelin
