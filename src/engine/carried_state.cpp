#include "engine/carried_state.h"

#include "base/codec.h"
#include "base/hash.h"
#include "engine/module_engine.h"
#include "engine/numerics.h"

namespace myelin {
namespace engine {
namespace {

// By link, and then by tick, up to the last that is dormant.
using SpikesUnderWay = std::vector<std::vector<std::vector<NeuronId>>>;

struct FirstState {
  Bytes checkpoint;
  SpikesUnderWay under_way;
  MYELIN_FIELDS(checkpoint, under_way)
};

// A state's words are the number of its parts, then where each one's bytes end, and then those.
ByteView state_of_part(const SynapseList& list, std::size_t index) {
  const std::span<const std::uint64_t> words = list.packed;
  MYELIN_WELL_FORMED(index < words[0] && words[0] < words.size());
  const ByteView bytes = bytes_of(list.packed).subspan((1 + words[0]) * sizeof words[0]);
  const std::uint64_t first = index == 0 ? 0 : words[index];
  MYELIN_WELL_FORMED(first <= words[index + 1] && words[index + 1] <= bytes.size());
  return bytes.subspan(first, words[index + 1] - first);
}

std::vector<const Link*> links_into(const Wiring& wiring, ModuleId part) {
  std::vector<const Link*> links;
  for (const LinkId link : wiring.modules[part].incoming) links.push_back(&wiring.links[link]);
  return links;
}

// Counts the dormant ticks, while the engine within waits at the first that is not.
class DormantEngine final : public Engine {
 public:
  DormantEngine(const Model& model, const Wiring& wiring, ModuleId part, EngineOptions options,
                Parallel& parallel)
      : wiring_(wiring.modules[part]),
        links_(links_into(wiring, part)),
        waking_(model.carried.value().tick),
        counted_(std::exchange(options.first_tick, waking_)),
        within_(model, wiring, part, options, parallel) {
    const ModuleId module = model.part(part).module;
    const auto& [own, rows_apart] = model.carried.value().states[module];
    MYELIN_CHECK(counted_ <= waking_ && (rows_apart == 0 || options.lists != nullptr));
    const SynapseList& list = rows_apart == 0 ? own : options.lists->at(model.projections.size() + module);
    if (list.size() == 0) return;
    auto first = decode<FirstState>(state_of_part(list, part - parts_of(model, module).front()));
    within_.load(first.checkpoint);
    under_way_ = std::move(first.under_way);
    MYELIN_WELL_FORMED(within_.tick() == waking_ && under_way_.size() == links_.size());
    for (std::size_t link = 0; link < links_.size(); ++link) {
      MYELIN_WELL_FORMED(std::ssize(under_way_[link]) == links_[link]->reach);
      longest_reach_ = std::max(longest_reach_, links_[link]->reach);
    }
  }

  const ModuleEngine& within() const { return within_; }
  // As SentSpikes, which has nothing of the dormant ticks.
  std::vector<NeuronId> sent(const Link& link, Tick tick, const SentSpikes& later) const {
    if (tick >= waking_) return later(link, tick);
    if (under_way_.empty() || tick < waking_ - link.reach) return {};
    return under_way_[std::ranges::find(links_, &link) - links_.begin()].at(tick - (waking_ - link.reach));
  }

  Tick tick() const override { return is_dormant() ? counted_.load() : within_.tick(); }
  void step(const Intake& intake, TickOutput& output, Parallel& parallel) override {
    is_dormant() ? close(output) : within_.step(completed(intake), output, parallel);
  }
  std::size_t slices() const override { return within_.slices(); }
  bool sends(std::size_t slice) const override { return within_.sends(slice); }
  bool may_overlap(const Intake& intake) const override {
    return !is_dormant() && within_.may_overlap(intake);
  }
  bool has_rounds() const override { return within_.has_rounds(); }
  std::size_t open(const Intake& intake) override {
    return is_dormant() ? 0 : within_.open(completed(intake));
  }
  void work(std::size_t piece) override { within_.work(piece); }
  std::size_t proceed() override { return within_.proceed(); }
  void advance(Tick tick, std::size_t slice) override {
    if (tick >= waking_) within_.advance(tick, slice);
  }
  bool allows_hedges() const override { return within_.allows_hedges(); }
  bool advance_hedged(Tick tick, std::size_t slice, BandClaims& claims) override {
    return tick < waking_ ? claims.claim(tick, 0) : within_.advance_hedged(tick, slice, claims);
  }
  void gather_sent(Tick tick, std::vector<NeuronId>& fired) const override {
    tick < waking_ ? fired.clear() : within_.gather_sent(tick, fired);
  }
  void close(TickOutput& output) override {
    if (!is_dormant()) return within_.close(output);
    output = {{}, std::vector<float>(wiring_.probe_values), std::vector<float>(wiring_.actuator_values)};
    ++counted_;
  }
  void relearn(const Intake& intake, std::span<const NeuronId> fired, Parallel& parallel) override {
    is_dormant() ? void(++counted_) : within_.relearn(completed(intake), fired, parallel);
  }

