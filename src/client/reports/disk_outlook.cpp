#include "client/reports/disk_outlook.h"

#include <fmt/core.h>

namespace myelin {

DiskOutlook disk_outlook(const ClusterView& cluster) {
  const Setup& setup = cluster.setup_with_all_nodes();
  const Progress& progress = cluster.progress();
  DiskOutlook outlook;
  if (progress.phase != Phase::kRunning) return outlook;
  std::vector<DiskUse> uses(setup.nodes.size());
  for (NodeId node = 0; node < uses.size(); ++node) {
    const NodeView& view = cluster.nodes()[node];
    if (!view.reachable || !view.status) continue;
    // One that is full already is named for its trouble.
    if (view.status->trouble.empty()) uses[node] = view.status->disk;
    if (const std::string& trouble = view.status->disk.archive_trouble;
        !trouble.empty() && outlook.archive_trouble.empty()) {
      outlook.archive_trouble =
          fmt::format("{} keeps what it cannot move to the archive: {}", setup.nodes[node].name, trouble);
    }
  }
  outlook.first = first_to_fill(setup.nodes, uses);
  // Nodes count the record's growth until they begin to drop it.
  const Tick filling = setup.options.first_tick + setup.options.keep + kChunkTicks - progress.saved;
  if (outlook.first && setup.options.keep > 0 && filling > 0 &&
      outlook.first->ticks() > static_cast<double>(filling))
    outlook.first.reset();
  if (!outlook.first) return outlook;
  outlook.text = describe(*outlook.first, "the disk of " + setup.nodes[outlook.first->node].name);
  if (outlook.first->ticks() < static_cast<double>(progress.end - progress.saved)) {
    outlook.warning = fmt::format("{}. That is before the run's end: {}", outlook.text,
                                  advice_on_room(!setup.options.archive.empty()));
  }
  return outlook;
}

}  // namespace myelin
