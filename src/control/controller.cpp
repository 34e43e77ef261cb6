#include "control/controller.h"

#include "control/repair/repair.h"
#include "control/repair/reserves.h"

namespace myelin {

Rebalancing Controller::review() {
  // The repair would take a slow node's modules at once, so a spare is looked for first.
  Rebalancing change = rebalancer_.replace_slow_nodes();
  const auto is_open = [&] { return change.place.moves.empty(); };
  if (is_open()) change.place = repair_placement(context_, detector_);
  if (is_open()) change = leads_.review();
  // A new reserve fetches a whole tail from nodes that have no time to spare.
  if (is_open() && !leads_.is_catching_up()) change.place = choose_reserves(context_, detector_);
  if (is_open()) change = second_copies_.review();
  if (is_open()) change = rebalancer_.review();
  for (const NodeId node : change.still_slow) detector_.find_still_slow(node);
  return change;
}

}  // namespace myelin
