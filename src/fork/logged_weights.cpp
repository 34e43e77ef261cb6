#include "fork/logged_weights.h"

#include <bit>

#include "model/intervention.h"

namespace myelin {

LoggedWeights::LoggedWeights(const Setup& run, std::span<const ModuleId> modules) : run_(run) {
  for (std::uint32_t index = 0; const Sensor& sensor : run.model.sensors) {
    if (sensor.kind == Sensor::Kind::kInterventions && std::ranges::count(modules, sensor.to.module) > 0)
      sensors_.push_back(index);
    ++index;
  }
}

bool LoggedWeights::may_change(const Projection& projection) const {
  return std::ranges::any_of(sensors_, [&](std::uint32_t sensor) {
    return run_.model.sensors[sensor].to.module == projection.to.module;
  });
}

void LoggedWeights::go_to(const StreamReader& record, Tick tick) {
  // It stays unknown if this fails, so the next call begins anew.
  Tick from = std::exchange(tick_, std::nullopt).value_or(INT64_MAX);
  if (from > tick) {
    from = run_.options.first_tick;
    samples_.emplace(run_, sensors_, from);
    changed_.clear();
  }
  LoggedSamples& samples = samples_.value();
  samples.read_from(record);
  for (; from < tick; from += kChunkTicks) {
    const Tick to = std::min(from + kChunkTicks, tick);
    samples.cover(from, to);
    for (const std::uint32_t sensor : sensors_) {
      const Tick delay = run_.model.sensors[sensor].delay;
      samples.feed(sensor).read(from - delay, to - delay, [&](Track::Values sample) {
        take(sample);
        return true;
      });
    }
  }
  tick_ = tick;
}

void LoggedWeights::take(Track::Values sample) {
  std::vector<float> packed(sample.size());
  std::ranges::transform(sample, packed.begin(),
                         [](std::uint32_t bits) { return std::bit_cast<float>(bits); });
  for (const Intervention& intervention : unpack_interventions(packed)) {
    if (!intervention.change) continue;
    MYELIN_WELL_FORMED(fault_in(intervention, run_.model).empty());
    const std::uint32_t projection = intervention.change->projection;
    if (run_.model.projections[projection].learns()) continue;
    changed_[projection].apply(*intervention.change, [&] {
      std::vector<Synapse> all;
      const auto keep = [&](std::span<const Synapse> some) {
        all.insert(all.end(), some.begin(), some.end());
      };
      for_each_synapse(run_.model, projection, keep, run_.numerics);
      return all;
    });
  }
}

void LoggedWeights::for_each(std::uint32_t projection, const VisitSynapses& visit) const {
  const auto found = changed_.find(projection);
  if (found == changed_.end()) return for_each_synapse(run_.model, projection, visit, run_.numerics);
  const engine::ChangedWeights& weights = found->second;
  if (weights.listed) return visit(*weights.listed);
  std::vector<Synapse> batch;
  const auto scale = [&](std::span<const Synapse> some) {
    batch.assign(some.begin(), some.end());
    for (Synapse& synapse : batch)
      synapse.weight = static_cast<float>(engine::scaled(synapse.weight, weights.gain));
    visit(batch);
  };
  for_each_synapse(run_.model, projection, scale, run_.numerics);
}

}  // namespace myelin
