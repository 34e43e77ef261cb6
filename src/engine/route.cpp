#include "engine/route.h"

#include <utility>

namespace myelin::engine {
namespace {

// A lower bound without branches, which would be mispredicted half the time.
const NeuronId* first_from(const std::vector<NeuronId>& spikes, NeuronId neuron) {
  const NeuronId* first = spikes.data();
  std::size_t count = spikes.size();
  for (; count > 1; count -= count / 2) first += first[count / 2 - 1] < neuron ? count / 2 : 0;
  return first + (count != 0 && *first < neuron ? 1 : 0);
}

std::uint32_t rows_worth_keeping(const Bundle& bundle) {
  const std::uint32_t rows = bundle.subrows.strips_in_word() / bundle.strips;
  return !bundle.is_stored() && rows >= 2 && bundle.rows_per_source >= 2 * rows ? rows : 0;
}

}  // namespace

Route::Route(const Bundle& bundle, const History& history, Tick lag, std::size_t index)
    : bundle_(&bundle),
      history_(&history),
      lag_(lag),
      index_(index),
      arrivals_(bundle.rows_per_source),
      rows_in_word_(rows_worth_keeping(bundle)) {}

bool Route::advance_to(Tick tick) {
  tick_ = tick;
  shared_.forget();
  const std::vector<NeuronId>& spikes = history_->at(tick - lag_ - bundle_->min_delay);
  const NeuronId* first = first_from(spikes, bundle_->sources.first);
  const NeuronId* last = first_from(spikes, bundle_->sources.last);
  // A spike is due in its source's first row, a tick later in the next, and so on.
  const std::uint32_t rows = bundle_->rows_per_source;
  const std::size_t finished = std::exchange(arrivals_[rows == 1 ? 0 : tick % rows], last - first);
  const std::size_t kept = due_.size() - finished;
  std::transform(due_.begin() + finished, due_.end(), due_.begin(),
                 [](std::uint32_t row) { return row + 1; });
  due_.resize(kept + (last - first));
  std::transform(first, last, due_.begin() + kept, [rows, origin = bundle_->sources.first](NeuronId neuron) {
    return (neuron - origin) * rows;
  });
  if (rows_in_word_ != 0) advance_sizes(finished);
  if (!due_.empty()) busy_until_ = tick + bundle_->waits - 1;
  return tick <= busy_until_;
}

void Route::advance_sizes(std::size_t finished) {
  const SubrowTable::Words table = bundle_->subrows.words_from(0);
  const std::size_t row_bits = 8 * table.row_bytes;
  const std::uint32_t rows = bundle_->rows_per_source;
  if (sizes_.size() < due_.size()) sizes_.resize(due_.size());
  std::uint64_t* sizes = sizes_.data();
  const std::uint32_t* due = due_.data();
  for (std::uint32_t age = rows; age-- > 0;) {
    const std::span<const std::uint32_t> arrived(due, arrivals_[(tick_ + rows - age) % rows]);
    if (age % rows_in_word_ == 0) {
      table.prefetch(arrived, bundle_->subrows.strips_in_word());
      std::ranges::transform(arrived, sizes, [table](std::uint32_t row) { return table.sizes(row, 0); });
    } else {
      std::transform(sizes + finished, sizes + finished + arrived.size(), sizes,
                     [row_bits](std::uint64_t word) { return word >> row_bits; });
    }
    due += arrived.size();
    sizes += arrived.size();
  }
}

void Route::share_locating() {
  if (rows_in_word_ == 0) shared_.make_room(*bundle_, due_.size(), 0);
}

void Route::locate(NeuronRange part) {
  if (!is_empty(part)) shared_.gather(*bundle_, due_, part);
}

std::optional<LocatedSubrows> Route::kept_subrows(std::uint32_t strip) const {
  if (shared_.has(strip)) return shared_.subrows(*bundle_, due_.size(), strip);
  if (rows_in_word_ == 0) return std::nullopt;
  return LocatedSubrows{bundle_->subrows.reader(strip), sizes_.data()};
}

void Route::reset() {
  busy_until_ = -1;
  due_.clear();
  std::ranges::fill(arrivals_, 0);
}

void RouteWork::reset(const Bundle& bundle) {
  tick_ = -1;
  queues_.assign(bundle.is_queued() ? bundle.strips * bundle.waits : 0, {});
}

Subrows RouteWork::due_subrows(const Route& route, std::uint32_t strip, int shift) {
  if (std::exchange(tick_, route.tick()) != route.tick()) located_.forget();
  const std::optional<LocatedSubrows> kept = route.kept_subrows(strip);
  return {route.bundle(), strip, route.due(),
          kept ? *kept : located_.locate(route.bundle(), route.due(), strip), shift};
}

// Returns the queue whose turn it is.
std::vector<Event>& RouteWork::advance_queues(const Subrows& subrows) {
  std::vector<Event>* ring = &queues_[subrows.strip * subrows.bundle.waits];
  const std::uint32_t now = tick_ % subrows.bundle.waits;
  queue_subrows(subrows, ring, now);
  return ring[now];
}

std::uint64_t RouteWork::sum(const Route& route, std::uint32_t strip, int shift, const StripSums& to) {
  const Subrows subrows = due_subrows(route, strip, shift);
  if (!route.bundle().is_queued()) return sum_subrows(subrows, to);
  std::vector<Event>& queue = advance_queues(subrows);
  sum_events(queue, to);
  const std::size_t events = queue.size();
  queue.clear();
  return events;
}

void RouteWork::skip(const Route& route, std::uint32_t strip, int shift) {
  if (route.bundle().is_queued()) advance_queues(due_subrows(route, strip, shift)).clear();
}

}  // namespace myelin::engine
