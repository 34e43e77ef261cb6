#include "client/interventions.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "model/group_reader.h"

namespace myelin {

Group group_named(const Model& model, const std::string& name) {
  const toml::value<std::string> text(name);
  return GroupReader(model.modules).read(Field(text, "the group"));
}

Step step_at(double time, std::uint32_t steps) {
  if (const auto whole = whole_steps(time, steps)) return *whole;
  throw InputError(fmt::format("times are whole numbers of the module's {} ms steps, and {} is not",
                               ms_text(1, steps), time));
}

Intervention lesion(Group group, Tick tick, std::optional<Tick> until) {
  if (until && (tick < 0 || *until < tick))
    throw InputError(fmt::format("a lesion from tick {} cannot end at tick {}", tick, *until));
  return {.kind = Intervention::Kind::kSilence,
          .group = std::move(group),
          .duration = until ? std::optional(*until - tick) : std::nullopt};
}

Intervention set_projection(const Model& model, ProjectionChange change) {
  if (const std::string fault = fault_in(change, model); !fault.empty()) throw InputError(fault);
  const Group& targets = model.projections[change.projection].to;
  return {.kind = Intervention::Kind::kProjection, .group = targets, .change = std::move(change)};
}

}  // namespace myelin
