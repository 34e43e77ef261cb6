#include "engine/wiring/bundle.h"

#include <cmath>
#include <ranges>

#include "base/errors.h"
#include "engine/numerics.h"
#include "engine/wiring/narrowing.h"
#include "engine/wiring/rules.h"
#include "engine/wiring/taps.h"
#include "model/members.h"

namespace myelin::engine {
namespace {

constexpr std::uint32_t kWidestStrip = 65'536;          // so that a stored target takes two bytes
constexpr std::uint32_t kWidestRedrawnStrip = 262'144;  // so that the sums fit the second-level cache
constexpr std::uint32_t kNarrowestShuffle = 512;        // so that its padding is rare
constexpr double kWorthwhileSubrow = 16;   // below this, finding a subrow costs more than the cache saves
constexpr double kWorthwhileShuffle = 48;  // the same, where each subrow also has keys to draw
constexpr double kLongSubrow = 96;         // from here on, halves of it cost about as much
constexpr double kLeastSubrow = 1.5;       // below this, queuing is faster
constexpr double kMostQueuedDegree = 256;  // above this, queues would take far more memory than the table
constexpr double kMostParts = 32;
// With fewer synapses in a subrow, a banded bundle's table would be too large, and they wait one by one.
constexpr double kLeastBandedSubrow = 0.5;
constexpr std::uint32_t kFewBands = 32;  // a table for so many is small, however few synapses it counts

bool has_few_targets(const Bundle& bundle) { return bundle.sources.size() / 8 >= bundle.targets.size(); }

// Widens the strips until subrows are worth finding, if they can be. Returns a subrow's mean size.
double choose_strips(Bundle& bundle, const SlotLayout& layout, double degree,
                     std::uint32_t widest = kWidestStrip) {
  if (bundle.is_shuffled()) widest = Shuffle::kMostPlaces;
  bundle.strip_bands = 1;
  bundle.strip_width = layout.band_width();
  const auto subrow = [&] { return degree / bundle.rows_per_source * bundle.strip_share(); };
  const auto wants_more = [&] {
    if (2 * bundle.strip_width > kWidestStrip) return subrow() < kLeastSubrow;
    // The ends of all queues must stay in cache.
    return subrow() < (bundle.is_shuffled() ? kWorthwhileShuffle : kWorthwhileSubrow) ||
           (bundle.is_queued() && !bundle.converges);
  };
  while (wants_more() && bundle.strip_share() < 1 && 2 * bundle.strip_width <= widest) {
    bundle.strip_bands *= 2;
    bundle.strip_width *= 2;
  }
  // A few cells can be most of a module's work, which parts share strip by strip unless it can be narrowed.
  const bool divides =
      bundle.converges || (bundle.is_shuffled() && has_few_targets(bundle) && layout.module().steps == 1 &&
                           bundle.targets.size() <= layout.band_width());
  const std::uint32_t narrowest =
      std::max(layout.band_width() / kLanes, bundle.is_shuffled() ? kNarrowestShuffle : 0);
  // A small group may lie across an edge, and would then have one strip that is hardly worth finding.
  const bool is_small = bundle.is_shuffled() && bundle.targets.size() <= 4 * kNarrowestShuffle;
  while (divides && !is_small && bundle.strip_width >= 2 * narrowest && subrow() >= kLongSubrow)
    bundle.strip_width /= 2;
  bundle.first_strip = bundle.targets.first / bundle.strip_width;
  bundle.strips = bundle.all_strips();
  bundle.usual_subrow = usual_size(subrow());
  return subrow();
}

// Unless its table would be mostly empty, or could not hold its subrows.
void band(Bundle& bundle, const SlotLayout& layout) {
  const double bands = std::max(1.0, 1.0 * bundle.targets.size() / layout.band_width());
  const double in_band = bundle.degree / bands;
  const std::uint32_t delays = bundle.delays();
  const double fullest =
      bundle.delay_draw.is_uniform() ? in_band / delays : in_band * bundle.delay_draw.largest_share();
  if ((bands > kFewBands && in_band < 1) || fullest > UINT16_MAX / 2.0 ||
      std::uint64_t{bundle.sources.size()} * delays > UINT32_MAX)
    return;
  bundle.unbanded_strip_bands = bundle.strip_bands;
  bundle.key = bundle.key.with_common_rounds();
  bundle.waits = in_band < kLeastBandedSubrow * delays ? delays : 1;
  bundle.rows_per_source = delays / bundle.waits;
  choose_strips(bundle, layout, bundle.degree, layout.band_width());
  bundle.usual_subrow = usual_size(bundle.is_queued() ? in_band : fullest);
}

// What one bundle holds of a projection.
struct Subset {
  double synapses;
  Weights weights;
  std::uint32_t min_delay;
  std::uint32_t max_delay;
  std::size_t band = 0;  // of a list's weights
};

Subset all_drawn(const Projection& projection, std::uint32_t numerics) {
  return {projection.synapses(), weights_of(projection.weight, numerics), projection.min_delay,
          projection.max_delay};
}

std::vector<Subset> subsets_of_list(const Projection& projection, const SynapseList& list,
                                    const WeightBands& bands) {
  const std::uint32_t spans = (projection.max_delay - projection.min_delay) / kListedDelays + 1;
  std::vector<Subset> subsets;
  for (std::size_t band = 0; band < bands.bands().size(); ++band) {
    for (std::uint32_t least = projection.min_delay; least <= projection.max_delay; least += kListedDelays) {
      const std::uint32_t most = std::min<std::uint32_t>(least + kListedDelays - 1, projection.max_delay);
      subsets.push_back({spans == 1 ? 1.0 * bands.members(band) : 0, bands.bands()[band], least, most, band});
    }
  }
  if (spans == 1) return subsets;
  for (const std::uint64_t& packed : list.packed) {
    const std::uint32_t span = (list.delay(packed) - projection.min_delay) / kListedDelays;
    ++subsets[bands.band_of(unpacked(packed).weight) * spans + span].synapses;
  }
  std::erase_if(subsets, [](const Subset& subset) { return subset.synapses == 0; });
  return subsets;
}

// Whether sums for all delays fit the cache, and cost less to move on than a visit for each delay would.
bool converges(const Projection& projection, const Bundle& bundle) {
  constexpr double kLeastInputsByDelay = 64;  // of a target
  constexpr double kLeastToSumAhead = 65'536;
  constexpr double kLongestRow = 128;
  const double sums = 1.0 * bundle.targets.size() * bundle.delays();
  return projection.rule != Rule::kList && !projection.normal_delay && bundle.delays() > 1 &&
         sums <= kWidestStrip && has_few_targets(bundle) &&
         projection.synapses() >= std::max(kLeastInputsByDelay * sums, kLeastToSumAhead) &&
         bundle.degree <= kLongestRow * bundle.delays();
}

// Everything but the synapses.
Bundle outline(const Projection& projection, const Subset& subset, const SlotLayout& layout, const Key& key,
               std::uint32_t numerics = kNumericsVersion) {
  Bundle bundle{
      .source_module = projection.from.module,
      .sources = projection.from.scattered ? NeuronRange{0, projection.from.size()} : extent(projection.from),
      .targets = layout.slots_of(projection.to),
      .min_delay = subset.min_delay,
      .rows_per_source = subset.max_delay - subset.min_delay + 1,
      .weights = subset.weights,
      .key = key,
      .delay_draw = projection.rule == Rule::kList ? DelayDraw() : DelayDraw(projection),
      .receptors = projection.receptors};
  MYELIN_CHECK(bundle.sources.size() == projection.from.size());
  const double degree = bundle.degree = subset.synapses / bundle.sources.size();
  if (numerics >= 3 && Shuffle::suits(projection)) bundle.shuffle.probability = projection.probability;
  const std::uint32_t widest =
      projection.is_redrawn() && bundle.delays() > 1 ? kWidestRedrawnStrip : kWidestStrip;
  // The table grows with the steps in a tick, and the queues do not.
  const bool is_sparse = choose_strips(bundle, layout, degree, widest) < kLeastSubrow &&
                         degree <= kMostQueuedDegree * layout.module().steps;
  bundle.converges = numerics >= 3 && layout.module().steps == 1 && converges(projection, bundle);
  if (is_sparse || bundle.converges || std::uint64_t{bundle.sources.size()} * bundle.delays() > UINT32_MAX) {
    std::swap(bundle.rows_per_source, bundle.waits);
    choose_strips(bundle, layout, degree);
  }
  if (numerics >= 3 && layout.module().steps > 1 && projection.is_redrawn()) band(bundle, layout);
  return bundle;
}

// Only where that saves time. The targets are the same either way.
void coarsen(const Projection& projection, const SlotLayout& layout, Bundle& bundle) {
  constexpr double kLeastCoarse = 65'536;
  if (!projection.is_redrawn() || projection.plasticity || layout.module().steps > 1 || bundle.is_queued() ||
      projection.synapses() < kLeastCoarse ||
      std::min(bundle.strip_width, bundle.targets.size()) > Coarse::kWidestStrip ||
      bundle.degree / bundle.rows_per_source * bundle.strip_share() < kWorthwhileSubrow)
    return;
  bundle.weights = coarse_weights_of(projection.weight).value_or(bundle.weights);
}

void connect_own(const Projection& projection, const SlotLayout& layout, Bundle& bundle, Parallel& parallel,
                 const auto& connect) {
  const NeuronRange own = layout.own_among(bundle.targets);
  if (is_empty(own)) return;
  // The sizes of redrawn subrows are drawn for all strips at once.
  if (projection.is_redrawn()) connect(bundle);
  bundle.first_strip = own.first / bundle.strip_width;
  bundle.strips = (own.last - 1) / bundle.strip_width - bundle.first_strip + 1;
  if (!projection.is_redrawn()) {
    connect(bundle);
  } else if (bundle.strips < bundle.all_strips()) {
    const std::uint32_t abreast = bundle.is_banded() ? bundle.rows_per_source : 1;
    bundle.subrows = bundle.subrows.of_strips(bundle.rows() / abreast, bundle.strips_before() * abreast,
                                              bundle.strips * abreast);
  }
  if (own.size() < bundle.kept_targets().size() && can_be_narrowed(projection, bundle, layout))
    narrow(bundle, own, parallel);
}

// For a rule onto scattered targets to choose its pairs in: as if those were a module, and had one delay.
Bundle outline_side_by_side(const Projection& projection) {
  const NeuronRange all = {0, projection.to.size()};
  const ModuleSpec module{.populations = {{.neurons = all}}};
  const Projection pairs{
      projection.from, {0, {all}}, projection.rule, projection.count, projection.probability};
  return outline(pairs, all_drawn(pairs, kNumericsVersion), SlotLayout(module), {});
}

// A table for each of many sparse bundles would never be in cache.
void share_delay_tables(std::vector<std::vector<Bundle>>& bundles) {
  std::vector<DelayDraw> distinct;
  for (Bundle& bundle : std::views::join(bundles)) {
    const auto same = std::ranges::find(distinct, bundle.delay_draw);
    bundle.delay_draw = same != distinct.end() ? *same : distinct.emplace_back(bundle.delay_draw);
  }
}

}  // namespace

std::uint32_t usual_size(double subrow) {
  return static_cast<std::uint32_t>(std::min(subrow + 1.5 * std::sqrt(subrow) + 1, 128.0));
}

void for_each_part(std::uint32_t count, double work, Parallel& parallel,
                   const std::function<void(NeuronRange)>& body) {
  const auto parts =
      static_cast<std::uint64_t>(std::min({work / kSynapsesInPart + 1, kMostParts, 1.0 * count}));
  parallel.for_each(parts, [&](std::size_t part) {
    const FloatMode mode;
    body({static_cast<std::uint32_t>(count * part / parts),
          static_cast<std::uint32_t>(count * (part + 1) / parts)});
  });
}

std::vector<Bundle> outline_bundles(const Projection& projection, const SlotLayout& layout) {
  std::vector<Bundle> bundles;
  if (projection.synapses() == 0) return bundles;
  if (projection.rule != Rule::kList) {
    bundles.push_back(outline(projection, all_drawn(projection, kNumericsVersion), layout, {}));
    return bundles;
  }
  for (const Subset& subset : subsets_of_list(projection, projection.list, WeightBands(projection.list)))
    bundles.push_back(outline(projection, subset, layout, {}));
  return bundles;
}

std::vector<Bundle> build_bundles(const Model& model, std::uint32_t index, const SlotLayout& layout,
                                  Parallel& parallel, const SynapseLists* apart, std::uint32_t numerics) {
  const Projection& projection = model.projections.at(index);
  std::vector<Bundle> bundles;
  if (projection.synapses() == 0) return bundles;
  if (projection.convolution) return convolution_bundles(model, projection, layout);
  const Key key = weight_key(model, index, Purpose::kSynapses);
  if (projection.rule != Rule::kList) {
    bundles.push_back(outline(projection, all_drawn(projection, numerics), layout, key, numerics));
    if (numerics >= 4) coarsen(projection, layout, bundles.back());
    connect_own(projection, layout, bundles.back(), parallel, [&](Bundle& bundle) {
      projection.to.scattered
          ? connect_scattered(model, index, outline_side_by_side(projection), bundle, parallel)
          : connect_by_rule(model, index, bundle, parallel);
    });
    return bundles;
  }
  MYELIN_CHECK(projection.rows_apart == 0 || apart != nullptr);
  const SynapseList& list = projection.rows_apart == 0 ? projection.list : apart->at(index);
  const WeightBands bands(list);
  const std::vector<std::uint32_t> places =
      projection.to.scattered ? places_of(projection.to) : std::vector<std::uint32_t>();
  for (const Subset& subset : subsets_of_list(projection, list, bands)) {
    bundles.push_back(outline(projection, subset, layout, key, numerics));
    connect_own(projection, layout, bundles.back(), parallel,
                [&](Bundle& bundle) { connect_listed(list, places, bands, subset.band, bundle, parallel); });
  }
  return bundles;
}

// Those that are too small for all threads to share are built side by side.
std::vector<std::vector<Bundle>> build_bundles(const Model& model, std::span<const std::uint32_t> projections,
                                               const SlotLayout& layout, Parallel& parallel,
                                               const SynapseLists* apart, std::uint32_t numerics) {
  std::vector<std::vector<Bundle>> bundles(projections.size());
  std::vector<std::size_t> small;
  double work = 0;
  for (std::size_t index = 0; index < projections.size(); ++index) {
    const double synapses = model.projections.at(projections[index]).synapses();
    if (synapses >= kSynapsesInPart * parallel.width()) {
      bundles[index] = build_bundles(model, projections[index], layout, parallel, apart, numerics);
      continue;
    }
    small.push_back(index);
    work += synapses;
  }
  for_each_part(small.size(), work, parallel, [&](NeuronRange part) {
    Serial serial;
    for (const std::size_t index : std::span(small).subspan(part.first, part.size()))
      bundles[index] = build_bundles(model, projections[index], layout, serial, apart, numerics);
  });
  share_delay_tables(bundles);
  return bundles;
}

}  // namespace myelin::engine
