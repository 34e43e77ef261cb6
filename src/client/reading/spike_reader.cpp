#include "client/spike_reader.h"

namespace myelin {

SpikeReader::SpikeReader(const RunFolder& folder, const Selection& selection)
    : setup_(folder.setup()),
      modules_(select_modules(setup_->model, selection.modules)),
      blocks_(folder, parts_of(setup_->model, modules_), selection),
      rasters_(blocks_.modules().size()) {}

void SpikeReader::decode_row() {
  for (std::size_t index = 0; index < rasters_.size(); ++index) {
    const NeuronId width = spike_width(setup_->model.module_of(blocks_.modules()[index]));
    decode_spikes(row_.blocks[index].spikes, row_.first(), row_.first() + kBlockTicks, width,
                  rasters_[index]);
  }
}

std::span<const NeuronId> SpikeReader::joined(std::span<const Raster> parts, Tick tick) {
  if (parts.size() == 1) return parts.front().at(tick);
  joined_.clear();
  for (const Raster& part : parts) joined_.insert(joined_.end(), part.at(tick).begin(), part.at(tick).end());
  return joined_;
}

std::span<const NeuronId> SpikeReader::without_steps(std::span<const NeuronId> spikes, ModuleId module) {
  const std::uint32_t steps = setup_->model.modules[module].steps;
  steps_.clear();
  if (steps == 1) return spikes;
  neurons_.clear();
  for (const NeuronId spike : spikes) {
    neurons_.push_back(neuron_of(spike, steps));
    steps_.push_back(step_of(spike, steps));
  }
  return neurons_;
}

bool SpikeReader::next(SpikeBatch& batch) {
  batch.tick.clear();
  batch.module.clear();
  batch.neuron.clear();
  batch.step.clear();
  const bool any = visit_next([&](Tick tick, ModuleId module, std::span<const NeuronId> neurons) {
    batch.add(tick, module, neurons, steps_);
  });
  batch.start = row_.from;
  batch.stop = any ? row_.to : row_.from;
  return any;
}

}  // namespace myelin
