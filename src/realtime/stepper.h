#pragma once

#include "engine/engine.h"
#include "protocol/run_context.h"
#include "realtime/track.h"

namespace myelin {

// Drives one module's engine and gathers its ticks into blocks. Its pipeline says which thread may call what.
class Stepper {
 public:
  // `lists` are those into the module that the run keeps apart. They are let go once it is built.
  // `threads`, `share` and `claim_memory` are as in EngineOptions.
  Stepper(std::shared_ptr<const Blueprint> run, ModuleId module, unsigned threads,
          std::shared_ptr<const SynapseLists> lists = nullptr, double share = 1,
          ClaimMemory claim_memory = {});

  void build(Parallel& parallel);
  // A checkpoint's pages go first, in order. Both throw DecodeError.
  void absorb(const FileId& id, ByteView file, Parallel& parallel);
  void load(const Checkpoint& checkpoint, Parallel& parallel);
  // Both in one.
  void load(const Checkpoint& checkpoint, const PageSource& pages, Parallel& parallel);
  Tick tick() const { return engine_->tick(); }

  double share() const { return share_; }
  // From the first that sends to the last.
  NeuronId projecting_neurons() const { return projecting_.size() / run_->model.module_of(module_).steps; }
  // The synaptic events of each tick of the open block.
  std::span<const std::uint64_t> events() const { return open_.synaptic_events; }
  Engine& engine() { return *engine_; }
  // Runs `work`, and says why the module cannot go on, if it cannot.
  static std::string failure_of(const std::function<void()>& work);

  // What the open block takes in: all at once, or what the ticks before `stop` need of one of Feeds::into.
  // That returns how far they can go.
  void take_logged(const Block& block);
  Tick take_intake(std::size_t index, const Track& heard, const Track& own, Tick stop);
  void prefetch_intake() const;

  // Computes up to `stop`, within the open block.
  void run(Tick stop);
  void run(Tick stop, Parallel& parallel);
  // Or a tick in the engine's stages. open() gives nothing if the tick must not overlap, and would.
  std::optional<std::size_t> open(Tick tick, bool overlaps);
  void gather_sent(Tick tick);
  void close();
  // Once the open block is computed.
  void close_block();
  // Or the same in two halves, if it ends with no state to save. Ticks may be opened and advanced between
  // them and during the second, which encodes the spikes, but none may be closed.
  bool may_encode_later() const { return !makes_checkpoint_ && !page_due(tick()); }
  void end_block();
  void encode_block();
  // In lock-step: gives what the open block has so far, which stays open.
  void cut_stub();
  // Turns that stub into a checkpoint within the block, which load() takes too and then leaves in `block`.
  void save_midway();
  // Sets `projected` from blocks, for ticks before a checkpoint that receivers may still need.
  void recall(const std::vector<BlockPtr>& blocks);

  // Makes the open block end with a checkpoint, whether or not one is due. One in pages cannot be hurried.
  void add_checkpoint() { makes_checkpoint_ = pages_ == 0; }
  // The memory that such a one needs, or 0 if it is in pages.
  std::size_t checkpoint_room() const { return pages_ == 0 ? checkpoint_bytes_ + checkpoint_bytes_ / 8 : 0; }
  // The memory to make ready now: for a state and a page at the open block's end, or for a large state that
  // is due some blocks later.
  std::vector<std::size_t> upcoming_rooms();
  std::vector<Bytes> rooms;  // those that have been made ready

  // What the last call gave.
  Raster projected;               // the spikes that may cross a link, packed as in dense_ticks.h
  std::vector<Raster> actuators;  // for each of the module's
  std::shared_ptr<Block> block;   // that it closed or cut, without times
  CheckpointPtr checkpoint;       // if one is due at that block's end
  PageFilePtr page;               // likewise

 private:
  // One of Feeds::into, with what each tick needs of it side by side: small modules find nothing in cache.
  struct Inflow {
    Raster ticks;  // of the open block
    const Feed* feed;
    Tick reach;
    bool is_link;
    bool has_gaps;     // between a link's senders
    NeuronRange hull;  // around them
  };

  void open_block();
  void open_intake();
  void open_record();
  void load_midway(const Checkpoint& from);
  void take_logged(const std::vector<Bytes>& intake, Tick to);
  void prepare_intake(Tick tick);
  void record();
  void encode_record(Digest state);
  bool checkpoint_is_near() const;
  Bytes take_room(std::size_t bytes);
  std::optional<std::size_t> page_due(Tick tick) const;
  void cut_page();
  void make_checkpoint(Bytes state, std::vector<Digest> pages);
  void decode_fired(ByteView recorded, ByteView unrecorded, Tick from,
                    const std::function<void(std::span<const NeuronId>)>& take) const;
  void project(std::span<const NeuronId> fired);

  const std::shared_ptr<const Blueprint> run_;
  const ModuleId module_;
  const unsigned threads_;
  const double share_;
  const ClaimMemory claim_memory_;
  const ModuleWiring& wiring_;
  // These count spikes, of which a neuron has one for each step.
  const NeuronId width_;
  std::vector<NeuronRange> tract_ranges_;  // of all tracts, so they may overlap
  NeuronRange tract_hull_;
  std::vector<NeuronRange> recorded_ranges_;
  std::vector<NeuronRange> unrecorded_ranges_;
  NeuronRange projecting_;  // around all senders

  std::shared_ptr<const SynapseLists> lists_;
  Bytes first_state_;  // of a module that cannot be built again without them
  std::unique_ptr<Engine> engine_;
  std::size_t checkpoint_bytes_ = 0;  // of the last, without what is in pages
  std::size_t pages_ = 0;             // of each
  std::vector<Digest> swept_;         // the pages of the next, so far
  std::size_t absorbed_ = 0;
  Intake step_intake_;
  TickOutput output_;
  std::vector<NeuronId> unpacked_;
  std::vector<NeuronId> sent_;
  std::vector<std::uint32_t> bitmap_;

  Digest digest_ = 0;
  std::vector<Inflow> intake_;
  Tick intake_to_ = 0;
  // Between the halves of closing a block.
  Digest ended_state_ = 0;
  std::vector<Raster> ended_intake_;

  Raster recorded_;
  Raster unrecorded_;
  RecordBlock record_;
  Block open_;
  bool makes_checkpoint_ = false;
  bool has_ordered_room_ = false;  // for a checkpoint that is near
};

}  // namespace myelin
