#include "engine/delivery/route.h"

#include <utility>

#include "engine/delivery/convolution_kernels.h"
#include "engine/prefetch.h"

namespace myelin::engine {
namespace {

constexpr Cost kSubrowCost = 6;
constexpr Cost kCacheMissCost = 24;  // with others under way
constexpr double kQueuedEventCost = 5;
constexpr Cost kLeastLaneCost = 16'384;

std::uint32_t rows_worth_keeping(const Bundle& bundle) {
  const std::uint32_t rows = bundle.subrows.strips_in_word() / bundle.strips;
  return rows >= 2 && bundle.rows_per_source >= 2 ? rows : 0;
}

// Four for each thread, among all strips.
std::uint32_t lanes_for(const Bundle& bundle, unsigned threads) {
  return threads == 1 ? 1 : (4 * threads - 1) / bundle.strips + 1;
}

NeuronRange rows_of_lane(const DueRows& due, std::uint32_t lane) {
  const auto edge = [&](std::uint64_t lanes) -> std::uint32_t { return due.rows * lanes / due.filled_lanes; };
  return {edge(lane), edge(lane + 1)};
}

}  // namespace

Route::Route(const Bundle& bundle, const History& history, Step lag, unsigned threads)
    : bundle_(&bundle),
      history_(&history),
      lag_(lag),
      sums_ahead_(SumRing::suits(bundle)),
      locates_(!sums_ahead_ && !bundle.taps),
      waits_(sums_ahead_ ? bundle.delays() : bundle.waits),
      arrivals_(bundle.delays()),
      words_per_row_(!locates_ ? 0 : LocatedRows::words(bundle) * (bundle.is_stored() ? 2 : 1)),
      rows_in_word_(!locates_ ? 0 : rows_worth_keeping(bundle)) {
  if (!has_queues()) return;
  lane_busy_until_.resize(lanes_for(bundle, threads), -1);
  while (bundle.converges && sliding_.size() < lane_busy_until_.size() * bundle.strips)
    sliding_.emplace_back(bundle, sliding_.size() % bundle.strips);
  if (!sums_ahead_ && !bundle.converges)
    queues_.resize(lane_busy_until_.size() * bundle.strips * bundle.waits);
  while (sums_ahead_ && rings_.size() < lane_busy_until_.size()) rings_.emplace_back(bundle);
}

Route Route::split_off_volleys(int shift) {
  Route other(*bundle_, *history_, lag_, 1);
  is_split_ = other.is_split_ = true;
  other.volleys_ = std::make_unique<Volleys>(*bundle_, shift);
  return other;
}

// Each slice of a module with a fine step has its own routes, and each would hold all of a strip's events.
// With a larger share, the test of each event would cost more time than the memory is worth.
void Route::narrow_to(NeuronRange slots) {
  const std::uint32_t width = std::min(bundle_->strip_width, bundle_->targets.size());
  if (3 * overlap(bundle_->targets, slots).size() > width) return;
  queued_slots_ = slots;
  dropped_.resize(queues_.size());
}

Cost Route::row_cost(std::uint32_t strip) const {
  const double synapses = bundle_->degree / bundle_->rows_per_source * bundle_->slots_of_strip(strip).size() /
                          bundle_->targets.size();
  if (bundle_->taps) return 1 + static_cast<Cost>(synapses / 2);
  if (sums_ahead_) return 2 * kCacheMissCost + waits_ * (2 * kSubrowCost + static_cast<Cost>(synapses));
  return kSubrowCost + (bundle_->is_redrawn() ? 0 : kCacheMissCost) +
         static_cast<Cost>(synapses * (bundle_->is_queued() && !bundle_->converges ? kQueuedEventCost : 1));
}

Cost Route::locating_cost() const {
  if (!locates_) return 1;
  return (kCacheMissCost + bundle_->strips / 2) / std::clamp(rows_in_word_, 1U, bundle_->rows_per_source) + 1;
}

void Route::prefetch() const {
  engine::prefetch(arrivals_.data() + now_);
  const std::size_t rows = std::min<std::size_t>({end_ - head_ + kLanes, due_.size() - head_, 256});
  engine::prefetch(due_.data() + head_, rows);
  if (!sizes_.empty()) engine::prefetch(sizes_.data() + head_, rows);
  engine::prefetch(queues_.data(), std::min<std::size_t>(queues_.size(), 32));
}

// A spike is due in its source's first row, a step later in the next, and so on.
void Route::age() {
  now_ = now_ + 1 == arrivals_.size() ? 0 : now_ + 1;
  const std::uint32_t finished = std::exchange(arrivals_[now_], 0);
  under_way_ -= finished;
  head_ = has_queues() ? end_ : head_ + finished;
  first_new_ = end_;
}

void Route::make_room(std::size_t rows) {
  const std::uint32_t kept = end_ - head_;
  if (head_ > kept / 2) {
    std::copy(due_.data() + head_, due_.data() + end_, due_.data());
    for (std::vector<std::uint64_t>* words : {&sizes_, &places_}) {
      if (!words->empty()) std::copy(words->data() + head_, words->data() + end_, words->data());
    }
    first_new_ = end_ = kept;
    head_ = 0;
  }
  if (due_.size() >= end_ + rows) return;
  due_.resize(end_ + rows);
  if (rows_in_word_ != 0) sizes_.resize(due_.size());
  if (rows_in_word_ != 0 && bundle_->is_stored()) places_.resize(due_.size());
}

// Of a split route: the sources whose rows it takes.
std::span<const NeuronId> Route::own_share(std::span<const NeuronId> spikes) {
  const bool is_volley = Volleys::is_one(*bundle_, spikes) && std::exchange(has_had_volley_, true);
  if (!volleys_) return is_volley ? spikes.first(0) : spikes;
  due_volleys_ = (due_volleys_ << 1U | (is_volley ? 1 : 0)) & ((1U << bundle_->rows_per_source) - 1);
  return is_volley ? volleys_->silent_beside(spikes) : spikes.first(0);
}

void Route::admit(const std::vector<NeuronId>& spikes) {
  std::span<const NeuronId> own = spikes_among(spikes, bundle_->sources);
  if (is_split_) own = own_share(own);
  if (own.empty()) return;
  newest_ = own.data();
  const std::uint32_t count = own.size();
  make_room(count);
  arrivals_[now_] = count;
  under_way_ += count;
  end_ += count;
}

DueRows Route::begin_step(Step step, unsigned threads) {
  age();
  admit(history_->at(step - lag_ - bundle_->min_delay));
  const std::uint32_t rows = end_ - head_;
  if (due_volleys_ != 0) return {.rows = rows, .items = 1, .weight = rows, .volleys = due_volleys_};
  if (under_way_ == 0) return {};
  return has_queues() ? choose_lanes(step, threads) : DueRows{rows, rows, rows};
}

DueRows Route::choose_lanes(Step step, unsigned threads) {
  const std::uint32_t rows = end_ - head_;
  const std::uint32_t slots = std::min(bundle_->strip_width, bundle_->targets.size());
  // A ring is likely to be in another core's cache.
  const Cost least = kLeastLaneCost + (sums_ahead_ || bundle_->converges ? 4 * waits_ * cost_of_sharing(slots)
                                                                         : cost_of_own_sums(slots));
  const std::uint32_t filled =
      std::min<Cost>(lanes_for(*bundle_, threads), rows * row_cost(bundle_->strips / 2) / least + 1);
  if (rows != 0) std::fill_n(lane_busy_until_.begin(), filled, step + waits_ - 1);
  const std::uint32_t lanes =
      std::ranges::count_if(lane_busy_until_, [&](Step last) { return last >= step; });
  // Filling queues of events is about two thirds of the work.
  return {rows, lanes, (sums_ahead_ ? rows : (2 * rows + under_way_ / waits_) / 3) + 1, now_, filled};
}

std::uint32_t Route::words_for_a_row(bool with_numbers) const {
  return with_numbers || rows_in_word_ == 0 ? words_per_row_ : 0;
}

void Route::borrow(DueRows& due, std::uint64_t* words, std::uint32_t* numbers) {
  const bool kept = words_for_a_row(numbers != nullptr) == 0;
  due.numbers = numbers != nullptr ? numbers : due_.data() + head_;
  due.sizes = kept ? sizes_.data() + head_ : words;
  if (bundle_->is_stored())
    due.places = kept ? places_.data() + head_ : words + std::size_t{due.rows} * words_per_row_ / 2;
}

void Route::advance(const DueRows& due, NeuronRange rows, Burst& burst) {
  const NeuronRange places = {head_ + rows.first, head_ + rows.last};
  const std::uint32_t first_new = std::clamp(first_new_, places.first, places.last);
  std::uint32_t* numbers = due_.data();
  std::transform(numbers + places.first, numbers + first_new, numbers + places.first,
                 [](std::uint32_t row) { return row + 1; });
  if (first_new < places.last) {
    std::transform(newest_ + (first_new - first_new_), newest_ + (places.last - first_new_),
                   numbers + first_new,
                   [each = bundle_->rows_per_source, origin = bundle_->sources.first](NeuronId neuron) {
                     return (neuron - origin) * each;
                   });
  }
  const LocatedRows all = located(due);
  for_each_age(rows,
               [&](NeuronRange part, bool kept) { kept ? all.advance(part) : all.prefetch(part, burst); });
}

void Route::locate(const DueRows& due, NeuronRange rows) {
  const LocatedRows all = located(due);
  for_each_age(rows, [&](NeuronRange part, bool kept) {
    if (!kept) all.gather(part);
  });
  if (due.numbers == due_.data() + head_) return;
  const auto copy = [&](const auto& own, auto* borrowed) {
    if (!own.empty()) std::copy_n(own.data() + head_ + rows.first, rows.size(), borrowed + rows.first);
  };
  copy(due_, due.numbers);
  copy(sizes_, due.sizes);
  copy(places_, due.places);
}

// Calls visit(part of the rows, whether the words that they had a step ago tell of them).
template <class Visit>
void Route::for_each_age(NeuronRange rows, const Visit& visit) const {
  if (!locates_) return;
  if (rows_in_word_ == 0) return visit(rows, false);
  const NeuronRange places = {head_ + rows.first, head_ + rows.last};
  const auto emit = [&](NeuronRange run, bool kept) {
    const NeuronRange part = overlap(places, run);
    if (!is_empty(part)) visit({part.first - head_, part.last - head_}, kept);
  };
  const std::uint32_t ages = arrivals_.size();
  std::uint32_t place = end_;
  std::uint32_t ring = now_;
  const auto older = [&](std::uint32_t count) {
    const std::uint32_t last = place;
    for (; count > 0; --count, ring = (ring == 0 ? ages : ring) - 1) place -= arrivals_[ring];
    return NeuronRange{place, last};
  };
  for (std::uint32_t age = 0; age < ages && place > places.first; age += rows_in_word_) {
    emit(older(1), false);
    emit(older(std::min(rows_in_word_, ages - age) - 1), true);
  }
}

LocatedRows Route::located(const DueRows& due) {
  const std::span<const std::uint32_t> rows(due_.data() + head_, due.rows);
  if (rows_in_word_ == 0) return {*bundle_, rows, due.sizes, due.places};
  return {*bundle_, rows, sizes_.data() + head_, bundle_->is_stored() ? places_.data() + head_ : nullptr};
}

Subrows Route::subrows(const DueRows& due, std::uint32_t strip, NeuronRange rows, int shift) const {
  const LocatedRows all(*bundle_, {due.numbers, due.rows}, due.sizes, due.places);
  return {
      *bundle_, strip, {due.numbers + rows.first, rows.size()}, all.subrows(strip).from(rows.first), shift};
}

// Returns the queue whose turn it is.
std::size_t Route::advance_queues(const DueRows& due, std::uint32_t strip, std::uint32_t lane, int shift) {
  const std::size_t ring = std::size_t{lane * bundle_->strips + strip} * bundle_->waits;
  if (lane >= due.filled_lanes) return ring + due.now;
  Sieve sieve;
  if (!dropped_.empty()) {
    const NeuronRange all = bundle_->slots_of_strip(strip);
    const auto place = [&](std::uint32_t slot) { return std::clamp(slot, all.first, all.last) - all.first; };
    sieve = {{place(queued_slots_.first), place(queued_slots_.last)}, &dropped_[ring]};
  }
  queue_subrows(subrows(due, strip, rows_of_lane(due, lane), shift), &queues_[ring], due.now, sieve);
  return ring + due.now;
}

// Returns how many events were due.
std::uint64_t Route::empty_queue(std::size_t queue) {
  const std::uint64_t events =
      queues_[queue].size() + (dropped_.empty() ? 0 : std::exchange(dropped_[queue], 0));
  queues_[queue].clear();
  return events;
}

std::uint64_t Route::advance_sliding(const DueRows& due, std::uint32_t strip, std::uint32_t lane, int shift) {
  SlidingSums& sums = sliding_[lane * bundle_->strips + strip];
  sums.slide();
  return lane < due.filled_lanes ? sums.add(subrows(due, strip, rows_of_lane(due, lane), shift)) : 0;
}

SumRing& Route::advance_ring(const DueRows& due, std::uint32_t lane, int shift) {
  if (lane < due.filled_lanes) {
    const NeuronRange rows = rows_of_lane(due, lane);
    rings_[lane].add({due.numbers + rows.first, rows.size()}, due.now, shift);
  }
  return rings_[lane];
}

std::uint64_t Route::sum(const DueRows& due, std::uint32_t strip, NeuronRange items, int shift,
                         const StripSums& to) {
  if (bundle_->taps)
    return sum_convolved(*bundle_, strip, {due.numbers + items.first, items.size()}, shift, to);
  if (!has_queues()) return sum_subrows(subrows(due, strip, items, shift), to);
  std::uint64_t events = 0;
  for (std::uint32_t lane = items.first; lane < items.last; ++lane) {
    if (bundle_->converges) {
      events += advance_sliding(due, strip, lane, shift);
      sliding_[lane * bundle_->strips + strip].give(to);
      continue;
    }
    if (sums_ahead_) {
      events += advance_ring(due, lane, shift).take(due.now, to);
      continue;
    }
    const std::size_t queue = advance_queues(due, strip, lane, shift);
    sum_events(queues_[queue], to);
    events += empty_queue(queue);
  }
  return events;
}

void Route::skip(const DueRows& due, std::uint32_t strip, int shift) {
  if (sums_ahead_) advance_ring(due, 0, shift).drop(due.now);
  if (bundle_->converges) advance_sliding(due, strip, 0, shift);
  if (!queues_.empty()) empty_queue(advance_queues(due, strip, 0, shift));
}

void Route::reset() {
  under_way_ = head_ = end_ = due_volleys_ = 0;
  std::ranges::fill(arrivals_, 0);
  std::ranges::fill(lane_busy_until_, -1);
  for (std::size_t queue = 0; queue < queues_.size(); ++queue) empty_queue(queue);
  for (SlidingSums& sums : sliding_) sums.clear();
  for (SumRing& ring : rings_) {
    for (std::uint32_t place = 0; place < waits_; ++place) ring.drop(place);
  }
}

}  // namespace myelin::engine
