#include "placement/disks.h"

#include <map>

#include "protocol/setup.h"

namespace myelin {
namespace {

constexpr double kBlockFramingBytes = 36;
constexpr double kSaveBytes = 260;  // with its `Publish`, and without the digests
constexpr double kSealBytes = 42;
// A segment stays until the chunk after its own is written.
constexpr double kTailsInAModuleLog = 1.5;
// A block's counts and times, which are most of a small module's log. Its segments span four chunks.
constexpr double kLeastLogBytes = 60.0 * 4 * kChunkTicks;

double input_log_growth(const Model& model) {
  double bytes = (kSaveBytes + static_cast<double>(sizeof(Digest)) * model.part_count()) / kBlockTicks;
  for (const Sensor& sensor : model.sensors)
    bytes += kSealBytes + (sensor.holds() ? static_cast<double>(sizeof(float)) * sensor.channels : 0);
  return bytes;
}

}  // namespace

double record_growth(const Model& model, const Wiring& wiring, const Costs& costs, ModuleId part) {
  const ModuleId module = model.part(part).module;
  const NeuronRange neurons = model.part(part).neurons;
  const ModuleSpec& spec = model.modules[module];
  double spikes = 0;  // in a tick
  const bool measured = !costs.activity.spikes.empty();
  for (std::size_t index = 0; measured && index < spec.populations.size(); ++index) {
    const NeuronRange all = spec.populations[index].neurons;
    const double here = clipped(Group{module, {all}}, neurons).size();
    if (spec.populations[index].record)
      spikes += costs.activity.spikes[module][index] / kTicksInASecond * here / all.size();
  }
  // Elias-Fano coding.
  const double positions = static_cast<double>(neurons.size()) * spec.steps;
  const double bits = spikes > 0 ? spikes * (2 + std::max(std::log2(positions / spikes), 0.0)) : 0;
  const double values = wiring.modules[part].probe_values + wiring.modules[part].actuator_values;
  return bits / 8 + values * sizeof(float) + kBlockFramingBytes / kBlockTicks;
}

std::vector<DiskUse> planned_disk_uses(const Model& model, const Costs& costs, const Plan& plan,
                                       std::span<const NodeSpec> nodes, unsigned archive_copies) {
  const Wiring wiring(model);
  std::vector<DiskUse> uses(nodes.size());
  std::map<std::string, double> logs_on_host;
  for (ModuleId part = 0; part < model.part_count(); ++part) {
    const double growth = record_growth(model, wiring, costs, part) * share_on_nodes(archive_copies);
    for (const NodeId home : plan.homes[part]) {
      uses[home].growth += growth;
      logs_on_host[nodes[home].host] += kTailsInAModuleLog * costs.modules[part].tail_bytes + kLeastLogBytes;
    }
  }
  for (const NodeId member : plan.members) uses[member].growth += input_log_growth(model);
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (nodes[node].free_disk > 0)
      uses[node].free = std::max(nodes[node].free_disk - logs_on_host[nodes[node].host], 0.0);
  }
  return uses;
}

}  // namespace myelin
