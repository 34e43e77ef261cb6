// One thread's input sums. They are integers, so any thread may sum any rows, at any time before they are
// needed, and joining the parts gives the same bits.
#pragma once

#include <deque>

#include "engine/buffer.h"
#include "engine/delivery/fold_kernels.h"

namespace myelin::engine {

class SumSpace;

// Some of a channel's input to a run of slots.
struct PartialSums {
  std::uint32_t channel = 0;
  std::uint32_t origin = 0;  // the slot of the first sum
  std::uint32_t* sums = nullptr;
  bool is_short = false;  // as in SumsView
  int shift = 0;
  NeuronRange touched;
  std::vector<std::uint32_t> carries;
  const SumSpace* in_cache_of = nullptr;
  bool cold = false;            // their memory is not used since begin()
  std::size_t index = 0;        // in their space
  PartialSums* next = nullptr;  // in whichever list they are put
};

// A thread clears its own sums as it reads them, and uses their memory again while that is in its cache. It
// only reads those of other threads, which clear them before their next use.
class SumSpace {
 public:
  // One by one they add up exactly only if the unit is a power of two.
  enum class Carries : std::uint8_t { kOneByOne, kCounted };

  // Ends all its partial sums.
  void begin();
  // Zero sums for `slots`, which last until the next begin().
  PartialSums& open(std::uint32_t channel, NeuronRange slots, bool is_short = false);
  // For sums that have stayed untouched.
  void drop(const PartialSums& part) { note_cleared(part, 0); }
  // Adds its own sums to others of its own, which are not short, and ends them.
  void spill(const PartialSums& from, PartialSums& to);
  // For its own sums that nothing will read again, and that have not been folded.
  void release(const PartialSums& part) { release(uses_[part.index]); }
  // Joins a channel's `parts`, of any threads, in some slots of one band, and adds them to each inlet.
  // If it can, it leaves that to the cells instead, in `left`. They must have done it before the next open().
  void fold(std::span<const PartialSums* const> parts, NeuronRange slots, float unit,
            std::span<const Inlet> inlets, Carries adding = Carries::kOneByOne, WideAddend* left = nullptr);

 private:
  struct Memory {
    Buffer<std::uint32_t> sums;
    NeuronRange stale;       // indices
    std::uint64_t step = 0;  // of its last use, counting calls of begin()
  };
  struct Use {
    PartialSums partial;
    Memory memory;
    std::uint32_t cleared = 0;
  };

  void release(Use& use);
  std::vector<Memory>& spare(std::size_t size);
  SumsView view_of(const PartialSums& part) const {
    return {part.sums, part.origin, part.in_cache_of == this, part.is_short, part.shift};
  }
  void note_cleared(const PartialSums& part, std::uint32_t slots);

  std::uint64_t step_ = 0;
  std::deque<Use> uses_;
  std::size_t used_ = 0;
  std::vector<std::pair<std::size_t, std::vector<Memory>>> spare_;  // by size
  Buffer<std::uint32_t> scratch_;                                   // zero between uses
  std::vector<std::uint32_t> carries_;
};

}  // namespace myelin::engine
