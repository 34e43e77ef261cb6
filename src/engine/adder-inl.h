#if defined(MYELIN_ENGINE_ADDER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_ADDER_INL_H
#undef MYELIN_ENGINE_ADDER_INL_H
#else
#define MYELIN_ENGINE_ADDER_INL_H
#endif

#include "engine/supply-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// Adds up to a batch of events. It makes no call, which would cost the loops their registers.
class Adder {
 public:
  using Carried = std::array<std::uint32_t, kBatch + kPiece>;

  Adder(const StripSums& to, Carried& carried) : sums_(to.sums), first_(carried.data()), last_(first_) {}

  HWY_INLINE void operator()(Event event) {
    bool passed = false;  // Compilers take three instructions for what this does in one.
    asm("addl %2, %0" : "+m"(sums_[event.target]), "=@ccs"(passed) : "r"(event.weight));
    if (HWY_LIKELY(!passed)) return;
    asm("" : "+r"(event.target));  // or the address would be kept for here, in one more instruction for all
    sums_[event.target] &= INT32_MAX;
    *last_++ = event.target;
  }

  HWY_INLINE void finish(const StripSums& to) const {
    if (HWY_UNLIKELY(last_ != first_)) note_carries({first_, last_}, to);
  }

 private:
  static HWY_NOINLINE void note_carries(std::span<const std::uint32_t> targets, const StripSums& to) {
    for (const std::uint32_t target : targets) to.carries.push_back(to.first_slot + target);
  }

  std::uint32_t* sums_;
  std::uint32_t* first_;
  std::uint32_t* last_;
};

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
