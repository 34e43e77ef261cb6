// Synapses are drawn by target and stored by source, and putting each straight in its place would miss the
// cache every time. So a target first draws only the *bin* of sources that each synapse comes from. Then each
// bin, small enough for the cache, draws its synapses' rows and sorts them where they lie.
#include "engine/wiring/indegree.h"

#include <bit>
#include <cmath>
#include <numeric>

#include "engine/wiring/store_synapses.h"

namespace myelin::engine {
namespace {

constexpr double kUsualBin = 65'536;  // synapses and subrows
constexpr double kEnoughRuns = 16;
constexpr double kMostBins = 4096;  // their ends must stay in cache while they fill

class Bins {
 public:
  Bins(std::uint32_t degree, Bundle& bundle)
      : degree_(degree),
        bundle_(bundle),
        mean_degree_(1.0 * degree * bundle.targets.size() / bundle.sources.size()) {
    const double sources = std::max(kUsualBin / (mean_degree_ + bundle.rows_per_source * bundle.all_strips()),
                                    bundle.sources.size() / kMostBins);
    bits_ = std::bit_width(static_cast<std::uint32_t>(sources));
    count_ = ((bundle.sources.size() - 1) >> bits_) + 1;
    runs_ = std::clamp(1.0 * degree * bundle.targets.size() * bundle.strip_share() / kSynapsesInPart, 1.0,
                       std::ceil(kEnoughRuns / bundle.strips));
    starts_.resize(std::size_t{count_} * runs() + 1);
  }

  std::uint32_t count() const { return count_; }
  // Each strip's synapses are drawn in a few *runs*, so that threads can share a bundle of few strips.
  std::uint32_t runs() const { return bundle_.strips * runs_; }

  void measure(std::uint32_t run, const Key& key) {
    std::vector<std::uint64_t> sizes(count_);
    for_each_synapse(run, key,
                     [first = sizes.data()](std::uint32_t bin, std::uint32_t /*target*/) { ++first[bin]; });
    for (std::uint32_t bin = 0; bin < count_; ++bin) starts_[cell(bin, run) + 1] = sizes[bin];
  }

  void allocate() {
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    const auto largest = static_cast<std::uint64_t>(sure_bound(mean_degree_));
    make_room(bundle_, starts_.back(), std::uint64_t{degree_} * bundle_.targets.size(),
              std::min(largest, starts_.back()));
  }

  void fill(std::uint32_t run, const Key& key) {
    std::vector<std::uint16_t*> ends(count_);
    for (std::uint32_t bin = 0; bin < count_; ++bin)
      ends[bin] = &bundle_.stored.target[starts_[cell(bin, run)]];
    for_each_synapse(run, key, [first = ends.data()](std::uint32_t bin, std::uint32_t target) {
      __builtin_prefetch(first[bin] + 32);
      *first[bin]++ = target;
    });
  }

  void sort(NeuronRange bins, const Key& key) {
    SubrowSorter sorter(bundle_);
    std::vector<std::uint32_t> places;
    std::vector<std::uint16_t> targets;
    for (std::uint32_t bin = bins.first; bin < bins.last; ++bin) {
      const NeuronRange sources = overlap({bin << bits_, (bin + 1) << bits_}, {0, bundle_.sources.size()});
      const std::uint64_t before = starts_[cell(bin, 0)];
      places.resize(starts_[cell(bin + 1, 0)] - before);
      for (std::uint32_t strip = 0; strip < bundle_.strips; ++strip) {
        const std::size_t at = cell(bin, strip * runs_);
        const std::size_t among_all =
            std::size_t{bin} * bundle_.all_strips() + bundle_.strips_before() + strip;
        draw_subrows(key, among_all, sources.size(), strip,
                     std::span(places).subspan(starts_[at] - before, starts_[at + runs_] - starts_[at]));
      }
      sorter.sort(sources, before, places);
      std::uint16_t* const first = &bundle_.stored.target[before];
      targets.assign(first, first + places.size());
      for (std::size_t index = 0; index < places.size(); ++index) first[places[index]] = targets[index];
    }
  }

 private:
  std::size_t cell(std::uint32_t bin, std::uint32_t run) const { return std::size_t{bin} * runs() + run; }

  // Of a bin's synapses in one strip.
  void draw_subrows(const Key& key, std::uint32_t sequence, std::uint32_t sources, std::uint32_t strip,
                    std::span<std::uint32_t> subrows) const {
    const std::uint32_t each = bundle_.rows_per_source;
    const auto draw = [&](auto row_of) {
      for_each_word(key, sequence, subrows.size(),
                    [=, next = subrows.data(), strips = bundle_.strips](std::uint32_t word) mutable {
                      *next++ = row_of(word) * strips + strip;
                    });
    };
    if (bundle_.delay_draw.is_uniform() || each == 1)
      return draw([=](std::uint32_t word) { return choose(word, sources * each); });
    draw([&](std::uint32_t word) {
      const std::uint32_t source = choose(word, sources);
      return source * each + bundle_.delay_draw(word, each);
    });
  }

  // Calls visit(bin, target within the strip).
  template <class Visit>
  void for_each_synapse(std::uint32_t run, const Key& key, Visit visit) const {
    const std::uint32_t strip = run / runs_;
    const std::uint64_t synapses = std::uint64_t{degree_} * bundle_.slots_of_strip(strip).size();
    const auto edge = [&](std::uint64_t runs) {
      return (synapses / kWordsInBlock + 1) * runs / runs_ * kWordsInBlock;
    };
    const std::uint64_t first = edge(run % runs_);
    const auto next = [=, degree = degree_, sources = bundle_.sources.size(), bits = bits_,
                       target = first / degree_,
                       left = degree_ - first % degree_](std::uint32_t word) mutable {
      visit(choose(word, sources) >> bits, target);
      if (--left > 0) return;
      left = degree;
      ++target;
    };
    for_each_word(key, bundle_.strips_before() + strip, std::min(synapses, edge(run % runs_ + 1)), next,
                  first / kWordsInBlock);
  }

  std::uint32_t degree_;
  Bundle& bundle_;
  double mean_degree_;  // of a source
  std::uint32_t bits_;  // a bin has two to this power of sources
  std::uint32_t count_;
  std::uint32_t runs_;                 // in a strip
  std::vector<std::uint64_t> starts_;  // by bin and run
};

}  // namespace

void connect_indegree(std::uint32_t degree, const Key& for_bins, const Key& for_rows, Bundle& bundle,
                      Parallel& parallel) {
  const double work = 1.0 * degree * bundle.kept_targets().size();
  Bins bins(degree, bundle);
  const auto for_each_run = [&](auto step) {
    for_each_part(bins.runs(), work, parallel, [&](NeuronRange part) {
      for (std::uint32_t run = part.first; run < part.last; ++run) (bins.*step)(run, for_bins);
    });
  };
  for_each_run(&Bins::measure);
  bins.allocate();
  for_each_run(&Bins::fill);
  for_each_part(bins.count(), work, parallel, [&](NeuronRange part) { bins.sort(part, for_rows); });
}

}  // namespace myelin::engine
