#include "client/repair/given_up.h"

#include <fmt/format.h>

namespace myelin {

std::vector<std::string> describe_given_up(const ClusterView& cluster) {
  std::vector<std::string> lines;
  for (NodeId node = 0; node < cluster.nodes().size(); ++node) {
    const std::optional<msg::Status>& status = cluster.nodes()[node].status;
    if (!status || status->replica.given_up.empty()) continue;
    lines.push_back(
        fmt::format("{} has entries of the input log that the run gave up at saved tick {}, and keeps them "
                    "aside with their ticks",
                    cluster.specs()[node].name, fmt::join(status->replica.given_up, " and ")));
  }
  return lines;
}

}  // namespace myelin
