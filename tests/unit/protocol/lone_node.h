// One state machine of node 0 on a simulated machine, with the test playing everyone else.
#pragma once

#include <gmock/gmock.h>

#include "protocol/run_context.h"
#include "sim/world/world.h"
#include "unit/protocol/example.h"

namespace myelin::testing {

// A test sets what the rest of the node would have learnt.
struct EditableContext : RunContext {
  using RunContext::RunContext;
  Progress& progress = state_.progress;
  Placement& placement = state_.placement;
  RunClock& clock = state_.clock;
};

class LoneNode : private Host, private TickHost {
 public:
  explicit LoneNode(Setup setup = example_setup())
      : context(*this, 0, std::make_shared<Blueprint>(std::move(setup))) {
    world_[0].clock().set(world_.now());
    world_[0].start([](Host& /*host*/) { return std::make_unique<Idle>(); });
  }

  // The tick path may still use this object as it ends.
  ~LoneNode() override { world_[0].kill(); }

  sim::Disk& files() { return world_[0].files(); }
  // Calls `poll` every millisecond, with disk jobs completing in between.
  void run_for(Nanos time, const std::function<void()>& poll) {
    for (; time > 0; time -= kMillisecond) {
      world_.run_for(kMillisecond);
      context.update_now();
      poll();
    }
  }

 private:
  struct Idle final : Actor {
    void receive(Peer /*from*/, ByteView /*message*/) override {}
    void disconnected(Peer /*peer*/) override {}
    Nanos poll() override { return kNever; }
  };

  Nanos now() override { return world_.now(); }
  Nanos since_boot() override { return world_.now() + suspended; }
  std::uint64_t random() override { return world_.random().next(); }
  Nanos unread_for() override { return unread; }
  Nanos cpu_used() override { return 0; }
  std::int64_t memory_limit() override { return memory; }
  void send(Peer to, Channel channel, Bytes message) override {
    if (stuck) (*stuck)[channel] += message.size();
    sent.emplace_back(to, decode_envelope(message).message);
  }
  std::size_t backlog(Peer to, Channel channel) override { return stuck ? (*stuck)[channel] : backlogs[to]; }
  void impair_links(const LinkConditions& /*conditions*/) override {}
  std::shared_ptr<TickHost> tick_host() override {
    return {std::shared_ptr<void>(), static_cast<TickHost*>(this)};
  }
  void drive(std::shared_ptr<TickActor> actor) override { world_[0].tick_host()->drive(std::move(actor)); }
  void post(std::function<void()> task) override { world_[0].tick_host()->post(std::move(task)); }
  void post_back(std::function<void()> task) override { world_[0].tick_host()->post_back(std::move(task)); }
  void send(Peer to, Bytes datagram) override {
    datagrams.emplace_back(to, decode_envelope(datagram).message);
  }
  std::size_t backlog(Peer to) override { return backlogs[to]; }
  void wake(unsigned threads) override { world_[0].tick_host()->wake(threads); }
  void flush() override {}
  // For both kinds of host.
  void compute(std::int64_t rank, std::function<void(Parallel&)> work, std::function<void()> done) override {
    ranks.push_back(rank);
    world_[0].tick_host()->compute(rank, std::move(work), std::move(done));
  }
  void disk(DiskLane lane, std::function<void(Files&)> work, std::function<void()> done) override {
    world_[0].disk(lane, std::move(work), std::move(done));
  }

  sim::World world_{1, 1};

 public:
  EditableContext context;
  std::vector<std::pair<Peer, Message>> sent;
  std::vector<std::pair<Peer, Message>> datagrams;
  std::vector<std::int64_t> ranks;  // of the jobs
  std::map<Peer, std::size_t> backlogs;
  Nanos unread = 0;
  std::int64_t memory = 0;
  Nanos suspended = 0;
  std::optional<std::map<Channel, std::size_t>> stuck;  // in their place: all that has been sent
};

}  // namespace myelin::testing
