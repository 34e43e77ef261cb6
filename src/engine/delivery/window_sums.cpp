// How one thread sums a window: in 32 bits, and coarse weights in 16 where that is faster.
#include <utility>

#include "base/errors.h"
#include "engine/delivery/delivery.h"
#include "engine/delivery/short_plan.h"
#include "engine/prefetch.h"

namespace myelin::engine {

class Delivery::Summer {
 public:
  Summer(const Delivery& delivery, const Pass& pass, const Window& window, NeuronRange slots,
         Workspace& workspace, Upcoming& upcoming, std::uint64_t& events)
      : delivery_(delivery),
        pass_(pass),
        window_(window),
        slots_(slots),
        workspace_(workspace),
        upcoming_(upcoming),
        events_(events) {
    workspace_.coarse_rows.clear();
  }

  void add(std::uint32_t index, NeuronRange items) {
    const Strip& strip = window_.strips[index];
    const Inflow& inflow = inflow_of(strip);
    if (inflow.bundle.weights.kind == Weights::Kind::kCoarse && inflow.shift <= ShortPlan::kMostShift &&
        holds(slots_, strip.slots) && strip.slots.first % 2 == 0 &&
        strip.slots.size() >= ShortPlan::kFewestSlots) {
      workspace_.coarse_rows.emplace_back(index, items);
    } else {
      add_wide(strip, items);
    }
  }

  // Before any other rows, since it takes those of the silent sources from the totals in place.
  void add_volleys(std::span<const std::uint32_t> strips) {
    if (strips.empty()) return;
    const std::uint64_t before = events_;
    may_add_to_wider_ = false;
    for (const std::uint32_t index : strips) {
      const std::uint32_t rows = pass_.due[window_.strips[index].inflow].rows;
      if (rows > 0) add(index, {0, rows});
    }
    add_all_coarse();
    may_add_to_wider_ = true;
    events_ = 2 * before - events_;
    PartialSums& sums = wide();
    if (short_ != nullptr) workspace_.space.spill(*std::exchange(short_, nullptr), sums);
    MYELIN_CHECK(sums.carries.empty());
    negate_sums({sums.sums + (sums.touched.first - sums.origin), sums.touched.size()});
    for (const std::uint32_t index : strips) add_totals(window_.strips[index], sums);
  }

  // Returns the sums that it opened, as a list: those of 32 bits, and the short ones.
  PartialSums* finish() {
    add_all_coarse();
    if (wide_ == nullptr) return short_;
    if (!is_empty(wide_->touched)) {
      wide_->next = short_;
      return wide_;
    }
    workspace_.space.drop(*wide_);
    return short_;
  }

 private:
  using Rows = std::pair<std::uint32_t, NeuronRange>;

  static bool holds(NeuronRange outer, NeuronRange inner) {
    return outer.first <= inner.first && inner.last <= outer.last;
  }

  const Inflow& inflow_of(const Strip& strip) const { return delivery_.inflows_[strip.inflow]; }

  void count(const Strip& strip, std::uint64_t events) {
    if (strip.counted && std::max(strip.slots.first, window_.first_own) >= slots_.first) events_ += events;
  }

  // Adding to a thread's own sums of a wider window saves joining them.
  PartialSums* wider_sums(NeuronRange slots) const {
    for (const Window* wider : delivery_.windows_over_[slots.first / delivery_.band_width_]) {
      if (wider == &window_) break;
      if (wider->channel != window_.channel || !holds(wider->targets, slots)) continue;
      PartialSums* part = workspace_.own[wider->index];
      if (part != nullptr && !part->is_short && holds(part->touched, slots)) return part;
    }
    return nullptr;
  }

  PartialSums& open(bool is_short) {
    PartialSums& opened = workspace_.space.open(window_.channel, slots_, is_short);
    // Adds to lines that are in main memory would wait for each in turn.
    const NeuronRange targets = overlap(window_.targets, slots_);
    const std::uint32_t in_word = is_short ? 2 : 1;
    if (opened.cold)
      prefetch(opened.sums + (targets.first - opened.origin) / in_word, targets.size() / in_word);
    return opened;
  }

  PartialSums& wide() { return *(wide_ != nullptr ? wide_ : wide_ = &open(false)); }

  void add_wide(const Strip& strip, NeuronRange items) {
    const NeuronRange wanted = overlap(strip.slots, slots_);
    PartialSums* to = may_add_to_wider_ ? wider_sums(wanted) : nullptr;
    if (to == nullptr) to = &wide();
    // First, so that whatever is written is cleared even if this fails.
    const NeuronRange before = std::exchange(to->touched, hull(to->touched, wanted));
    const StripSums sums{to->sums + (std::ptrdiff_t{strip.slots.first} - to->origin), strip.slots.first,
                         to->carries, upcoming_, wanted};
    const Inflow& inflow = inflow_of(strip);
    const std::uint64_t summed =
        inflow.route.sum(pass_.due[strip.inflow], strip.strip, items, inflow.shift, sums);
    if (summed == 0 && !inflow.bundle.converges) to->touched = before;
    count(strip, summed);
  }

