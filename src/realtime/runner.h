#pragma once

#include <deque>

#include "platform/lifeline.h"
#include "realtime/inlets.h"
#include "realtime/next_job.h"
#include "realtime/outlets.h"
#include "realtime/runner_orders.h"
#include "realtime/stepper.h"
#include "realtime/timekeeper.h"

namespace myelin {

// Computes one module on this node. Ticks that the tail already has are recomputed from their logged intake;
// later ones wait for the pacer and for every incoming feed. So a first start, a restart and a take-over are
// all the same thing.
class Runner {
 public:
  // `job_ended` asks for a poll.
  Runner(TickContext& context, Inlets& inlets, Outlets& outlets, ModuleId module,
         std::shared_ptr<const SynapseLists> lists, std::function<void()> job_ended);
  ~Runner();
  Runner(const Runner&) = delete;
  Runner& operator=(const Runner&) = delete;

  void obey(RunnerOrders orders);
  // Ticks before `limit` may begin. Returns when to call it again, if nothing else changes.
  Nanos poll(Tick limit);
  Nanos tick_cost() const { return timekeeper_.cost(); }

 private:
  using Work = std::function<void(Stepper&, Parallel&)>;
  using Done = std::function<void(const JobTimes&)>;

  void start_over();
  void listen();
  Tick known_until() const;
  Nanos wait_for_feeds();
  bool has_twin() const;
  Tick rank_of_catching_up(Tick tick) const;
  double threads_for(Nanos cost, Tick ticks) const;
  Tick ticks_for_a_job(Tick in_hand) const;

  void submit(Tick rank, double threads, Work work, Done done);
  void load();
  void replay();
  void prepare();
  void step(Tick in_hand);
  void stepped(Tick stop, const JobTimes& times);
  void cut_stub();
  void close_block();
  void hand_back_block();
  void make_checkpoint_room();
  void for_each_source(const auto& visit);

  TickContext& context_;
  Inlets& inlets_;
  Outlets& outlets_;
  const ModuleId module_;
  const std::function<void()> job_ended_;
  std::shared_ptr<Stepper> stepper_;
  Timekeeper timekeeper_{context_, module_};
  std::vector<FeedId> outgoing_;  // links, then actuators
  Raster projected_;
  std::vector<Raster> actuators_;
  Tick stride_ = kBlockTicks;  // a job ends at a multiple of this, where frames may be due

  RunnerOrders orders_;  // whose logged blocks move to the queue
  std::deque<BlockPtr> logged_;

  Tick tick_ = -1;  // the next to compute
  Tick stub_reach_ = -1;
  bool busy_ = false;
  bool block_complete_ = false;
  bool prepared_ = false;
  bool has_logged_intake_ = false;  // of the open block
  Tick listening_from_ = -1;
  Nanos waiting_since_ = kNever;
  Bytes checkpoint_room_;
  Lifeline lifeline_;
};

}  // namespace myelin
