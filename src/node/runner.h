#pragma once

#include "links/inlets.h"
#include "links/outlets.h"
#include "node/stepper.h"
#include "node/timekeeper.h"
#include "store/module_log.h"

namespace myelin {

// Computes one module on this node. Ticks that the tail already has are recomputed from their logged intake
// and checked against it; later ones wait for the pacer and for every incoming feed, and extend the tail.
// So a first start, a restart and a take-over are all the same thing.
class Runner {
 public:
  Runner(RunContext& context, ModuleLog& log, Inlets& inlets, Outlets& outlets, ModuleId module,
         std::shared_ptr<const SynapseLists> lists);
  ~Runner();
  Runner(const Runner&) = delete;
  Runner& operator=(const Runner&) = delete;

  // Ticks before `limit` may begin.
  void poll(Tick limit);
  // The tail has been replaced.
  void start_over() {
    ++generation_;
    tick_ = -1;
  }
  // One will be made within two blocks.
  void ask_for_checkpoint() { checkpoint_wanted_ = true; }

  Tick tick() const { return tick_; }  // the next to compute, or -1
  bool live() const { return tick_ >= log_.tail(module_).end(); }
  FeedId waiting_for() const { return waiting_for_; }

 private:
  bool has_twin() const;
  Tick rank_of_catching_up(Tick tick) const;
  void submit(Tick rank, std::function<void(Stepper&, Parallel&)> work, std::function<void()> done);
  void load(const CheckpointPtr& checkpoint);
  void listen();
  Tick known_until();
  void compute(Tick stop, BlockPtr logged);
  void computed(Tick stop);
  void take_block();
  void make_checkpoint_room();
  void offer_feeds(bool offered);
  void for_each_source(const auto& visit);

  RunContext& context_;
  ModuleLog& log_;
  Inlets& inlets_;
  Outlets& outlets_;
  const ModuleId module_;
  const std::shared_ptr<Stepper> stepper_;
  Tick stride_ = kBlockTicks;  // a job ends at a multiple of this, where frames may be due

  Tick tick_ = -1;
  bool busy_ = false;
  bool has_logged_intake_ = false;  // of the open block
  std::uint64_t generation_ = 0;
  Tick listening_from_ = -1;
  FeedId waiting_for_ = kNoFeed;
  Nanos waiting_since_ = kNever;

  FeedSource projected_;
  std::vector<FeedSource> actuators_;
  Timekeeper timekeeper_{context_};
  bool checkpoint_wanted_ = false;
  Bytes checkpoint_room_;
  std::shared_ptr<std::string> error_ = std::make_shared<std::string>();  // of the last job
  Lifeline lifeline_;
};

// Whether the tail may grow. This bounds a node's memory while saving is stalled or its disk is slow.
bool has_room(const Tail& tail, Tick saved);

}  // namespace myelin
