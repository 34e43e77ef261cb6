#include "client/reports/zone_risks.h"

#include <fmt/core.h>

#include "model/wording.h"

namespace myelin {

ZoneRisks::ZoneRisks(const Setup& setup, bool over) : domains_(setup.nodes) {
  for (NodeId node = 0; node < (over ? setup.nodes.size() : setup.own_nodes()); ++node) {
    if (!setup.nodes[node].retired) usable_.push_back(node);
  }
}

bool ZoneRisks::has_node_outside(const std::string& zone) const {
  return std::ranges::any_of(usable_,
                             [&](NodeId node) { return domains_.sole_zone(std::array{node}) != zone; });
}

void ZoneRisks::see_copies(std::span<const NodeId> nodes, const std::function<std::string()>& what) {
  const std::string zone = domains_.sole_zone(nodes);
  if (zone.empty() || std::ranges::count(of_copies_, zone, &ZoneRisk::zone) > 0) return;
  of_copies_.push_back({zone,
                        fmt::format("the loss of zone {} would cost saved ticks: it has every copy of {}",
                                    in_quotes(zone), what()),
                        !has_node_outside(zone)});
}

std::string ZoneRisks::zone_of_two(std::span<const NodeId> members) const {
  std::string zone;
  for (std::size_t first = 0; first < members.size() && zone.empty(); ++first)
    zone = domains_.sole_zone(std::array{members[first], members[(first + 1) % members.size()]});
  return zone;
}

void ZoneRisks::see_members(std::span<const NodeId> members) {
  const std::string zone = zone_of_two(members);
  if (zone.empty()) return;
  const auto could_take_a_seat = [&](NodeId node) { return domains_.lost_with(node, members) == 0; };
  of_members_ = ZoneRisk{
      zone,
      fmt::format("the loss of zone {} would halt the run, and could cost its last saved ticks: it has a "
                  "majority of the input log's members",
                  in_quotes(zone)),
      !has_node_outside(zone) || std::ranges::none_of(usable_, could_take_a_seat)};
}

std::vector<ZoneRisk> ZoneRisks::all() const {
  std::vector<ZoneRisk> risks = of_copies_;
  if (of_members_) risks.push_back(*of_members_);
  return risks;
}

}  // namespace myelin
