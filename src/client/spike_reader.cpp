#include "client/spike_reader.h"

namespace myelin {

SpikeReader::SpikeReader(const RunFolder& folder, const Selection& selection)
    : setup_(folder.setup()),
      blocks_(folder, select_modules(setup_->model, selection.modules), selection),
      rasters_(blocks_.modules().size()) {}

bool SpikeReader::decode_next() {
  if (!blocks_.next(row_)) return false;
  for (std::size_t index = 0; index < rasters_.size(); ++index) {
    const NeuronId width = setup_->model.modules[blocks_.modules()[index]].size();
    decode_spikes(row_.blocks[index].spikes, row_.first(), row_.first() + kBlockTicks, width,
                  rasters_[index]);
  }
  return true;
}

bool SpikeReader::next(SpikeBatch& batch) {
  batch.tick.clear();
  batch.module.clear();
  batch.neuron.clear();
  const bool any = visit_next([&](Tick tick, ModuleId module, std::span<const NeuronId> neurons) {
    batch.add(tick, module, neurons);
  });
  batch.start = row_.from;
  batch.stop = any ? row_.to : row_.from;
  return any;
}

}  // namespace myelin
