#include "node/arrival.h"

#include <spdlog/spdlog.h>

#include "node/shipping.h"

namespace myelin {

void Arrival::count(const msg::Shipment& shipment) { bytes_ += bytes_in(shipment); }

void Arrival::tell(const RunContext& context, ModuleId module, Tick tick) const {
  spdlog::info("module {} is on time here at tick {}, after {} ms and {} bytes",
               context.run->model.part_name(module), tick, (context.now - began_) / kMillisecond, bytes_);
}

}  // namespace myelin
