#pragma once

#include "engine/engine.h"
#include "protocol/run_context.h"

namespace myelin {

// Drives one module's engine and gathers its ticks into blocks. It belongs to a compute job while that runs,
// and to its runner in between.
class Stepper {
 public:
  // `lists` are those into the module that the run keeps apart. They are let go once it is built.
  Stepper(std::shared_ptr<const Blueprint> run, ModuleId module, unsigned threads,
          std::shared_ptr<const SynapseLists> lists = nullptr);

  void build(Parallel& parallel);
  void load(const Checkpoint& checkpoint, Parallel& parallel);
  Tick tick() const { return engine_->tick(); }

  // What the open block takes in, for each of Feeds::into. It must reach as far as run() is to go.
  std::vector<Raster>& intake() { return intake_; }
  void take_logged(const Block& block);

  // Computes up to `stop`, within the open block.
  void run(Tick stop, Parallel& parallel);
  // Does as much of the next tick as the intake allows so far.
  void prepare(Parallel& parallel);
  // Once the open block is computed.
  void close_block(Parallel& parallel);
  // In lock-step: gives what the open block has so far, which stays open.
  void cut_stub();
  // Sets `projected` from blocks, for ticks before a checkpoint that receivers may still need.
  void recall(const std::vector<BlockPtr>& blocks);

  // Makes the open block end with a checkpoint, whether or not one is due.
  void add_checkpoint() { makes_checkpoint_ = true; }
  // If the open block ends with a checkpoint, about how many bytes that will take. Otherwise 0.
  std::size_t upcoming_checkpoint_bytes() const;
  Bytes checkpoint_room;  // memory for it, if any has been made ready

  // What the last call gave.
  Raster projected;               // the spikes that may cross a link, packed as in dense_ticks.h
  std::vector<Raster> actuators;  // for each of the module's
  std::shared_ptr<Block> block;   // that it closed or cut, without times
  CheckpointPtr checkpoint;       // if one is due at that block's end

 private:
  void open_block();
  void take_link(std::size_t index);
  void step(Parallel& parallel);
  std::span<const NeuronId> project(std::span<const NeuronId> fired);

  const std::shared_ptr<const Blueprint> run_;
  const ModuleId module_;
  const unsigned threads_;
  const ModuleWiring& wiring_;
  const NeuronId size_;
  std::vector<NeuronRange> recorded_ranges_;
  std::vector<NeuronRange> unrecorded_ranges_;
  NeuronRange projecting_;  // around all senders

  std::shared_ptr<const SynapseLists> lists_;
  Bytes first_state_;  // of a module that cannot be built again without them
  std::unique_ptr<Engine> engine_;
  std::size_t checkpoint_bytes_ = 0;  // of the last
  Intake step_intake_;
  TickOutput output_;

  Digest digest_ = 0;
  std::vector<Raster> intake_;
  Raster recorded_;
  Raster unrecorded_;
  RecordBlock record_;
  Block open_;
  bool makes_checkpoint_ = false;
};

}  // namespace myelin
