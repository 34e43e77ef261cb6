#pragma once

#include <map>

#include "platform/tick_host.h"

namespace myelin::sim {

class Machine;

// A machine's tick path and compute threads. Its turns take time of their own, beside the actor's.
class TickLoop final : public TickHost {
 public:
  explicit TickLoop(Machine& machine) : machine_(machine) {}

  // Runs `event` in the next turn.
  void take(std::function<void()> event);
  TickActor* actor() const { return actor_.get(); }
  void wake();
  void end_process();
  // The job that runs takes so much longer. Returns how long it has taken then.
  Nanos spend(Nanos time);
  // As compute(), but `done` is called outside any turn.
  void run_job(ComputeJob job);

  void drive(std::shared_ptr<TickActor> actor) override;
  void post(std::function<void()> task) override { take(std::move(task)); }
  Nanos now() override;
  void post_back(std::function<void()> task) override;
  void send(Peer to, Bytes datagram) override;
  std::size_t backlog(Peer to) override;
  void compute(ComputeJob job) override;

 private:
  void turn_at(Nanos time);
  void turn();
  void start_job();

  Machine& machine_;
  Nanos next_turn_ = kNever;
  Nanos busy_until_ = 0;
  std::vector<std::function<void()>> events_;
  std::multimap<std::int64_t, ComputeJob> waiting_;
  std::map<std::uint64_t, ComputeJob> computing_;
  std::uint64_t jobs_ = 0;
  unsigned busy_threads_ = 0;
  unsigned width_ = 1;  // of the job that runs
  Nanos spent_ = 0;
  std::shared_ptr<TickActor> actor_;
};

}  // namespace myelin::sim
