#include "cli/edited_fork.h"

#include <fmt/format.h>

#include "cli/split_option.h"
#include "fork/carrying_over.h"
#include "launch/interrupts.h"
#include "launch/this_machine.h"

namespace myelin {

void keep_shape_of_states(const Model& source, const Model& model, MachineOptions& machines) {
  if (!keeps_parts(source, machines))
    throw InputError(
        "--split cannot change the parts of an edited model, since its carried state fits no others");
  for (ModuleId module = 0; module < model.modules.size(); ++module) {
    const auto ends = [](NeuronRange range) { return std::pair(range.first, range.last); };
    if (std::ranges::equal(probed_at_once(source, module), probed_at_once(model, module), {}, ends, ends))
      continue;
    throw InputError(
        "a replay of an edited model cannot add a probe of synaptic input: fork it with that probe instead");
  }
  machines.parts.clear();
  for (ModuleId part = 0; part < source.part_count(); ++part) machines.parts.push_back(source.part(part));
}

bool launch_edited(const RunFolder& parent, ModelEdit edit, std::string_view model_text,
                   LaunchOptions options, const ForkOrigin& origin, std::span<const entry::Seal> planned) {
  keep_shape_of_states(edit.model, edit.model, options.machines);
  const Tick end = end_after(first_counted_tick(*parent.setup()), options.ticks.value());
  options.first_tick = first_tick_of_edited_fork(*parent.setup(), origin.tick);
  options.ticks = end - options.first_tick;
  const auto tell = [](Tick from, Tick to) {
    if (to - from > kChunkTicks) fmt::print(stderr, "recomputing ticks {} to {}\n", from, to - 1);
  };
  const std::vector<entry::Seal> carried =
      carry_over(parent, edit, default_threads(1), memory_limit() / 4, {tell, interrupted});
  constexpr std::size_t kMostNamed = 20;
  const std::span<const std::string> afresh = edit.model.carried.value().afresh;
  fmt::print(stderr, "the model is edited, so the fork's record begins at tick {}\n", origin.tick);
  for (const std::string& each : afresh.first(std::min(afresh.size(), kMostNamed)))
    fmt::print(stderr, "begins afresh: {}\n", each);
  if (afresh.size() > kMostNamed)
    fmt::print(stderr, "and {} more, which `report` lists\n", afresh.size() - kMostNamed);
  return launch(std::move(edit.model), model_text, options,
                {.forked_at = origin.tick,
                 .numerics = parent.setup()->numerics,
                 .origin = origin,
                 .edited = true,
                 .inherit = [&](const Setup& fork, const NodeDisks& disks) {
                   begin_edited(fork, disks, carried, planned);
                 }});
}

}  // namespace myelin
