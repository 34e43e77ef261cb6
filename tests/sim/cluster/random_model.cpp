#include "sim/cluster/random_model.h"

#include <fmt/core.h>

#include <set>
#include <utility>

#include <array>

#include "model/load.h"
#include "model/parts.h"

namespace myelin::sim {
namespace {

struct CellRecipe {
  const char* name;
  double current;  // makes it fire now and then
  double weight;   // moves it by a few mV
};

constexpr std::array kCells{CellRecipe{"IF_curr_exp", 0.8, 0.8}, CellRecipe{"IF_curr_exp", 0.9, 0.5},
                            CellRecipe{"IF_curr_delta", 0.8, 3}, CellRecipe{"Izhikevich", 0.006, 5}};

// The first leaves its arrivals to the next step, and the second takes them at once.
constexpr std::string_view kOwnCells = R"(
[[cell]]
name = 'own_IF_curr_exp'
equations = 'dv/dt = (v_rest - v)/tau_m + i + i_offset + I : unless refractory; di/dt = -i/5'
threshold = 'v >= -50'
reset = 'v = -65'
refractory = 'pause'
receptors = { only = 'i' }
params = { v_rest = -65, tau_m = 20, i_offset = 0, pause = { uniform = [0, 3] } }
initial = { v = 'v_rest' }
[[cell]]
name = 'own_IF_curr_delta'
equations = 'dv/dt = (v_rest - v)/tau_m + i_offset + I + 0.3*xi; dtheta/dt = -theta/1000; last : 1'
threshold = 'v >= theta - 50 - rand() and t - last > 3.25'
reset = 'v = -65 + randn(); theta += 0.01; last = t'
refractory = 'v < -65'
receptors = { only = 'v' }
params = { v_rest = -65, tau_m = 20, i_offset = 0 }
initial = { v = -65 }
[[module]]
name = 'receptors'
[[module.population]]
name = 'main'
size = 12
cell = 'IF_cond_ampa_nmda_gaba'
params = { i_offset = { uniform = [0.4, 0.6] } }
[[stimulus]]
to = 'receptors'
poisson = { rate = 100, weight = 0.002 }
receptor = { gaba_a = 1, gaba_b = 0.05 }
[[projection]]
from = 'm0.main'
to = 'receptors'
receptor = { ampa = 1, nmda = 0.25 }
connect = { fixed_outdegree = 3 }
weight = 0.004
delay = { uniform = [4, 9] }
)";

class ModelWriter {
 public:
  ModelWriter(Random& random, Tick first_tick, bool lab_timing)
      : random_(random), first_tick_(first_tick), lab_timing_(lab_timing) {}

  std::string write() {
    add("seed = {}\n", random_.below(1'000'000));
    const auto modules = random_.spread(2, 8);
    for (int module = 0; module < modules; ++module) add_module(module);
    // The last module may stay unconnected, and so run far ahead of the others.
    const auto connected = modules > 2 && random_.chance(0.2) ? modules - 1 : modules;
    for (int module = 0; module + 1 < connected; ++module) add_projection(module, module + 1);
    for (auto more = random_.between(0, connected + 1); more > 0; --more) {
      add_projection(random_.below(connected), random_.below(connected));
    }
    if (!lab_timing_ && random_.chance(0.4)) add_burst();
    if (!lab_timing_ && random_.chance(0.02)) add_bulky_module();
    for (auto left = lab_timing_ ? 1 : random_.one_of({0, 1, 1, 1, 2}); left > 0; --left) add_sensor(left);
    for (auto left = lab_timing_ ? 1 : random_.between(0, 2); left > 0; --left) add_actuator(left);
    return text_;
  }

 private:
  template <class... Arguments>
  void add(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    text_ += fmt::format(format, std::forward<Arguments>(arguments)...);
  }

  void add_population(const char* name, const CellRecipe& cell, bool record) {
    add("[[module.population]]\nname = '{}'\nsize = {}\n", name, 4 * random_.between(2, 6));
    add("cell = '{}'\nrecord = {}\nparams = {{ i_offset = {{ uniform = [{}, {}] }} }}\n", cell.name, record,
        cell.current * 0.8, cell.current * 1.4);
  }

