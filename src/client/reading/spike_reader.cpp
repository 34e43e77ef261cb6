#include "client/spike_reader.h"

#include "platform/posix/compute_pool.h"

namespace myelin {

SpikeReader::SpikeReader(const RunFolder& folder, const Selection& selection)
    : setup_(folder.setup()),
      modules_(select_modules(setup_->model, selection.modules)),
      blocks_(folder, parts_of(setup_->model, modules_), selection),
      rasters_(blocks_.modules().size()) {}

Parallel& SpikeReader::threads_for_row() {
  constexpr std::size_t kLargeRowBytes = 128 << 10;  // most of a millisecond on one thread
  constexpr unsigned kMostThreads = 8;
  static Serial alone;
  std::size_t bytes = 0;
  for (const RecordBlock& block : row_.blocks) bytes += block.spikes.size();
  if (bytes < kLargeRowBytes) return alone;
  if (!pool_)
    pool_ = std::make_unique<posix::ComputePool>(
        std::clamp(std::thread::hardware_concurrency(), 1U, kMostThreads));
  return *pool_;
}

void SpikeReader::decode_row() {
  threads_for_row().for_each(rasters_.size(), [&](std::size_t index) {
    const NeuronId width = spike_width(setup_->model.module_of(blocks_.modules()[index]));
    decode_spikes(row_.blocks[index].spikes, row_.first(), row_.first() + kBlockTicks, width,
                  rasters_[index]);
  });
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

void SpikeReader::write_tick(Tick tick, const SpikeColumns& columns, std::size_t first) const {
  for (std::size_t index = 0; index < rasters_.size(); ++index) {
    const std::span<const NeuronId> spikes = rasters_[index].at(tick);
    if (spikes.empty()) continue;
    const ModuleId module = setup_->model.part(blocks_.modules()[index]).module;
    std::fill_n(columns.tick + first, spikes.size(), tick);
    std::fill_n(columns.module + first, spikes.size(), module);
    if (const std::uint32_t steps = setup_->model.modules[module].steps; steps == 1) {
      std::ranges::copy(spikes, columns.neuron + first);
      std::fill_n(columns.step + first, spikes.size(), 0);
    } else {
      std::ranges::transform(spikes, columns.neuron + first,
                             [=](NeuronId one) { return neuron_of(one, steps); });
      std::ranges::transform(spikes, columns.step + first, [=](NeuronId one) { return step_of(one, steps); });
    }
    first += spikes.size();
  }
}

bool SpikeReader::write_next(const MakeRoom& make_room) {
  return blocks_.use_next(row_, [&] {
    decode_row();
    const auto ticks = static_cast<std::size_t>(row_.to - row_.from);
    const auto tick_at = [&](std::size_t index) { return row_.from + static_cast<Tick>(index); };
    std::array<std::size_t, kBlockTicks + 1> firsts{};
    for (std::size_t index = 0; index < ticks; ++index) {
      firsts[index + 1] = firsts[index];
      for (const Raster& part : rasters_) firsts[index + 1] += part.at(tick_at(index)).size();
    }
    const SpikeColumns columns = make_room(row_.from, row_.to, firsts[ticks]);
    threads_for_row().for_each(
        ticks, [&](std::size_t index) { write_tick(tick_at(index), columns, firsts[index]); });
  });
}

bool SpikeReader::next(SpikeBatch& batch) {
  // A batch that is used again is zeroed only where it grows.
  const auto make_room = [&](Tick start, Tick stop, std::size_t spikes) {
    std::tie(batch.start, batch.stop) = std::pair(start, stop);
    batch.tick.resize(spikes);
    batch.module.resize(spikes);
    batch.neuron.resize(spikes);
    batch.step.resize(spikes);
    return SpikeColumns{batch.tick.data(), batch.module.data(), batch.neuron.data(), batch.step.data()};
  };
  if (write_next(make_room)) return true;
  make_room(row_.from, row_.from, 0);
  return false;
}

}  // namespace myelin
