// A validated model, with names resolved, defaults filled in and synapse files read. Plain data: it is
// shipped to every node and stored with the run.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "model/carried.h"
#include "model/equations/own_cell.h"
#include "model/projections.h"
#include "model/steps.h"
#include "model/synapse_list.h"

namespace myelin {

enum class Cell : std::uint8_t {
  kIfCurrExp,
  kIfCurrDelta,
  kIfCondExp,
  kEifCondExp,
  kIzhikevich,
  kPoissonSource,
  kArraySource,
  kIfCurrAlpha,
  kIfCondAlpha,
  kOwn,        // defined by equations
  kOwnAtOnce,  // likewise, and a step needs its own arrivals
};

constexpr bool is_source(Cell cell) { return cell == Cell::kPoissonSource || cell == Cell::kArraySource; }

// Whether input taken in during a step first moves `v` in the next one.
constexpr bool responds_next_tick(Cell cell) {
  return !is_source(cell) && cell != Cell::kIfCurrDelta && cell != Cell::kIzhikevich &&
         cell != Cell::kOwnAtOnce;
}

// A grid on the unit square, in row order, with a neuron in the middle of each field. Only a convolution
// joins several such maps, which lie one after another.
struct Shape {
  std::uint32_t rows = 0;
  std::uint32_t columns = 0;
  std::uint32_t maps = 1;
  static constexpr std::size_t kFixedFields = 2;
  double places() const { return 1.0 * maps * rows * columns; }
  MYELIN_FIELDS(rows, columns, maps)
};

struct Population {
  std::string name;
  NeuronRange neurons;
  Cell cell = Cell::kIfCurrExp;
  std::map<std::string, Distribution> params;   // every parameter of the cell, in PyNN's names and units
  std::map<std::string, Distribution> initial;  // only what the file gives
  bool record = true;
  std::vector<std::vector<Step>> spike_ticks;  // kArraySource: ascending, for each neuron or for none
  // By parameter or variable: a value for each neuron. Its entry above is then uniform over their range.
  std::map<std::string, std::vector<double>> listed;
  std::optional<Shape> shape;
  std::shared_ptr<const equations::OwnCell> own;  // if equations define it
  static constexpr std::size_t kFixedFields = 9;
  MYELIN_FIELDS(name, neurons, cell, params, initial, record, spike_ticks, listed, shape, own)
};

struct ModuleSpec {
  std::string name;
  std::vector<Population> populations;
  std::vector<std::string> nodes;  // the names of its first, or both, holders, if the file pins it
  std::uint32_t steps = 1;         // in a tick
  static constexpr std::size_t kFixedFields = 3;
  NeuronId size() const { return populations.empty() ? 0 : populations.back().neurons.last; }
  MYELIN_FIELDS(name, populations, nodes, steps)
};

struct Stimulus {
  enum class Kind : std::uint8_t { kPoisson, kCurrent };
  Group to;
  Kind kind = Kind::kPoisson;
  double rate = 0;       // Hz, kPoisson only
  double amplitude = 0;  // the weight of one event, or the current
  Step start = 0;
  Step stop = INT64_MAX;
  Step every = 0;       // 0: the window does not repeat
  Receptors receptors;  // of kPoisson
  // A current with a deviation is noise: each neuron's is drawn anew after each interval.
  double sd = 0;
  Step interval = 1;
  bool is_on(Step step) const {
    return step >= start && (every == 0 ? step < stop : (step - start) % every < stop - start);
  }
  // Intervals count from the start of each window.
  Step start_of_interval(Step step) const {
    return step - (every == 0 ? step - start : (step - start) % every) % interval;
  }
  static constexpr std::size_t kFixedFields = 7;
  MYELIN_FIELDS(to, kind, rate, amplitude, start, stop, every, receptors, sd, interval)
};

// A stream of inputs. Those of kInterventions stand for modules' declarations: they come last, and are named
// after their modules. After them may come the model's one of kResets, which acts on all modules, though its
// `to` is the first. One of kLevel modulates synapses into its `to`, and changes no cell.
struct Sensor {
  enum class Kind : std::uint8_t { kCurrent, kRate, kSpikes, kInterventions, kLevel, kResets };
  std::string name;
  Group to;
  std::uint32_t channels = 1;
  double gain = 1;
  Tick deadline = 0;
  Tick delay = 1;
  Kind kind = Kind::kCurrent;
  MYELIN_FIELDS(name, to, channels, gain, deadline, delay, kind)

