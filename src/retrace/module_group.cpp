#include "retrace/module_group.h"

#include <fmt/format.h>

#include <set>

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

std::vector<ModuleId> senders_to(const Wiring& wiring, std::span<const ModuleId> parts) {
  std::set<ModuleId> found;
  for (const ModuleId part : parts) {
    for (const LinkId link : wiring.modules[part].incoming) found.insert(wiring.links[link].source);
  }
  for (const ModuleId part : parts) found.erase(part);
  return {found.begin(), found.end()};
}

std::string name_parts(const Model& model, const std::vector<ModuleId>& parts) {
  std::vector<std::string> names(parts.size());
  std::ranges::transform(parts, names.begin(), [&](ModuleId part) { return model.part_name(part); });
  return fmt::format("module{} {}", parts.size() == 1 ? "" : "s", fmt::join(names, ", "));
}

ModuleGroup::ModuleGroup(std::shared_ptr<const Blueprint> run, std::span<const ModuleId> parts,
                         unsigned threads)
    : run_(std::move(run)),
      computed_(with_unrecorded_senders(run_->model, run_->wiring, parts)),
      senders_(senders_to(run_->wiring, computed_)) {
  std::uint64_t all_neurons = 0;
  for (const ModuleId part : computed_) {
    const NeuronId neurons = run_->model.part(part).neurons.size();
    const std::size_t own = std::min<std::size_t>(threads / computed_.size(), neurons / kNeuronsForAThread);
    steppers_[part] = std::make_unique<Stepper>(run_, part, std::max<std::size_t>(own, 1));
    spikes_[part];
    all_neurons += neurons;
  }
  for (const ModuleId sender : senders_) spikes_[sender];
  is_large_ = all_neurons > kNeuronsForAThread;
}

std::vector<std::uint32_t> ModuleGroup::sensors() const {
  std::vector<std::uint32_t> sensors;
  for (const ModuleId part : computed_)
    std::ranges::copy(run_->wiring.modules[part].sensors, std::back_inserter(sensors));
  return sensors;
}

void ModuleGroup::begin(Tick tick, const std::vector<Snapshot>& snapshots, Parallel& parallel,
                        const std::function<void(ModuleId)>& took_logged) {
  const Tick first = run_->options.first_tick;
  for (auto& [part, spikes] : spikes_) {
    spikes.reset(tick - kLongestReach);
    while (spikes.to() < first) spikes.push({});
  }
  Parallel& threads = threads_of(parallel);
  threads.for_each(computed_.size(), [&](std::size_t index) {
    const ModuleId part = computed_[index];
    Stepper& own = stepper(part);
    if (snapshots.empty()) return own.load({.module = part, .tick = first}, threads);
    own.load(*snapshots[index].checkpoint, snapshots[index].pages, threads);
    std::vector<BlockPtr> recent;
    for (const BlockPtr& logged : snapshots[index].blocks) {
      if (logged->from >= tick) break;
      own.take_logged(*logged);
      own.run(logged->to(), threads);
      close_block(part, logged->digest);
      if (took_logged) took_logged(part);
      own.checkpoint.reset();
      if (logged->to() > tick - kLongestReach) recent.push_back(logged);
    }
    own.recall(recent);
    spikes_.at(part).extend(own.projected);
  });
  tick_ = tick;
}

std::vector<NeuronId> ModuleGroup::spikes(ModuleId part, Tick tick) const {
  std::optional<std::vector<NeuronId>> found;
  spikes_.at(part).read(tick, tick + 1, [&](Track::Values values) {
    std::vector<NeuronId> scratch;
    const std::span<const NeuronId> fired = unpacked(values, scratch);
    found.emplace(fired.begin(), fired.end());
    return true;
  });
  MYELIN_CHECK(found);
  return *found;
}

void ModuleGroup::hear(ModuleId sender, const RecordBlock& block, Tick to) {
  Track& spikes = spikes_.at(sender);
  const Tick first = round_down(spikes.to(), kBlockTicks);
  decode_spikes(block.spikes, first, first + kBlockTicks, spike_width(run_->model.module_of(sender)),
                decoded_);
  while (spikes.to() < to) spikes.push(packed(decoded_.at(spikes.to()), scratch_));
}

void ModuleGroup::step_to(Tick tick, const SampleFeeds& samples, Parallel& parallel) {
  for (auto& [part, spikes] : spikes_) spikes.drop_before(tick_ - kLongestReach);
  Parallel& threads = threads_of(parallel);
  const auto step = [&](std::size_t place) {
    Stepper& own = stepper(computed_[place]);
    for (std::size_t index = 0; const FeedId id : run_->feeds.into(computed_[place])) {
      const Feed& feed = run_->feeds[id];
      const Track& track =
          feed.kind == Feed::Kind::kLink ? spikes_.at(feed.source) : samples.feed(feed.index);
      own.take_intake(index++, track, track, tick_ + 1);
    }
    own.run(tick_ + 1, threads);
  };
  for (; tick_ < tick; ++tick_) {
    threads.for_each(computed_.size(), step);
    for (const ModuleId part : computed_) spikes_.at(part).extend(stepper(part).projected);
  }
}

void ModuleGroup::end_blocks(Parallel& parallel) {
  threads_of(parallel).for_each(computed_.size(), [&](std::size_t index) {
    Stepper& own = stepper(computed_[index]);
    tick_ % kBlockTicks == 0 ? own.close_block() : own.cut_stub();
  });
}

void ModuleGroup::close_blocks(const std::function<Digest(ModuleId)>& saved, Parallel& parallel) {
  threads_of(parallel).for_each(
      computed_.size(), [&](std::size_t index) { close_block(computed_[index], saved(computed_[index])); });
}

void ModuleGroup::close_block(ModuleId part, Digest saved) {
  Stepper& own = stepper(part);
  own.checkpoint.reset();
  own.close_block();
  if (own.block->digest == saved) return;
  throw RunError(fmt::format("module {} differs from its record in ticks {} to {}",
                             run_->model.part_name(part), own.block->from, own.tick() - 1));
}

}  // namespace myelin
