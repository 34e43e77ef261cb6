#include "engine/own/program_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/own/program_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/own/functions-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

using equations::Op;

HWY_INLINE Floats truth(Mask holds) { return hn::IfThenElseZero(holds, splat(1)); }

template <Op kOp>
HWY_INLINE Floats result_of(Floats a, Floats b, Floats c) {
  switch (kOp) {
    case Op::kNegate:
      return hn::Xor(a, splat(-0.0F));
    case Op::kAbs:
      return magnitude(a);
    case Op::kSqrt:
      return hn::Sqrt(a);
    case Op::kFloor:
      return hn::Floor(a) + splat(0);  // which gives a zero one sign on all instruction sets
    case Op::kExp:
      return growth_of(a).value;
    case Op::kExprel:
      return relative_exponential(a);
    case Op::kLog:
      return logarithm(a);
    case Op::kSin:
      return shifted_sine(a, 0);
    case Op::kCos:
      return shifted_sine(a, 0.5F);
    case Op::kNot:
      return splat(1) - a;
    case Op::kAdd:
      return a + b;
    case Op::kSubtract:
      return a - b;
    case Op::kMultiply:
      return a * b;
    case Op::kDivide:
      return a / b;
    case Op::kLess:
      return truth(a < b);
    case Op::kLessEqual:
      return truth(a <= b);
    case Op::kEqual:
      return truth(a == b);
    case Op::kAnd:
      return hn::And(a, b);
    case Op::kOr:
      return hn::Or(a, b);
    case Op::kSelect:
      return hn::IfThenElse(a > splat(0), b, c);
    default:
      return a;
  }
}

template <Op kOp>
HWY_NOINLINE void run_one(const Instruction& instruction, const Column* columns, NeuronRange slots,
                          float* registers) {
  const std::uint32_t first = slots.first / kWidth * kWidth;
  const auto from_first = [&](std::size_t operand) MYELIN_INLINE {
    const Column& column = columns[instruction.operands[operand]];
    return std::pair(column.at(first), std::size_t{column.mask & kWidth});
  };
  auto [a, a_stride] = from_first(0);
  auto [b, b_stride] = from_first(1);
  auto [c, c_stride] = from_first(2);
  float* result = registers + std::size_t{instruction.result} * kTileSlots + first % kTileSlots;
  for (const float* end = result + (slots.last - first); result < end;
       result += kWidth, a += a_stride, b += b_stride, c += c_stride)
    hn::Store(result_of<kOp>(hn::Load(kFloat, a), hn::Load(kFloat, b), hn::Load(kFloat, c)), kFloat, result);
}

template <Op... kOps>
constexpr auto kernels_of() {
  std::array<decltype(&run_one<Op::kAdd>), static_cast<std::size_t>(Op::kSelect) + 1> kernels{};
  ((kernels[static_cast<std::size_t>(kOps)] = run_one<kOps>), ...);
  return kernels;
}

void run_all(std::span<const Instruction> code, const Column* columns, NeuronRange slots, float* registers) {
  using enum Op;
  static constexpr auto kKernels =
      kernels_of<kVariable, kNegate, kAbs, kSqrt, kFloor, kExp, kExprel, kLog, kSin, kCos, kNot, kAdd,
                 kSubtract, kMultiply, kDivide, kLess, kLessEqual, kEqual, kAnd, kOr, kSelect>();
  for (const Instruction& instruction : code)
    kKernels[static_cast<std::size_t>(instruction.op)](instruction, columns, slots, registers);
}

bool store_checked(Column values, NeuronRange slots, float* array) {
  Floats faults = splat(0);
  for_each_vector(slots, [&](std::uint32_t slot, const auto& lanes) MYELIN_INLINE {
    const Floats value = hn::Load(kFloat, values.at(slot));
    faults = hn::Or(faults, hn::IfThenElseZero(lanes.mask(), value * splat(0)));  // NaN unless it is finite
    lanes.store(value, array + slot);
  });
  return hn::AllTrue(kFloat, faults == splat(0));
}

std::uint32_t* list_true(Column condition, NeuronRange slots, std::uint32_t* list) {
  for_each_vector(slots, [&](std::uint32_t slot, const auto& lanes) MYELIN_INLINE {
    list = append_fired(lanes.within(hn::Load(kFloat, condition.at(slot)) > splat(0)), slot, list);
  });
  return list;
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
HWY_EXPORT(store_checked);
HWY_EXPORT(list_true);
HWY_EXPORT(to_uniform);

void run_instructions(std::span<const Instruction> code, const Column* columns, NeuronRange slots,
                      float* registers) {
  HWY_DYNAMIC_DISPATCH(run_all)(code, columns, slots, registers);
}

bool store_column(Column values, NeuronRange slots, float* array) {
  return HWY_DYNAMIC_DISPATCH(store_checked)(values, slots, array);
}

std::uint32_t* list_where(Column condition, NeuronRange slots, std::uint32_t* list) {
  return HWY_DYNAMIC_DISPATCH(list_true)(condition, slots, list);
}

void make_uniform(std::span<const std::uint32_t> words, float* numbers) {
  HWY_DYNAMIC_DISPATCH(to_uniform)(words, numbers);
}

}  // namespace myelin::engine
#endif
