#include "node/arrival.h"

#include <spdlog/spdlog.h>

#include "node/shipping.h"

namespace myelin {

void Arrival::count(const msg::Shipment& shipment) { bytes_ += bytes_in(shipment); }

std::string Arrival::duration_until(Step step) const {
  return has_made(step) ? std::to_string((time_of(step) - began_) / kMillisecond) : "-";
}

void Arrival::note(Step step, Tick tick) {
  if (has_made(step)) return;
  made_[static_cast<std::size_t>(step)] = context_.now;
  if (step < Step::kOnTime) return;
  const std::string name = context_.run->model.part_name(module_);
  if (step != Step::kOnTime) {
    return spdlog::info("module {} {} here at tick {}, after {} ms", name,
                        step == Step::kTookOver ? "is taken over" : "is logged", tick, duration_until(step));
  }
  spdlog::info(
      "module {} is on time here at tick {}, after {} ms and {} bytes (ms until built {}, state asked for "
      "{}, "
      "state here {}, loaded {})",
      name, tick, duration_until(step), bytes_, duration_until(Step::kBuilt), duration_until(Step::kAsked),
      duration_until(Step::kStateCame), duration_until(Step::kLoaded));
}

}  // namespace myelin