  void add_module(int module) {
    cells_.push_back(random_.pick(kCells));
    add("[[module]]\nname = 'm{}'\n", module);
    add_population("main", cells_.back(), true);
    if (random_.chance(0.3)) add_population("hidden", cells_.back(), false);
    if (random_.chance(0.2)) {
      add("[[module.population]]\nname = 'noise'\nsize = 4\ncell = 'SpikeSourcePoisson'\n");
      add("params = {{ rate = 50.0 }}\n");
    }
    if (random_.chance(0.4)) add("[[probe]]\nof = 'm{}.main[0:2]'\nvariable = 'v'\n", module);
  }

  void add_projection(std::size_t source, std::size_t target) {
    const Tick least = lab_timing_ ? random_.between(2, 20) : random_.spread(random_.one_of({1, 4, 4}), 255);
    const Tick most = std::min(kMaxDelay, least + (random_.chance(0.5) ? 0 : random_.spread(1, 40)));
    add("[[projection]]\nfrom = 'm{}{}'\nto = 'm{}'\n", source, random_.chance(0.3) ? ".main[1:7]" : "",
        target);
    add("connect = {{ fixed_outdegree = 3 }}\ndelay = {{ uniform = [{}, {}] }}\n", least, most);
    add("weight = {}\n", cells_[target].weight * (random_.chance(0.4) ? -1 : 1));
  }

  // Its record fills messages and buffers, so that it has to be sent in parts.
  void add_bulky_module() {
    add("[[module]]\nname = 'bulky'\n[[module.population]]\nname = 'main'\nsize = 400\ncell = "
        "'IF_curr_exp'\n");
    add("params = {{ i_offset = {{ uniform = [0.5, 1.0] }} }}\n[[probe]]\nof = 'bulky'\nvariable = 'v'\n");
  }

  void add_burst() {
    const std::size_t module = random_.below(cells_.size());
    const Tick start = first_tick_ + random_.between(0, 400);
    add("[[stimulus]]\nto = 'm{}'\ncurrent = {}\n", module, cells_[module].current * 20);
    add("start = {}\nstop = {}\nevery = {}\n", start, start + 100, random_.between(300, 2000));
  }

  void add_sensor(std::int64_t number) {
    const std::size_t module = random_.below(cells_.size());
    const Tick deadline = lab_timing_ ? 5 : random_.between(0, 8);
    const Tick delay = lab_timing_ ? 20 : deadline + random_.spread(random_.one_of({1, 8, 8}), 100);
    add("[[sensor]]\nname = 's{}'\nto = 'm{}.main'\n", number, module);
    add("channels = {}\ngain = {}\n", random_.one_of({1, 2, 4}), cells_[module].current / 2);
    add("deadline = {}\ndelay = {}\n", deadline, delay);
  }

  void add_actuator(std::int64_t number) {
    add("[[actuator]]\nname = 'a{}'\nfrom = 'm{}.main'\n", number, random_.below(cells_.size()));
    add("channels = {}\ntau = 30.0\n", random_.one_of({1, 2}));
  }

  Random& random_;
  Tick first_tick_;
  bool lab_timing_;
  std::vector<CellRecipe> cells_;  // by module
  std::string text_;
};

}  // namespace

std::string random_model(Random& random, Tick first_tick, bool lab_timing) {
  return ModelWriter(random, first_tick, lab_timing).write();
}

