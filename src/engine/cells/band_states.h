// The neurons' state while threads share a module's narrow bands.
//
// A processor prefetches past the end of a loop, and so takes the start of the next band from the core that
// is working on it, in every step. Each band therefore has a copy that lies apart, and the module's own
// arrays are brought up to date only for what changes them between steps.
#pragma once

#include "engine/cells/cells.h"

namespace myelin::engine {

class BandStates {
 public:
  BandStates(CellState& whole, const SlotLayout& layout, unsigned threads);

  // Where the state of a slot now is.
  CellState& at(std::uint32_t slot) { return are_apart_ ? bands_[index_of(slot)].state : whole_; }
  const CellState& at(std::uint32_t slot) const { return are_apart_ ? bands_[index_of(slot)].state : whole_; }

  // Before the module's own arrays are used,
  void join();
  // and before the bands take many steps.
  void set_apart();

 private:
  struct Band {
    NeuronRange slots;
    CellState state;
  };

  std::size_t index_of(std::uint32_t slot) const { return slot / width_ - first_band_; }

  CellState& whole_;
  std::uint32_t width_;
  std::uint32_t first_band_;
  std::vector<Band> bands_;  // none if that would gain nothing
  bool are_apart_ = false;
};

}  // namespace myelin::engine
