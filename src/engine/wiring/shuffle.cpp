#include "engine/wiring/shuffle.h"

#include <bit>
#include <map>
#include <mutex>
#include <numeric>
#include <utility>

#include "base/errors.h"
#include "engine/wiring/bundle.h"

namespace myelin::engine {
namespace {

// Turns a random word into a binomial count, by inversion.
class BinomialDraw {
 public:
  BinomialDraw(std::uint32_t trials, double chance)
      : ends_(static_cast<std::size_t>(std::min<double>(sure_bound(trials * chance), trials)) + 1) {
    // Going outward from the mean, no term overflows.
    const auto mean = static_cast<std::uint32_t>(trials * chance);
    const auto ratio = [&](std::uint32_t count) {
      return (trials - count + 1.0) / count * chance / (1 - chance);
    };
    ends_[mean] = 1;
    for (std::uint32_t count = mean + 1; count < ends_.size(); ++count)
      ends_[count] = ends_[count - 1] * ratio(count);
    for (std::uint32_t count = mean; count > 0; --count) ends_[count - 1] = ends_[count] / ratio(count);
    std::partial_sum(ends_.begin(), ends_.end(), ends_.begin());
    for (const double total = ends_.back(); double& end : ends_) end = end / total * 0x1p32 - 0.5;
    for (std::uint32_t high = 0, count = 0; high < guide_.size(); ++high)
      guide_[high] = count = search(count, high << kGuideShift);
  }

  std::uint32_t operator()(std::uint32_t word) const { return search(guide_[word >> kGuideShift], word); }

 private:
  static constexpr unsigned kGuideShift = 22;

  std::uint32_t search(std::uint32_t count, std::uint32_t word) const {
    while (word >= ends_[count]) ++count;
    return count;
  }

  std::vector<double> ends_;  // of the words that give each count or less
  std::array<std::uint32_t, 1U << (32 - kGuideShift)> guide_{};
};

std::uint32_t prime_from(std::uint32_t number) {
  for (std::uint32_t divisor = 2; divisor * divisor <= number; ++divisor) {
    if (number % divisor != 0) continue;
    ++number;
    divisor = 1;
  }
  return number;
}

std::vector<std::uint16_t> draw_cards(std::uint32_t prime, std::uint32_t count) {
  std::vector<std::uint16_t> all(prime);
  std::iota(all.begin(), all.end(), 0);
  std::vector<std::uint16_t> cards;
  for_each_word(Key(Quad{}), prime, count, [&](std::uint32_t word) {
    cards.push_back(std::exchange(all[choose(word, all.size())], all.back()));
    all.pop_back();
  });
  for (std::uint32_t card = 0; card < Shuffle::kPlacesAtOnce; ++card) cards.push_back(cards[card]);
  return cards;
}

}  // namespace

Deck Deck::of(std::uint32_t prime, std::uint32_t least) {
  MYELIN_CHECK(prime <= Shuffle::kMostPlaces);
  const std::uint32_t size = std::min(std::bit_ceil(std::max(least, Shuffle::kPlacesAtOnce)), prime);
  // Each of Newton's steps doubles the bits that are right.
  std::uint32_t inverse = prime;
  for (int bits = 3; bits < 16; bits *= 2) inverse *= 2 - prime * inverse;

  static std::mutex mutex;
  // Never freed, since compute threads may outlive main().
  static auto* const kDrawn =
      new std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<std::uint16_t>>;
  const std::scoped_lock lock(mutex);
  std::vector<std::uint16_t>& cards = (*kDrawn)[{prime, size}];
  if (cards.empty()) cards = draw_cards(prime, size);
  return {static_cast<std::uint16_t>(prime), static_cast<std::uint16_t>(inverse), size, cards.data()};
}

void deal_places(const Key& for_counts, const Key& for_delays, Bundle& bundle, Parallel& parallel) {
  Shuffle& shuffle = bundle.shuffle;
  const std::uint32_t rows = bundle.rows_per_source;
  const std::uint32_t strips = bundle.strips;
  const std::uint32_t dropped = bundle.strips_before();
  std::map<std::uint32_t, BinomialDraw> by_places;
  std::vector<const BinomialDraw*> draws(strips);
  for (std::uint32_t strip = 0; strip < strips; ++strip) {
    const std::uint32_t places =
        prime_from(std::max(bundle.slots_of_strip(strip).size(), Shuffle::kLeastPlaces));
    shuffle.decks.push_back(
        Deck::of(places, static_cast<std::uint32_t>(sure_bound(places * shuffle.probability))));
    draws[strip] = &by_places.try_emplace(places, places, shuffle.probability).first->second;
  }
  const double most = by_places.rbegin()->first;
  const double mean = most * shuffle.probability;
  shuffle.count_bits =
      std::bit_width(static_cast<std::uint32_t>(std::min(sure_bound(bundle.fullest_row(mean)), most)));
  const auto latest = static_cast<std::uint32_t>(rows == 1 ? 0 : std::min(sure_bound(mean), most - 1));
  bundle.subrows = SubrowTable(bundle.rows(), strips, ((latest + 1) << shuffle.count_bits) - 1);

  const auto deal = [&](std::uint32_t source, std::uint32_t strip, std::uint32_t count,
                        std::uint32_t* entries) {
    if (rows == 1) return void(*entries = count);
    const std::uint32_t block = (dropped + strip) * (65'536 / kWordsInBlock);
    for_each_word(
        for_delays, source, block * kWordsInBlock + count,
        [=, &bundle](std::uint32_t word) { ++entries[std::size_t{bundle.delay_draw(word, rows)} * strips]; },
        block);
    for (std::uint32_t first = 0; first < count; entries += strips) {
      const std::uint32_t size = *entries;
      if (size != 0) *entries |= first << shuffle.count_bits;
      first += size;
    }
  };
  const auto for_each_source = [&](const auto& visit) {
    const double work = bundle.sources.size() * (8.0 * strips + (rows == 1 ? 0 : bundle.degree));
    for_each_part(bundle.sources.size(), work, parallel, [&](NeuronRange part) {
      std::vector<std::uint32_t> words(round_up(dropped + strips, kLanes));
      std::vector<std::uint32_t> entries;
      for (std::uint32_t source = part.first; source < part.last; ++source) {
        fill_random(for_counts, {0, 0, source, 1}, words.data(), words.size());
        entries.assign(bundle.subrows_per_source(), 0);
        for (std::uint32_t strip = 0; strip < strips; ++strip)
          deal(source, strip, (*draws[strip])(words[dropped + strip]), &entries[strip]);
        visit(source, entries);
      }
    });
  };
  // The table holds running sums, so threads must first know where theirs begin.
  std::vector<std::uint32_t> before(bundle.sources.size() + 1);
  for_each_source([&](std::uint32_t source, std::span<const std::uint32_t> entries) {
    before[source + 1] = std::reduce(entries.begin(), entries.end());
  });
  std::partial_sum(before.begin(), before.end(), before.begin());
  for_each_source([&](std::uint32_t source, std::span<const std::uint32_t> entries) {
    bundle.subrows.set_sizes(source * entries.size(), before[source], entries);
  });
}

}  // namespace myelin::engine
