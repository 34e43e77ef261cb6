#include "fork/recomputation.h"

#include <fmt/core.h>

#include <ranges>
#include <set>

#include "fork/snapshot_search.h"
#include "protocol/dense_ticks.h"

namespace myelin {
namespace {

// Below this, threads would mostly wait for each other.
constexpr NeuronId kNeuronsForAThread = 16'384;

bool is_recorded(const Model& model, const Link& link) {
  return std::ranges::none_of(model.module_of(link.source).populations, [&](const Population& population) {
    return !population.record && clipped({0, link.senders}, population.neurons).size() > 0;
  });
}

std::uint64_t neurons_in(const Model& model, std::span<const ModuleId> parts) {
  std::uint64_t neurons = 0;
  for (const ModuleId part : parts) neurons += model.part(part).neurons.size();
  return neurons;
}

}  // namespace

std::vector<ModuleId> with_unrecorded_senders(const Model& model, const Wiring& wiring,
                                              std::span<const ModuleId> parts) {
  std::set<ModuleId> found(parts.begin(), parts.end());
  for (std::vector<ModuleId> next(found.begin(), found.end()); !next.empty();) {
    const ModuleId part = next.back();
    next.pop_back();
    for (const LinkId id : wiring.modules[part].incoming) {
      const Link& link = wiring.links[id];
      if (!is_recorded(model, link) && found.insert(link.source).second) next.push_back(link.source);
    }
  }
  return {found.begin(), found.end()};
}

Recomputation::Recomputation(RunFolder run, std::span<const ModuleId> parts, Parallel& parallel)
    : run_(std::move(run)),
      blueprint_(std::make_shared<Blueprint>(*run_.setup())),
      computed_(with_unrecorded_senders(blueprint_->model, blueprint_->wiring, parts)),
      parallel_(neurons_in(blueprint_->model, computed_) > kNeuronsForAThread ? parallel : serial_) {
  for (const ModuleId part : computed_) {
    const std::size_t threads =
        std::min<std::size_t>(parallel.width() / computed_.size(),
                              blueprint_->model.part(part).neurons.size() / kNeuronsForAThread);
    steppers_[part] = std::make_unique<Stepper>(blueprint_, part, std::max<std::size_t>(threads, 1));
    spikes_[part];
    for (const LinkId link : blueprint_->wiring.modules[part].incoming)
      spikes_[blueprint_->wiring.links[link].source];
  }
}

Tick Recomputation::seek(StreamReader& record, Tick tick) {
  const RunOptions& options = blueprint_->options;
  const Tick standing = tick_ <= tick ? tick_ : -1;
  std::vector<Tick> candidates = options.snapshots;
  std::erase_if(candidates, [&](Tick later) { return later > tick - kBlockTicks; });
  candidates.push_back(round_down(tick, kBlockTicks));
  for (const Tick candidate : std::views::reverse(candidates)) {
    // A state that is still in a module's log may lie a chunk before its tick.
    if (candidate <= options.first_tick || (standing >= 0 && candidate - standing < kChunkTicks)) break;
    if (const auto found = find_snapshots(run_, record, candidate, computed_)) {
      begin(candidate, *found);
      return tick_;
    }
  }
  if (standing < 0) begin(options.first_tick, {});
  return tick_;
}

void Recomputation::begin(Tick tick, const std::vector<Snapshot>& snapshots,
                          const std::function<void(ModuleId)>& took_logged) {
  const Tick first = blueprint_->options.first_tick;
  for (auto& [part, spikes] : spikes_) {
    spikes.reset(tick - kLongestReach);
    while (spikes.to() < first) spikes.push({});
  }
  parallel_.for_each(computed_.size(), [&](std::size_t index) {
    const ModuleId part = computed_[index];
    Stepper& stepper = *steppers_.at(part);
    if (snapshots.empty()) return stepper.load({.module = part, .tick = first}, parallel_);
    stepper.load(*snapshots[index].checkpoint, snapshots[index].pages, parallel_);
    std::vector<BlockPtr> recent;
    for (const BlockPtr& logged : snapshots[index].blocks) {
      if (logged->from >= tick) break;
      stepper.take_logged(*logged);
      stepper.run(logged->to(), parallel_);
      close_block(part, logged->digest);
      if (took_logged) took_logged(part);
      stepper.checkpoint.reset();
      if (logged->to() > tick - kLongestReach) recent.push_back(logged);
    }
    stepper.recall(recent);
    spikes_.at(part).extend(stepper.projected);
  });
  std::vector<std::uint32_t> sensors;
  for (const ModuleId part : computed_)
    std::ranges::copy(blueprint_->wiring.modules[part].sensors, std::back_inserter(sensors));
  samples_.emplace(*blueprint_, sensors, tick);
  tick_ = tick;
  read_ = std::max(first, tick - kLongestReach);
}

void Recomputation::advance(const StreamReader& record, Tick tick, const std::function<bool()>& interrupted) {
  if (tick == tick_) return;
  const auto parts = std::views::keys(spikes_);
  BlockReader blocks(record, {parts.begin(), parts.end()}, read_, tick);
  samples_->read_from(record);
  for (BlockRow row; read_ < tick; read_ = row.to) {
    if (interrupted()) throw RunError("interrupted");
    if (!blocks.next(row)) throw RunError("the nodes that answer have less of the run than it saved");
    hear(row, blocks.modules(), row.to);
    if (row.to <= tick_) continue;
    step_to(row.to);
    if (tick_ % kBlockTicks != 0) continue;
    parallel_.for_each(row.blocks.size(), [&](std::size_t index) {
      const ModuleId part = blocks.modules()[index];
      if (steppers_.contains(part)) close_block(part, row.blocks[index].digest);
    });
  }
}

void Recomputation::retrace(const StreamReader& record, Tick saved, const std::function<bool()>& interrupted,
                            const std::function<void(Tick)>& take) {
  std::vector<ModuleId> senders;
  std::ranges::set_difference(std::views::keys(spikes_), computed_, std::back_inserter(senders));
  BlockReader blocks(record, senders, tick_, saved);
  samples_->read_from(record);
  const Tick end = computed_end(blueprint_->options, saved);
  for (BlockRow row; tick_ < end;) {
    do {
      if (interrupted()) throw RunError("interrupted");
    } while (!blocks.wait(kSecond / 10));
    if (!senders.empty() && !blocks.next(row))
      throw RunError("the nodes that answer have less of the run than it saved");
    const Tick to = std::min(tick_ + kBlockTicks, end);
    hear(row, senders, to);
    step_to(to);
    parallel_.for_each(computed_.size(), [&](std::size_t index) {
      Stepper& own = stepper(computed_[index]);
      to % kBlockTicks == 0 ? own.close_block() : own.cut_stub();
    });
    take(to);
  }
}

void Recomputation::hear(const BlockRow& row, std::span<const ModuleId> parts, Tick to) {
  for (auto& [part, spikes] : spikes_) spikes.drop_before(tick_ - kLongestReach);
  Raster recorded;
  std::vector<std::uint32_t> scratch;
  for (std::size_t index = 0; const ModuleId part : parts) {
    const Bytes& encoded = row.blocks[index++].spikes;
    if (steppers_.contains(part)) continue;
    decode_spikes(encoded, row.first(), row.first() + kBlockTicks,
                  spike_width(blueprint_->model.module_of(part)), recorded);
    Track& spikes = spikes_.at(part);
    for (Tick sent = row.from; sent < to; ++sent) spikes.push(packed(recorded.at(sent), scratch));
  }
}

void Recomputation::step_to(Tick tick) {
  samples_->cover(tick_, tick);
  for (; tick_ < tick; ++tick_) {
    parallel_.for_each(computed_.size(), [&](std::size_t index) { step(computed_[index]); });
    for (const ModuleId part : computed_) spikes_.at(part).extend(steppers_.at(part)->projected);
  }
}

void Recomputation::step(ModuleId part) {
  Stepper& stepper = *steppers_.at(part);
  for (std::size_t index = 0; const FeedId id : blueprint_->feeds.into(part)) {
    const Feed& feed = blueprint_->feeds[id];
    const Track& track =
        feed.kind == Feed::Kind::kLink ? spikes_.at(feed.source) : samples_->feed(feed.index);
    stepper.take_intake(index++, track, track, tick_ + 1);
  }
  stepper.run(tick_ + 1, parallel_);
}

void Recomputation::close_block(ModuleId part, Digest saved) {
  Stepper& stepper = *steppers_.at(part);
  stepper.checkpoint.reset();
  stepper.close_block();
  if (stepper.block->digest == saved) return;
  throw RunError(fmt::format("module {} differs from its record in ticks {} to {}",
                             blueprint_->model.part_name(part), stepper.block->from, stepper.tick() - 1));
}

}  // namespace myelin
