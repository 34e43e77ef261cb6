// Which machines should hold each module.
#pragma once

#include <algorithm>
#include <string>

#include "model/wiring.h"

namespace myelin {

inline constexpr unsigned kMaxThreads = 1024;
inline constexpr Nanos kDefaultLead = 8 * kMillisecond;
inline constexpr float kLeastSpeed = 0.5;
inline constexpr float kMostSpeed = 1.5;

struct NodeSpec {
  std::string name;
  std::string host;
  std::uint16_t port = 0;
  std::uint32_t threads = 1;
  std::string zone;
  std::uint32_t machine = 0;  // nodes with the same number fail together
  // Of a thread, against the cluster's usual one. Only placement needs it, so it is not stored.
  float speed = 1;
  bool retired = false;  // in a client: the cluster no longer has this node of the run. Not stored
  MYELIN_FIELDS(name, host, port, threads, zone, machine)

  double power() const { return threads * double{speed}; }
};

// A module's two holders, on different machines. With one computing copy, the first computes. With two,
// a first holder normally hears from the senders' first holders, and a second from their second.
using Homes = std::vector<NodeId>;

struct Plan {
  std::vector<Homes> homes;     // by module
  std::vector<double> work;     // by module: the estimated cores that one copy takes in real time
  std::vector<NodeId> members;  // of the input log: three, on different machines
  MYELIN_FIELDS(homes, work, members)
};

enum class Fill : std::uint8_t {
  kFitted,  // nodes may be fuller than others, or idle, where that shortens loops or saves messages
  kEven,    // every node gets its share of the work
};

struct PlanOptions {
  Fill fill = Fill::kFitted;
  // Between nodes. A cluster's is taken to be usual.
  double one_way_ms = 0.8;
};

// Throws InputError with fewer than three machines.
Plan plan_placement(const Model& model, const Wiring& wiring, const std::vector<NodeSpec>& nodes,
                    unsigned copies, const PlanOptions& options = {});

}  // namespace myelin
