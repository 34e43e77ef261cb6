#include "engine/own/program_kernels.h"

#include <algorithm>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/own/program_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/own/functions-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

template <class Tag>
HWY_INLINE hn::Vec<Tag> truth_in(Tag tag, hn::Mask<Tag> holds) {
  return hn::IfThenElseZero(holds, hn::Set(tag, 1));
}

inline constexpr std::uint32_t kMostVectors = HWY_TARGET <= HWY_AVX3 ? 16 : 8;

template <class Number>
using TagOf = std::conditional_t<std::is_same_v<Number, float>, hn::DFromV<Floats>, hn::DFromV<Doubles>>;
template <class Number>
using VectorOf = hn::Vec<TagOf<Number>>;

template <class Number, VectorOf<Number> (*kFunction)(VectorOf<Number>)>
HWY_NOINLINE void apply_in_place(Number* values, std::uint32_t count) {
  constexpr TagOf<Number> kTag;
  for (const Number* end = values + count; values < end; values += hn::MaxLanes(kTag))
    hn::Store(kFunction(hn::Load(kTag, values)), kTag, values);
}

inline constexpr hn::Rebind<float, TagOf<double>> kFewFloats;

// Without vector instructions, Highway would demote what is too large to the largest float.
template <class Vector>
HWY_INLINE Vector within_floats(Vector values) {
  if constexpr (HWY_TARGET <= HWY_SSE4) return values;
  const hn::DFromV<Vector> tag;
  return hn::IfThenElse(hn::Abs(values) < hn::Set(tag, 0x1.ffffffp127), values,
                        values * hn::Set(tag, INFINITY));
}

HWY_INLINE Doubles as_doubles(const double* values) { return hn::Load(kDouble, values); }
HWY_INLINE Doubles as_doubles(const float* values) {
  return hn::PromoteTo(kDouble, hn::Load(kFewFloats, values));
}
HWY_INLINE void put(Doubles values, double* to) { hn::Store(values, kDouble, to); }
HWY_INLINE void put(Doubles values, float* to) {
  hn::Store(hn::DemoteTo(kFewFloats, within_floats(values)), kFewFloats, to);
}

template <class From, class To>
HWY_NOINLINE void convert(const From* from, To* to, std::uint32_t count) {
  for (std::uint32_t at = 0; at < count; at += kDoubles) put(as_doubles(from + at), to + at);
}

template <class Number>
HWY_NOINLINE void raise_in_place(Number* values, std::uint32_t count, const ColumnOf<Number>& exponents,
                                 std::uint32_t first) {
  for (std::uint32_t at = 0; at < count; at += kDoubles)
    put(power(as_doubles(values + at), as_doubles(exponents.at(first + at))), values + at);
}

struct Narrowed {
  Floats nearest;
  Floats rests;
  Floats faults;  // 0 where a value is finite as a float, and else NaN
};

HWY_INLINE Narrowed narrowed(const Halves& values) {
  const auto demote = [](Doubles half)
                          MYELIN_INLINE { return hn::DemoteTo(kFewFloats, within_floats(half)); };
#if HWY_TARGET == HWY_SCALAR
  const Floats nearest = demote(values[0]);
#else
  const Floats nearest = hn::Combine(kFloat, demote(values[1]), demote(values[0]));
#endif
  const Floats faults = nearest * splat(0);
  // As a double, a float has its last three bits at the top of the low word.
  const Words rests = words_of(values)[0] - hn::ShiftLeft<29>(hn::BitCast(kWord, nearest));
  return {nearest, hn::IfThenElseZero(faults < magnitude(nearest), hn::BitCast(kFloat, rests)), faults};
}

// Returns whether it is finite as a float.
HWY_NOINLINE bool narrow_one(double value, float* nearest, float* rest) {
  Halves values;
  values.fill(doubles(value));
  const Narrowed parts = narrowed(values);
  *nearest = hn::GetLane(parts.nearest);
  *rest = hn::GetLane(parts.rests);
  return hn::GetLane(parts.faults) == 0;
}

