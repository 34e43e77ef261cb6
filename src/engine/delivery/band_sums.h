// A band's last sums of a step, which its cells add themselves. That saves a pass through their state.
#pragma once

#include "engine/buffer.h"
#include "engine/delivery/fold_kernels.h"

namespace myelin::engine {

class BandSums {
 public:
  // With all sums zero.
  void begin(NeuronRange band);
  // That of slots.first. Each population may have one such run of each sign.
  std::uint32_t* sums_of(NeuronRange slots, bool inhibitory);
  std::vector<std::uint32_t>& carries(bool inhibitory) { return carries_[inhibitory ? 1 : 0]; }
  // Once those are complete, and have no carries.
  void leave(NeuronRange slots, bool inhibitory, float unit) { runs_.push_back({slots, inhibitory, unit}); }

  // For some slots of one population.
  void find(NeuronRange slots, LastInput& last);
  // Once all that were left have been added, and so are zero again.
  void end() { is_zero_ = true; }

 private:
  struct Run {
    NeuronRange slots;
    bool inhibitory;
    float unit;
  };

  std::uint32_t* first(bool inhibitory) { return sums_.data() + (inhibitory ? sums_.size() / 2 : 0); }

  Buffer<std::uint32_t> sums_;
  std::array<std::vector<std::uint32_t>, 2> carries_;
  std::vector<Run> runs_;
  std::uint32_t origin_ = 0;
  bool is_zero_ = true;
};

}  // namespace myelin::engine
