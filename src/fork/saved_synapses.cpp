#include "fork/saved_synapses.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

namespace myelin {
namespace {

constexpr double kSynapsesInPiece = 65'536;
constexpr int kAttempts = 3;

// Synapses that are alike in all three stay in the order in which they were drawn or listed.
void sort_synapses(std::span<Synapse> synapses) {
  std::ranges::stable_sort(synapses, {}, [](const Synapse& synapse) {
    return std::uint64_t{synapse.source} << 40U | std::uint64_t{synapse.target} << 16U | synapse.delay;
  });
}

}  // namespace

void for_each_initial_synapse(Model model, std::uint32_t projection, const VisitSynapses& visit) {
  const Projection& spec = model.projections.at(projection);
  if (!spec.learns()) return for_each_synapse(model, projection, visit);
  // Only an engine clips and rounds weights as a run does. The other projections keep their places, on which
  // the draws depend.
  for (Projection& other : model.projections) {
    if (&other == &spec) continue;
    other = {other.from, other.to, Rule::kFixedTotal};
    other.min_delay = other.max_delay = model.steps_of(other.to);
  }
  const Wiring wiring(model);
  Serial serial;
  for_each_sorted_synapse(*Engine::build(model, wiring, spec.to.module, {}, serial), spec, projection, visit);
}

void for_each_sorted_synapse(const Engine& engine, const Projection& spec, std::uint32_t projection,
                             const VisitSynapses& visit) {
  std::vector<Synapse> sorted;
  engine.for_each_synapse(projection, {0, spec.from.size()}, [&](std::span<const Synapse> rows) {
    sorted.assign(rows.begin(), rows.end());
    sort_synapses(sorted);
    visit(sorted);
  });
}

SavedSynapses::SavedSynapses(RunFolder run, std::span<const ModuleId> modules, unsigned threads)
    : run_(std::move(run)), pool_(threads), logged_(*run_.setup(), modules) {
  const Setup& setup = *run_.setup();
  if (!knows_numerics(setup.numerics)) {
    throw RunError(
        fmt::format("the run has numerics version {}, and this release would draw version {}'s synapses",
                    setup.numerics, kNumericsVersion));
  }
  std::set<ModuleId> parts;
  for (const Projection& projection : setup.model.projections) {
    if (!projection.learns() || std::ranges::count(modules, projection.to.module) == 0) continue;
    for (const Share& share : shares_of(setup.model, projection.to)) parts.insert(share.part);
  }
  learning_.assign(parts.begin(), parts.end());
}

StreamReader SavedSynapses::record_to(std::optional<Tick> tick) {
  // Connecting takes far longer than a few ticks of a small module.
  if (!record_ || !tick || !record_->catch_up(*tick)) record_.emplace(run_, false, tick.value_or(kNoEnd));
  const StreamReader& record = *record_;
  const Tick first = run_.setup()->options.first_tick;
  const Tick saved = record.progress().saved;
  if (!tick || (*tick >= first && *tick <= saved)) return record;
  throw InputError(
      fmt::format("the tick must be from {} to {}, where the saved ticks end, not {}", first, saved, *tick));
}

void SavedSynapses::go_to_without_learning(std::optional<Tick> tick) {
  if (tick && tick != run_.setup()->options.first_tick) record_to(tick);
  tick_ = tick;
}

void SavedSynapses::go_to(std::optional<Tick> tick, const Listener& listener) {
  if (learning_.empty()) return go_to_without_learning(tick);
  StreamReader record = record_to(tick);
  if (!state_) state_.emplace(run_, learning_, pool_);
  try {
    const auto wanted = [&] { return tick.value_or(record.progress().saved); };
    Tick from = state_->seek(record, wanted());
    // A running module may have replaced its checkpoint just then, and the next one serves as well.
    for (int attempt = 0;
         attempt < kAttempts && !tick && !record.progress().over() && wanted() - from > kChunkTicks;
         ++attempt) {
      record = record_to(tick);
      from = state_->seek(record, wanted());
    }
    listener.recomputing(from, wanted());
    state_->advance(record, wanted(), listener.interrupted);
    tick_ = wanted();
  } catch (...) {
    state_.reset();
    throw;
  }
}

void SavedSynapses::for_each(std::uint32_t projection, const VisitSynapses& visit) {
  const Model& model = run_.setup()->model;
  const Projection& spec = model.projections.at(projection);
  if (!spec.learns()) {
    // The model's own weights need no node.
    if (tick_ == run_.setup()->options.first_tick)
      return for_each_synapse(model, projection, visit, run_.setup()->numerics);
    if (logged_.may_change(spec)) {
      const StreamReader record = record_to(tick_);
      logged_.go_to(record, tick_.emplace(tick_.value_or(record.progress().saved)));
    }
    return logged_.for_each(projection, visit);
  }
  MYELIN_CHECK(state_);
  const std::vector<Share> shares = shares_of(model, spec.to);
  const std::uint64_t sources = spec.from.size();
  const auto step = static_cast<std::uint64_t>(
      std::clamp<double>(kSynapsesInPiece * sources / std::max(spec.synapses(), 1.0), 1, sources));
  std::vector<std::vector<Synapse>> pieces(pool_.width());
  for (std::uint64_t first = 0; first < sources; first += step * pieces.size()) {
    const std::size_t count = std::min(pieces.size(), (sources - first + step - 1) / step);
    pool_.for_each(count, [&](std::size_t index) {
      const NeuronRange range(first + index * step, std::min(first + (index + 1) * step, sources));
      std::vector<Synapse>& piece = pieces[index];
      piece.clear();
      for (const Share& share : shares) {
        state_->engine(share.part).for_each_synapse(projection, range, [&](std::span<const Synapse> rows) {
          piece.insert(piece.end(), rows.begin(), rows.end());
        });
      }
      sort_synapses(piece);
    });
    for (const std::vector<Synapse>& piece : std::span(pieces).first(count)) visit(piece);
  }
}

}  // namespace myelin
