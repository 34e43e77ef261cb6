#pragma once

#include "node/tick_port.h"
#include "store/module_log.h"

namespace myelin {

// A computing copy's hold on its runner. It tells the runner what the tail has and has room for, and checks
// the runner's blocks against the tail or adds them to it.
class Computation {
 public:
  Computation(RunContext& context, ModuleLog& log, TickPort& port, ModuleId module,
              std::shared_ptr<const SynapseLists> lists);
  ~Computation();
  Computation(const Computation&) = delete;
  Computation& operator=(const Computation&) = delete;

  void poll();
  // The tail has been replaced.
  void start_over();
  // One will be made within two blocks.
  void ask_for_checkpoint() { checkpoint_wanted_ = true; }

  Tick tick() const { return output_->tick; }  // the next to compute, or -1
  bool live() const { return tick() >= log_.tail(module_).end(); }
  FeedId waiting_for() const { return output_->waiting_for; }
  Nanos tick_cost() const { return output_->tick_cost; }

 private:
  void offer_tail(RunnerOrders& orders);
  Tick room_until() const;
  void take(const BlockPtr& block, const CheckpointPtr& checkpoint);
  void fail(const std::string& failure);

  RunContext& context_;
  ModuleLog& log_;
  TickPort& port_;
  const ModuleId module_;
  std::shared_ptr<RunnerOutput> output_;
  bool checkpoint_wanted_ = false;

  // What the runner has been told.
  Tick checkpoint_ = -1;
  Tick handed_until_ = -1;
  std::optional<std::pair<Tick, Tick>> logged_end_and_room_;
};

// Whether the tail may grow. This bounds a node's memory while saving is stalled or its disk is slow.
bool has_room(const Tail& tail, Tick saved);

}  // namespace myelin
