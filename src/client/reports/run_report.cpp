#include "client/reports/run_report.h"

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "client/folder/folder_json.h"
#include "client/folder/later_nodes.h"
#include "client/log_reader.h"
#include "client/reports/arm_comparison.h"
#include "client/reports/figures.h"
#include "client/reports/fork_facts.h"
#include "client/reports/late_samples.h"
#include "client/reports/late_spells.h"
#include "client/reports/machine_shares.h"
#include "client/reports/node_loads.h"
#include "client/reports/overrun_causes.h"
#include "client/reports/phase_times.h"
#include "client/reports/rover_marks.h"
#include "client/reports/sample_tally.h"

namespace myelin {
namespace {

using Json = nlohmann::ordered_json;

// An empty object if there is no such file.
Json read_figures(const std::filesystem::path& file) {
  if (std::error_code unreadable; !exists(file, unreadable)) return Json::object();
  Json figures;
  try {
    figures = read_folder_json(file);
  } catch (const Json::exception&) {
    figures = nullptr;
  }
  if (!figures.is_object()) throw RunError(file.string() + " is damaged: it is not a JSON object");
  return figures;
}

Json most_overruns(const Model& model, const std::vector<std::int64_t>& overruns) {
  constexpr std::size_t kListed = 5;
  std::vector<ModuleId> modules = select_modules(model, {});
  std::erase_if(modules, [&](ModuleId module) { return overruns[module] == 0; });
  std::ranges::stable_sort(modules, std::greater(), [&](ModuleId module) { return overruns[module]; });
  modules.resize(std::min(modules.size(), kListed));
  Json worst = Json::object();
  for (const ModuleId module : modules) worst[model.modules[module].name] = overruns[module];
  return worst;
}

// A rover does not hear the answers to its last samples before a stop or an outage. The log has them.
class RoversSamples {
 public:
  RoversSamples(const Setup& setup, Tick from)
      : sensor_(std::ranges::find(setup.model.sensors, kRangeSensor, &Sensor::name) -
                setup.model.sensors.begin()),
        from_(std::max(from, setup.options.first_tick)),
        tally_{.gap_from = from_} {}

  void add(const entry::Seal& seal, Tick saved) {
    if (seal.sensor != sensor_) return;
    for (const PackedSample& sample : seal.accepted) {
      if (sample.tick >= tally_.gap_from && sample.tick < saved) tally_.accept(sample.tick);
    }
    tally_.late += std::ranges::count_if(
        seal.late, [&](Tick tick) { return tick >= from_ && tick < saved; }, &PackedSample::tick);
  }

  void describe(Tick saved, Json& rover) {
    take_back(rover, saved);
    rover.erase(kMarksKey);
    tally_.reach(saved);
    // It sends one in each tick. An earlier release's fork also counted some of its parent's ticks.
    const auto sent = std::min<std::int64_t>(rover[kSentKey].get<std::int64_t>(), saved - from_);
    // One that was killed has not stored its last count.
    rover[kSentKey] = std::max(sent, tally_.accepted + tally_.late);
    // Values also come for ticks that a stop leaves unsaved.
    rover["actuator_ticks"] = std::min(rover.value("actuator_ticks", Tick{0}), saved - from_);
    rover["samples_accepted"] = tally_.accepted;
    rover["samples_late"] = tally_.late;
    rover["longest_gap_ticks"] = tally_.longest_gap;
    rover["accepted_up_to_tick"] = tally_.gap_from;
  }

