#include "engine/delivery.h"

#include <bit>

#include "base/errors.h"

namespace myelin::engine {
namespace {

constexpr std::size_t kRowsWorthSharing = 1024;  // fewer take less time than another loop
constexpr std::size_t kRowsLikeARoute = 32;      // what it costs to begin on one

// Whether the largest weight stays within its bits when it is counted in the channel's unit.
bool fits(const InputChannel& single, const InputChannel& channel) {
  return std::bit_width(single.largest) + single.exponent - channel.exponent <= kSummedWeightBits;
}

void clear(Window& window, NeuronRange slots, std::uint32_t origin) {
  if (!is_empty(slots)) std::fill_n(&window.sums[slots.first - origin], slots.size(), 0);
}

}  // namespace

Delivery::Delivery(const ModuleSpec& module, const SlotLayout& layout) : layout_(layout) {
  for (std::size_t index = 0; index < module.populations.size(); ++index) {
    const NeuronRange slots = layout.slots_of_population(index);
    if (is_empty(slots)) continue;
    const Tick lag = lag_of(module.populations[index].cell);
    if (runs_.empty() || runs_.back().lag != lag) runs_.push_back({slots, lag});
    runs_.back().slots.last = slots.last;
  }
}

bool Delivery::has_lag(NeuronRange slots, Tick lag) const {
  if (is_empty(slots)) return false;
  // Runs adjoin, and have the two lags in turn.
  const LagRun& first =
      *std::ranges::partition_point(runs_, [&](const LagRun& run) { return run.slots.last <= slots.first; });
  return first.lag == lag || slots.last > first.slots.last;
}

void Delivery::add(const Bundle& bundle, std::span<const Origin> origins) {
  for (const Tick lag : {0, 1}) {
    if (!has_lag(bundle.targets, lag)) continue;
    const Weights& weights = bundle.weights;
    channels_.push_back({lag, weights.inhibitory, weights.exponent, weights.largest});
    if (!has_lag(layout_.own_among(bundle.targets), lag)) continue;
    bands_stand_alone_ &= bundle.strip_bands == 1 && !bundle.is_queued();
    channels_.back().window_bands = bundle.strip_bands;
    for (const auto [history, reach] : origins) {
      MYELIN_CHECK(bundle.min_delay + lag >= reach);
      history->keep(reach, bundle.min_delay + bundle.delays() - 1 + lag);
      channels_.back().routes.emplace_back(bundle, *history, lag, routes_++);
    }
  }
}

void Delivery::plan_channels() {
  std::ranges::stable_sort(channels_, {}, [](const InputChannel& channel) {
    return std::tuple(channel.lag, channel.inhibitory, channel.exponent);
  });
  std::vector<InputChannel> merged;
  for (InputChannel& single : channels_) {
    InputChannel* last = merged.empty() ? nullptr : &merged.back();
    if (last == nullptr || last->lag != single.lag || last->inhibitory != single.inhibitory ||
        !fits(single, *last)) {
      merged.push_back(std::move(single));
      continue;
    }
    last->window_bands = std::max(last->window_bands, single.window_bands);
    std::ranges::move(single.routes, std::back_inserter(last->routes));
  }
  channels_ = std::move(merged);
}

Delivery::Workspace Delivery::workspace(NeuronRange bands) const {
  Workspace workspace{bands, {Buffer<std::uint32_t>(layout_.band_width())}};
  workspace.routes.resize(routes_);
  for (const InputChannel& channel : channels_) {
    for (const Route& route : channel.routes) workspace.routes[route.index()].reset(route.bundle());
    const std::size_t size = channel.window_bands > 1 ? channel.window_bands * layout_.band_width() : 0;
    workspace.others.push_back({Buffer<std::uint32_t>(size)});
  }
  return workspace;
}

void Delivery::begin_tick(Tick tick) {
  for (InputChannel& channel : channels_) {
    channel.busy.clear();
    for (Route& route : channel.routes) {
      if (route.advance_to(tick)) channel.busy.push_back(&route);
    }
  }
}

void Delivery::locate_together(std::size_t tasks, Parallel& parallel) {
  const auto for_each_busy = [this](const auto& visit) {
    for (const InputChannel& channel : channels_) std::ranges::for_each(channel.busy, visit);
  };
  std::size_t rows = 0;
  for_each_busy([&](const Route* route) { rows += route->rows_to_locate(); });
  if (tasks == 1 || rows < kRowsWorthSharing) return;
  std::size_t work = rows;
  for_each_busy([&](Route* route) {
    route->share_locating();
    work += kRowsLikeARoute;
  });
  // The routes' rows are laid end to end, so that a small route costs only one task its cache misses.
  parallel.for_each(tasks, [&](std::size_t task) {
    std::size_t before = 0;
    for_each_busy([&](Route* route) {
      const std::size_t due = route->rows_to_locate();
      const auto edge = [&](std::size_t part) {
        return static_cast<std::uint32_t>(std::clamp(work * part / tasks, before, before + due) - before);
      };
      route->locate({edge(task), edge(task + 1)});
      before += due + kRowsLikeARoute;
    });
  });
}

void Delivery::restore(Tick tick, Workspace& workspace) {
  for (InputChannel& channel : channels_) {
    for (Route& route : channel.routes) {
      const Bundle& bundle = route.bundle();
      RouteWork& work = workspace.routes[route.index()];
      route.reset();
      work.reset(bundle);
      for (Tick past = std::max<Tick>(tick - bundle.delays() + 1, 0); past < tick; ++past) {
        route.advance_to(past);
        for (std::uint32_t strip = 0; strip < bundle.strips; ++strip) {
          if (!has_lag(overlap(bundle.slots_of_strip(strip), slots_of(workspace)), channel.lag)) continue;
          work.skip(route, strip, channel.shift_of(bundle));
        }
      }
    }
  }
}

NeuronRange Delivery::slots_of(const Workspace& workspace) const {
  return layout_.own_among(layout_.slots_of_bands(workspace.bands.first, workspace.bands.last));
}

std::uint32_t Delivery::origin_of(const InputChannel& channel, std::uint32_t band) const {
  return (band & ~(channel.window_bands - 1)) * layout_.band_width();
}

// A strip is summed when the first of its bands comes up. Threads that share a strip each sum all of it.
std::uint64_t Delivery::sum_routes(const InputChannel& channel, std::uint32_t band, NeuronRange owned,
                                   Workspace& workspace, Window& window, Upcoming& upcoming) const {
  std::uint64_t events = 0;
  for (const Route* route : channel.busy) {
    const Bundle& bundle = route->bundle();
    if ((band & (bundle.strip_bands - 1)) != 0 && band != owned.first / layout_.band_width()) continue;
    const std::uint32_t strip = (band >> std::countr_zero(bundle.strip_bands)) - bundle.first_strip;
    if (strip >= bundle.strips) continue;
    const NeuronRange slots = bundle.slots_of_strip(strip);
    if (!has_lag(overlap(slots, owned), channel.lag)) continue;
    const StripSums sums{&window.sums[slots.first - origin_of(channel, band)], slots.first, window.carries,
                         upcoming};
    const std::uint64_t delivered =
        workspace.routes[route->index()].sum(*route, strip, channel.shift_of(bundle), sums);
    if (delivered == 0) continue;
    const NeuronRange before = is_empty(window.touched) ? slots : window.touched;
    window.touched = {std::min(before.first, slots.first), std::max(before.last, slots.last)};
    // Counted once: by the thread, and for the lag, of the strip's first target.
    if (has_lag(overlap({slots.first, slots.first + 1}, owned), channel.lag)) events += delivered;
  }
  return events;
}

void Delivery::fold(const InputChannel& channel, std::uint32_t band, Window& window, CellState& state) const {
  const std::uint32_t origin = origin_of(channel, band);
  const NeuronRange touched =
      overlap(window.touched, layout_.own_among(layout_.slots_of_bands(band, band + 1)));
  const auto unit = std::bit_cast<float>((channel.exponent + 127) << 23);
  float* inputs = state.input(channel.inhibitory);
  for (const LagRun& run : runs_) {
    const NeuronRange slots = overlap(touched, run.slots);
    if (is_empty(slots)) continue;
    if (run.lag != channel.lag) {
      clear(window, slots, origin);
      continue;
    }
    fold_sums(slots, window.sums.data(), origin, unit, inputs);
    for (const std::uint32_t slot : window.carries) {
      if (slot - slots.first < slots.size()) inputs[slot] += kCarry * unit;
    }
  }
}

std::uint64_t Delivery::deliver(std::uint32_t band, Workspace& workspace, CellState& state) const {
  const NeuronRange slots = layout_.own_among(layout_.slots_of_bands(band, band + 1));
  const NeuronRange owned = bands_stand_alone_ ? slots : slots_of(workspace);
  Upcoming upcoming(state.v() + slots.first, slots.size() * sizeof(float), state.arrays(),
                    (state.array(1) - state.array(0)) * sizeof(float));
  std::uint64_t events = 0;
  for (std::size_t index = 0; index < channels_.size(); ++index) {
    const InputChannel& channel = channels_[index];
    if (channel.busy.empty()) continue;
    Window& window = channel.window_bands == 1 ? workspace.shared : workspace.others[index];
    events += sum_routes(channel, band, owned, workspace, window, upcoming);
    fold(channel, band, window, state);
    if (((band + 1) & (channel.window_bands - 1)) != 0 && band + 1 != workspace.bands.last) continue;
    clear(window, overlap(window.touched, {0, owned.first}), origin_of(channel, band));
    clear(window, overlap(window.touched, {owned.last, UINT32_MAX}), origin_of(channel, band));
    window.touched = {};
    window.carries.clear();
  }
  return events;
}

}  // namespace myelin::engine
