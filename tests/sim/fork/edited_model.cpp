#include "sim/fork/edited_model.h"

#include "engine/lockstep.h"
#include "fork/model_edit.h"
#include "model/load.h"

namespace myelin::sim {

void edit_model(Random& random, Setup& setup) {
  const Model parent = setup.model;
  const Tick first = setup.options.first_tick;
  const Tick at = first + random.spread(1, std::max<Tick>((setup.options.end - first) / 2, 1));
  Serial serial;
  Lockstep run(parent, {.first_tick = first}, serial, serial);
  std::vector<std::vector<TickOutput>> outputs;
  while (run.tick() < at) {
    run.step();
    outputs.push_back(run.outputs());
  }

  Model edited = parent;
  if (!edited.projections.empty())
    edited.projections.erase(edited.projections.begin() + random.below(edited.projections.size()));
  ModelEdit edit = compare_models(parent, std::move(edited), at, first);
  const Wiring wiring(edit.model);
  const SentSpikes sent = [&](const Link& link, Tick tick) {
    return outputs.at(tick - first)[link.source].fired;
  };
  for (ModuleId module = 0; module < parent.modules.size(); ++module) {
    edit.model.carried->states[module] = join_states({carry_state(
        *run.engine(module), sent, edit.model, wiring, module, edit.kinship, setup.numerics, serial)});
  }
  check_decoded(edit.model);
  setup.model = std::move(edit.model);
}

}  // namespace myelin::sim
