#pragma once

#include <mutex>

#include "realtime/runner.h"

namespace myelin {

// The tick path's state machine for one run. It takes in frames, starts each module's next job as soon as
// that may begin, and sends what the jobs give. A turn looks only at the modules for which something has
// changed.
class Scheduler final : public TickActor {
 public:
  Scheduler(std::shared_ptr<TickHost> host, NodeId self, std::shared_ptr<const Blueprint> run, RunView view);

  // The node's thread posts these.
  void follow(RunView view);
  void open(ModuleId module, std::shared_ptr<const SynapseLists> lists);
  void order(ModuleId module, RunnerOrders orders);
  void close(ModuleId module) { runners_.erase(module); }
  // The ticks that the input log has sealed since the last call. Those before `oldest` may be forgotten.
  void add_samples(std::uint32_t sensor, const Raster& sealed, Tick oldest);
  // Frames or Subscribe, once check_feeds() has passed it.
  void receive(Peer from, const Message& message);
  void disconnected(Peer peer);

  // From any thread.
  TickFigures figures() const;

  bool receive(Peer from, ByteView datagram) override;
  Nanos poll() override;

 private:
  void read_clock();
  void move_gate();
  void pass_on_own_frames();
  void poll_runners(Tick limit);

  TickContext context_;
  Inlets inlets_{context_};
  Outlets outlets_{context_};
  std::vector<Raster> samples_;  // by sensor
  std::map<ModuleId, Runner> runners_;

  Pacer::Gate gate_{0, INT64_MIN};
  std::vector<ModuleId> stirred_;
  Nanos poll_all_at_ = INT64_MIN;
  Nanos turn_due_ = kNever;

  mutable std::mutex figures_mutex_;
  TickFigures figures_;
};

}  // namespace myelin