void widen(std::span<double> values, Column nearest, const float* rests, std::uint32_t first) {
  if (rests == nullptr) {
    for (std::uint32_t at = 0; at < values.size(); at += kDoubles)
      put(as_doubles(nearest.at(first + at)), &values[at]);
    return;
  }
  const hn::Rebind<std::int32_t, TagOf<double>> counts;
  const float* const singles = nearest.at(first);
  rests += first;
#pragma GCC unroll 4
  for (std::size_t at = 0; at < values.size(); at += kDoubles) {
    const Longs rest = hn::PromoteTo(kLong, hn::BitCast(counts, hn::Load(kFewFloats, rests + at)));
    put(hn::BitCast(kDouble, hn::BitCast(kLong, as_doubles(singles + at)) + rest), &values[at]);
  }
}

// The values of some neighbouring cells. Every loop over them is unrolled, so that they stay in registers.
// Which of them count is Whole, or for a single vector a Partial of floats or a NeuronRange of doubles.
template <class Number, std::uint32_t kVectors>
struct Accumulator {
  using Vector = VectorOf<Number>;
  static constexpr TagOf<Number> kTag{};
  static constexpr std::uint32_t kEach = hn::MaxLanes(kTag);
  static constexpr bool kIsWide = std::is_same_v<Number, double>;
  template <class T>
  using Room = std::array<T, std::size_t{kVectors} * kEach>;

