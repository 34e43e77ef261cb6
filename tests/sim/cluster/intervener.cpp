#include <cmath>

#include "client/interventions.h"
#include "sim/cluster/users.h"
#include "sim/cluster/violation.h"

namespace myelin::sim {
namespace {

using Outcome = msg::Answer::Outcome;

constexpr std::uint64_t kRemembered = 4096;  // of the interventions, however old they are

Intervention random_intervention(Random& random, const Model& model, ModuleId module) {
  const Population& population = random.pick(model.modules[module].populations);
  const NeuronId first = population.neurons.first + random.below(population.neurons.size());
  const NeuronRange neurons{first, static_cast<NeuronId>(random.between(first + 1, population.neurons.last))};
  Intervention change{.group = {module, {neurons}}};
  const auto set = [&](const char* name, double least, double most) {
    change.values[name].resize(random.chance(0.5) ? 1 : neurons.size());
    for (double& value : change.values[name]) value = std::lerp(least, most, random.unit());
  };
  if (random.chance(0.3)) {
    change.kind = Intervention::Kind::kSilence;
    change.duration = random.between(0, 300);
  } else if (population.cell == Cell::kArraySource) {
    const Tick base = Tick{random.one_of({0, 1})} << 32U;
    change.spike_ticks.assign(neurons.size(),
                              {base + random.between(0, 1000), base + random.between(0, 9000)});
  } else if (population.cell == Cell::kPoissonSource) {
    set("rate", 0, 100);
  } else if (random.chance(0.3)) {
    set("v", -70, -55);
  } else if (population.cell == Cell::kIzhikevich) {
    set("d", 1, 8);
  } else {
    random.chance(0.5) ? set("tau_m", 15, 25) : set("v_rest", -67, -62);
  }
  const std::uint32_t steps = model.modules[module].steps;
  if (steps > 1 && change.kind == Intervention::Kind::kSet) change.step = random.below(steps);
  return change;
}

std::optional<Intervention> random_projection_change(Random& random, const Model& model, ModuleId module) {
  std::vector<std::uint32_t> into;
  for (std::uint32_t index = 0; index < model.projections.size(); ++index) {
    if (model.projections[index].to.module == module) into.push_back(index);
  }
  if (into.empty()) return std::nullopt;
  ProjectionChange change{random.pick(into)};
  const Projection& projection = model.projections[change.projection];
  change.learning = projection.learns() && random.chance(0.7);
  if (random.chance(0.7)) {
    change.scale = std::lerp(0.8, 1.2, random.unit());
  } else {
    change.weights = {static_cast<float>(projection.weight.mean())};
  }
  return Intervention{.kind = Intervention::Kind::kProjection, .group = projection.to, .change = change};
}

Intervention random_reset(Random& random) {
  Reset terms;
  if (random.chance(0.8)) terms.kept.insert(Reset::kWeights);
  if (random.chance(0.2)) terms.kept.insert("v");
  if (random.chance(0.5)) terms.seed = random.below(3);
  return reset(terms);
}

}  // namespace

void Intervener::intervene(Client& client, Tick tick) {
  const Setup& setup = cluster_.setup();
  const ModuleId module = setup.model.sensors[sensor_].to.module;
  Intervention change = random_intervention(cluster_.random(), setup.model, module);
  // With draws of its own, so that each seed keeps its faults.
  if (Random own(tick + calls_); own.chance(0.25))
    change = random_projection_change(own, setup.model, module).value_or(change);
  if (setup.model.sensors[sensor_].takes_resets()) change = random_reset(cluster_.random());
  // As if from one of two programs.
  const InputLog::InterventionId id{tick, cluster_.random().below(2) << kStampCountBits | ++calls_};
  ++unanswered_;
  const auto answered = [this, id](const std::optional<msg::Answer>& answer) {
    --unanswered_;
    if (!answer) return;
    if (answer->outcome == Outcome::kUnknown) {
      const Tick sealed = cluster_.progress().sealed[sensor_];
      return require(id.first < sealed - msg::kMaxTicksBehind && calls_ > kRemembered,
                     "an intervention for tick {} is forgotten at tick {}", id.first, sealed);
    }
    if (answer->outcome != Outcome::kError) {
      cluster_.tally()
          .counts[answer->outcome == Outcome::kLate ? "interventions late" : "interventions accepted"]++;
      return cluster_.history().see_receipt(sensor_, id, answer->outcome == Outcome::kLate);
    }
    cluster_.history().see_refusal(sensor_, id);
    require(answer->error.starts_with("the run ends"), "an intervention for tick {} was refused: {}",
            id.first, answer->error);
  };
  const bool replayed = setup.options.sensor_modes[sensor_] == SensorMode::kReplay;
  client.sensor(sensor_).offer(
      {{tick, pack_intervention(change, id.second), replayed ? replayed_turn(id.second) : 0}}, answered,
      replayed);
}

Nanos Intervener::act(Client& client, Nanos now) {
  const ClusterView& view = client.cluster();
  if (!view.known() || view.ended()) return kNever;
  if (now < due_) return due_;
  Random& random = cluster_.random();
  const Tick ahead = random.chance(0.8) ? random.between(-10, 40) : random.spread(1, 5000);
  const Tick tick = std::max(first_own_tick(cluster_.setup()), view.tick(now) + ahead);
  for (auto left = random.spread(1, 4); left > 0 && unanswered_ < 64; --left) intervene(client, tick);
  // Frequent resets would leave a model no time to fire and learn.
  const Nanos unit = (cluster_.setup().model.sensors[sensor_].takes_resets() ? 20 : 1) * kMillisecond;
  return due_ = now + random.spread(1, 100) * unit;
}

}  // namespace myelin::sim