  Bytes save_unlearnt(Bytes room) const override {
    Bytes bytes = within_.save_unlearnt(std::move(room));
    const std::vector<Tick> mark = {0, counted_};
    if (is_dormant()) bytes.insert(bytes.begin(), bytes_of(mark).begin(), bytes_of(mark).end());
    return bytes;
  }
  void load(ByteView state) override {
    // No other state begins with a length of 0.
    std::array<Tick, 2> mark{};
    MYELIN_WELL_FORMED(state.size() >= sizeof mark);
    std::memcpy(mark.data(), state.data(), sizeof mark);
    const bool is_marked = mark[0] == 0;
    within_.load(state.subspan(is_marked ? sizeof mark : 0));
    MYELIN_WELL_FORMED(is_marked ? mark[1] < waking_ && within_.tick() == waking_
                                 : within_.tick() >= waking_);
    counted_ = is_marked ? mark[1] : waking_;
  }
  void reseed(std::uint64_t seed) override { within_.reseed(seed); }
  Digest digest() const override { return is_dormant() ? hash({}, counted_) : within_.digest(); }
  void for_each_synapse(std::uint32_t projection, NeuronRange sources,
                        const std::function<void(std::span<const Synapse>)>& visit) const override {
    within_.for_each_synapse(projection, sources, visit);
  }
  LearntState& learnt() const override { return within_.learnt(); }

 private:
  bool is_dormant() const { return counted_ < waking_; }
  // With the parent's spikes in place of the dormant ticks' none.
  const Intake& completed(const Intake& intake) {
    // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): callers pass it on at once
    if (within_.tick() >= waking_ + longest_reach_) return intake;
    completed_ = intake;
    for (std::size_t link = 0; link < links_.size(); ++link) {
      auto& [sent, neurons] = completed_.links.at(link);
      if (sent < waking_) neurons = under_way_[link].at(sent - (waking_ - links_[link]->reach));
    }
    return completed_;
  }

  const ModuleWiring& wiring_;
  const std::vector<const Link*> links_;
  const Tick waking_;
  std::atomic<Tick> counted_;
  ModuleEngine within_;
  SpikesUnderWay under_way_;
  Tick longest_reach_ = 0;  // of those
  Intake completed_;
};

}  // namespace

std::unique_ptr<Engine> build_dormant(const Model& model, const Wiring& wiring, ModuleId part,
                                      const EngineOptions& options, Parallel& parallel) {
  return std::make_unique<DormantEngine>(model, wiring, part, options, parallel);
}

std::vector<NeuronId> crossing(const Link& link, std::vector<NeuronId> spikes) {
  std::erase_if(spikes, [&](NeuronId spike) {
    const NeuronId neuron = neuron_of(spike, link.source_steps);
    const auto range = std::ranges::upper_bound(link.senders, neuron, {}, &NeuronRange::last);
    return range == link.senders.end() || neuron < range->first;
  });
  return spikes;
}

}  // namespace engine

Bytes carry_state(const Engine& parent, const SentSpikes& sent, const Model& edited, const Wiring& wiring,
                  ModuleId part, const Kinship& kinship, std::uint32_t numerics, Parallel& parallel) {
  const engine::FloatMode mode;
  const auto* dormant = dynamic_cast<const engine::DormantEngine*>(&parent);
  const auto& former =
      dormant != nullptr ? dormant->within() : dynamic_cast<const engine::ModuleEngine&>(parent);
  const SentSpikes brought = [&](const Link& link, Tick tick) {
    return engine::crossing(link, dormant != nullptr ? dormant->sent(link, tick, sent) : sent(link, tick));
  };
  const Tick at = parent.tick();
  engine::ModuleEngine heir(edited, wiring, part, {.first_tick = at, .numerics = numerics}, parallel);
  heir.take_over(former, kinship, brought);
  engine::FirstState first{heir.save({})};
  for (const Link* link : engine::links_into(wiring, part)) {
    std::vector<std::vector<NeuronId>>& ticks = first.under_way.emplace_back();
    for (Tick tick = at - link->reach; tick < at; ++tick)
      ticks.push_back(former.spikes_for(*link, tick, kinship, brought));
  }
  return encode(first);
}

CarriedState join_states(const std::vector<Bytes>& states) {
  std::vector<std::uint64_t> words = {states.size()};
  std::uint64_t end = 0;
  for (const Bytes& state : states) words.push_back(end += state.size());
  const std::size_t head = words.size();
  words.resize(head + round_up(end, sizeof end) / sizeof end);
  for (auto* next = reinterpret_cast<std::uint8_t*>(words.data() + head); const Bytes& state : states)
    next = std::ranges::copy(state, next).out;
  return {{{0}, {static_cast<std::uint32_t>(words.size())}, std::move(words)}};
}

}  // namespace myelin
