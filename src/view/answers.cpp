#include "view/answers.h"

#include "base/errors.h"
#include "rover/rover.h"
#include "view/metrics.h"

namespace myelin {
namespace {

using Json = nlohmann::ordered_json;

constexpr Tick kTrailTicks = 120'000;

Json describe_arena(const Arena& arena) {
  Json pillars = Json::array();
  for (const Pillar& pillar : arena.pillars) {
    pillars.push_back({pillar.centre.real(), pillar.centre.imag(), pillar.radius});
  }
  return {{"width", arena.width}, {"height", arena.height}, {"pillars", std::move(pillars)}};
}

// Of a rover that learns. Its periods are long enough to have several collisions each.
Json describe_learning(const RunFolder& folder, Tick saved) {
  constexpr Tick kMostPeriods = 24;
  if (std::ranges::none_of(folder.setup()->model.sensors, is_bumper)) return {};
  const Tick first = folder.setup()->options.first_tick;
  // Zeros would say that it never collided.
  if (read_path_between(folder.path(), first, first + 30'000).empty()) return {};
  Tick period = 30'000;
  while (saved - first > kMostPeriods * period) period *= 2;
  // A fork without a rover has only the path that it inherited.
  while (saved > first + period &&
         read_path_between(folder.path(), first + (saved - first - 1) / period * period, saved).empty())
    saved = first + (saved - first - 1) / period * period;
  return {{"period_ticks", period},
          {"collisions", collisions_by_period(folder.path(), first, saved, period)}};
}

// `label` is what a status calls the link when a module waits for it.
Json describe_links(const Model& model) {
  const Wiring wiring(model);
  Json links = Json::array();
  for (const Link& link : wiring.tracts()) {
    links.push_back({{"source", link.source},
                     {"target", link.target},
                     {"lookahead", link.lookahead},
                     {"label", describe_link(model.modules[link.source], model.modules[link.target])}});
  }
  return links;
}

}  // namespace

Json Answers::model() const {
  const Setup& setup = *folder_.setup();
  Json modules = Json::array();
  for (ModuleId module = 0; const ModuleSpec& spec : setup.model.modules) {
    modules.push_back({{"name", spec.name},
                       {"neurons", spec.size()},
                       {"recorded", sampler_.recorded(module)},
                       {"shown", sampler_.shown(module)}});
    ++module;
  }
  return {{"name", folder_.path().filename().string()},
          {"first_tick", setup.options.first_tick},
          {"paced", setup.options.paced},
          {"copies", setup.options.copies},
          {"block_ticks", kBlockTicks},
          {"window_ticks", kWindowTicks},
          {"modules", std::move(modules)},
          {"links", describe_links(setup.model)},
          {"traces", sampler_.traces().describe()},
          {"arena", describe_arena(standard_arena())}};
}

Json Answers::state() const {
  const auto snapshot = watcher_.latest();
  const Progress progress = snapshot->progress.value_or(Progress());
  return {{"status", snapshot->status},
          {"history", snapshot->history},
          {"learning", describe_learning(folder_, progress.saved)},
          {"inputs_accepted", snapshot->inputs.accepted},
          {"inputs_late", snapshot->inputs.late},
          {"error", snapshot->error}};
}

Json Answers::window(Tick to) {
  const auto snapshot = watcher_.latest();
  if (!snapshot->session) throw RunError(snapshot->error);
  Json window = sampler_.window(*snapshot->session, to);
  to = window["to"];
  Json& trail = window["trail"] = Json::array();
  for (const Waypoint& point : read_path_between(folder_.path(), to - kTrailTicks, to)) {
    trail.push_back({point.position.real(), point.position.imag(), point.heading, point.collisions});
  }
  return window;
}

Json Answers::trace(std::size_t index, Tick to) {
  return index < sampler_.traces().size() ? sampler_.trace(index, to) : Json();
}

std::string Answers::metrics() const { return metrics_text(*watcher_.latest(), sampler_.bytes_read()); }

}  // namespace myelin
