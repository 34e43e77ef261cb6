#include "model/load.h"

#include <fmt/format.h>

#include <set>

#include "model/array_file.h"
#include "model/cells.h"
#include "model/read_module.h"
#include "model/read_outputs.h"
#include "model/read_plasticity.h"
#include "model/read_projection.h"
#include "model/read_sensors.h"
#include "model/read_times.h"
#include "model/wiring.h"
#include "model/wording.h"

namespace myelin {
namespace {

// The [[key]] tables, after checking that no two share a name.
std::vector<Field> named_tables(const Field& root, std::string_view key,
                                const std::vector<std::string_view>& keys) {
  std::vector<Field> tables = root.tables(key);
  std::set<std::string_view> names;
  for (const Field& table : tables) {
    table.allow_only(keys, fmt::format("{} key", key));
    const Field name = table.at("name");
    if (!names.insert(name.name()).second)
      name.fail(fmt::format("duplicate {} name \"{}\"", key, name.text()));
  }
  return tables;
}

std::vector<ModuleSpec> read_modules(const Field& root) {
  std::vector<ModuleSpec> modules;
  std::size_t populations = 0;
  CellReader cells(named_tables(root, "cell",
                                {"name", "equations", "threshold", "reset", "refractory", "method",
                                 "receptors", "params", "initial", "each_step", "max_step"}));
  check_array_sizes(root.tables("module"));
  const std::uint32_t steps = read_steps_in_tick(root, 1);
  for (const Field& table :
       named_tables(root, "module", {"name", "population", "nodes", "interventions", "step"})) {
    if (modules.size() == limits::kModules) table.fail(past_limit(limits::kModules, "modules in a model"));
    populations += table.tables("population").size();
    if (populations > limits::kPopulations)
      table.fail(past_limit(limits::kPopulations, "populations in a model"));
    modules.push_back(read_module(table, steps, cells));
  }
  if (modules.empty()) root.fail("the model has no [[module]]");
  return modules;
}

void read_window(const Field& table, std::uint32_t steps, Stimulus& stimulus) {
  if (const auto start = table.find("start")) stimulus.start = read_steps(*start, steps, 0);
  const std::optional<Field> stop = table.find("stop");
  if (stop) {
    stimulus.stop = read_steps(*stop, steps, 0);
    if (stimulus.stop <= stimulus.start)
      stop->must_be(fmt::format("after start ({})", ms_text(stimulus.start, steps)));
  }
  if (const auto every = table.find("every")) {
    stimulus.every = read_steps(*every, steps, 1);
    if (!stop) every->fail("every needs a stop");
    const Step window = stimulus.stop - stimulus.start;
    if (stimulus.every < window)
      every->must_be(fmt::format("at least the {} ticks from start to stop", ms_text(window, steps)));
  }
}

Stimulus read_stimulus(const Field& table, GroupReader& groups) {
  table.allow_only({"to", "poisson", "current", "noise", "start", "stop", "every", "receptor"},
                   "stimulus key");
  Stimulus stimulus{groups.read_targets(table.at("to"))};
  const std::optional<Field> poisson = table.find("poisson");
  const std::optional<Field> noise = table.find("noise");
  if ((poisson ? 1 : 0) + (noise ? 1 : 0) + (table.find("current") ? 1 : 0) != 1)
    table.fail("a stimulus takes exactly one of poisson, current and noise");
  const std::uint32_t steps = groups.modules()[stimulus.to.module].steps;
  const std::optional<Field> receptor = table.find("receptor");
  if (receptor && !poisson) receptor->fail("only a poisson stimulus has a receptor; a current goes to I");
  if (poisson) {
    poisson->allow_only({"rate", "weight", "receptor"}, "poisson key");
    stimulus.rate = poisson->at("rate").number(limits::kStimulusRate);
    stimulus.amplitude = poisson->at("weight").number(limits::kAmplitude);
    if (receptor && poisson->find("receptor")) receptor->fail("receptor is given twice");
    stimulus.receptors = read_receptors(table, receptor ? receptor : poisson->find("receptor"),
                                        groups.modules()[stimulus.to.module], stimulus.to);
  } else if (noise) {
    noise->allow_only({"mean", "sd", "interval"}, "noise key");
    stimulus.kind = Stimulus::Kind::kCurrent;
    if (const auto mean = noise->find("mean")) stimulus.amplitude = mean->number(limits::kAmplitude);
    stimulus.sd = noise->at("sd").number(limits::kDeviation);
    stimulus.interval = noise->find("interval") ? read_steps(noise->at("interval"), steps, 1) : steps;
  } else {
    stimulus.kind = Stimulus::Kind::kCurrent;
    stimulus.amplitude = table.at("current").number(limits::kAmplitude);
  }
  read_window(table, steps, stimulus);
  return stimulus;
}

}  // namespace

Model load_model(const std::filesystem::path& file) { return parse_model(read_toml_text(file), file); }

Model parse_model(std::string_view text, const std::filesystem::path& file) {
  const toml::table document = parse_toml(text, file);
  const Field root(document, "the model");
  root.allow_only({"seed", "step", "resets", "cell", "synapse", "module", "projection", "connectome",
                   "stimulus", "sensor", "actuator", "probe"});
  Model model;
  if (const auto seed = root.find("seed")) model.seed = seed->whole(0, INT64_MAX);
  model.modules = read_modules(root);
  GroupReader groups(model.modules);
  for (const Field& table : root.tables("stimulus")) model.stimuli.push_back(read_stimulus(table, groups));
  model.sensors = read_sensors(
      named_tables(root, "sensor", {"name", "to", "kind", "channels", "gain", "deadline", "delay"}),
      root.tables("module"), modulated_groups(root), groups);
  if (const auto resets = root.find("resets"))
    model.sensors.push_back(read_resets(*resets, model.modules[0]));
  model.actuators =
      read_actuators(named_tables(root, "actuator", {"name", "from", "channels", "tau", "variable"}), groups);
  ProbeReader probes(model, groups);
  for (const Field& table : root.tables("probe")) probes.add(table);
  SynapseReader own_rules(
      named_tables(root, "synapse", {"name", "equations", "on_pre", "on_post", "params", "initial"}));
  // Last, so that a slip elsewhere is reported without waiting for large synapse files.
  model.projections.plain = read_projections(root, model.sensors, groups, own_rules, file.parent_path());
  probes.finish();
  return model;
}

}  // namespace myelin
