#include "engine/wiring/rules.h"

#include <cmath>
#include <mutex>
#include <numeric>

#include "base/errors.h"
#include "engine/numerics.h"
#include "engine/random/noise_kernels.h"
#include "engine/wiring/dealing.h"
#include "engine/wiring/gaussian.h"
#include "engine/wiring/indegree.h"
#include "engine/wiring/store_synapses.h"
#include "engine/wiring/synapse_lister.h"

namespace myelin::engine {
namespace {

std::vector<std::uint32_t> shares_of_total(std::uint64_t total, std::uint32_t sources, const Key& key,
                                           Parallel& parallel) {
  std::vector<std::uint32_t> degrees(sources);
  std::mutex adding;
  // A part must also pay for clearing and adding its counts.
  const double work = std::min(1.0 * total, kSynapsesInPart * total / (16.0 * sources));
  for_each_part((total - 1) / kWordsInBlock + 1, work, parallel, [&](NeuronRange blocks) {
    // The low bytes of the counts lie apart, where they fit the cache.
    std::vector<std::uint8_t> low(sources);
    std::vector<std::uint32_t> high(sources);
    const auto count = [lows = low.data(), highs = high.data(), sources](std::uint32_t word) {
      const std::uint32_t source = choose(word, sources);
      if (++lows[source] == 0) [[unlikely]]
        ++highs[source];
    };
    for_each_word(key, 0, std::min(total, blocks.last * kWordsInBlock), count, blocks.first);
    const std::scoped_lock lock(adding);
    for (std::uint32_t source = 0; source < sources; ++source) {
      const std::uint64_t degree = degrees[source] + (std::uint64_t{high[source]} << 8U) + low[source];
      MYELIN_CHECK(degree <= UINT32_MAX);
      degrees[source] = degree;
    }
  });
  return degrees;
}

void draw_rows(const Key& key, std::uint32_t source, const Bundle& bundle, std::span<std::uint32_t> drawn) {
  const std::uint32_t rows = bundle.rows_per_source;
  if (rows == 1) return void(std::ranges::fill(drawn, 0));
  for_each_word(key, source, drawn.size(), [next = drawn.data(), rows, &bundle](std::uint32_t word) mutable {
    *next++ = bundle.delay_draw(word, rows);
  });
}

// `targets_of(source, targets)` gives those.
template <class TargetsOf>
void connect_pairs(const Key& key, double work, Bundle& bundle, Parallel& parallel,
                   const TargetsOf& targets_of) {
  const auto degree_of = [&, kept = bundle.kept_targets()](std::uint32_t source) {
    thread_local std::vector<std::uint32_t> targets;
    targets_of(source, targets);
    const auto own = std::ranges::count_if(
        targets, [&](std::uint32_t target) { return target - kept.first < kept.size(); });
    return Degree{static_cast<std::uint32_t>(targets.size()), static_cast<std::uint32_t>(own)};
  };
  store_by_source(bundle, work, parallel, degree_of, [&](std::uint32_t source, NewSynapses& synapses) {
    targets_of(source, synapses.target);
    draw_rows(key, source, bundle, synapses.row);
  });
}

void connect_gaussian(const GaussianTargets& targets, std::uint32_t degree, const Key& for_delays,
                      double work, Bundle& bundle, Parallel& parallel) {
  const auto write = [&](std::uint32_t source, NewSynapses& synapses) {
    targets.draw(source, synapses.target);
    draw_rows(for_delays, source, bundle, synapses.row);
  };
  const auto degree_of = [&, kept = bundle.kept_targets()](std::uint32_t source) {
    if (kept.size() == bundle.targets.size()) return Degree{degree, degree};
    std::vector<std::uint32_t> drawn(degree);
    targets.draw(source, drawn);
    Degree counted;
    for (const std::uint32_t target : drawn) counted.count(target, kept);
    return counted;
  };
  store_by_source(bundle, work, parallel, degree_of, write);
}

void connect_all(const Key& key, double work, Bundle& bundle, Parallel& parallel) {
  connect_pairs(
      key, work, bundle, parallel,
      [targets = bundle.targets.size()](std::uint32_t /*source*/, std::vector<std::uint32_t>& joined) {
        joined.resize(targets);
        std::iota(joined.begin(), joined.end(), 0);
      });
}

void connect_with_probability(double probability, const Key& key, const Key& for_delays, double work,
                              Bundle& bundle, Parallel& parallel) {
  if (probability == 1) return connect_all(for_delays, work, bundle, parallel);
  const double scale = 1 / log1p(-std::max(probability, 1e-300));
  connect_pairs(for_delays, work, bundle, parallel,
                [&](std::uint32_t source, std::vector<std::uint32_t>& joined) {
                  const std::uint32_t targets = bundle.targets.size();
                  // The gaps between successes are geometric.
                  std::array<std::int32_t, kGapsAtOnce> gaps;
                  std::array<std::uint32_t, kGapsAtOnce> successes;
                  joined.clear();
                  std::uint64_t next = 0;
                  for (std::uint32_t batch = 0; next < targets; ++batch) {
                    draw_gaps(key, {0, batch, source, 1}, scale, targets, gaps.data());
                    std::size_t within = 0;
#pragma GCC unroll 8
                    for (std::size_t index = 0; index < kGapsAtOnce; ++index) {
                      next += gaps[index] + 1;
                      successes[index] = next - 1;
                      within += next <= targets ? 1 : 0;
                    }
                    joined.insert(joined.end(), successes.begin(), successes.begin() + within);
                  }
                });
}

}  // namespace

void connect_by_rule(const Model& model, std::uint32_t index, Bundle& bundle, Parallel& parallel) {
  const Projection& projection = model.projections[index];
  // Scattered targets get their delays afterwards, from words that must not have chosen them.
  const Key key = projection_key(model, index, Purpose::kConnections, projection.to.scattered ? 2 : 0);
  const Key for_delays = weight_key(model, index, Purpose::kConnections);
  const double work = projection.synapses();
  const std::uint32_t sources = bundle.sources.size();
  switch (projection.rule) {
    case Rule::kFixedOutdegree:
      return deal_out(std::vector<std::uint32_t>(sources, projection.count), key, work, bundle, parallel);
    case Rule::kFixedTotal:
      return deal_out(shares_of_total(projection.count, sources,
                                      projection_key(model, index, Purpose::kOutDegrees), parallel),
                      key, work, bundle, parallel);
    case Rule::kFixedIndegree:
      return connect_indegree(projection.count, key, projection_key(model, index, Purpose::kConnections, 1),
                              bundle, parallel);
    case Rule::kProbability:
      if (!bundle.is_shuffled())
        return connect_with_probability(projection.probability, key, for_delays, work, bundle, parallel);
      bundle.shuffle.key = projection_key(model, index, Purpose::kConnections, 1);
      return deal_places(key, for_delays, bundle, parallel);
    case Rule::kAllToAll:
      return connect_all(for_delays, work, bundle, parallel);
    case Rule::kOneToOne:
      return connect_pairs(
          for_delays, work, bundle, parallel,
          [](std::uint32_t source, std::vector<std::uint32_t>& joined) { joined = {source}; });
    case Rule::kGaussian:
      return connect_gaussian({model, projection, projection_key(model, index, Purpose::kConnections, 1)},
                              projection.count, for_delays, work, bundle, parallel);
    case Rule::kList:
    case Rule::kConvolution:
      MYELIN_CHECK(false);
  }
}

void connect_scattered(const Model& model, std::uint32_t index, Bundle side_by_side, Bundle& bundle,
                       Parallel& parallel) {
  side_by_side.key = projection_key(model, index, Purpose::kConnections, 3);
  connect_by_rule(model, index, side_by_side, parallel);
  const Projection& projection = model.projections[index];
  const std::vector<std::uint32_t> places = places_of(projection.to);
  connect_pairs(weight_key(model, index, Purpose::kConnections), projection.synapses(), bundle, parallel,
                [&](std::uint32_t source, std::vector<std::uint32_t>& joined) {
                  thread_local SynapseLister lister;
                  joined.clear();
                  for (const Synapse& synapse : lister.of({&side_by_side, 1}, source))
                    joined.push_back(places[synapse.target]);
                });
}

void connect_listed(const SynapseList& list, std::span<const std::uint32_t> places, const WeightBands& bands,
                    std::size_t band, Bundle& bundle, Parallel& parallel) {
  const auto belongs = [&](const std::uint64_t& packed) {
    return bands.band_of(unpacked(packed).weight) == band &&
           list.delay(packed) - bundle.min_delay < bundle.delays();
  };
  const auto target_of = [&](ListedSynapse synapse) -> std::uint32_t {
    return places.empty() ? synapse.target : places[synapse.target];
  };
  const auto degree_of = [&, kept = bundle.kept_targets()](std::uint32_t source) {
    Degree degree;
    for (const std::uint64_t& packed : list.of(source)) {
      if (belongs(packed)) degree.count(target_of(unpacked(packed)), kept);
    }
    return degree;
  };
  const float per_unit = std::ldexp(1.0F, -bundle.weights.exponent);
  store_by_source(bundle, list.size(), parallel, degree_of, [&](std::uint32_t source, NewSynapses& synapses) {
    for (std::size_t index = 0; const std::uint64_t& packed : list.of(source)) {
      if (!belongs(packed)) continue;
      const ListedSynapse synapse = unpacked(packed);
      const std::uint32_t later = list.delay(packed) - bundle.min_delay;
      const std::uint32_t wait = bundle.is_queued() ? later : 0;
      synapses.target[index] = target_of(synapse);
      synapses.row[index] = later - wait;
      synapses.listed[index++] = listed_word(bundle.stored, std::abs(synapse.weight) * per_unit, wait);
    }
  });
}

}  // namespace myelin::engine
