#include "engine/wiring/dealing.h"

#include <cmath>
#include <numeric>
#include <utility>

#include "engine/random/noise_kernels.h"

namespace myelin::engine {
namespace {

// Delays that are not uniform need a whole word, so each synapse draws two: the first half of the words are
// for delays, and the others for targets. `sizes` are in the order of the table.
void count_in_pairs(const Bundle& bundle, SubrowGrid grid, std::span<const std::uint32_t> words,
                    std::uint32_t* sizes) {
  const std::size_t count = words.size() / 2;
  std::array<std::uint32_t, kWordsInBlock / 2> rows;
  std::array<std::uint32_t, kWordsInBlock / 2> strips;
  bundle.delay_draw.draw_all(words.first(count), 1, rows.data());
  std::ranges::copy(words.subspan(count), strips.begin());
  grid.rows = 1;
  choose_subrows(grid, {strips.data(), count});
  const auto [major, minor, stride] = bundle.is_banded()
                                          ? std::tuple(strips.data(), rows.data(), bundle.rows_per_source)
                                          : std::tuple(rows.data(), strips.data(), bundle.strips);
#pragma GCC unroll 4
  for (std::size_t at = 0; at < count; ++at) ++sizes[major[at] * stride + minor[at]];
}

// Deals most of a source's synapses out with one draw for each subrow. Whatever their sum is, independent
// Poisson counts are distributed as so many synapses that each chose a subrow.
class BulkDealer {
 public:
  static bool suits(const Bundle& bundle) {
    constexpr std::uint32_t kLeastSources = 64;  // that pay for the tables
    return bundle.is_banded() && bundle.sources.size() >= kLeastSources && bundle.subrows_per_source() > 1 &&
           mean_of(bundle) > bundle.subrows_per_source();
  }

  BulkDealer(const Bundle& bundle, const Key& key) : bundle_(bundle), key_(key.draw({0, 0, 0, 1})) {
    const std::uint32_t rows = bundle.rows_per_source;
    for (const std::uint32_t strip : {0U, std::min(1U, bundle.strips - 1), bundle.strips - 1}) {
      const double in_strip = mean_of(bundle) * bundle.slots_of_strip(strip).size() / bundle.targets.size();
      for (std::uint32_t row = 0; row < rows; ++row)
        tables_.emplace_back(in_strip *
                             (bundle.has_equal_rows() ? 1.0 / rows : bundle.delay_draw.share(row)));
    }
  }

  // Sets the sizes, by strip and row, and returns their sum.
  std::uint64_t deal(std::uint32_t source, std::uint32_t* sizes) const {
    std::array<std::uint32_t, 128> words;
    std::uint32_t used = 0;
    const auto next_word = [&] {
      if (used % words.size() == 0) fill_random(key_, {0, used, source, 0}, words.data(), words.size());
      return words[used++ % words.size()];
    };
    const std::size_t rows = bundle_.rows_per_source;
    std::uint64_t sum = 0;
    for (std::uint32_t strip = 0; strip < bundle_.strips; ++strip) {
      const std::size_t kind = strip + 1 == bundle_.strips ? 2 : std::min(strip, 1U);
      for (const PoissonTable& table : std::span(tables_).subspan(kind * rows, rows))
        sum += * sizes++ = table.count(next_word);
    }
    return sum;
  }

 private:
  // Few sources have fewer synapses than such a count.
  static double mean_of(const Bundle& bundle) { return bundle.degree - 2.5 * std::sqrt(bundle.degree); }

  const Bundle& bundle_;
  Key key_;
  std::vector<PoissonTable> tables_;  // by row, for the first strip, those between and the last
};

void add_transposed(std::span<std::uint32_t> by_row, std::size_t columns, std::uint32_t* by_column) {
  for (std::size_t column = 0; column < columns; ++column) {
    for (std::size_t at = column; at < by_row.size(); at += columns)
      *by_column++ += std::exchange(by_row[at], 0);
  }
}

}  // namespace

void deal_out(const std::vector<std::uint32_t>& degrees, const Key& key, double work, Bundle& bundle,
              Parallel& parallel) {
  const double degree = std::ranges::max(degrees);
  const double mean = bundle.fullest_row(degree) * bundle.strip_share();
  // The table checks that no subrow is larger.
  const auto largest = static_cast<std::uint32_t>(std::min(sure_bound(mean), degree));
  bundle.subrows = bundle.is_banded() ? SubrowTable(degrees.size(), bundle.subrows_per_source(), largest)
                                      : SubrowTable(bundle.rows(), bundle.strips, largest);
  std::optional<BulkDealer> bulk;
  if (BulkDealer::suits(bundle)) bulk.emplace(bundle, key);
  for_each_part(degrees.size(), work, parallel, [&](NeuronRange part) {
    std::vector<std::uint32_t> sizes(bundle.subrows_per_source());
    std::vector<std::uint32_t> by_row(bundle.is_banded() && bundle.has_equal_rows() ? sizes.size() : 0);
    const SubrowGrid grid{bundle.rows_per_source, bundle.strips, bundle.targets.size(),
                          bundle.targets.first % bundle.strip_width, bundle.strip_width};
    const auto count = [first = (by_row.empty() ? sizes : by_row).data(),
                        &grid](std::span<std::uint32_t> words) {
      choose_subrows(grid, words);
#pragma GCC unroll 4
      for (const std::uint32_t subrow : words) ++first[subrow];
    };
    std::uint64_t before = std::accumulate(degrees.begin(), degrees.begin() + part.first, std::uint64_t{0});
    for (std::uint32_t source = part.first; source < part.last; before += degrees[source++]) {
      std::uint64_t dealt = bulk ? bulk->deal(source, sizes.data()) : UINT64_MAX;
      if (dealt > degrees[source]) {
        dealt = sizes.size() == 1 ? degrees[source] : 0;
        std::ranges::fill(sizes, dealt);
      }
      if (bundle.has_equal_rows()) {
        for_each_block(key, source, degrees[source] - dealt, count);
      } else {
        for_each_block(key, source, 2 * (degrees[source] - dealt), [&](std::span<std::uint32_t> words) {
          count_in_pairs(bundle, grid, words, sizes.data());
        });
      }
      add_transposed(by_row, bundle.strips, sizes.data());
      bundle.subrows.set_sizes(source * sizes.size(), before, sizes);
    }
  });
}

}  // namespace myelin::engine
