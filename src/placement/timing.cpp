#include "placement/timing.h"

namespace myelin {
namespace {

// A machine's network gets slow once its cores have little time left for it.
double crowding_ms(double load) {
  constexpr double kCalmLoad = 0.75;
  constexpr double kMsPerLoad = 2;
  return kMsPerLoad * std::max(0.0, load - kCalmLoad);
}

// The first tick of a departure always waits for the last, though not for all of it, as senders go ahead.
double steps_waited(Cadence cadence) {
  return static_cast<double>(cadence.batch - 1) * (cadence.timetabled ? 0.8 : 0.5);
}

}  // namespace

Timing::Timing(const Arrangement& arrangement, double one_way_ms)
    : arrangement_(arrangement), copies_(arrangement.problem().copies), one_way_ms_(one_way_ms) {
  for (const ModuleCost& module : problem().costs.modules) peaks_.push_back(module.peak());
  for (ModuleId part = 0; part < peaks_.size(); ++part)
    is_part_.push_back(problem().model.part(part).neurons.size() < problem().model.module_of(part).size());
}

// Parts of one module need their node's threads at the same moments.
double Timing::cores_at(std::uint32_t vertex) const {
  const ModuleId module = module_of(vertex);
  if (!is_part_[module]) return peaks_[module];
  const std::vector<Part>& parts = problem().model.parts;
  double cores = 0;
  for (const ModuleId other : arrangement_.residents(node_of(vertex)))
    cores += parts[other].module == parts[module].module ? peaks_[other] : 0;
  return cores;
}

double Timing::alone_ms(std::uint32_t vertex) const {
  const NodeSpec& node = problem().nodes[node_of(vertex)];
  return cores_at(vertex) * problem().costs.modules[module_of(vertex)].share_on(node.threads) / node.speed;
}

double Timing::beside_ms(std::uint32_t vertex) const {
  const NodeId node = node_of(vertex);
  if (!is_part_[module_of(vertex)]) return 0;
  return (arrangement_.work(node) - cores_at(vertex) + arrangement_.bulk_ms(node)) /
         problem().nodes[node].power();
}

double Timing::step_ms(std::uint32_t vertex) const {
  const NodeId node = node_of(vertex);
  return std::max(
      {alone_ms(vertex) + beside_ms(vertex), arrangement_.load(node), arrangement_.bulk_ms(node)});
}

double Timing::mean_wait(const Link& link) const { return steps_waited(problem().cadence(link)); }

Edge Timing::hop(const Link& link, unsigned copy, const std::vector<Sender>& senders) const {
  const std::uint32_t from = vertex_of(link.source, arrangement_.heard_copy(link, copy));
  const std::uint32_t to = vertex_of(link.target, copy);
  const NodeId sender = node_of(from);
  const NodeId receiver = node_of(to);
  const auto reach = static_cast<double>(link.reach);
  const auto [step, computing_ms] = senders[from];
  if (sender == receiver) return {from, to, computing_ms, reach};
  const bool relayed = arrangement_.rides(&link - problem().wiring.links.data());
  const Cadence cadence = relayed ? Cadence{kTimetableTicks, true} : problem().cadence(link);
  const double wait = steps_waited(cadence);
  Edge edge{from, to, computing_ms + wait * step, cadence.timetabled ? reach : reach - wait};
  edge.cost += std::max(kWakeMs, transit_ms() + arrangement_.extra_ms(sender, receiver)) +
               (queue_ms(arrangement_.traffic(sender)) + queue_ms(arrangement_.traffic(receiver))) / 2 +
               arrangement_.bulk_ms(sender) / 2 + crowding_ms(arrangement_.load(sender)) +
               crowding_ms(arrangement_.load(receiver));
  if (relayed) {
    edge.cost *= 2;
    edge.allowance -= static_cast<double>(cadence_to_relay(link.reach).batch - kTimetableTicks);
  }
  return edge;
}

std::vector<Edge> Timing::hops() const {
  std::vector<Sender> senders;
  senders.reserve(vertices());
  for (std::uint32_t vertex = 0; vertex < vertices(); ++vertex) {
    const double step = step_ms(vertex);
    senders.push_back({step, std::max(kStepInHop * step, alone_ms(vertex) + kStepInHop * beside_ms(vertex))});
  }
  std::vector<Edge> edges;
  edges.reserve(problem().wiring.links.size() * copies_ + vertices());
  for (const Link& link : arrangement_.problem().wiring.links) {
    for (unsigned copy = 0; copy < copies_; ++copy) edges.push_back(hop(link, copy, senders));
  }
  return edges;
}

}  // namespace myelin