std::string with_experiments(Random& random, std::string file) {
  const auto lookahead = [&](const char* separator) {
    const Tick deadline = random.between(0, 8);
    return fmt::format("deadline = {}{}delay = {}", deadline, separator, deadline + random.spread(1, 40));
  };
  const auto declaration = [&] { return fmt::format("interventions = {{ {} }}\n", lookahead(", ")); };
  constexpr std::string_view kFirstModule = "name = 'm0'\n";
  file.insert(file.find(kFirstModule) + kFirstModule.size(), declaration());
  file += "[[module]]\nname = 'eye'\n" + (random.chance(0.5) ? declaration() : "");
  file += "[[module.population]]\nname = 'rate'\nsize = 8\ncell = 'SpikeSourcePoisson'\n";
  file += "[[module.population]]\nname = 'spikes'\nsize = 80\ncell = 'SpikeSourceArray'\n";
  file +=
      "[[projection]]\nfrom = 'eye'\nto = 'm0.main'\nconnect = { fixed_outdegree = 1 }\nweight = 0.2\ndelay "
      "= 3\n";
  file += "[[actuator]]\nname = 'potential'\nfrom = 'm0.main[0:1]'\nvariable = 'v'\ntau = 10\n";
  for (const char* kind : {"rate", "spikes"}) {
    file +=
        fmt::format("[[sensor]]\nname = '{0}'\nto = 'eye.{0}'\nkind = '{0}'\n{1}\n", kind, lookahead("\n"));
    if (kind == std::string_view("rate")) file += "channels = 4\ngain = 200\n";
  }
  return (random.chance(0.5) ? fmt::format("resets = {{ {} }}\n", lookahead(", ")) : "") + file;
}

std::string maps_and_scattered_groups() {
  return R"([[module]]
name = 'sheets'
[[module.population]]
name = 'pixels'
size = 80
shape = [2, 5, 8]
cell = 'SpikeSourcePoisson'
params = { rate = 40 }
[[module.population]]
name = 'edges'
size = 18
shape = [3, 6]
cell = 'IF_curr_delta'
[[projection]]
from = 'sheets.pixels'
to = 'sheets.edges'
connect.convolution = { kernel = [[[9, 0, 7]], [[-2, 16, -3]]], stride = [2, 1] }
delay = 4
[[projection]]
from = 'm0.main[[0, 2, 7]]'
to = 'sheets.edges[1::5]'
connect = { fixed_outdegree = 2 }
weight = 8
delay = { uniform = [4, 6] }
[[projection]]
from = 'sheets.edges[::3]'
to = 'm0.main[[1, 6]]'
connect = 'all_to_all'
weight = 0.002
delay = 5
plasticity = { rule = 'stdp', delay_is = 'axonal', w_max = 0.004 }
)";
}

std::string with_steps(Random& random, std::string file) {
  const Model model = parse_model(file);
  for (const ModuleSpec& module : model.modules) {
    const int steps = random.one_of({1, 2, 3, 4, 10});
    const std::string header = fmt::format("[[module]]\nname = '{}'\n", module.name);
    file.insert(file.find(header) + header.size(), fmt::format("step = {}\n", in_ms(1, steps)));
    if (!module.name.starts_with('m')) continue;
    const auto some_ms = [&](Tick most) { return in_ms(random.spread(1, most * steps), steps); };
    file += fmt::format("[[projection]]\nfrom = '{0}.main[0:4]'\nto = '{0}.main[2:6]'\n", module.name);
    file +=
        fmt::format("connect = 'all_to_all'\nweight = 0.1\ndelay = {{ normal = [{}, 0.5] }}\n", some_ms(2));
    file +=
        fmt::format("[[probe]]\nof = '{}.main[5:8]'\nvariable = 'v'\nevery = {}\n", module.name, some_ms(50));
  }
  return file;
}

std::string with_own_cells(Random& random, std::string file) {
  const auto prefix = [&](std::string_view each, std::string_view with, double chance) {
    for (auto at = file.rfind(each); at != std::string::npos; at = file.rfind(each, at - 1)) {
      if (random.chance(chance)) file.insert(at, with);
    }
  };
  prefix("IF_curr_", "own_", 0.8);
  prefix("tau_facil", "tau_psc = 3, ", 1);
  file += kOwnCells;
  if (random.chance(0.5)) file += "[[probe]]\nof = 'receptors.main[3:6]'\nvariable = 'i_syn'\n";
  return file;
}

