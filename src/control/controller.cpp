#include "control/controller.h"

#include "control/repair/repair.h"
#include "control/repair/reserves.h"

namespace myelin {

Rebalancing Controller::review() {
  Rebalancing change{repair_placement(context_, detector_)};
  const auto consult = [&](auto& adviser) {
    if (!change.place.moves.empty()) return;
    Rebalancing advice = adviser.review();
    change.place = std::move(advice.place);
    std::ranges::move(advice.reasons, std::back_inserter(change.reasons));
  };
  consult(rebalancer_);
  consult(leads_);
  // A new reserve fetches a whole tail from nodes that have no time to spare.
  if (change.place.moves.empty() && !leads_.is_catching_up())
    change.place = choose_reserves(context_, detector_);
  consult(homecomings_);
  return change;
}

}  // namespace myelin
