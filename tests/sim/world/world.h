// Machines, a network and disks on one thread, driven by one seed.
//
//   World world(seed, 3);
//   world[0].start([](Host& host) { return std::make_unique<MyActor>(host); });
//   world.after(kSecond, [&] { world[0].lose_power(); });
//   world.run_until([&] { return finished; }, 10 * kSecond);
#pragma once

#include "sim/world/network.h"

namespace myelin::sim {

class World : public Timeline {
 public:
  World(std::uint64_t seed, std::uint32_t nodes) : Timeline(seed), network_(*this, machines_, nodes) {
    while (machines_.size() < nodes) add_client().most_small_bytes = seed % 4 == 3 ? 256 : SIZE_MAX;
  }

  // The nodes, by their Peer numbers, and then the clients.
  Machine& operator[](std::uint32_t id) { return *machines_.at(id); }
  std::uint32_t size() const { return machines_.size(); }
  Machine& add_client() {
    return *machines_.emplace_back(std::make_unique<Machine>(*this, network_, size()));
  }
  Network& network() { return network_; }

 private:
  std::vector<std::unique_ptr<Machine>> machines_;
  Network network_;
};

}  // namespace myelin::sim
