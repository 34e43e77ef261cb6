#include "engine/delivery/delivery.h"

#include <bit>
#include <utility>

#include "engine/prefetch.h"

namespace myelin::engine {
namespace {

// With more pieces than threads, a slow core or a wrong estimate holds the stage up less.
std::size_t pieces_for(Cost cost, Cost least, unsigned threads) {
  const Cost rounds = std::clamp<Cost>(cost / (2 * least * threads), 1, 4);
  return std::clamp<Cost>(cost / least, 1, rounds * threads);
}

NeuronRange own_vectors(const SlotLayout& layout) {
  return {layout.own_slots().first / kLanes * kLanes,
          (layout.own_slots().last + kLanes - 1) / kLanes * kLanes};
}

}  // namespace

Delivery::Delivery(InputChannels channels, const SlotLayout& layout, std::span<const NeuronRange> slices,
                   unsigned own_threads)
    : channels_(std::move(channels)),
      layout_(layout),
      band_width_(layout.band_width()),
      slices_(slices.begin(), slices.end()),
      own_threads_(own_threads) {
  channels_.split_off_volleys(own_threads);
  for (InputChannel& channel : channels_.channels()) {
    for (Route& route : channel.routes) {
      route.narrow_to(own_vectors(layout_));
      allows_hedges_ &= !route.has_queues();
      inflows_.push_back({route, route.bundle(), route.history(), route.lifetime(),
                          static_cast<std::uint32_t>(inflows_.size()), channel.shift_of(route.bundle()),
                          route.locating_cost()});
    }
  }
  lay_windows();
}

void Delivery::lay_windows() {
  summed_.clear();
  windows_.clear();
  windows_over_.assign(std::bit_ceil(layout_.bands()), {});
  for (auto inflow = inflows_.begin(); const InputChannel& channel : channels_.channels()) {
    const std::uint32_t unscaled = summed_.size();
    summed_.push_back({channel});
    for (const auto end = inflow + std::ssize(channel.routes); inflow != end; ++inflow) {
      inflow->is_scaled = inflow->bundle.gain.has_value();
      if (inflow->is_scaled && summed_.back().scaled != &inflow->bundle)
        summed_.push_back({channel, &inflow->bundle});
      inflow->strips.clear();
      lay_windows(*inflow, inflow->is_scaled ? summed_.size() - 1 : unscaled);
    }
  }
  for (Window& window : windows_) {
    const NeuronRange own = layout_.own_among(window.targets);
    window.first_own = own.first;
    const auto slice_of = [&](std::uint32_t slot) -> std::uint32_t {
      return std::ranges::upper_bound(slices_, slot, {}, &NeuronRange::last) - slices_.begin();
    };
    window.slices = {slice_of(own.first), slice_of(own.last - 1) + 1};
  }
  for (std::vector<Window*>& windows : windows_over_) {
    std::ranges::stable_sort(windows, std::greater(),
                             [](const Window* window) { return window->slots.size(); });
  }
  // A part drops the synapses onto other parts, if that spares enough adds.
  const NeuronRange own = own_vectors(layout_);
  for (Window& window : windows_) {
    const auto is_narrowed = [&](const Strip& strip) {
      return inflows_[strip.inflow].bundle.stored.narrowed;
    };
    if (!window.has_queues && std::ranges::none_of(window.strips, is_narrowed) &&
        4 * overlap(window.targets, own).size() <= 3 * window.targets.size())
      window.slots = overlap(window.slots, own);
  }
}

void Delivery::lay_windows(Inflow& inflow, std::uint32_t channel) {
  const Bundle& bundle = inflow.route.bundle();
  const Step lag = summed_[channel].planned.lag;
  for (std::uint32_t strip = 0; strip < bundle.strips; ++strip) {
    const NeuronRange targets = bundle.slots_of_strip(strip);
    if (!channels_.has_lag(layout_.own_among(targets), lag)) continue;
    // A strip whose targets lie in fewer bands goes in the narrowest window that has them.
    const std::uint32_t first = targets.first / band_width_;
    const std::uint32_t bands = 1U << std::bit_width(first ^ (targets.last - 1) / band_width_);
    const NeuronRange over = {first / bands * bands, first / bands * bands + bands};
    const NeuronRange covered = {over.first * band_width_, over.last * band_width_};
    const std::vector<Window*>& others = windows_over_[first];
    const auto found = std::ranges::find_if(others, [&](const Window* other) {
      return other->channel == channel && other->slots.size() == covered.size();
    });
    Window& window =
        found != others.end() ? **found : windows_.emplace_back(covered, channel, windows_.size());
    if (window.strips.empty()) {
      for (std::uint32_t band = over.first; band < over.last; ++band) windows_over_[band].push_back(&window);
    }
    const bool counted = bundle.stored.narrowed ||
                         channels_.has_lag(layout_.own_among({targets.first, targets.first + 1}), lag);
    window.strips.push_back({inflow.index, strip, inflow.route.row_cost(strip), targets, counted});
    window.targets = hull(window.targets, targets);
    window.has_queues |= inflow.route.has_queues();
    inflow.strips.push_back(strip);
  }
}

Delivery::Pass& Delivery::free_pass(Step step) {
  const auto is_free = [&](const Pass& pass) { return &pass != &pass_of(step + 1) && pass.holds == 0; };
  if (is_free(pass_of(step))) return pass_of(step);
  const auto found = std::ranges::find_if(passes_, is_free);
  return found != passes_.end() ? *found : passes_.emplace_back();
}

std::size_t Delivery::open(Step step, unsigned threads, bool overlaps) {
  overlaps_ = overlaps;
  step_ = step;
  threads_ = threads;
  located_ = false;
  Pass& pass = threads == 1 ? passes_.front() : free_pass(step);
  if (&pass_of(step) != &pass) recent_passes_[step % 2] = &pass;
  pass.due.assign(inflows_.size(), {});
  pass.shared_events = 0;
  pass.has_volleys = false;

  // When many modules take turns, all this is in main memory, and each pointer followed would be a wait.
  prefetch(inflows_.data(), inflows_.size());
  for (const Window& window : windows_) prefetch(&window);
  active_.clear();
  for (const Inflow& inflow : inflows_) {
    prefetch(&inflow.bundle.gain);
    if (inflow.history.last_active() < step - inflow.lifetime) continue;
    active_.emplace_back(inflow);
    prefetch(&inflow.route);
    prefetch(&inflow.bundle);
  }
  for (const Window& window : windows_) prefetch(window.strips.data(), window.strips.size());
  for (const Inflow& inflow : active_) inflow.route.prefetch();
  const auto is_stale = [](const Inflow& inflow) {
    return inflow.is_scaled != inflow.bundle.gain.has_value();
  };
  if (std::ranges::any_of(inflows_, is_stale)) lay_windows();
  pass.windows.assign(windows_.size(), {});
  cost_ = 0;
  for (const Inflow& inflow : active_) {
    pass.due[inflow.index] = inflow.route.begin_step(step, threads);
    pass.has_volleys |= pass.due[inflow.index].volleys != 0;
    cost_ += locating_load(pass, inflow).cost;
  }
  lend_memory(pass);

  pieces_ = threads == 1 ? 1 : pieces_for(cost_, kWorthAPiece, threads);
  if (pieces_ > 1) return pieces_;
  work(0);
  return proceed();
}

void Delivery::lend_memory(Pass& pass) {
  const bool overlaps = threads_ > 1;
  const auto words_of = [&](const Inflow& inflow) {
    return std::size_t{pass.due[inflow.index].rows} * inflow.route.words_for_a_row(overlaps);
  };
  std::size_t words = 0;
  std::size_t rows = 0;
  for (const Inflow& inflow : active_) {
    words += words_of(inflow);
    rows += overlaps ? pass.due[inflow.index].rows : 0;
  }
  pass.words.resize(std::max(pass.words.size(), words));
  pass.numbers.resize(std::max(pass.numbers.size(), rows));
  words = rows = 0;
  for (const Inflow& inflow : active_) {
    DueRows& due = pass.due[inflow.index];
    if (due.items == 0) continue;
    inflow.route.borrow(due, pass.words.data() + words, overlaps ? pass.numbers.data() + rows : nullptr);
    words += words_of(inflow);
    rows += due.rows;
  }
}

Load Delivery::locating_load(const Pass& pass, const Inflow& inflow) const {
  const std::uint32_t rows = pass.due[inflow.index].rows;
  return load_of(rows, rows, inflow.locating_cost);
}

void Delivery::work(std::size_t piece) {
  const Portion portion(cost_, piece, pieces_);
  located_ ? sum_shared(pass_of(step_).pieces[piece], portion) : locate(portion);
}

std::size_t Delivery::proceed() {
  Pass& pass = pass_of(step_);
  if (!std::exchange(located_, true)) {
    pieces_ = threads_ == 1 ? 0 : share_windows(pass);
    while (pass.pieces.size() < pieces_) pass.pieces.emplace_back();
    if (pieces_ != 1) return pieces_;
    work(0);
  }
  for (std::size_t index = 0; index < pieces_; ++index) {
    for (std::size_t window = 0; window < windows_.size(); ++window) {
      for (PartialSums* made = pass.pieces[index].workspace.own[window]; made != nullptr;)
        made = std::exchange(made->next, std::exchange(pass.windows[window].first, made));
    }
    pass.shared_events += pass.pieces[index].events;
  }
  return 0;
}

void Delivery::locate(Portion portion) {
  const Pass& pass = pass_of(step_);
  // Routes wait here, so that their tables are fetched together.
  std::array<std::pair<const Inflow*, NeuronRange>, 16> waiting;
  std::size_t begun = 0;
  Burst burst;
  const auto finish = [&] {
    burst.fetch();
    for (const auto& [inflow, rows] : std::span(waiting).first(std::exchange(begun, 0)))
      inflow->route.locate(pass.due[inflow->index], rows);
  };
  for (const Inflow& inflow : active_) {
    const NeuronRange rows = portion.take(locating_load(pass, inflow));
    if (is_empty(rows)) continue;
    inflow.route.advance(pass.due[inflow.index], rows, burst);
    waiting[begun++] = {&inflow, rows};
    if (begun == waiting.size()) finish();
  }
  finish();
}

void Delivery::choose_shared(Pass& pass) {
  Cost total = 0;
  slice_costs_.clear();
  for (const NeuronRange slots : slices_) total += slice_costs_.emplace_back(cost_of_cells(slots.size()));
  const auto slices_under = [&](const Window& window) {
    return std::span(slice_costs_).subspan(window.slices.first, window.slices.size());
  };
  // A slice that is still at the last step has the queues that were not shared then.
  const auto is_settled = [&](const Window& window) { return window.has_queues && overlaps_; };
  for (const Window& window : windows_) {
    auto& [first, shared, cost] = pass.windows[window.index];
    for (const Strip& strip : window.strips)
      cost += load_of(pass.due[strip.inflow].items, pass.due[strip.inflow].weight, strip.row_cost).cost;
    total += cost;
    const std::uint32_t repeats = window.slices.size() - 1;
    shared = is_settled(window)  ? pass_of(step_ + 1).windows[window.index].shared
             : window.has_queues ? repeats > 0
                                 : repeats * cost_of_repeating(cost) > cost_of_sharing(window.targets.size());
    for (Cost& slice : slices_under(window)) slice += shared ? 0 : cost / window.slices.size();
  }
  const Cost longest = std::max(total / std::min(threads_, own_threads_), 4 * kWorthAPiece);
  for (const Window& window : windows_) {
    auto& [first, shared, cost] = pass.windows[window.index];
    shared |= !is_settled(window) && cost > 2 * cost_of_sharing(window.targets.size()) &&
              std::ranges::max(slices_under(window)) > longest;
  }
}

// Returns the number of pieces.
std::size_t Delivery::share_windows(Pass& pass) {
  choose_shared(pass);
  std::uint32_t widest = 0;
  cost_ = 0;
  for (const Window& window : windows_) {
    const WindowSums& sums = pass.windows[window.index];
    if (!sums.shared || sums.cost == 0) continue;
    cost_ += sums.cost;
    widest = std::max(widest, window.targets.size());
  }
  return cost_ == 0 ? 0 : pieces_for(cost_, kWorthAPiece + cost_of_own_sums(widest), threads_);
}

void Delivery::sum_shared(Piece& piece, Portion portion) {
  const Pass& pass = pass_of(step_);
  piece.workspace.space.begin();
  piece.workspace.own.assign(windows_.size(), nullptr);
  piece.events = 0;
  Upcoming nothing(nullptr, 0, 0, 0);
  for (const Window& window : windows_) {
    if (!pass.windows[window.index].shared) continue;
    piece.workspace.own[window.index] =
        sum(pass, window, window.slots, &portion, piece.workspace, nothing, piece.events);
  }
}

std::uint64_t Delivery::sum_band(const Hold& step, NeuronRange slice, NeuronRange slots, bool joins,
                                 Workspace& workspace, Upcoming& upcoming) const {
  const Pass& pass = step.pass_;
  std::uint64_t events = 0;
  workspace.parts.clear();
  if (slots.first == slice.first || joins) {
    workspace.own.assign(windows_.size(), nullptr);
  } else {
    for (const PartialSums* part : workspace.lent) workspace.space.release(*part);
  }
  workspace.lent.clear();
  const NeuronRange its_bands = {slice.first / band_width_ * band_width_,
                                 (slice.last + band_width_ - 1) / band_width_ * band_width_};
  for (const Window* window : windows_over_[slots.first / band_width_]) {
    const WindowSums& sums = pass.windows[window->index];
    PartialSums*& own = workspace.own[window->index];
    const bool is_cut = window->slices.size() > 1 && !window->has_queues;
    const NeuronRange bands = is_cut ? overlap(window->slots, its_bands) : window->slots;
    const std::uint32_t begin = std::max(window->first_own, slice.first);
    if (!sums.shared && (joins || begin >= slots.first) && begin < slots.last &&
        window->targets.last > slots.first) {
      std::uint64_t counted_before = 0;
      own = sum(pass, *window, bands, nullptr, workspace, upcoming,
                begin >= slots.first ? events : counted_before);
    }
    if (is_empty(overlap(window->targets, slots))) continue;
    for (const PartialSums* part = sums.shared ? sums.first : own; part != nullptr; part = part->next)
      workspace.parts.push_back(part);
  }
  std::ranges::sort(workspace.parts, {}, &PartialSums::channel);
  return events;
}

void Delivery::fold_band(Step step, NeuronRange slots, Workspace& workspace, CellState& state,
                         LastInput* last) const {
  for (auto first = workspace.parts.begin(); first != workspace.parts.end();) {
    const auto end =
        std::ranges::upper_bound(first, workspace.parts.end(), (*first)->channel, {}, &PartialSums::channel);
    const auto& [channel, scaled] = summed_[(*first)->channel];
    auto unit = std::bit_cast<float>((channel.exponent + 127) << 23);
    if (scaled != nullptr) unit = static_cast<float>(unit * scaled->gain.value().at(step - channel.lag));
    const auto is_later = [&, sign = channel.inhibitory](const PartialSums* part) {
      return summed_[part->channel].planned.inhibitory == sign;
    };
    const PartialSums& part = **first;
    const bool comes_last = last != nullptr && !channels_.has_lag(slots, 1 - channel.lag) &&
                            std::none_of(end, workspace.parts.end(), is_later);
    if (comes_last && end == first + 1 && part.is_short && !is_empty(overlap(part.touched, slots))) {
      last->sums[channel.inhibitory ? 1 : 0] = {reinterpret_cast<const std::uint16_t*>(part.sums),
                                                part.origin, unit * static_cast<float>(1U << part.shift)};
      if (part.in_cache_of == &workspace.space && part.touched.last <= slots.last)
        workspace.lent.push_back(&part);
      first = end;
      continue;
    }
    const auto carries = scaled != nullptr ? SumSpace::Carries::kCounted : SumSpace::Carries::kOneByOne;
    WideAddend* const left = comes_last ? &last->wide_sums[channel.inhibitory ? 1 : 0] : nullptr;
    for (const LagRun& run : channels_.lag_runs()) {
      if (run.lag != channel.lag || is_empty(overlap(slots, run.slots))) continue;
      state.for_each_inlet(channel.receptors, channel.inhibitory, overlap(slots, run.slots),
                           [&](NeuronRange some, std::span<const Inlet> inlets) {
                             workspace.space.fold({first, end}, some, unit, inlets, carries, left);
                           });
    }
    first = end;
  }
}

void Delivery::restore(Step step) {
  std::vector<std::uint64_t> words;
  for (Inflow& inflow : inflows_) {
    Route& route = inflow.route;
    route.reset();
    for (Step past = std::max<Step>(step - inflow.bundle.delays() + 1, 0); past < step; ++past) {
      DueRows due = route.begin_step(past, 1);
      if (due.items == 0) continue;
      words.resize(std::size_t{due.rows} * route.words_for_a_row(false));
      route.borrow(due, words.data(), nullptr);
      Burst unused;
      route.advance(due, {0, due.rows}, unused);
      route.locate(due, {0, due.rows});
      for (const std::uint32_t strip : inflow.strips) route.skip(due, strip, inflow.shift);
    }
  }
}

}  // namespace myelin::engine