 private:
  std::size_t sensor_;
  Tick from_;
  SampleTally tally_;
};

}  // namespace

LoggedTiming::LoggedTiming(const Setup& setup)
    : by_module_(setup.model), lead_(setup.options.lead), overruns_(setup.model.modules.size()) {}

void LoggedTiming::add_save(const entry::Save& save) {
  for (const Overrun& overrun : by_module_.in(save)) ++overruns_[overrun.module];
  if (save.lateness_us.empty() && start_ && save.finished != 0) {
    for (Tick tick = save.from; tick < save.to; ++tick) unpublished_.push_back({tick, save.finished});
  }
  for (Tick next = save.from; const std::int64_t lateness_us : save.lateness_us) {
    const Tick tick = next++;
    if (lateness_us == kUntimed) continue;
    const Nanos lateness = lateness_us * kMicrosecond;
    lateness_.add(lateness);
    // A tick from before a resume was timed by a clock that is gone.
    if (!start_ || start_->origin + (tick + 1) * kTickLength <= start_->began + lead_) continue;
    unpublished_.push_back({tick, start_->origin + (tick + 1) * kTickLength + lateness});
  }
}

void LoggedTiming::add(const Entry& entry) {
  if (const auto* save = std::get_if<entry::Save>(&entry)) {
    add_save(*save);
  } else if (const auto* publish = std::get_if<entry::Publish>(&entry)) {
    for (; !unpublished_.empty() && unpublished_.front().tick < publish->to; unpublished_.pop_front()) {
      publish_lag_.add(std::max<Nanos>(publish->at - unpublished_.front().at, 0));
    }
  } else if (const auto* start = std::get_if<entry::Start>(&entry)) {
    start_ = *start;
  } else if (std::holds_alternative<entry::Prepare>(entry)) {
    start_.reset();
    unpublished_.clear();
  }
}

Json run_report(const RunFolder& run) {
  const RunFolder folder = with_later_nodes(run);
  const Setup& setup = *folder.setup();
  LogReader log = LogReader::with_upkeep(folder);
  LoggedTiming timing(setup);
  NodeLoads loads(setup);
  OverrunCauses causes(setup);
  PhaseTimes phases;
  LateSpells spells(setup);
  MachineShares machines(setup);
  ArmComparison arms(setup);
  LateSamples late_samples(setup.model);
  Json rover = read_figures(folder.path() / run_file::kRoverFigures);
  if (rover["samples_sent"].is_null() || rover["samples_sent"] == 0)
    rover = {};  // at most a drive was inherited
  RoversSamples ranges(setup, rover.is_null() ? 0 : rover.value("from_tick", Tick{0}));
  double computed_once = 0;
  std::int64_t accepted = 0;
  std::int64_t late = 0;
  const auto is_saved = [&](const PackedSample& sample) { return sample.tick < log.progress().saved; };
  log.visit_without_values([&](const Entry& entry) {
    if (const auto* save = std::get_if<entry::Save>(&entry)) {
      computed_once += save->computed_once;
      late_samples.add(*save);
    }
    if (const auto* seal = std::get_if<entry::Seal>(&entry)) {
      accepted += std::ranges::count_if(seal->accepted, is_saved);
      late += std::ranges::count_if(seal->late, is_saved);
      ranges.add(*seal, log.progress().saved);
      late_samples.add(*seal, log.progress().saved);
    }
    timing.add(entry);
    loads.add(entry);
    causes.add(entry);
    phases.add(entry);
    spells.add(entry);
    machines.add(entry);
    arms.add(entry);
  });

  const Totals& totals = log.progress().totals;
  const Tick ticks = log.progress().saved - setup.options.first_tick;
  const Tick own_ticks = log.progress().saved - setup.options.forked_at.value_or(setup.options.first_tick);
  Json report = {{"ticks", ticks},
                 {"startup_s", read_figures(folder.path() / run_file::kStartup)["startup_s"]},
                 {"wall_s", to_seconds(totals.wall)},
                 {"cpu_s", to_seconds(totals.usage.cpu)},
                 {"spikes", totals.activity.spikes},
                 {"link_spikes", totals.activity.link_spikes},
                 {"synaptic_events", totals.activity.synaptic_events},
                 {"messages", totals.usage.messages},
                 {"null_frames", totals.usage.null_frames},
                 {"overrun_ticks", totals.overrun_ticks},
                 {"computed_once", computed_once / setup.model.part_count() / std::max<Tick>(own_ticks, 1)},
                 {"inputs_accepted", accepted},
                 {"inputs_late", late},
                 {"lateness_ms", timing.lateness().summary()},
                 {"publish_lag_ms", timing.publish_lag().summary()}};
  if (!rover.is_null()) ranges.describe(log.progress().saved, rover);
  if (constexpr const char* kLateness = "actuator_lateness_ms"; rover.contains(kLateness)) {
    report[kLateness] = rover[kLateness];
    rover.erase(kLateness);
  }
  late_samples.describe(report);
  report["most_overruns"] = most_overruns(setup.model, timing.overruns());
  causes.describe(report);
  spells.describe(report);
  phases.describe(report);
  loads.describe(report);
  machines.describe(report);
  arms.describe(report);
  if (Json fork = fork_facts(setup); !fork.is_null()) report["fork"] = std::move(fork);
  if (!rover.empty()) report["rover"] = std::move(rover);
  return report;
}

}  // namespace myelin
