#include "realtime/track.h"

namespace myelin {

Track::Store::Store(Tick from, std::size_t ticks, std::size_t room)
    : first(from),
      to(from),
      ends(ticks + 1),
      capacity(room),
      values(std::make_unique_for_overwrite<std::uint32_t[]>(room + 1)) {}

bool Track::Store::has_room(Tick tick, std::size_t count) const {
  return tick - first + 1 < std::ssize(ends) && ends[to - first] + count <= capacity;
}

void Track::Store::push(Values more) {
  const Tick tick = to;
  std::ranges::copy(more, &values[ends[tick - first]]);
  ends[tick - first + 1] = ends[tick - first] + more.size();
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

void Track::end_at(Tick end, Tick quiet_ticks) {
  quiet_.store((end << kQuietBits) + quiet_ticks, std::memory_order_release);
  to_ = end;
}

void Track::push(Values values) { values.empty() ? pad_to(to() + 1) : store(values); }

void Track::pad_to(Tick end) {
  while (end - quiet().first >= 1 << kQuietBits) store({});
  end_at(end, end - quiet().first);
}

// After the quiet ticks.
void Track::store(Values values) {
  store_.reclaim();
  const Store* const full = store_.latest();
  if (full == nullptr || !full->has_room(to(), values.size())) {
    constexpr std::size_t kLeast = 128;
    const Tick stored_to = quiet().first;
    const std::size_t kept =
        from() < stored_to ? full->ends[stored_to - full->first] - full->ends[from() - full->first] : 0;
    auto larger =
        std::make_unique<Store>(from(), 2 * (to() - from()) + kLeast, 2 * (kept + values.size()) + kLeast);
    for (Tick tick = from(); tick < stored_to; ++tick) larger->push(full->at(tick));
    store_.publish(std::move(larger));
  }
  Store& latest = *store_.latest();
  while (latest.to < to()) latest.push({});
  latest.push(values);
  end_at(to() + 1, 0);
}

void Track::drop_before(Tick tick) {
  if (tick > to()) return reset(tick);
  if (tick > from()) from_ = tick;
}

}  // namespace myelin