  // Calls visit(vector, its first slot's distance from `first`).
  HWY_INLINE void for_each(const auto& visit) {
#pragma GCC unroll 16
    for (std::uint32_t index = 0; index < kVectors; ++index) visit(vectors[index], index * kEach);
  }
  HWY_INLINE void apply(const auto& function) {
    for_each([&](Vector& a, std::size_t /*at*/) MYELIN_INLINE { a = function(a); });
  }
  // Calls use(read), where read(at) gives the column's vector at that distance from `first`.
  HWY_INLINE void reading(const ColumnOf<Number>& column, const auto& use) const {
    const Number* values = column.at(first);
    if (column.mask == 0)
      return use([shared = hn::Load(kTag, values)](std::size_t /*at*/) MYELIN_INLINE { return shared; });
    use([values](std::size_t at) MYELIN_INLINE { return hn::Load(kTag, values + at); });
  }
  HWY_INLINE void combine(const ColumnOf<Number>& column, const auto& function) {
    reading(column, [&](const auto& b) MYELIN_INLINE {
      for_each([&](Vector& a, std::size_t at) MYELIN_INLINE { a = function(a, b(at)); });
    });
  }
  HWY_INLINE void combine(const ColumnOf<Number>& one, const ColumnOf<Number>& other, const auto& function) {
    reading(one, [&](const auto& b) MYELIN_INLINE {
      reading(other, [&](const auto& c) MYELIN_INLINE {
        for_each([&](Vector& a, std::size_t at) MYELIN_INLINE { a = function(a, b(at), c(at)); });
      });
    });
  }
  HWY_INLINE void select(const ColumnOf<Number>& then, const ColumnOf<Number>& otherwise) {
    for_each([&](Vector& a, std::size_t at) MYELIN_INLINE {
      a = hn::IfThenElse(a > hn::Zero(kTag), hn::Load(kTag, then.at(first) + (at & then.mask)),
                         hn::Load(kTag, otherwise.at(first) + (at & otherwise.mask)));
    });
  }
  HWY_INLINE void store(Number* to) {
    for_each([&](Vector a, std::size_t at) MYELIN_INLINE { hn::Store(a, kTag, to + at); });
  }
  // For a function that needs the registers itself.
  HWY_INLINE void in_memory(const auto& change) {
    alignas(64) Room<Number> values;
    store(values.data());
    change(values.data(), values.size());
    for_each([&](Vector& a, std::size_t at) MYELIN_INLINE { a = hn::Load(kTag, &values[at]); });
  }
  template <class In, VectorOf<In> (*kFunction)(VectorOf<In>)>
  HWY_INLINE void call() {
    in_memory([](Number* values, std::uint32_t count) MYELIN_INLINE {
      if constexpr (std::is_same_v<In, Number>) {
        apply_in_place<In, kFunction>(values, count);
      } else {
        // A single vector of doubles makes only half a vector of floats.
        alignas(64) std::array<In, std::max(std::tuple_size_v<Room<In>>, hn::MaxLanes(TagOf<In>()))> others;
        std::fill(others.begin() + count, others.end(), In{0});
        convert(values, others.data(), count);
        apply_in_place<In, kFunction>(others.data(), count);
        convert(others.data(), values, count);
      }
    });
  }
  HWY_INLINE void raise(const ColumnOf<Number>& exponents) {
    in_memory([&](Number* values, std::uint32_t count)
                  MYELIN_INLINE { raise_in_place(values, count, exponents, first); });
  }
  // These return false if a value is not finite, and seldom otherwise.
  HWY_INLINE bool assign(ProgramFrame& frame, std::uint32_t index, const auto& lanes) {
    float* const array = frame.state->array(index) + first;
    float* const rests = frame.state->array(frame.first_rest + index) + first;
    std::array<Floats, 2> sums = {splat(0), splat(0)};
#pragma GCC unroll 16
    for (std::size_t at = 0; at < std::size_t{kVectors} * kEach; at += kWidth) {
      if constexpr (kIsWide) {
        Halves values;
        values.front() = vectors[at / kEach];
        values.back() = vectors[(at + kWidth - 1) / kEach];
        const Narrowed parts = narrowed(values);
        hn::StoreU(parts.nearest, kFloat, array + at);
        hn::StoreU(parts.rests, kFloat, rests + at);
        sums[at / kWidth % 2] += parts.faults;
        if (at % kLanes != 0) continue;
        // A cell has more arrays than the processor follows by itself.
        __builtin_prefetch(array + at + kTileSlots, 0, 2);
        __builtin_prefetch(rests + at + kTileSlots, 0, 2);
      } else {
        lanes.store(vectors[at / kEach], array + at);
        sums[at / kWidth % 2] += vectors[at / kEach];
      }
    }
    Floats faults = (sums[0] + sums[1]) * splat(0);
    if constexpr (!kIsWide) faults = hn::IfThenElseZero(lanes.mask(), faults);
    return hn::AllTrue(kFloat, faults == splat(0));
  }
  HWY_INLINE bool assign(ProgramFrame& frame, std::uint32_t index, const NeuronRange& slots) {
    bool finite = true;
    for_each_of(slots, [&](std::uint32_t slot, Number value) MYELIN_INLINE {
      finite &= narrow_one(value, frame.state->array(index) + slot,
                           frame.state->array(frame.first_rest + index) + slot);
    });
    return finite;
  }
  HWY_INLINE void list(std::uint32_t*& end, const auto& lanes) {
    for_each([&](Vector a, std::uint32_t at) MYELIN_INLINE {
      if constexpr (kIsWide) {
        for (std::uint32_t bits = bits_of(kTag, a > hn::Zero(kTag)); bits != 0; bits &= bits - 1)
          *end++ = first + at + std::countr_zero(bits);
      } else {
        end = append_fired(lanes.within(a > splat(0)), first + at, end);
      }
    });
  }
  HWY_INLINE void list(std::uint32_t*& end, const NeuronRange& slots) {
    for_each_of(slots, [&](std::uint32_t slot, Number value) MYELIN_INLINE {
      if (value > 0) *end++ = slot;
    });
  }
  HWY_INLINE void for_each_of(NeuronRange slots, const auto& visit) {
    alignas(64) Room<Number> values;
    store(values.data());
    for (std::uint32_t slot = slots.first; slot < slots.last; ++slot) visit(slot, values[slot - first]);
  }

  std::array<Vector, kVectors> vectors;
  std::uint32_t first;
};

#define MYELIN_OF_ONE(result) accumulator.apply([](Vector a) MYELIN_INLINE { return result; })
#define MYELIN_OF_TWO(result)               \
  accumulator.combine(columns[operands[0]], \
                      []([[maybe_unused]] Vector a, Vector b) MYELIN_INLINE { return result; })
