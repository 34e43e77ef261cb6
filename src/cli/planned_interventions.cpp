#include "cli/planned_interventions.h"

#include <limits>

#include "cli/number_option.h"
#include "client/interventions.h"
#include "fork/model_edit.h"

namespace myelin {
namespace {

constexpr const char* kLesionForm = "GROUP,TICK[,UNTIL]";
constexpr const char* kChangeForm = "GROUP,TICK,NAME=VALUE[,...]";
constexpr const char* kProjectionForm = "INDEX,TICK,NAME=VALUE[,...]";

std::vector<std::string> fields_of(const char* option, const char* form, const std::string& text,
                                   std::size_t least, std::size_t most) {
  std::vector<std::string> fields = CLI::detail::split(text, ',');
  if (fields.size() >= least && fields.size() <= most && !text.ends_with(',')) return fields;
  throw InputError(fmt::format("{} takes {}, not {}", option, form, in_quotes(text)));
}

Intervention change_of(Group group, std::span<const std::string> assignments) {
  constexpr double kMost = std::numeric_limits<double>::max();
  Intervention change{.group = std::move(group)};
  for (const std::string& assignment : assignments) {
    const std::size_t sign = assignment.find('=');
    if (sign == std::string::npos)
      throw InputError(fmt::format("--set needs NAME=VALUE, not {}", in_quotes(assignment)));
    const std::string name = assignment.substr(0, sign);
    change.values[name] = {number_within(name, assignment.substr(sign + 1), -kMost, kMost)};
  }
  return change;
}

ProjectionChange projection_change_of(std::uint32_t projection, std::span<const std::string> assignments) {
  ProjectionChange change{projection};
  for (const std::string& assignment : assignments) {
    const std::string name = assignment.substr(0, assignment.find('='));
    const auto number = [&] {
      return number_within(name, assignment.substr(name.size() + 1), limits::kAmplitude.least,
                           limits::kAmplitude.most);
    };
    if (assignment == "learning=true" || assignment == "learning=false") {
      change.learning = assignment == "learning=true";
    } else if (assignment.starts_with("scale=")) {
      change.scale = number();
    } else if (assignment.starts_with("weights=")) {
      change.weights = {static_cast<float>(number())};
    } else {
      throw InputError(fmt::format(
          "--set-projection takes learning=true, learning=false, scale=NUMBER or weights=NUMBER, not {}",
          in_quotes(assignment)));
    }
  }
  return change;
}

}  // namespace

void PlannedInterventions::add_options(CLI::App& command) {
  command.add_option("--silence", lesions_, "A lesion; may be repeated")
      ->type_name(kLesionForm)
      ->allow_extra_args(false);
  command.add_option("--set", changes_, "A change of parameters; may be repeated")
      ->type_name(kChangeForm)
      ->allow_extra_args(false);
  command
      .add_option("--set-projection", projections_, "Freezes, scales or sets a projection; may be repeated")
      ->type_name(kProjectionForm)
      ->allow_extra_args(false);
  command.add_option("--reset", resets_, "Puts all but the weights back as they began; may be repeated")
      ->type_name("TICK")
      ->allow_extra_args(false);
  command.add_flag("--interventions", allows_all_, "Lets a script intervene in every module, and reset them");
}

bool PlannedInterventions::declare(Model& model, Tick at, Tick end, bool paced) const {
  std::set<ModuleId> modules;
  bool resets = allows_all_;
  for (ModuleId module = 0; allows_all_ && module < model.modules.size(); ++module) modules.insert(module);
  for_each(model, at, end, [&](Tick /*tick*/, const Intervention& intervention) {
    intervention.reset ? void(resets = true) : void(modules.insert(intervention.group.module));
  });
  const std::size_t before = model.sensors.size();
  const auto add = [&](Sensor::Kind kind, ModuleId module) {
    declare_interventions(model,
                          {.to = {module}, .deadline = paced ? 5 : 0, .delay = paced ? 20 : 0, .kind = kind});
  };
  for (const ModuleId module : modules) add(Sensor::Kind::kInterventions, module);
  if (resets) add(Sensor::Kind::kResets, 0);
  return model.sensors.size() > before;
}

std::vector<entry::Seal> PlannedInterventions::seals(const Model& model, Tick at, Tick end) const {
  std::vector<entry::Seal> seals;
  for_each(model, at, end, [&](Tick tick, Intervention intervention) {
    if (const std::string fault = fault_in(intervention, model); !fault.empty()) throw InputError(fault);
    snap_times(intervention, model);
    const std::uint32_t sensor = sensor_for(intervention, model);
    seals.push_back({sensor, at, at, {{tick, pack_intervention(intervention, seals.size())}}});
  });
  return seals;
}

void PlannedInterventions::for_each(const Model& model, Tick at, Tick end,
                                    const std::function<void(Tick, Intervention)>& add) const {
  for (const std::string& text : resets_) add(number_within("--reset", text, at, end - 1), reset());
  // A fraction names a step within the tick.
  const auto add_at = [&](const std::string& what, const std::string& time, Intervention change) {
    const std::optional<double> number = parse_number<double>(time);
    if (!number || parse_number<Tick>(time))
      return add(number_within(what, time, at, end - 1), std::move(change));
    const std::uint32_t steps = model.steps_of(change.group);
    const Step step = step_at(*number, steps);
    if (step < at * steps || step / steps >= end)
      throw InputError(fmt::format("{} must be at least {} and under {}, not {}", what, at, end, time));
    change.step = step % steps;
    add(step / steps, std::move(change));
  };
  for (const std::string& text : lesions_) {
    const auto fields = fields_of("--silence", kLesionForm, text, 2, 3);
    const Tick tick = number_within("the tick of --silence", fields[1], at, end - 1);
    std::optional<Tick> until;
    if (fields.size() == 3) until = number_within("the end of --silence", fields[2], tick, kMaxTick);
    add(tick, lesion(group_named(model, fields[0]), tick, until));
  }
  for (const std::string& text : changes_) {
    const auto fields = fields_of("--set", kChangeForm, text, 3, SIZE_MAX);
    add_at("the tick of --set", fields[1],
           change_of(group_named(model, fields[0]), std::span(fields).subspan(2)));
  }
  for (const std::string& text : projections_) {
    const auto fields = fields_of("--set-projection", kProjectionForm, text, 3, SIZE_MAX);
    const auto index =
        number_within<std::int64_t>("the index of --set-projection", fields[0], 0, limits::kProjections);
    add_at("the tick of --set-projection", fields[1],
           set_projection(model, projection_change_of(index, std::span(fields).subspan(2))));
  }
}

}  // namespace myelin
