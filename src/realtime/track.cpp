#include "realtime/track.h"

namespace myelin {

Track::Store::Store(Tick from, std::size_t ticks, std::size_t room)
    : first(from),
      to(from),
      ends(ticks + 1),
      capacity(room),
      values(std::make_unique_for_overwrite<std::uint32_t[]>(room + 1)) {}

bool Track::Store::has_room(std::size_t count) const {
  const std::size_t ticks = to - first;
  return ticks + 1 < ends.size() && ends[ticks] + count <= capacity;
}

void Track::Store::push(Values more) {
  const Tick tick = to;
  std::ranges::copy(more, &values[ends[tick - first]]);
  ends[tick - first + 1] = ends[tick - first] + more.size();
  to.store(tick + 1, std::memory_order_release);
}

void Track::close() {
  from_ = INT64_MAX;
  to_ = -1;
  store_.publish(nullptr);
}

void Track::reset(Tick from) {
  close();
  to_ = from;
  from_ = from;
}

void Track::push(Values values) {
  store_.reclaim();
  const Store* const full = store_.latest();
  if (full == nullptr || !full->has_room(values.size())) {
    constexpr std::size_t kLeast = 128;
    const std::size_t kept =
        full == nullptr ? 0 : full->ends[to() - full->first] - full->ends[from() - full->first];
    auto larger =
        std::make_unique<Store>(from(), 2 * (to() - from()) + kLeast, 2 * (kept + values.size()) + kLeast);
    for (Tick tick = from(); tick < to(); ++tick) larger->push(full->at(tick));
    store_.publish(std::move(larger));
  }
  store_.latest()->push(values);
  ++to_;
}

void Track::extend(const Raster& raster) {
  while (to() < raster.to()) push(raster.at(to()));
}

void Track::drop_before(Tick tick) {
  if (tick > to()) return reset(tick);
  if (tick > from()) from_ = tick;
}

}  // namespace myelin