#define MYELIN_OF_THREE(result)                                   \
  accumulator.combine(columns[operands[0]], columns[operands[1]], \
                      []([[maybe_unused]] Vector a, Vector b, Vector c) MYELIN_INLINE { return result; })

template <class Number, std::uint32_t kVectors>
HWY_NOINLINE bool interpret(std::span<const Instruction> code, std::uint32_t first, const auto& lanes,
                            ProgramFrame& frame) {
  using enum Opcode;
  using Vector = VectorOf<Number>;
  static constexpr TagOf<Number> kTag;
  const ColumnOf<Number>* const columns = frame.of<Number>().columns.data();
  Number* const registers = frame.of<Number>().registers.data();
  Accumulator<Number, kVectors> accumulator;
  accumulator.first = first;
  accumulator.for_each([](Vector& a, std::size_t /*at*/) MYELIN_INLINE { a = hn::Zero(kTag); });
  bool finite = true;
  for (const auto& [opcode, operands] : code) {
    // clang-format off
    switch (opcode) {
      case kLoad: MYELIN_OF_TWO(b); break;
      case kAdd: MYELIN_OF_TWO(a + b); break;
      case kSubtract: MYELIN_OF_TWO(a - b); break;
      case kSubtractFrom: MYELIN_OF_TWO(b - a); break;
      case kMultiply: MYELIN_OF_TWO(a * b); break;
      case kDivide: MYELIN_OF_TWO(a / b); break;
      case kDivideInto: MYELIN_OF_TWO(b / a); break;
      case kLess: MYELIN_OF_TWO(truth_in(kTag, a < b)); break;
      case kGreater: MYELIN_OF_TWO(truth_in(kTag, b < a)); break;
      case kLessEqual: MYELIN_OF_TWO(truth_in(kTag, a <= b)); break;
      case kGreaterEqual: MYELIN_OF_TWO(truth_in(kTag, b <= a)); break;
      case kEqual: MYELIN_OF_TWO(truth_in(kTag, a == b)); break;
      case kAnd: MYELIN_OF_TWO(hn::And(a, b)); break;
      case kOr: MYELIN_OF_TWO(hn::Or(a, b)); break;
      case kPower: accumulator.raise(columns[operands[0]]); break;
      case kZeroWhere: MYELIN_OF_TWO(hn::IfThenZeroElse(b > hn::Zero(kTag), a)); break;
      case kAtMost: MYELIN_OF_TWO(hn::IfThenElse(b < a, b, a)); break;
      case kAtLeast: MYELIN_OF_TWO(hn::IfThenElse(a < b, b, a)); break;
      case kSelect: accumulator.select(columns[operands[0]], columns[operands[1]]); break;
      case kLoadProduct: MYELIN_OF_THREE(b * c); break;
      case kAddProduct: MYELIN_OF_THREE(b * c + a); break;
      case kMultiplyAdd: MYELIN_OF_THREE(a * b + c); break;
      case kNegate: MYELIN_OF_ONE(hn::Xor(a, hn::Set(kTag, -0.0F))); break;
      case kAbs: MYELIN_OF_ONE(magnitude(a)); break;
      case kSqrt: MYELIN_OF_ONE(hn::Sqrt(a)); break;
      // The sum gives a zero one sign on all instruction sets.
      case kFloor: MYELIN_OF_ONE(hn::Floor(a) + hn::Zero(kTag)); break;
      case kExp: accumulator.template call<Number, exponential>(); break;
      case kExprel: accumulator.template call<Number, relative_exponential>(); break;
      case kLog: accumulator.template call<Number, logarithm>(); break;
      case kLog10: accumulator.template call<double, common_logarithm>(); break;
      case kSin: accumulator.template call<float, sine>(); break;
      case kCos: accumulator.template call<float, cosine>(); break;
      case kNot: MYELIN_OF_ONE(hn::Set(kTag, 1) - a); break;
      case kStore: accumulator.store(&registers[operands[0] * kRegisterPitch + first % kTileSlots]); break;
      case kAssign: finite &= accumulator.assign(frame, operands[0], lanes); break;
      case kFire: accumulator.list(frame.fired, lanes); break;
    }
    // clang-format on
  }
  return finite;
}