  bool takes_interventions() const { return kind == Kind::kInterventions || takes_resets(); }
  bool takes_resets() const { return kind == Kind::kResets; }
  bool intervenes_in(ModuleId module) const { return kind == Kind::kInterventions && to.module == module; }
  // Rather than spike sources.
  bool reaches_cells() const { return kind == Kind::kCurrent || kind == Kind::kLevel; }
  // A sample then has a value for each channel, and acts until the next. Otherwise it has any number.
  bool holds() const { return reaches_cells() || kind == Kind::kRate; }
  bool drives(Cell cell) const {
    if (reaches_cells()) return !is_source(cell);
    return takes_interventions() || cell == (kind == Kind::kRate ? Cell::kPoissonSource : Cell::kArraySource);
  }
};

// As the model file has them.
inline constexpr std::array<std::string_view, 5> kSensorKinds = {"current", "rate", "spikes", "", "level"};
inline constexpr const char* kInterventionsSuffix = ".interventions";
inline constexpr const char* kResetsName = "model.resets";

struct Actuator {
  std::string name;
  Group from;
  std::uint32_t channels = 1;
  double tau = 1;        // 0 for a variable that is not filtered
  std::string variable;  // whose mean it gives in place of the rate
  static constexpr std::size_t kFixedFields = 4;
  MYELIN_FIELDS(name, from, channels, tau, variable)
};

// Its record is laid out in probe_values.h.
struct Probe {
  enum class Reduction : std::uint8_t { kNone, kSum, kMean };
  Group of;
  std::string variable;  // one that every probed cell has
  Step every = 0;        // it samples when a multiple of so many steps has ended; 0 stands for a tick
  Reduction reduce = Reduction::kNone;
  // Of one that learns, whose weights it samples after whole ticks. `of` is then its `to`.
  std::optional<std::uint32_t> projection;
  std::vector<std::uint64_t> pairs;  // of that, as synapse_key() has them, unless it reduces
  static constexpr std::size_t kFixedFields = 2;
  MYELIN_FIELDS(of, variable, every, reduce, projection, pairs)

  bool reduces() const { return reduce != Reduction::kNone; }
  bool is_by_neuron() const { return !reduces() && !projection; }
  std::size_t columns() const { return reduces() ? 1 : projection ? pairs.size() : of.size(); }

  // In these, `n` is the module's steps in a tick.
  Step interval(std::uint32_t n) const { return every == 0 ? n : every; }
  // The most samples that a tick has. Every tick's output has room for them all.
  std::uint32_t rows(std::uint32_t n) const { return (n - 1) / interval(n) + 1; }
  // The step within the tick at whose end a row is sampled. None if the tick leaves that row unused.
  std::optional<std::uint32_t> sampled_step(Tick tick, std::uint32_t row, std::uint32_t n) const {
    const Step step = (row + 1) * interval(n) - 1 - tick * n % interval(n);
    return step < n ? std::optional<std::uint32_t>(step) : std::nullopt;
  }
};

// Neurons of one module that are computed, placed and saved together. They keep their module's numbers.
struct Part {
  ModuleId module = 0;
  NeuronRange neurons;
  MYELIN_FIELDS(module, neurons)
};

// From `tick` on, stimuli and Poisson sources draw with this seed. A fork brings it about.
struct Reseeding {
  Tick tick = 0;
  std::uint64_t seed = 0;
  MYELIN_FIELDS(tick, seed)
};

struct Model {
  std::uint64_t seed = 0;
  std::vector<ModuleSpec> modules;
  Projections projections;
  std::vector<Stimulus> stimuli;
  std::vector<Sensor> sensors;
  std::vector<Actuator> actuators;
  std::vector<Probe> probes;
  // By module and neuron, or empty if every module is one part. A run chooses them, and no result depends on
  // them. What the wiring, the plan, the nodes and the store call a module is a part.
  std::vector<Part> parts;
  std::vector<Reseeding> reseedings;  // in order of time
  std::optional<Carried> carried;     // whose states fit no other parts than the run has
  static constexpr std::size_t kFixedFields = 9;
  MYELIN_FIELDS(seed, modules, projections.plain, stimuli, sensors, actuators, probes, parts, reseedings,
                carried, projections.table)

  // The index that keys the random numbers of one of its modules, projections or stimuli.
  std::uint32_t draws_of(std::vector<std::uint32_t> Carried::* kind, std::uint32_t index) const {
    return carried ? ((*carried).*kind)[index] : index;
  }
  bool takes_resets() const { return !sensors.empty() && sensors.back().takes_resets(); }
  ModuleId part_count() const { return parts.empty() ? modules.size() : parts.size(); }
  Part part(ModuleId id) const { return parts.empty() ? Part{id, {0, modules[id].size()}} : parts[id]; }
  const ModuleSpec& module_of(ModuleId id) const { return modules[part(id).module]; }
  std::uint32_t steps_of(const Group& group) const { return modules[group.module].steps; }
  // Such as "v1" for a whole module, or "v1[0:5000]".
  std::string part_name(ModuleId id) const;
};

}  // namespace myelin
