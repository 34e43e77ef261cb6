#include "realtime/track.h"

namespace myelin {
namespace {

constexpr std::size_t kStockedSegment = 64 << 10;

}  // namespace

void Track::Store::push(Values kept) {
  const Tick tick = to;
  ticks[tick - first] = kept;
  to.store(tick + 1, std::memory_order_release);
}

void Track::close() {
  from_ = INT64_MAX;
  end_at(-1, 0);
  store_.publish(nullptr);
}

void Track::reset(Tick from) {
  close();
  end_at(from, 0);
  from_ = from;
}

Track::Stock Track::stock_for(NeuronId senders) {
  constexpr NeuronId kLeastSenders = 250'000;
  constexpr std::size_t kSpikesOfEach = 7;  // at 10 Hz
  Stock stock(senders < kLeastSenders ? 0 : senders * kSpikesOfEach / kStockedSegment);
  for (auto& values : stock) values = std::make_unique<std::uint32_t[]>(kStockedSegment);
  return stock;
}

void Track::take(Stock stock) {
  if (stock.empty()) return;
  if (store_.latest() == nullptr) renew_store();
  store_.latest()->stock = std::move(stock);
}

void Track::end_at(Tick end, Tick quiet_ticks) {
  quiet_.store((end << kQuietBits) + quiet_ticks, std::memory_order_release);
  to_ = end;
}

void Track::push(Values values) { values.empty() ? pad_to(to() + 1) : store(values); }

void Track::pad_to(Tick end) {
  while (end - quiet().first >= 1 << kQuietBits) store({});
  end_at(end, end - quiet().first);
}

void Track::renew_store() {
  constexpr std::size_t kLeastTicks = 128;
  auto fresh = std::make_unique<Store>(from(), 2 * (to() - from()) + kLeastTicks);
  if (Store* const full = store_.latest()) {
    for (Tick tick = from(); tick < full->to; ++tick) fresh->push(full->at(tick));
    // Without the rest of the last, so that those of a burst are freed even if few values follow.
    fresh->segments = std::move(full->segments);
    fresh->stock = std::move(full->stock);
  }
  store_.publish(std::move(fresh));
}

// One whose ticks have been dropped is used again, since fresh memory is slow to touch.
void Track::add_segment(std::size_t tick_size) {
  constexpr std::size_t kTicksInSegment = 16;
  constexpr std::size_t kLeastSpare = 256;
  constexpr std::size_t kMostSpare = 256 << 10;
  Store& latest = *store_.latest();
  std::vector<Segment>& segments = latest.segments;
  if (!segments.empty()) segments.back().to = latest.to;
  const std::size_t spare = std::clamp(kTicksInSegment * tick_size, kLeastSpare, kMostSpare);
  Segment next{.capacity = tick_size + spare};
  // In this order, a reader is either counted or sees the new oldest tick.
  latest.oldest = from();
  if (!store_.is_being_read()) {
    const auto wanted = std::ranges::upper_bound(segments, from(), {}, &Segment::to);
    const auto suits = [&](const Segment& old) {
      return old.capacity >= tick_size + spare / kTicksInSegment && old.capacity <= tick_size + 4 * spare;
    };
    if (const auto old = std::find_if(segments.begin(), wanted, suits); old != wanted)
      next = {std::move(old->values), old->capacity};
    if (wanted != segments.begin()) latest.stock.clear();
    segments.erase(segments.begin(), wanted);
  }
  if (!latest.stock.empty() && tick_size <= kStockedSegment) {
    next = {std::move(latest.stock.back()), kStockedSegment};
    latest.stock.pop_back();
  }
  if (!next.values) next.values = std::make_unique_for_overwrite<std::uint32_t[]>(next.capacity);
  latest.unused = {next.values.get(), next.capacity};
  segments.push_back(std::move(next));
}

// After the quiet ticks.
void Track::store(Values values) {
  store_.reclaim();
  if (const Store* const last = store_.latest();
      last == nullptr || to() - last->first >= std::ssize(last->ticks))
    renew_store();
  Store& latest = *store_.latest();
  if (latest.unused.size() < values.size()) add_segment(values.size());
  while (latest.to < to()) latest.push({});
  std::ranges::copy(values, latest.unused.begin());
  latest.push(latest.unused.first(values.size()));
  latest.unused = latest.unused.subspan(values.size());
  end_at(to() + 1, 0);
}

void Track::drop_before(Tick tick) {
  if (tick > to()) return reset(tick);
  if (tick > from()) from_ = tick;
}

std::size_t Track::bytes() const {
  if (store_.latest() == nullptr) return 0;
  std::size_t values = 0;
  for (const Segment& segment : store_.latest()->segments)
    values += segment.to > from() ? segment.capacity : 0;
  return values * sizeof(std::uint32_t);
}

}  // namespace myelin
