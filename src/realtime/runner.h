#pragma once

#include <deque>

#include "platform/lifeline.h"
#include "realtime/inlets.h"
#include "realtime/outlets.h"
#include "realtime/pipeline.h"

namespace myelin {

// Has one module computed on this node: builds it, loads its checkpoint, and tells its pipeline how far to
// go. Ticks that the tail already has take their intake from the log, and later ones from frames. So a first
// start, a restart and a take-over are all the same thing. It lives on the receiving thread.
class Runner {
 public:
  Runner(TickContext& context, const RunView& view, Inlets& inlets, Outlets& outlets, ModuleId module)
      : context_(context), view_(view), inlets_(inlets), outlets_(outlets), module_(module) {}
  ~Runner();
  Runner(const Runner&) = delete;
  Runner& operator=(const Runner&) = delete;

  // It may be opened again after it was closed.
  void open(std::shared_ptr<const SynapseLists> lists);
  void obey(RunnerOrders orders);
  void close();
  // Whether it has its engine while it is closed. Not for a module with synapse lists.
  void keep_built(bool kept);
  // Whether it is closed, and no thread works for it any more.
  bool spent() const { return !stepper_ && !pipeline_ && !busy_; }

  // Ticks before `paced_limit` may begin, and `turn` is Precedence's. Returns when to call it again.
  Nanos poll(Tick paced_limit, std::uint32_t turn, Nanos now);
  const std::shared_ptr<Pipeline>& pipeline() const { return pipeline_; }

 private:
  void make_stepper(std::shared_ptr<const SynapseLists> lists);
  void build();
  bool has_twin() const;
  bool awaits_fresh_checkpoint() const;
  void submit(std::int64_t rank, std::function<void(Stepper&, Parallel&)> work, std::function<void()> done);
  void fail(const std::string& failure);
  void free_aside(std::shared_ptr<Stepper> stepper);
  void absorb_page();
  void load();
  void start_pipeline();
  Nanos steer(Tick paced_limit, std::uint32_t turn, Nanos now);
  Nanos feed_from_log(Tick tick, Nanos now);
  Nanos watch_feeds(Tick tick, Nanos now);

  TickContext& context_;
  const RunView& view_;
  Inlets& inlets_;
  Outlets& outlets_;
  const ModuleId module_;
  std::shared_ptr<Stepper> stepper_;  // null while it is closed, unless it is kept
  bool open_ = false;
  bool kept_ = false;
  bool built_ = false;  // or being built
  bool busy_ = false;   // with a long job
  std::shared_ptr<Pipeline> pipeline_;
  bool halting_ = false;

  RunnerOrders orders_;  // whose pages and logged blocks move to the queues
  std::deque<std::pair<FileId, Bytes>> pages_;
  std::deque<BlockPtr> logged_;
  Tick fed_until_ = -1;  // the inlets have had their intake so far
  Tick listening_from_ = -1;
  Tick waiting_at_ = -1;
  Nanos waiting_since_ = 0;
  Lifeline lifeline_;
};

}  // namespace myelin
