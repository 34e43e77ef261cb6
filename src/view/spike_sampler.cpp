#include "view/spike_sampler.h"

#include "launch/this_machine.h"

namespace myelin {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kRasterRows = 1280;  // shared by the modules
constexpr std::size_t kMostRows = 256;
constexpr std::size_t kDotsPerRow = 4;  // in a block: past 125 Hz a row looks solid anyway
constexpr std::size_t kMostSamples = 160'000;
constexpr std::size_t kLinesPerSample = 4;  // that take about as much memory

constexpr std::int64_t kLiveBytesPerSecond = 4'000'000;
constexpr std::int64_t kLiveBytesAtOnce = 1'000'000;
constexpr std::int64_t kBytesPerRequest = 1000;  // what a request counts for, however little it brings
constexpr Nanos kLivePeriod = 100 * kMillisecond;
constexpr Nanos kLivePatience = 500 * kMillisecond;
constexpr ModuleId kChunksAtOnce = 8;

}  // namespace

SpikeSampler::SpikeSampler(std::shared_ptr<const Setup> setup)
    : setup_(std::move(setup)), parts_(setup_->model.part_count()) {
  const std::size_t most = std::clamp<std::size_t>(kRasterRows / setup_->model.modules.size(), 1, kMostRows);
  for (const ModuleSpec& spec : setup_->model.modules) {
    Module& module = modules_.emplace_back();
    for (const Population& cells : spec.populations)
      module.recorded += cells.record ? cells.neurons.size() : 0;
    const std::size_t rows = std::min<std::size_t>(most, module.recorded);
    std::size_t before = 0;
    for (const Population& cells : spec.populations) {
      if (!cells.record) continue;
      while (module.shown.size() < rows) {
        const std::size_t index = module.shown.size() * module.recorded / rows - before;
        if (index >= cells.neurons.size()) break;
        module.shown.push_back(cells.neurons.first + index);
      }
      before += cells.neurons.size();
    }
  }
}

void SpikeSampler::keep(ModuleId part, const ItemRange& piece) {
  const ModuleId module = setup_->model.part(part).module;
  const ModuleSpec& spec = setup_->model.modules[module];
  const std::vector<NeuronId>& rows = modules_[module].shown;
  for (Tick first = piece.from; const Bytes& item : piece.items) {
    bytes_read_ += item.size();
    const RecordBlock block = decode_record_block(item);
    decode_spikes(block.spikes, first, first + kBlockTicks, spike_width(spec), decoded_);
    Sample sample{.ticks = std::min(kBlockTicks, piece.to - first),
                  .traced = traces_.pick(part, first, block)};
    std::vector<Dot> dots;
    for (Tick tick = 0; tick < sample.ticks; ++tick) {
      const auto fired = decoded_.at(first + tick);
      sample.spikes += fired.size();
      for (std::size_t row = 0; row < rows.size(); ++row) {
        const NeuronRange own = spike_range({rows[row], rows[row] + 1}, spec.steps);
        if (const auto spike = std::ranges::lower_bound(fired, own.first);
            spike != fired.end() && *spike < own.last)
          dots.push_back({static_cast<std::uint8_t>(tick), static_cast<std::uint8_t>(row)});
      }
    }
    const std::size_t kept = std::min(dots.size(), kDotsPerRow * rows.size());
    for (std::size_t index = 0; index < kept; ++index)
      sample.dots.push_back(dots[index * dots.size() / kept]);
    blocks_.try_emplace(first, parts_).first->second[part] = std::move(sample);
    first += kBlockTicks;
  }
}

// False if the time ran out. What is left out is asked for again later.
bool SpikeSampler::read(Session& session, Tick from, Tick to, ModuleId at_once, Nanos patience) {
  const Nanos deadline = monotonic_now() + patience;
  for (ModuleId first = 0; first < parts_ && monotonic_now() < deadline; first += at_once) {
    std::map<ModuleId, std::shared_ptr<RecordStream>> streams;
    session.change([&](Client& client) {
      for (ModuleId part = first; part < std::min(first + at_once, parts_); ++part) {
        const Tick lacking = first_lacking(part, from, to);
        if (lacking < to) streams[part] = client.read({part, lacking, to});
      }
    });
    for (const auto& [part, stream] : streams) {
      while (const auto piece =
                 session.take(*stream, deadline - monotonic_now(), Session::Silence::kIsEndured)) {
        keep(part, *piece);
      }
    }
  }
  return monotonic_now() < deadline;
}

