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

}  // namespace

bool Route::advance_to(Tick tick) {
  tick_ = tick;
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
  if (!due_.empty()) busy_until_ = tick + bundle_->waits - 1;
  return tick <= busy_until_;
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

Tufts RouteWork::due_tufts(const Route& route, std::uint32_t strip, int shift) {
  if (std::exchange(tick_, route.tick()) != route.tick()) located_.forget();
  return {route.bundle(), strip, route.due(), located_.locate(route.bundle(), route.due(), strip), shift};
}

// Returns the queue whose turn it is.
std::vector<Event>& RouteWork::advance_queues(const Tufts& tufts) {
  std::vector<Event>* ring = &queues_[tufts.strip * tufts.bundle.waits];
  const std::uint32_t now = tick_ % tufts.bundle.waits;
  queue_tufts(tufts, ring, now);
  return ring[now];
}

std::uint64_t RouteWork::sum(const Route& route, std::uint32_t strip, int shift, const StripSums& to) {
  const Tufts tufts = due_tufts(route, strip, shift);
  if (!route.bundle().is_queued()) return sum_tufts(tufts, to);
  std::vector<Event>& queue = advance_queues(tufts);
  sum_events(queue, to);
  const std::size_t events = queue.size();
  queue.clear();
  return events;
}

void RouteWork::skip(const Route& route, std::uint32_t strip, int shift) {
  if (route.bundle().is_queued()) advance_queues(due_tufts(route, strip, shift)).clear();
}

}  // namespace myelin::engine
