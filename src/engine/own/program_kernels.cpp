#include "engine/own/program_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/own/program_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/own/functions-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

HWY_INLINE Floats truth(Mask holds) { return hn::IfThenElseZero(holds, splat(1)); }

inline constexpr std::uint32_t kMostVectors = HWY_TARGET <= HWY_AVX3 ? 16 : 8;

HWY_INLINE Floats exponential(Floats x) { return growth_of(x).value; }
HWY_INLINE Floats sine(Floats x) { return shifted_sine(x, 0); }
HWY_INLINE Floats cosine(Floats x) { return shifted_sine(x, 0.5F); }

template <Floats (*kFunction)(Floats)>
HWY_NOINLINE void apply_in_place(float* values, std::uint32_t count) {
  for (const float* end = values + count; values < end; values += kWidth)
    hn::Store(kFunction(hn::Load(kFloat, values)), kFloat, values);
}

// The values of some neighbouring cells. Every loop over them is unrolled, so that they stay in registers.
template <std::uint32_t kVectors>
struct Accumulator {
  // Calls visit(vector, its first slot's distance from `first`).
  HWY_INLINE void for_each(const auto& visit) {
#pragma GCC unroll 16
    for (std::uint32_t index = 0; index < kVectors; ++index) visit(vectors[index], index * kWidth);
  }
  HWY_INLINE void apply(const auto& function) {
    for_each([&](Floats& a, std::size_t /*at*/) MYELIN_INLINE { a = function(a); });
  }
  HWY_INLINE void combine(const Column& column, const auto& function) {
    const float* values = column.at(first);
    if (column.mask == 0) {
      const Floats shared = hn::Load(kFloat, values);
      apply([&](Floats a) MYELIN_INLINE { return function(a, shared); });
    } else {
      for_each([&](Floats& a, std::size_t at)
                   MYELIN_INLINE { a = function(a, hn::Load(kFloat, values + at)); });
    }
  }
  HWY_INLINE void select(const Column& then, const Column& otherwise) {
    for_each([&](Floats& a, std::size_t at) MYELIN_INLINE {
      a = hn::IfThenElse(a > splat(0), hn::Load(kFloat, then.at(first) + (at & then.mask)),
                         hn::Load(kFloat, otherwise.at(first) + (at & otherwise.mask)));
    });
  }
  HWY_INLINE void store(float* to) {
    for_each([&](Floats a, std::size_t at) MYELIN_INLINE { hn::Store(a, kFloat, to + at); });
  }
  // For a function that needs the registers itself.
  HWY_INLINE void call(void (*in_place)(float*, std::uint32_t)) {
    alignas(64) std::array<float, std::size_t{kVectors} * kWidth> values;
    store(values.data());
    in_place(values.data(), values.size());
    for_each([&](Floats& a, std::size_t at) MYELIN_INLINE { a = hn::Load(kFloat, &values[at]); });
  }
  // Returns false if a value is not finite, and seldom otherwise.
  HWY_INLINE bool assign(float* array, const auto& lanes) {
    std::array<Floats, 2> sums = {splat(0), splat(0)};
    for_each([&](Floats a, std::size_t at) MYELIN_INLINE {
      lanes.store(a, array + first + at);
      sums[at / kWidth % 2] += a;
    });
    return hn::AllTrue(kFloat, hn::IfThenElseZero(lanes.mask(), (sums[0] + sums[1]) * splat(0)) == splat(0));
  }
  HWY_INLINE void list(std::uint32_t*& end, const auto& lanes) {
    for_each([&](Floats a, std::uint32_t at)
                 MYELIN_INLINE { end = append_fired(lanes.within(a > splat(0)), first + at, end); });
  }

  std::array<Floats, kVectors> vectors;
  std::uint32_t first;
};

#define MYELIN_OF_ONE(result) accumulator.apply([](Floats a) MYELIN_INLINE { return result; })
#define MYELIN_OF_TWO(result)               \
  accumulator.combine(columns[operands[0]], \
                      []([[maybe_unused]] Floats a, Floats b) MYELIN_INLINE { return result; })