void SpikeSampler::read_newest(Session& session, Tick saved) {
  const Nanos now = monotonic_now();
  const Tick stop = round_up(saved, kBlockTicks);
  const Tick from = std::max(stop - affordable_blocks_ * kBlockTicks, setup_->options.first_tick);
  const Tick blocks = (stop - first_lacking(0, from, saved)) / kBlockTicks;
  if (now < next_live_read_ || blocks == 0) return;
  const std::uint64_t before = bytes_read_;
  // Slow answers mean busy nodes, and hide how much they sent.
  const bool prompt = read(session, from, saved, parts_, kLivePatience);
  const auto bytes = static_cast<std::int64_t>(bytes_read_ - before) + kBytesPerRequest * parts_;
  const Tick most = prompt ? std::min(4 * affordable_blocks_, kWindowTicks / kBlockTicks) : 1;
  affordable_blocks_ = std::clamp<Tick>(kLiveBytesAtOnce * blocks / bytes, 1, most);
  const Nanos pause = prompt ? kLivePeriod : 3 * kLivePatience;
  next_live_read_ = now + std::max(pause, bytes * (kSecond / kLiveBytesPerSecond));
}

// `from` begins a block. Gives `to` if nothing is lacking.
Tick SpikeSampler::first_lacking(ModuleId part, Tick from, Tick to) const {
  for (; from < to; from += kBlockTicks) {
    const auto block = blocks_.find(from);
    if (block == blocks_.end() || block->second[part].ticks < std::min(kBlockTicks, to - from)) break;
  }
  return std::min(from, to);
}

void SpikeSampler::forget_far_from(Tick tick) {
  constexpr std::size_t kLeastBlocks = (kWindowTicks + 2 * kChunkTicks) / kBlockTicks;
  const std::size_t samples = parts_ + traces_.lines() / kLinesPerSample;
  while (blocks_.size() > std::max(kMostSamples / samples, kLeastBlocks)) {
    const auto last = std::prev(blocks_.end());
    blocks_.erase(tick - blocks_.begin()->first > last->first - tick ? blocks_.begin() : last);
  }
}

Json SpikeSampler::describe(ModuleId module, Tick from, Tick to) const {
  Json rates = Json::array();
  std::vector<Tick> dots;
  for (Tick first = from; first < to; first += kBlockTicks) {
    const auto block = blocks_.find(first);
    const PartIds parts = parts_of(setup_->model, module);
    if (block == blocks_.end() ||
        std::ranges::any_of(parts, [&](ModuleId part) { return block->second[part].ticks == 0; })) {
      rates.push_back(nullptr);
      continue;
    }
    double rate = 0;
    std::vector<Dot> joined;
    for (const ModuleId part : parts) {
      const Sample& sample = block->second[part];
      const double neuron_seconds = std::max<double>(modules_[module].recorded, 1) * sample.ticks / 1000;
      rate += static_cast<double>(sample.spikes) / neuron_seconds;
      joined.insert(joined.end(), sample.dots.begin(), sample.dots.end());
    }
    std::ranges::stable_sort(joined, {}, &Dot::tick);
    for (const Dot& dot : joined) {
      if (first + dot.tick < to) dots.insert(dots.end(), {first - from + dot.tick, dot.row});
    }
    rates.push_back(std::round(1000 * rate) / 1000);
  }
  return {{"rates", std::move(rates)}, {"dots", dots}};
}

Tick SpikeSampler::window_start(Tick to) const {
  return std::max(round_up(to, kBlockTicks) - kWindowTicks, setup_->options.first_tick);
}

Json SpikeSampler::trace(std::size_t index, Tick to) {
  const std::lock_guard lock(mutex_);
  to = std::clamp(to, setup_->options.first_tick, kMaxTick);
  return traces_.window(index, window_start(to), to, [&](ModuleId part, Tick first) {
    const auto block = blocks_.find(first);
    return block == blocks_.end() ? Traces::Picked()
                                  : Traces::Picked{block->second[part].traced, block->second[part].ticks};
  });
}

Json SpikeSampler::window(Session& session, Tick to) {
  const std::lock_guard lock(mutex_);
  const auto [saved, ended] = session.look([](Client& client, Nanos) {
    return std::pair(client.cluster().progress().saved, client.cluster().ended());
  });
  const Tick first_tick = setup_->options.first_tick;
  to = std::clamp(to, first_tick, saved);
  const Tick from = window_start(to);
  forget_far_from(to);
  if (ended) {
    // Nodes and disks answer up to the end of a chunk, so all of that is kept.
    read(session, from, std::min(round_up(to, kChunkTicks), saved), kChunksAtOnce, 3 * kSecond);
  } else {
    read_newest(session, saved);
  }
  Json modules = Json::array();
  for (ModuleId module = 0; module < modules_.size(); ++module) modules.push_back(describe(module, from, to));
  return {{"from", from}, {"to", to}, {"ended", ended}, {"modules", std::move(modules)}};
}

}  // namespace myelin
