#include "engine/cells/cell_kernels.h"

#include <span>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/cells/cell_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/cells/cell_calm-inl.h"
#include "engine/cells/marks-inl.h"
#include "engine/cells/state_prefetch.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// A step is one long chain of operations. Taking a part for several vectors in turn lets their chains
// overlap.
inline constexpr std::uint32_t kTileVectors = 16;

// One population's state and terms.
template <class Equations, bool kKeeps, bool kVaries>
class Cells {
 public:
  HWY_INLINE Cells(const CellGroup& group, Column currents, CellState& state)
      : v_(state.v()),
        excitation_(state.input(false)),
        inhibition_(state.input(true)),
        adaptation_(kAdapts ? state.adaptation() : nullptr),
        alpha_excitation_(state.alpha(false)),
        alpha_inhibition_(state.alpha(true)),
        v_remainder_(kKeeps ? state.remainder(false) : nullptr),
        adaptation_remainder_(kKeeps && kAdapts ? state.remainder(true) : nullptr),
        currents_(currents),
        columns_(group.terms),
        shared_(group.shared) {}

  // `read(column)` gives a vector of its values.
  template <class Read>
  HWY_INLINE auto terms(Read read) const {
    return [this, read](Term name)
               MYELIN_INLINE { return kVaries ? read(columns_[name]) : splat(shared_[name]); };
  }
  template <class Read>
  HWY_INLINE Neurons<kKeeps> load(const Read& read) const {
    const Floats v = read(v_);
    Neurons<kKeeps> n{v,
                      read(excitation_),
                      read(inhibition_),
                      kAdapts ? read(adaptation_) : splat(0),
                      read(currents_),
                      hn::IfThenElse(is_held(v), terms(read)(Term::kReset), v),
                      hn::FirstN(kFloat, 0),
                      splat(0),
                      kHasAlpha<Equations> ? read(alpha_excitation_) : splat(0),
                      kHasAlpha<Equations> ? read(alpha_inhibition_) : splat(0)};
    if constexpr (kKeeps) n.v_remainder.value = read(v_remainder_);
    if constexpr (kKeeps && kAdapts) n.adaptation_remainder.value = read(adaptation_remainder_);
    return n;
  }
  HWY_INLINE void prefetch_ahead(std::size_t slot) const {
    ahead_(v_ + slot);
    ahead_(excitation_ + slot);
    ahead_(inhibition_ + slot);
    if constexpr (kAdapts) ahead_(adaptation_ + slot);
    if constexpr (kHasAlpha<Equations>) {
      ahead_(alpha_excitation_ + slot);
      ahead_(alpha_inhibition_ + slot);
    }
    if constexpr (kKeeps) ahead_(v_remainder_ + slot);
    if constexpr (kKeeps && kAdapts) ahead_(adaptation_remainder_ + slot);
    ahead_(currents_.at(slot));
  }
  template <class Write>
  HWY_INLINE void store(const Neurons<kKeeps>& n, const Write& write) const {
    write(n.v, v_);
    write(n.excitation, excitation_);
    write(n.inhibition, inhibition_);
    if constexpr (kAdapts) write(n.adaptation, adaptation_);
    if constexpr (kKeeps) write(n.v_remainder.value, v_remainder_);
    if constexpr (kKeeps && kAdapts) write(n.adaptation_remainder.value, adaptation_remainder_);
    if constexpr (kHasAlpha<Equations>) {
      write(n.alpha_excitation, alpha_excitation_);
      write(n.alpha_inhibition, alpha_inhibition_);
    }
  }
  template <class Lanes>
  HWY_INLINE void store(const Neurons<kKeeps>& n, std::size_t slot, const Lanes& lanes) const {
    store(n, [&](Floats values, float* array) MYELIN_INLINE { lanes.store(values, array + slot); });
  }
  template <class Lanes>
  HWY_INLINE void store_inputs(const Neurons<kKeeps>& n, std::size_t slot, const Lanes& lanes) const {
    lanes.store(n.excitation, excitation_ + slot);
    lanes.store(n.inhibition, inhibition_ + slot);
  }

 private:
  static constexpr bool kAdapts =
      std::is_same_v<Equations, Izhikevich> || std::is_same_v<Equations, Adaptive>;

  float* v_;
  float* excitation_;
  float* inhibition_;
  float* adaptation_;
  float* alpha_excitation_;
  float* alpha_inhibition_;
  float* v_remainder_;
  float* adaptation_remainder_;
  Column currents_;
  Terms<Column> columns_;
  Terms<float> shared_;
  StatePrefetch ahead_;
};

