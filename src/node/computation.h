#pragma once

#include <deque>

#include "node/head_start.h"
#include "node/intake_loader.h"
#include "node/page_loader.h"
#include "node/tick_port.h"

namespace myelin {

inline constexpr std::size_t kMostTailBytes = 256 << 20;

// A computing copy's hold on its runner. It tells the runner what the tail has and has room for, and checks
// the runner's blocks against the tail or adds them to it.
class Computation {
 public:
  struct Conditions {
    bool may_grow = true;
    bool moves_in = false;      // as in RunnerOrders
    bool awaits_state = false;  // a fresh one is on its way, so the tail's is not worth loading
  };

  Computation(RunContext& context, HeadStart& tails, PageStore& pages, TickPort& port, ModuleId module,
              std::shared_ptr<const SynapseLists> lists, Conditions conditions);
  ~Computation();
  Computation(const Computation&) = delete;
  Computation& operator=(const Computation&) = delete;

  void poll(Conditions conditions);
  // The tail has been replaced.
  void start_over();
  // One will be made within two blocks.
  void ask_for_checkpoint() { checkpoint_wanted_ = true; }
  // The same at once, within the open block. Such a checkpoint is for a twin's runner, and no part of a tail.
  void ask_for_midway() { midway_wanted_ = true; }
  CheckpointPtr take_midway() { return std::exchange(output_->midway, nullptr); }
  void go_on_from_midway(Tick tick, Bytes state);

  Tick tick() const { return output_->tick; }  // the next to compute, or -1
  // Or that of the checkpoint which it is loading.
  Tick bound_for() const { return std::max(tick(), checkpoint_); }
  bool live() const { return tick() >= tails_.tail().end(); }
  FeedId waiting_for() const { return output_->waiting_for; }
  Nanos tick_cost() const { return output_->tick_cost; }
  std::uint64_t tick_events() const { return output_->tick_events; }
  bool follows() const { return output_->follows; }
  // At most, of the spikes that its runner keeps for other modules until their ticks are saved.
  std::size_t unsaved_spike_bytes() const { return unsaved_spikes_ * sizeof(NeuronId); }
  bool built() const { return output_->built; }
  // Of its latest blocks' ticks, how many in a row.
  Tick ticks_on_time() const { return ticks_on_time_; }

 private:
  void offer_tail(RunnerOrders& orders);
  CheckpointPtr checkpoint_to_load() const;
  CheckpointPtr midway_to_load();
  // False until the spikes before it have been read.
  bool offer_checkpoint(const CheckpointPtr& checkpoint, RunnerOrders& orders);
  Tick room_until() const;
  void take(const BlockPtr& block, const CheckpointPtr& checkpoint, const PageFilePtr& page);
  void fail(const std::string& failure);

  RunContext& context_;
  HeadStart& tails_;
  PageStore& pages_;
  TickPort& port_;
  const ModuleId module_;
  std::shared_ptr<RunnerOutput> output_;
  const bool learns_ = learns(*context_.run, module_);
  bool checkpoint_wanted_ = false;
  bool midway_wanted_ = false;
  std::shared_ptr<Checkpoint> midway_;  // a twin's, until the tail has the blocks before it
  std::optional<PageLoader> loader_;
  IntakeLoader intake_{context_.host};
  Tick taken_until_ = -1;  // from the runner
  Tick ticks_on_time_ = 0;
  std::deque<std::pair<Tick, std::size_t>> sent_;  // each unsaved block's end and spikes
  std::size_t unsaved_spikes_ = 0;

  // What the runner has been told.
  Tick checkpoint_ = -1;
  Tick handed_until_ = -1;
  std::optional<std::array<Tick, 4>> limits_;
};

// Whether the tail may grow. This bounds a node's memory while saving is stalled or its disk is slow.
bool has_room(const Tail& tail, Tick saved, bool learns, bool memory_is_short = false);

}  // namespace myelin
