#include "launch/snapshot_schedule.h"

#include <map>
#include <numeric>

#include "model/projection_change.h"

namespace myelin {
namespace {

constexpr double kShareOfFreeDisk = 0.1;
constexpr double kRecomputingMs = 4000;
constexpr double kLeastTickMs = 0.02;
// For a paced node: about a tenth of what four large modules write anyway.
constexpr double kMostSnapshotBytesATick = 4000;
constexpr Tick kHourTicks = 3'600'000;
// Each is a file for each module, which checks and repairs have to look at.
constexpr double kMostUnaskedSnapshots = 512;

// An intervention may set any of these weights, which are part of the state from then on.
double settable_bytes(const Model& model, const Part& part) {
  const auto can_set = [&](const Sensor& sensor) { return sensor.intervenes_in(part.module); };
  if (std::ranges::none_of(model.sensors, can_set)) return 0;
  double synapses = 0;
  for (const Projection& projection : model.projections) {
    if (projection.to.module == part.module && !projection.learns() &&
        projection.synapses() <= kMostSetSynapses)
      synapses += projection.synapses() * clipped(projection.to, part.neurons).size() / projection.to.size();
  }
  return sizeof(float) * synapses;
}

// A copy's memory has its state and two chunks of blocks. A snapshot in pages has up to ten.
double snapshot_bytes_at_most(const Setup& setup, ModuleId part, const ModuleCost& cost) {
  const bool learns = std::ranges::any_of(setup.model.projections, [&](const Projection& projection) {
    return projection.learns() && projection.to.module == setup.model.part(part).module;
  });
  return cost.bytes + (learns ? 4 * cost.tail_bytes : 0) +
         settable_bytes(setup.model, setup.model.part(part));
}

// After the first hour the gaps grow with the run's age, since its end may be only a way of saying never.
// A short run gets that hour too, for when it is extended.
std::vector<Tick> spaced_snapshots(const RunOptions& options, double gap) {
  const Tick from = options.forked_at.value_or(options.first_tick);
  const Tick end = std::min(std::max(options.end, from + kHourTicks), kMaxTick);
  std::vector<Tick> ticks;
  for (double age = gap; age < static_cast<double>(end - from); age += gap * std::max(age / kHourTicks, 1.0))
    ticks.push_back(round_down(from + static_cast<Tick>(age), kBlockTicks));
  return ticks;
}

}  // namespace

void schedule_snapshots(Setup& setup, std::span<const ModuleCost> costs) {
  std::map<NodeId, double> on_node;
  std::map<std::string, double> on_host;
  for (ModuleId part = 0; part < costs.size(); ++part) {
    for (const NodeId home : setup.plan.homes[part]) {
      const double bytes = snapshot_bytes_at_most(setup, part, costs[part]);
      on_node[home] += bytes;
      on_host[setup.nodes[home].host] += bytes;
    }
  }
  RunOptions& options = setup.options;
  double most = std::min<double>(kMostUnaskedSnapshots, kMaxSnapshots - options.snapshots.size());
  // Nodes recompute a larger brain at about the pace of the clock.
  const double work = std::reduce(setup.plan.work.begin(), setup.plan.work.end());
  double gap = std::max(kRecomputingMs / std::clamp(work, kLeastTickMs, 1.0), 2.0 * kChunkTicks);
  for (const auto& [node, bytes] : on_node) {
    const NodeSpec& spec = setup.nodes[node];
    most = std::min(most, kShareOfFreeDisk * spec.free_disk / std::max(on_host[spec.host], 1.0));
    if (options.paced) gap = std::max(gap, bytes / kMostSnapshotBytesATick);
  }
  std::vector<Tick> ticks = spaced_snapshots(options, gap);
  while (static_cast<double>(ticks.size()) > most) ticks = spaced_snapshots(options, gap *= 1.1);
  std::ranges::set_difference(ticks, options.snapshots, std::back_inserter(options.unasked_snapshots));
  std::ranges::copy(options.unasked_snapshots, std::back_inserter(options.snapshots));
  std::ranges::sort(options.snapshots);
}

}  // namespace myelin