struct Adjacent {
  std::size_t slot;
  HWY_INLINE Floats operator()(const float* array) const { return hn::Load(kFloat, array + slot); }
  HWY_INLINE Floats operator()(const Column& column) const { return hn::Load(kFloat, column.at(slot)); }
};

enum class Takes : std::uint8_t { kNothing, kShortSums, kWideSums };

// Adds a LastInput.
template <Takes kTakes>
class Taker {
 public:
  HWY_INLINE Taker(const LastInput* last, NeuronRange slots) {
    if constexpr (kTakes == Takes::kNothing) return;
    alignas(64) static constexpr std::array<std::uint16_t, kWidestBand + 2 * kLanes> kZeros{};
    const std::uint32_t origin = round_down(slots.first, kLanes);
    for (std::size_t index = 0; const Addend* each : {&last->sums[0], &last->sums[1], &last->noise}) {
      const Addend addend = each->counts != nullptr ? *each : Addend{kZeros.data(), origin};
      counts_[index] = addend.counts - addend.origin;
      units_[index++] = splat(addend.unit);
    }
    if constexpr (kTakes != Takes::kWideSums) return;
    for (std::size_t index = 0; const WideAddend& each : last->wide_sums) {
      const WideAddend addend = each.sums != nullptr ? each : WideAddend{zero_sums(), origin};
      sums_[index] = addend.sums - addend.origin;
      units_[index++] = splat(addend.unit);
    }
  }

  template <class Lanes>
  HWY_INLINE void add_to(auto& neurons, std::size_t slot, const Lanes& lanes) const {
    if constexpr (kTakes == Takes::kNothing) return;
    neurons.excitation = neurons.excitation + sums(0, slot, lanes) + counts(2, slot);
    neurons.inhibition = neurons.inhibition + sums(1, slot, lanes);
  }

 private:
  static std::uint32_t* zero_sums() {
    thread_local Buffer<std::uint32_t> zeros(kWidestBand);
    return zeros.data();
  }

  HWY_INLINE Floats counts(std::size_t index, std::size_t slot) const {
    const hn::Rebind<std::uint16_t, decltype(kWord)> narrow;
    return as_floats(hn::PromoteTo(kWord, hn::Load(narrow, counts_[index] + slot))) * units_[index];
  }
  template <class Lanes>
  HWY_INLINE Floats sums(std::size_t index, std::size_t slot, const Lanes& lanes) const {
    if constexpr (kTakes == Takes::kShortSums) return counts(index, slot);
    const Floats input = as_floats(hn::Load(kWord, sums_[index] + slot)) * units_[index];
    lanes.store(splat(0), reinterpret_cast<float*>(sums_[index] + slot));
    return input;
  }

  const std::uint16_t* counts_[3];
  std::uint32_t* sums_[2];
  Floats units_[3];
};

struct Scattered {
  Ints slots;
  HWY_INLINE Floats operator()(const float* array) const { return hn::GatherIndex(kFloat, array, slots); }
  HWY_INLINE Floats operator()(const Column& column) const {
    if (column.mask == 0) return splat(*column.values);
    return hn::GatherIndex(kFloat, column.values, slots - hn::Set(kInt, column.origin));
  }
};

