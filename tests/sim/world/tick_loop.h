#pragma once

#include <deque>
#include <map>

#include "platform/tick_host.h"

namespace myelin::sim {

class Machine;

// A machine's receiving thread and compute threads. They take time of their own, beside the actor's.
class TickLoop final : public TickHost {
 public:
  explicit TickLoop(Machine& machine) : machine_(machine) {}

  // Runs `event` in the receiving thread's next turn.
  void take(std::function<void()> event);
  TickActor* actor() const { return actor_.get(); }
  void wake_receiver();
  void end_process();
  // The task that runs takes so much longer. Returns how long it has taken then.
  Nanos spend(Nanos time) { return spent_ += time; }
  // As compute(), but `done` is called outside any turn.
  void run_job(std::function<void(Parallel&)> work, std::function<void()> done);

  void drive(std::shared_ptr<TickActor> actor) override;
  void post(std::function<void()> task) override { take(std::move(task)); }
  void post_back(std::function<void()> task) override;
  void compute(std::int64_t rank, std::function<void(Parallel&)> work, std::function<void()> done) override;
  Nanos now() override;
  void wake(unsigned threads) override;
  void send(Peer to, Bytes datagram) override;
  void flush() override {}
  std::size_t backlog(Peer to) override;

 private:
  struct Thread {
    std::shared_ptr<TickWorker> worker;
    std::shared_ptr<TickWorker> busy;  // whose task is under way
    bool awake = false;
  };

  void turn_at(Nanos time);
  void turn();
  void look_for_task(std::size_t thread);

  Machine& machine_;
  Nanos next_turn_ = kNever;
  Nanos busy_until_ = 0;
  std::vector<std::function<void()>> events_;
  std::deque<Thread> threads_;
  // Those under way are kept here, so that they end with the process.
  std::map<std::uint64_t, std::pair<std::function<void(Parallel&)>, std::function<void()>>> jobs_;
  std::uint64_t jobs_begun_ = 0;
  Nanos spent_ = 0;
  std::shared_ptr<TickActor> actor_;
};

}  // namespace myelin::sim
