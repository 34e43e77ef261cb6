// Many brains wired like the lab, on the production nodes, with modules of a few neurons.
#pragma once

#include "client/client.h"
#include "sim/world/world.h"

namespace myelin::sim {

inline constexpr std::uint32_t kModulesInBrain = 40;

std::string module_text(ModuleId module);
// Each brain has two mirror sides of nodes to itself.
Setup brains_setup(std::uint32_t brains, NodeId nodes_for_brain,
                   std::uint32_t fan_out = RunOptions().fan_out);

// Of one node, to and from other nodes.
struct Traffic {
  std::int64_t messages = 0;
  std::int64_t bytes = 0;
  std::int64_t steering = 0;  // reports, bulletins and invitations
  std::int64_t steering_bytes = 0;
};

// The nodes of a setup, which have yet to be given it, and a client.
class Brains {
 public:
  Brains(std::shared_ptr<const Setup> planned, const Speed& speed, std::uint64_t seed = 1);

  Client& client() const { return *client_; }
  ClusterView& view() const { return client_->cluster(); }
  Tick saved() const { return view().progress().saved; }
  // As the client sees it.
  Tick unsaved_ticks();

  const std::shared_ptr<const Setup> setup;
  std::vector<Traffic> traffic;  // by node
  World world;

 private:
  Client* client_ = nullptr;
};

}  // namespace myelin::sim