// Advances the slots in a list by substeps, and leaves in it the neurons that fire.
template <class Equations, bool kKeeps, bool kVaries>
HWY_NOINLINE NeuronId* take_substeps(const CellGroup& group, Column currents, CellState& state,
                                     std::span<std::uint32_t> list, bool clears_remainders) {
  struct Gathered {
    Ints slots;
    Neurons<kKeeps> neurons;
    Terms<Floats> terms;
  };
  Cells<Equations, kKeeps, kVaries> cells(group, currents, state);
  const auto terms_of = [&](const Gathered& vector) MYELIN_INLINE {
    return [&](Term name)
               MYELIN_INLINE { return kVaries ? vector.terms[name] : cells.terms(Adjacent{})(name); };
  };
  const int substeps =
      substeps_in_step(Equations::kSubsteps, std::is_same_v<Equations, Adaptive> ? 1 : group.steps);
  // Spare lanes repeat a neuron.
  std::fill_n(list.data() + list.size(), kWidth, list.back());
  NeuronId* fired = list.data();
  Gathered tile[kTileVectors];
  for (std::size_t first = 0; first < list.size(); first += kTileVectors * kWidth) {
    const std::span vectors(tile,
                            std::min<std::size_t>((list.size() - first + kWidth - 1) / kWidth, kTileVectors));
    for (std::size_t at = first; Gathered & vector : vectors) {
      vector.slots = hn::BitCast(kInt, hn::LoadU(kWord, &list[std::exchange(at, at + kWidth)]));
      const Scattered read{vector.slots};
      vector.neurons = cells.load(read);
      for (std::size_t term = 0; kVaries && term < static_cast<std::size_t>(Term::kStepLeak); ++term) {
        if (group.terms.values[term].values != nullptr)
          vector.terms.values[term] = read(group.terms.values[term]);
      }
    }
    for (int substep = 0; substep < substeps; ++substep) {
      if constexpr (std::is_same_v<Equations, Adaptive>) {
        for (Gathered& vector : vectors)
          vector.neurons.upswing = upswing_at(vector.neurons.moving, terms_of(vector));
      }
      for (Gathered& vector : vectors) Equations::substep(vector.neurons, terms_of(vector));
    }
    for (std::size_t at = first; Gathered & vector : vectors) {
      const Mask real = hn::FirstN(kFloat, std::min<std::size_t>(list.size() - at, kWidth));
      const Mask spikes = hn::And(real, Equations::finish(vector.neurons, terms_of(vector)));
      if (clears_remainders) vector.neurons.v_remainder.keep_where(hn::FirstN(kFloat, 0));
      cells.store(vector.neurons, [&](Floats values, float* array) MYELIN_INLINE {
        hn::ScatterIndex(values, kFloat, array, vector.slots);
      });
      std::array<std::uint32_t, kLanes> places;
      const std::uint32_t* end = append_lanes(spikes, std::exchange(at, at + kWidth), places.data());
      for (const std::uint32_t* place = places.data(); place != end; ++place)
        *fired++ = list[*place] - group.slots.first + group.first_neuron;
    }
  }
  return fired;
}

// Advances the calm neurons, and lists the slots of the others.
template <class Equations, bool kKeeps, bool kVaries, Takes kTakes>
HWY_NOINLINE std::uint32_t* advance_calm(const CellGroup& group, NeuronRange slots, Column currents,
                                         CellState& state, std::uint32_t* list, const LastInput* last) {
  Taker<kTakes> taker(last, slots);
  Cells<Equations, kKeeps, kVaries> cells(group, currents, state);
  Drift drifts[kTileVectors];
  Marks::Room room;
  Marks restless(slots, room);
  for (std::uint32_t first = slots.first / kLanes * kLanes; first < slots.last;
       first += kTileVectors * kWidth) {
    const NeuronRange tile = overlap(slots, {first, first + kTileVectors * kWidth});
    const std::size_t begin = round_down(tile.first, kWidth);
    Drift* drift = drifts;
    const auto begin_step = [&](std::size_t slot, const auto& lanes) MYELIN_INLINE {
      Neurons<kKeeps> n = cells.load(Adjacent{slot});
      taker.add_to(n, slot, lanes);
      if constexpr (kTakes != Takes::kNothing) cells.store_inputs(n, slot, lanes);
      find_drift<Equations>(n, cells.terms(Adjacent{slot}), *drift++);
    };
    if constexpr (kTakes != Takes::kNothing) {
      for_each_vector(tile, begin_step);
    } else {
      for (std::size_t slot = begin; slot < tile.last; slot += kWidth) begin_step(slot, Whole{});
    }
    drift = drifts;
    for (std::size_t slot = begin; std::is_same_v<Equations, Adaptive> && slot < tile.last; slot += kWidth)
      find_growth(cells.terms(Adjacent{slot}), *drift++);
    drift = drifts;
    for_each_vector_by_lines(tile, [&](std::size_t slot, const auto& lanes) MYELIN_INLINE {
      Neurons<kKeeps> n = cells.load(Adjacent{slot});
      if (lanes.kPrefetches) cells.prefetch_ahead(slot);
      const Mask calm = step_calm(Equations(), n, *drift++, cells.terms(Adjacent{slot}));
      cells.store(n, slot, Partial{lanes.within(calm)});
      restless.add(lanes.within(hn::Not(calm)));
    });
  }
  return restless.list(0, list);
}

