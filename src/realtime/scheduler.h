#pragma once

#include "realtime/pacer.h"
#include "realtime/precedence.h"
#include "realtime/runner.h"

namespace myelin {

// The receiving thread's state machine for one run. It takes in frames and the node's orders, opens the
// pacer's gate, and wakes as many compute threads as there is then work for.
class Scheduler final : public TickActor {
 public:
  Scheduler(std::shared_ptr<TickHost> host, NodeId self, std::shared_ptr<const Blueprint> run, RunView view,
            std::shared_ptr<ClaimedMemory> claims = std::make_shared<ClaimedMemory>());

  // The node's thread posts these.
  void follow(RunView view);
  void open(ModuleId module, std::shared_ptr<const SynapseLists> lists);
  // These modules are built ahead of any call to compute them, and stay built after it.
  void keep_built(const std::vector<ModuleId>& modules);
  void order(ModuleId module, RunnerOrders orders) { runners_.at(module).obey(std::move(orders)); }
  void close(ModuleId module) { runners_.at(module).close(); }
  // The ticks that the input log has sealed since the last call. Those before `oldest` may be forgotten.
  void add_samples(std::uint32_t sensor, const Raster& sealed, Tick oldest);
  // Frames or Subscribe, once check_feeds() has passed it.
  void receive(Peer from, const Message& message);
  void forget(Peer client) { outlets_.forget(client); }

  // From any thread.
  TickFigures figures() const { return context_->figures.read(context_->round_trips.recent()); }

  std::unique_ptr<TickWorker> make_worker(unsigned thread) override;
  bool receive(Peer from, ByteView datagram) override;
  Nanos poll() override;

 private:
  Runner& runner_of(ModuleId module);
  void read_clock();
  Tick ticks_at_a_time() const;
  bool is_supplied(Pacer::Gate gate) const;
  Nanos poll_runners(Tick limit);

  const std::shared_ptr<TickContext> context_;
  Agenda agenda_;
  bool agenda_changed_ = true;
  Nanos now_ = 0;
  Tick step_ = 1;  // of the pacer's gate
  Inlets inlets_{*context_, agenda_.view, now_};
  Outlets outlets_{*context_, agenda_.view};
  Precedence precedence_{*context_, agenda_.view};
  std::vector<Precedence::Copy> copies_;
  std::map<ModuleId, Runner> runners_;
};

}  // namespace myelin