template <std::uint32_t kVectors>
HWY_NOINLINE bool interpret(std::span<const Instruction> code, std::uint32_t first, const auto& lanes,
                            ProgramFrame& frame) {
  using enum Opcode;
  const Column* const columns = frame.columns.data();
  Accumulator<kVectors> accumulator;
  accumulator.first = first;
  accumulator.for_each([](Floats& a, std::size_t /*at*/) MYELIN_INLINE { a = splat(0); });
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
      case kLess: MYELIN_OF_TWO(truth(a < b)); break;
      case kGreater: MYELIN_OF_TWO(truth(b < a)); break;
      case kLessEqual: MYELIN_OF_TWO(truth(a <= b)); break;
      case kGreaterEqual: MYELIN_OF_TWO(truth(b <= a)); break;
      case kEqual: MYELIN_OF_TWO(truth(a == b)); break;
      case kAnd: MYELIN_OF_TWO(hn::And(a, b)); break;
      case kOr: MYELIN_OF_TWO(hn::Or(a, b)); break;
      case kZeroWhere: MYELIN_OF_TWO(hn::IfThenZeroElse(b > splat(0), a)); break;
      case kSelect: accumulator.select(columns[operands[0]], columns[operands[1]]); break;
      case kNegate: MYELIN_OF_ONE(hn::Xor(a, splat(-0.0F))); break;
      case kAbs: MYELIN_OF_ONE(magnitude(a)); break;
      case kSqrt: MYELIN_OF_ONE(hn::Sqrt(a)); break;
      // The sum gives a zero one sign on all instruction sets.
      case kFloor: MYELIN_OF_ONE(hn::Floor(a) + splat(0)); break;
      case kExp: accumulator.call(apply_in_place<exponential>); break;
      case kExprel: accumulator.call(apply_in_place<relative_exponential>); break;
      case kLog: accumulator.call(apply_in_place<logarithm>); break;
      case kSin: accumulator.call(apply_in_place<sine>); break;
      case kCos: accumulator.call(apply_in_place<cosine>); break;
      case kNot: MYELIN_OF_ONE(splat(1) - a); break;
      case kStore: accumulator.store(&frame.registers[operands[0] * kTileSlots + first % kTileSlots]); break;
      case kAssign: finite &= accumulator.assign(frame.state->array(operands[0]), lanes); break;
      case kFire: accumulator.list(frame.fired, lanes); break;
    }
    // clang-format on
  }
  return finite;
}

#undef MYELIN_OF_ONE
#undef MYELIN_OF_TWO

bool run_all(std::span<const Instruction> code, NeuronRange slots, ProgramFrame& frame) {
  bool finite = true;
  const auto singly = [&](std::uint32_t slot, const auto& lanes)
                          MYELIN_INLINE { finite &= interpret<1>(code, slot, Partial{lanes.mask()}, frame); };
  std::uint32_t at = std::min<std::uint32_t>(round_up(slots.first, kWidth), slots.last);
  if (slots.first < at) for_each_vector({slots.first, at}, singly);
  for (; at + kMostVectors * kWidth <= slots.last; at += kMostVectors * kWidth)
    finite &= interpret<kMostVectors>(code, at, Whole{}, frame);
  for (; at + 4 * kWidth <= slots.last; at += 4 * kWidth) finite &= interpret<4>(code, at, Whole{}, frame);
  if (at < slots.last) for_each_vector({at, slots.last}, singly);
  return finite;
}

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

bool run_instructions(std::span<const Instruction> code, NeuronRange slots, ProgramFrame& frame) {
  return HWY_DYNAMIC_DISPATCH(run_all)(code, slots, frame);
}

void make_uniform(std::span<const std::uint32_t> words, float* numbers) {
  HWY_DYNAMIC_DISPATCH(to_uniform)(words, numbers);
}

}  // namespace myelin::engine
#endif