template <class Equations, bool kKeeps, bool kVaries, Takes kTakes>
HWY_NOINLINE NeuronId* advance_range(const CellGroup& group, NeuronRange slots, Column currents,
                                     CellState& state, NeuronId* fired, const LastInput* last) {
  if constexpr (Equations::kSubsteps > 0) {
    const std::span list(
        fired, advance_calm<Equations, kKeeps, kVaries, kTakes>(group, slots, currents, state, fired, last));
    if (list.empty()) return fired;
    // Cells that are driven hard still keep a remainder from one substep to the next.
    return group.keeps_remainders
               ? take_substeps<Equations, true, kVaries>(group, currents, state, list, !kKeeps)
               : take_substeps<Equations, false, kVaries>(group, currents, state, list, false);
  } else {
    Cells<Equations, kKeeps, kVaries> cells(group, currents, state);
    Taker<kTakes> taker(last, slots);
    const NeuronId slot_to_neuron = group.first_neuron - group.slots.first;
    constexpr bool kSeldom = requires { requires Equations::kFiresSeldom; };
    Marks::Room room;
    Marks marks(slots, room);
    for_each_vector_by_lines(slots, [&](std::size_t slot, const auto& lanes) MYELIN_INLINE {
      Neurons<kKeeps> n = cells.load(Adjacent{slot});
      if (lanes.kPrefetches) cells.prefetch_ahead(slot);
      taker.add_to(n, slot, lanes);
      const Mask spikes = lanes.within(Equations::finish(n, cells.terms(Adjacent{slot})));
      cells.store(n, slot, lanes);
      if constexpr (kSeldom) {
        fired = append_fired(spikes, slot + slot_to_neuron, fired);
      } else {
        marks.add(spikes);
      }
    });
    return kSeldom ? fired : marks.list(slot_to_neuron, fired);
  }
}

template <class Equations, bool kKeeps, Takes kTakes>
constexpr std::array kAdvance = {advance_range<Equations, kKeeps, false, kTakes>,
                                 advance_range<Equations, kKeeps, true, kTakes>};

using Kernels = std::remove_const_t<decltype(kAdvance<Izhikevich, false, Takes::kNothing>)>;

// In the order of Cell. Spike sources have none.
template <bool kFine, bool kKeeps, Takes kTakes = Takes::kNothing>
constexpr std::array kByCell = {kAdvance<CurrentBased<Exponential, kFine>, kKeeps, kTakes>,
                                kAdvance<CurrDelta<kFine>, kKeeps, kTakes>,
                                kAdvance<ConductanceBased<Exponential>, kKeeps, kTakes>,
                                kAdvance<Adaptive, kKeeps, kTakes>,
                                kAdvance<Izhikevich, kKeeps, kTakes>,
                                Kernels{},
                                Kernels{},
                                kAdvance<CurrentBased<Alpha, kFine>, kKeeps, kTakes>,
                                kAdvance<ConductanceBased<Alpha>, kKeeps, kTakes>};

template <bool kFine, bool kKeeps>
const auto& kernels_for(const LastInput* last) {
  if (last == nullptr) return kByCell<kFine, kKeeps>;
  if constexpr (!kFine) {
    if (last->has_short_sums()) return kByCell<kFine, kKeeps, Takes::kShortSums>;
  }
  return kByCell<kFine, kKeeps, Takes::kWideSums>;
}

NeuronId* advance(const CellGroup& group, NeuronRange slots, Column currents, CellState& state,
                  NeuronId* fired, const LastInput* last, bool driven) {
  const auto& by_cell = !group.has_fine_steps()             ? kernels_for<false, false>(last)
                        : group.keeps_remainders && !driven ? kernels_for<true, true>(last)
                                                            : kernels_for<true, false>(last);
  return by_cell[static_cast<std::size_t>(group.cell)][group.varies ? 1 : 0](group, slots, currents, state,
                                                                             fired, last);
}

void add(NeuronRange slots, float current, float* currents, std::uint32_t origin) {
  for_each_vector(slots, [&](std::uint32_t slot, const auto& lanes) MYELIN_INLINE {
    float* place = currents + (slot - origin);
    lanes.store(hn::Load(kFloat, place) + splat(current), place);
  });
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace myelin::engine {

HWY_EXPORT(advance);
HWY_EXPORT(add);

NeuronId* advance_cells(const CellGroup& group, NeuronRange slots, Column currents, CellState& state,
                        NeuronId* fired, const LastInput* last, bool driven) {
  MYELIN_CHECK(last == nullptr || !last->has_short_sums() ||
               !(group.has_fine_steps() || last->has_wide_sums()));
  return HWY_DYNAMIC_DISPATCH(advance)(group, slots, currents, state, fired, last, driven);
}

void add_current(NeuronRange slots, float current, float* currents, std::uint32_t origin) {
  HWY_DYNAMIC_DISPATCH(add)(slots, current, currents, origin);
}

}  // namespace myelin::engine
#endif