std::string random_lists(Random& random, const Model& model) {
  std::string text;
  for (const ModuleSpec& module : model.modules) {
    for (auto left = random.between(0, 2); left > 0; --left) {
      text += fmt::format("[[projection]]\nfrom = '{0}.main'\nto = '{0}.main'\nconnect = {{ list = [",
                          module.name);
      for (auto rows = random.between(1, 8); rows > 0; --rows) {
        const std::array row{random.between(0, 7), random.between(0, 7), random.between(-9, 9),
                             random.between(1, 9)};
        text += fmt::format("[{}, {}, {}e-1, {}],", row[0], row[1], row[2], row[3]);
      }
      text += "] }\n";
    }
  }
  return text;
}

std::string random_learning(Random& random, const Model& model, bool lab_timing) {
  const auto any_module = [&] {
    std::string name;
    while (!name.starts_with('m')) name = random.pick(model.modules).name;
    return name;
  };
  const auto delay = [&] { return random.between(lab_timing ? 2 : 1, 20); };
  std::string text = R"([[synapse]]
name = 'triplet'
equations = 'dr/dt = -r/17; do1/dt = -o1/34; do2/dt = -o2/114; dx/dt = (1 - x)/30'
on_pre = 'post += w*x; x *= 0.8; w = max(w - 0.02*o1, 0); r += 1'
on_post = 'w = min(w + 0.02*r*o2, 0.4); o1 += 1; o2 += 1'
initial = { x = 1 }
[[synapse]]
name = 'rewarded'
equations = 'dr/dt = -r/20; dc/dt = -c/100; dw/dt = c*(M - 0.01)'
on_pre = 'w = clip(w, 0, 0.4); post += w*(rand() < 0.9); r += 1'
on_post = 'c += 0.001*r'
)";
  for (auto left = random.between(1, 3); left > 0; --left) {
    const std::string source = any_module();
    const std::string target = any_module();
    const std::string third = any_module();
    const std::string modulator =
        fmt::format("{{ from = '{}.main', delay = {}, channels = 2 }}", third, delay());
    const std::array<std::string, 6> rules{
        "rule = 'stdp', delay_is = 'axonal', w_max = 0.4, A_plus = 0.1, A_minus = 0.1, mu_plus = 1, mu_minus "
        "= 1",
        "rule = 'dopamine', delay_is = 'dendritic', w_max = 0.4, A_plus = 0.001, A_minus = 0.001, tau_c = "
        "100, modulator = " +
            modulator,
        "rule = 'teacher', w_max = 0.4, A_plus = 0.01, A_minus = 0.005, onset = 5, peak = 20, teacher = " +
            modulator,
        "rule = 'tsodyks', tau_facil = 50",
        "rule = 'triplet'",
        "rule = 'rewarded', modulator = " + modulator};
    const std::string& rule = random.pick(rules);
    const Tick least = delay();
    text +=
        fmt::format("[[projection]]\nfrom = '{}.main'\nto = '{}.main'\nweight = 0.2\nplasticity = {{ {} }}\n",
                    source, target, rule);
    text += fmt::format("connect = {{ fixed_outdegree = 5 }}\ndelay = {{ uniform = [{}, {}] }}\n", least,
                        least + random.between(0, 4));
  }
  return text;
}

void draw_paging(Random& random, RunOptions& options) {
  options.page_bytes = random.one_of({4, 32, 32, 64, 64, 128, 128, 1 << 20});
  options.sweep_step = random.one_of({1, 1, 8, 128}) * kBlockTicks;
}

std::vector<Part> random_parts(Random& random, const Model& model) {
  std::vector<Part> parts;
  for (ModuleId module = 0; module < model.modules.size(); ++module) {
    const NeuronId size = model.modules[module].size();
    std::set<NeuronId> cuts{size};
    for (auto left = random.between(0, 2); left > 0; --left) cuts.insert(random.between(1, size));
    for (const NeuronRange whole : inseparable_neurons(model, module))
      cuts.erase(cuts.upper_bound(whole.first), cuts.lower_bound(whole.last));
    for (NeuronId first = 0; const NeuronId cut : cuts)
      parts.push_back({module, {std::exchange(first, cut), cut}});
  }
  return parts;
}

}  // namespace myelin::sim
