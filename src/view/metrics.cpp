#include "view/metrics.h"

#include <fmt/format.h>

#include "client/reports/figures.h"

namespace myelin {
namespace {

using Json = nlohmann::ordered_json;

class Metrics {
 public:
  // Counters are those whose name ends in _total.
  void declare(std::string_view name, std::string_view help) {
    name_ = name;
    text_ += fmt::format("# HELP myelin_{0} {1}\n# TYPE myelin_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
  }
  void add(std::string_view name, std::string_view help, auto value) {
    declare(name, help);
    text_ += fmt::format("myelin_{} {}\n", name, value);
  }
  // To the metric last declared. JSON escapes quotes, backslashes and line ends as this format does.
  void add_labelled(std::string_view label, const Json& text, std::size_t value) {
    text_ += fmt::format("myelin_{}{{{}={}}} {}\n", name_, label, json_text(text), value);
  }
  const std::string& text() const { return text_; }

 private:
  std::string_view name_;
  std::string text_;
};

void add_progress(Metrics& metrics, const Progress& progress, const InputCounts& inputs, const Json& status) {
  const Totals& totals = progress.totals;
  metrics.add("tick", "The tick that the run's clock is in.", status["tick"].get<Tick>());
  metrics.add("saved_tick", "Every tick before this one is saved.", progress.saved);
  metrics.add("end_tick", "The tick before which the run ends.", progress.end);
  if (progress.lateness_us != kUntimed && !progress.over() && progress.saved > progress.hold) {
    metrics.add("lateness_seconds", "Of the last saved tick; negative if it was early.",
                to_seconds(progress.lateness_us * kMicrosecond));
  }
  metrics.add("overrun_ticks_total", "Saved ticks that were finished late.", totals.overrun_ticks);
  metrics.add("spikes_total", "Spikes in saved ticks.", totals.activity.spikes);
  metrics.add("synaptic_events_total", "Of one computing copy.", totals.activity.synaptic_events);
  metrics.add("inputs_accepted_total", "Samples that met their deadline.", inputs.accepted);
  metrics.add("inputs_late_total", "Samples that missed their deadline.", inputs.late);
  metrics.add("messages_total", "Network sends between nodes.", totals.usage.messages);
  metrics.add("cpu_seconds_total", "Core-seconds of all nodes.", to_seconds(totals.usage.cpu));
  metrics.add("degraded", "The number of complaints in `myelin status`.", status["degraded"].size());
  metrics.add("ranges_short_of_copies", "Ranges of saved ticks that fewer than two sound machines hold.",
              status["short_of_copies"].size());
}

void add_nodes(Metrics& metrics, const Json& nodes) {
  const auto add_each = [&](std::string_view name, std::string_view help, auto value_of) {
    metrics.declare(name, help);
    for (const Json& node : nodes) metrics.add_labelled("node", node["name"], value_of(node));
  };
  add_each("node_up", "Whether the node answers.", [](const Json& node) { return node["up"] == true; });
  add_each("node_input_leader", "Whether the node leads the input log.",
           [](const Json& node) { return std::ranges::count(node["roles"], Json("input_leader")); });
  add_each("node_modules", "Modules that the node holds.",
           [](const Json& node) { return node["modules"].size(); });
}

}  // namespace

std::string metrics_text(const Watcher::Snapshot& snapshot, std::uint64_t bytes_read) {
  Metrics metrics;
  const bool fresh = snapshot.error.empty();
  metrics.declare("phase", "1 for the phase that the run is in.");
  for (const char* phase : {"preparing", "running", "finished", "failed", "halted", "unknown"}) {
    metrics.add_labelled("phase", phase, (fresh ? snapshot.status["phase"] : Json("unknown")) == phase);
  }
  if (fresh && snapshot.progress && !snapshot.status["tick"].is_null())
    add_progress(metrics, *snapshot.progress, snapshot.inputs, snapshot.status);
  if (fresh) add_nodes(metrics, snapshot.status["nodes"]);
  metrics.add("view_read_bytes_total", "Bytes of the spike record that this view has read.", bytes_read);
  return metrics.text();
}

}  // namespace myelin
