#pragma once

#include "engine/buffer.h"
#include "engine/random.h"

namespace myelin::engine {

// A module's spike sources. They have no state: what they fire depends on the tick alone.
class Sources {
 public:
  Sources(const Model& model, const Part& part);

  // Neurons of one population, for one thread at a time. They are in order, and cover the own sources.
  struct Piece {
    std::uint32_t source;
    NeuronRange neurons;
  };
  static constexpr NeuronId kLargestPiece = 8192;
  const std::vector<Piece>& pieces() const { return pieces_; }

  // Ascending, in `room` for kLargestPiece.
  std::span<const NeuronId> fire(const Piece& piece, Tick tick, Buffer<NeuronId>& room) const;

 private:
  struct Window {
    Tick start;
    Tick stop;
  };
  struct Source {
    NeuronRange neurons;
    // SpikeSourcePoisson.
    NoiseKey key;
    Buffer<std::int32_t> limits;
    std::vector<Window> windows;  // one for all neurons, or one for each
    // SpikeSourceArray, in order.
    std::vector<std::pair<Tick, NeuronId>> spikes;
  };

  static Source poisson_source(const Model& model, ModuleId module, std::uint32_t population);
  static NeuronId* fire_poisson(const Source& source, NeuronRange neurons, Tick tick, NeuronId* fired);

  std::vector<Source> sources_;
  std::vector<Piece> pieces_;
};

}  // namespace myelin::engine
