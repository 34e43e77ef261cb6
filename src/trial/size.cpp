#include "trial/size.h"

#include "engine/plasticity/synapses.h"
#include "placement/memory.h"

namespace myelin::trial {

double expected_bytes(const Model& model, const Wiring& wiring, ModuleId module) {
  double bytes = least_bytes(model, wiring, module);
  const engine::SlotLayout layout(model.modules[module]);
  for (const std::uint32_t index : wiring.modules[module].projections) {
    if (model.projections[index].plasticity) bytes += engine::table_bytes(model.projections[index], layout);
  }
  return bytes;
}

}  // namespace myelin::trial