  void add_totals(const Strip& strip, PartialSums& to) {
    const NeuronRange wanted = overlap(strip.slots, slots_);
    to.touched = hull(to.touched, wanted);
    for (std::uint32_t due = pass_.due[strip.inflow].volleys; due != 0; due &= due - 1) {
      const Volleys::Total& total =
          inflow_of(strip).route.volleys().total(std::countr_zero(due), strip.strip);
      add_wrapping({total.sums.data() + (wanted.first - strip.slots.first), wanted.size()},
                   to.sums + (wanted.first - to.origin));
      count(strip, total.events);
    }
  }

  void add_all_coarse() {
    for (std::span rest(workspace_.coarse_rows); !rest.empty();) add_some_coarse(rest);
    workspace_.coarse_rows.clear();
  }

  // Takes from `rest` as many rows as the same short sums hold. The least units come first there.
  void add_some_coarse(std::span<Rows>& rest) {
    const int shift = inflow_of(window_.strips[rest.front().first]).shift;
    ShortPlan plan;
    std::vector<Rows>& taken = workspace_.short_rows;
    taken.clear();
    for (; !rest.empty(); rest = rest.subspan(1)) {
      auto& [index, rows] = rest.front();
      const Inflow& inflow = inflow_of(window_.strips[index]);
      const std::uint32_t room = plan.take(inflow.bundle, inflow.shift - shift, rows.size());
      if (room == 0) break;
      taken.emplace_back(index, NeuronRange{rows.first, rows.first + room});
      if ((rows.first += room) < rows.last) break;
    }
    if (taken.empty()) {  // A single row is too much.
      taken.push_back(rest.front());
      rest = rest.subspan(1);
    } else if (plan.pays(rest.empty() && wide_ == nullptr && short_ == nullptr) && add_short(taken, shift)) {
      return;
    }
    for (const auto& [index, rows] : taken) add_wide(window_.strips[index], rows);
  }

  bool add_short(std::span<const Rows> taken, int shift) {
    std::vector<ShortSubrows>& all = workspace_.short_subrows;
    all.clear();
    for (const auto& [index, rows] : taken) {
      const Strip& strip = window_.strips[index];
      const Inflow& inflow = inflow_of(strip);
      all.push_back({inflow.route.subrows(pass_.due[strip.inflow], strip.strip, rows, inflow.shift - shift),
                     strip.slots});
    }
    if (short_ != nullptr) workspace_.space.spill(*std::exchange(short_, nullptr), wide());
    PartialSums& sums = open(true);
    if (!sum_short(all, sums.sums, sums.origin, upcoming_)) {
      workspace_.space.drop(sums);
      return false;
    }
    for (std::size_t at = 0; at < all.size(); ++at) {
      sums.touched = hull(sums.touched, all[at].slots);
      count(window_.strips[taken[at].first], all[at].events);
    }
    sums.shift = shift;
    short_ = &sums;
    return true;
  }

  const Delivery& delivery_;
  const Pass& pass_;
  const Window& window_;
  NeuronRange slots_;
  Workspace& workspace_;
  Upcoming& upcoming_;
  std::uint64_t& events_;
  PartialSums* wide_ = nullptr;
  PartialSums* short_ = nullptr;
  bool may_add_to_wider_ = true;
};

// For the bands that have `slots`: all of the window's rows, or a portion. Returns the sums that it opened.
PartialSums* Delivery::sum(const Pass& pass, const Window& window, NeuronRange slots, Portion* portion,
                           Workspace& workspace, Upcoming& upcoming, std::uint64_t& events) const {
  Summer summer(*this, pass, window, slots, workspace, upcoming, events);
  const auto for_each_strip = [&](Portion* own, bool of_volleys, const auto& take) {
    for (std::uint32_t index = 0; index < window.strips.size(); ++index) {
      const Strip& strip = window.strips[index];
      const DueRows& due = pass.due[strip.inflow];
      const NeuronRange items = own != nullptr ? own->take(load_of(due.items, due.weight, strip.row_cost))
                                               : NeuronRange{0, due.items};
      if (!is_empty(items) && (due.volleys != 0) == of_volleys && !is_empty(overlap(strip.slots, slots)))
        take(index, items);
    }
  };
  if (pass.has_volleys) {
    std::optional<Portion> copy = portion != nullptr ? std::optional(*portion) : std::nullopt;
    workspace.volley_strips.clear();
    for_each_strip(copy ? &*copy : nullptr, true, [&](std::uint32_t index, NeuronRange /*one*/) {
      workspace.volley_strips.push_back(index);
    });
    summer.add_volleys(workspace.volley_strips);
  }
  for_each_strip(portion, false, [&](std::uint32_t index, NeuronRange items) { summer.add(index, items); });
  return summer.finish();
}

}  // namespace myelin::engine