#undef MYELIN_OF_ONE
#undef MYELIN_OF_TWO
#undef MYELIN_OF_THREE

// For a few slots, one vector at a time.
template <class Number>
bool interpret_singly(std::span<const Instruction> code, NeuronRange slots, ProgramFrame& frame) {
  bool finite = true;
  if constexpr (std::is_same_v<Number, float>) {
    for_each_vector(slots, [&](std::uint32_t slot, const auto& lanes) MYELIN_INLINE {
      finite &= interpret<float, 1>(code, slot, Partial{lanes.mask()}, frame);
    });
  } else {
    for (std::uint32_t slot = round_down(slots.first, kDoubles); slot < slots.last; slot += kDoubles)
      finite &= interpret<double, 1>(code, slot, overlap(slots, {slot, slot + kDoubles}), frame);
  }
  return finite;
}

template <class Number>
bool interpret_all(std::span<const Instruction> code, NeuronRange slots, ProgramFrame& frame) {
  constexpr std::uint32_t kEach = hn::MaxLanes(TagOf<Number>());
  bool finite = true;
  std::uint32_t at = std::min<std::uint32_t>(round_up(slots.first, kEach), slots.last);
  if (slots.first < at) finite &= interpret_singly<Number>(code, {slots.first, at}, frame);
  for (; at + kMostVectors * kEach <= slots.last; at += kMostVectors * kEach)
    finite &= interpret<Number, kMostVectors>(code, at, Whole{}, frame);
  for (; at + 4 * kEach <= slots.last; at += 4 * kEach)
    finite &= interpret<Number, 4>(code, at, Whole{}, frame);
  if (at < slots.last) finite &= interpret_singly<Number>(code, {at, slots.last}, frame);
  return finite;
}

bool run_all(std::span<const Instruction> code, NeuronRange slots, ProgramFrame& frame) {
  return frame.first_rest > 0 ? interpret_all<double>(code, slots, frame)
                              : interpret_all<float>(code, slots, frame);
}

double one_power(double base, double exponent) {
  return hn::GetLane(power(doubles(base), doubles(exponent)));
}
double one_log10(double value) { return hn::GetLane(common_logarithm(doubles(value))); }

// Small numbers keep 31 bits, so that a small chance of firing is still right.
void to_uniform(std::span<const std::uint32_t> words, float* numbers) {
  for (std::size_t at = 0; at < words.size(); at += kWidth) {
    const Floats whole = as_floats(hn::ShiftRight<1>(hn::LoadU(kWord, &words[at])));
    hn::Store(hn::Min((whole + splat(0.5F)) * splat(0x1p-31F), splat(1 - 0x1p-24F)), kFloat, numbers + at);
  }
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace myelin::engine {

HWY_EXPORT(run_all);
HWY_EXPORT(to_uniform);
HWY_EXPORT(one_power);
HWY_EXPORT(one_log10);
HWY_EXPORT(narrow_one);
HWY_EXPORT(widen);

bool run_instructions(std::span<const Instruction> code, NeuronRange slots, ProgramFrame& frame) {
  return HWY_DYNAMIC_DISPATCH(run_all)(code, slots, frame);
}

double power_of(double base, double exponent) { return HWY_DYNAMIC_DISPATCH(one_power)(base, exponent); }
double log10_of(double value) { return HWY_DYNAMIC_DISPATCH(one_log10)(value); }

void narrow_to(double value, float& nearest, float& rest) {
  HWY_DYNAMIC_DISPATCH(narrow_one)(value, &nearest, &rest);
}

void widen_to(std::span<double> values, Column nearest, const float* rests, std::uint32_t first_slot) {
  HWY_DYNAMIC_DISPATCH(widen)(values, nearest, rests, first_slot);
}

void make_uniform(std::span<const std::uint32_t> words, float* numbers) {
  HWY_DYNAMIC_DISPATCH(to_uniform)(words, numbers);
}

}  // namespace myelin::engine
#endif
