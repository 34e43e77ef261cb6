#include "engine/delivery.h"

#include <bit>
#include <utility>

#include "engine/prefetch.h"

namespace myelin::engine {
namespace {

constexpr Cost kRouteCost = 256;                 // of beginning on a route
constexpr std::size_t kRoutesWorthAThread = 64;  // to begin them, in a loop of its own

bool holds(NeuronRange outer, NeuronRange inner) {
  return outer.first <= inner.first && inner.last <= outer.last;
}

Load load_of(std::uint32_t items, std::uint32_t rows, Cost row_cost) {
  return items == 0 ? Load{} : Load{items, kRouteCost + rows * row_cost};
}

}  // namespace

Delivery::Delivery(InputChannels channels, const SlotLayout& layout)
    : channels_(std::move(channels)), windows_over_(layout.bands()) {
  for (std::uint32_t index = 0; InputChannel & channel : channels_.channels()) {
    for (Route& route : channel.routes) {
      inflows_.push_back({route, route.bundle(), static_cast<std::uint32_t>(inflows_.size()),
                          channel.shift_of(route.bundle()), route.locating_cost()});
      lay_windows(inflows_.back(), index, layout);
    }
    ++index;
  }
  passes_.resize(inflows_.size());
  for (std::vector<Window*>& windows : windows_over_) {
    std::ranges::stable_sort(windows, std::greater(),
                             [](const Window* window) { return window->slots.size(); });
  }
}

void Delivery::lay_windows(Inflow& inflow, std::uint32_t channel, const SlotLayout& layout) {
  const Bundle& bundle = inflow.route.bundle();
  const Tick lag = channels_.channels()[channel].lag;
  for (std::uint32_t strip = 0; strip < bundle.strips; ++strip) {
    const NeuronRange targets = bundle.slots_of_strip(strip);
    if (!channels_.has_lag(layout.own_among(targets), lag)) continue;
    // A strip whose targets lie in fewer bands goes in the narrowest window that has them.
    const std::uint32_t first = targets.first / layout.band_width();
    const std::uint32_t bands = 1U << std::bit_width(first ^ (targets.last - 1) / layout.band_width());
    const NeuronRange over = {first / bands * bands, first / bands * bands + bands};
    const NeuronRange covered = {over.first * layout.band_width(), over.last * layout.band_width()};
    const std::vector<Window*>& others = windows_over_[first];
    const auto found = std::ranges::find_if(others, [&](const Window* other) {
      return other->channel == channel && other->slots.size() == covered.size();
    });
    Window& window = found != others.end() ? **found : windows_.emplace_back(covered, channel);
    if (window.strips.empty()) {
      for (std::uint32_t band = over.first; band < over.last; ++band) windows_over_[band].push_back(&window);
    }
    const bool counted = bundle.stored.narrowed ||
                         channels_.has_lag(layout.own_among({targets.first, targets.first + 1}), lag);
    window.strips.push_back({inflow.index, strip, inflow.route.row_cost(strip), targets, counted});
    window.targets = hull(window.targets, targets);
    window.band = window.targets.first / layout.band_width();
    window.last_band = (std::min(window.targets.last, layout.own_slots().last) - 1) / layout.band_width();
    inflow.summing_cost += window.strips.back().row_cost;
    inflow.strips.push_back(strip);
  }
}

// When many modules take turns, all this is in main memory, and each pointer followed would be a wait.
void Delivery::begin_routes(std::span<const std::uint32_t> indices, Tick tick, unsigned threads) {
  for (const std::uint32_t index : indices) {
    prefetch(&inflows_[index].route);
    prefetch(&inflows_[index].bundle);
  }
  for (const std::uint32_t index : indices) inflows_[index].route.prefetch();
  for (const std::uint32_t index : indices) passes_[index] = inflows_[index].route.begin_pass(tick, threads);
}

Cost Delivery::begin_pass(Tick tick, bool ahead, unsigned threads, Parallel& parallel) {
  const bool continues = std::exchange(ahead_, ahead);
  if (!continues) ++step_;
  prefetch(inflows_.data(), inflows_.size());
  for (const Window& window : windows_) prefetch(&window);
  begun_.clear();
  for (std::uint32_t index = 0; index < passes_.size(); ++index) {
    if (std::exchange(passes_[index], {}).waits || !continues) begun_.push_back(index);
  }
  for (const Window& window : windows_) prefetch(window.strips.data(), window.strips.size());
  const std::size_t parts = std::clamp<std::size_t>(begun_.size() / kRoutesWorthAThread, 1, threads);
  const auto begin = [&](std::size_t part) {
    const auto edge = [&](std::size_t at) { return begun_.data() + begun_.size() * at / parts; };
    begin_routes({edge(part), edge(part + 1)}, tick, threads);
  };
  parts == 1 ? begin(0) : parallel.for_each(parts, begin);

  locating_cost_ = summing_cost_ = 0;
  std::size_t words = 0;
  for (const Inflow& inflow : inflows_) {
    const RoutePass& pass = passes_[inflow.index];
    words += pass.words;
    if (pass.items == 0) continue;
    locating_cost_ += load_of(pass.rows, pass.rows, inflow.locating_cost).cost;
    summing_cost_ += pass.weight * inflow.summing_cost + kRouteCost * inflow.strips.size();
  }
  if (located_.size() < words) located_.resize(words);
  for (std::uint64_t* next = located_.data(); Inflow & inflow : inflows_) {
    const std::size_t needed = passes_[inflow.index].words;
    if (needed != 0) inflow.route.borrow(std::exchange(next, next + needed));
  }
  locating_.reset();
  for (Window& window : windows_) {
    window.work.reset();
    window.made_ahead = continues ? window.partials.load(std::memory_order_relaxed) : nullptr;
    window.partials.store(window.made_ahead, std::memory_order_relaxed);
  }
  return locating_cost_ + summing_cost_;
}

void Delivery::share_among(unsigned threads) {
  longest_to_locate_ = threads == 1 ? 0 : locating_cost_ / (2 * threads) + 1;
  longest_to_sum_ = threads == 1 ? 0 : summing_cost_ / (4 * threads) + 1;
}

void Delivery::locate(Workspace& workspace) {
  workspace.space.begin(step_);
  const auto load = [&](const Inflow& inflow) {
    return load_of(passes_[inflow.index].rows, passes_[inflow.index].rows, inflow.locating_cost);
  };
  if (!locating_.begin(inflows_, load) && !locating_.join(0)) return;
  // Small pieces wait here, so that their tables are fetched together. A thread must not hoard large ones.
  std::array<std::pair<Route*, NeuronRange>, 16> waiting;
  std::size_t begun = 0;
  Cost held = 0;
  Burst burst;
  const auto finish = [&] {
    held = 0;
    burst.fetch();
    for (const auto& [route, rows] : std::span(waiting).first(std::exchange(begun, 0))) route->locate(rows);
  };
  const auto begin = [&](Inflow& inflow, NeuronRange rows) {
    inflow.route.advance(rows, burst);
    waiting[begun++] = {&inflow.route, rows};
    held += rows.size() * inflow.locating_cost;
    if (begun == waiting.size() || (longest_to_locate_ != 0 && held >= SharedWork::kShortestPiece)) finish();
  };
  locating_.take(inflows_, load, longest_to_locate_, begin, finish);
}

void Delivery::Window::publish(PartialSums& partial) {
  partial.next = partials.load(std::memory_order_relaxed);
  while (!partials.compare_exchange_weak(partial.next, &partial, std::memory_order_relaxed)) {
  }
}

// A thread that is alone can add to the sums of a wider window, which saves joining them.
PartialSums* Delivery::wider_sums(const Window& window, NeuronRange slots) const {
  for (const Window* wider : windows_over_[window.band]) {
    if (wider == &window) break;
    if (wider->channel != window.channel) continue;
    for (PartialSums* part = wider->partials.load(std::memory_order_relaxed); part != nullptr;
         part = part->next) {
      if (holds(part->touched, slots)) return part;
    }
  }
  return nullptr;
}

auto Delivery::strip_load() const {
  return [this](const Strip& strip) {
    return load_of(passes_[strip.inflow].items, passes_[strip.inflow].weight, strip.row_cost);
  };
}

void Delivery::sum(Window& window, bool first, Workspace& workspace, Upcoming& upcoming) {
  // The first thread goes on with sums that were made ahead, which saves joining them.
  PartialSums* const earlier = first ? window.made_ahead : nullptr;
  PartialSums* partial = earlier;
  const auto close = [&] {
    if (partial != earlier)
      is_empty(partial->touched) ? workspace.space.drop(*partial) : window.publish(*partial);
  };
  const auto add = [&](const Strip& strip, NeuronRange items) {
    const Inflow& inflow = inflows_[strip.inflow];
    PartialSums* to = longest_to_sum_ == 0 ? wider_sums(window, strip.slots) : nullptr;
    if (to == nullptr && partial == nullptr) {
      partial = &workspace.space.open(window.channel, window.slots, ahead_);
      // Adds to lines that are in main memory would wait for each in turn.
      if (partial->cold)
        prefetch(partial->sums + (window.targets.first - partial->origin), window.targets.size());
    }
    if (to == nullptr) to = partial;
    // First, so that whatever is written is cleared even if this fails.
    const NeuronRange before = std::exchange(to->touched, hull(to->touched, strip.slots));
    const StripSums sums{to->sums + (strip.slots.first - to->origin), strip.slots.first, to->carries,
                         upcoming};
    const std::uint64_t events = inflow.route.sum(strip.strip, items, inflow.shift, sums);
    if (events == 0) to->touched = before;
    if (strip.counted) workspace.events += events;
  };
  window.work.take(window.strips, strip_load(), longest_to_sum_, add, close);
}

bool Delivery::sum(std::uint32_t band, std::uint32_t wide_before, bool helps, Workspace& workspace,
                   Upcoming& upcoming) {
  bool worked = false;
  for (Window* window : windows_over_[band]) {
    if (window->last_band != window->band && window->last_band >= wide_before) continue;
    if (!window->work.begin(window->strips, strip_load())) continue;
    sum(*window, true, workspace, upcoming);
    worked = true;
  }
  for (Window* window : windows_over_[band]) {
    if (!helps || !window->work.join(cost_of_own_sums(window->targets.size()) + kRouteCost)) continue;
    sum(*window, false, workspace, upcoming);
    worked = true;
  }
  return worked;
}

bool Delivery::is_summed(std::uint32_t band) const {
  return std::ranges::all_of(windows_over_[band],
                             [](const Window* window) { return window->work.is_complete(); });
}

bool Delivery::collect(std::uint32_t band, Workspace& workspace) const {
  workspace.parts.clear();
  for (const Window* window : windows_over_[band]) {
    const PartialSums* part = window->partials.load(std::memory_order_relaxed);
    for (; part != nullptr; part = part->next) workspace.parts.push_back(part);
  }
  std::ranges::sort(workspace.parts, {}, &PartialSums::channel);
  return std::ranges::all_of(workspace.parts,
                             [&](const PartialSums* part) { return part->in_cache_of == &workspace.space; });
}

void Delivery::fold(NeuronRange slots, Workspace& workspace, CellState& state) const {
  for (auto first = workspace.parts.begin(); first != workspace.parts.end();) {
    const auto last =
        std::ranges::upper_bound(first, workspace.parts.end(), (*first)->channel, {}, &PartialSums::channel);
    const InputChannel& channel = channels_.channels()[(*first)->channel];
    const auto unit = std::bit_cast<float>((channel.exponent + 127) << 23);
    for (const LagRun& run : channels_.lag_runs()) {
      if (run.lag != channel.lag || is_empty(overlap(slots, run.slots))) continue;
      workspace.space.fold({first, last}, overlap(slots, run.slots), unit, state.input(channel.inhibitory));
    }
    first = last;
  }
}

void Delivery::restore(Tick tick) {
  ahead_ = false;
  for (Inflow& inflow : inflows_) {
    inflow.route.reset();
    for (Tick past = std::max<Tick>(tick - inflow.route.bundle().delays() + 1, 0); past < tick; ++past) {
      const RoutePass pass = inflow.route.begin_pass(past, 1);
      if (pass.items == 0) continue;
      if (located_.size() < pass.words) located_.resize(pass.words);
      inflow.route.borrow(located_.data());
      Burst unused;
      inflow.route.advance({0, pass.rows}, unused);
      inflow.route.locate({0, pass.rows});
      for (const std::uint32_t strip : inflow.strips) inflow.route.skip(strip, inflow.shift);
    }
  }
}

}  // namespace myelin::engine
