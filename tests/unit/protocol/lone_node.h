// One state machine of node 0 on a simulated machine, with the test playing everyone else.
#pragma once

#include <gmock/gmock.h>

#include "protocol/run_context.h"
#include "sim/world/world.h"
#include "unit/protocol/example.h"

namespace myelin::testing {

class LoneNode : private Host {
 public:
  explicit LoneNode(Setup setup = example_setup())
      : context(*this, 0, std::make_shared<Blueprint>(std::move(setup))) {
    world_[0].start([](Host& /*host*/) { return std::make_unique<Idle>(); });
  }

  sim::Disk& files() { return world_[0].files(); }
  // Calls `poll` every millisecond, with disk jobs completing in between.
  void run_for(Nanos time, const std::function<void()>& poll) {
    for (; time > 0; time -= kMillisecond) {
      world_.run_for(kMillisecond);
      context.now = now();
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
  std::uint64_t random() override { return world_.random().next(); }
  Nanos cpu_used() override { return 0; }
  void send(Peer to, Channel /*channel*/, Bytes message) override {
    sent.emplace_back(to, decode_envelope(message).message);
  }
  std::size_t backlog(Peer to, Channel /*channel*/) override { return backlogs[to]; }
  void impair_links(const LinkConditions& /*conditions*/) override {}
  void compute(std::int64_t rank, std::function<void(Parallel&)> work, std::function<void()> done) override {
    ranks.push_back(rank);
    world_[0].compute(rank, std::move(work), std::move(done));
  }
  void disk(DiskLane lane, std::function<void(Files&)> work, std::function<void()> done) override {
    world_[0].disk(lane, std::move(work), std::move(done));
  }

  sim::World world_{1, 1};

 public:
  RunContext context;
  std::vector<std::pair<Peer, Message>> sent;
  std::vector<std::int64_t> ranks;  // of the compute jobs
  std::map<Peer, std::size_t> backlogs;
};

}  // namespace myelin::testing
