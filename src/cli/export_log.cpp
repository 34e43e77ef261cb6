#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "cli/exporters.h"
#include "client/folder/later_nodes.h"
#include "client/log_reader.h"
#include "client/reports/module_overruns.h"
#include "model/intervention.h"
#include "model/sensor_reach.h"

namespace myelin {
namespace {

// Calls visit(entry, saved mark before it) until the saved mark reaches `until`.
template <class Visit>
void visit_log(LogReader& log, const Setup& setup, Tick until, Output& out, Visit visit) {
  for (Tick saved = setup.options.first_tick; saved < until;) {
    const std::optional<Entry> entry = log.next();
    if (!entry) return;
    visit(*entry, saved);
    if (const auto* save = std::get_if<entry::Save>(&*entry)) saved = save->to;
    out.flush_before_waiting_for(log);
  }
}

// Which ticks of which modules a selection takes.
class Filter {
 public:
  Filter(const Model& model, const Selection& selection)
      : modules_(select_modules(model, selection.modules)), from_(selection.from), to_(selection.to) {
    reached_.reserve(model.sensors.size());
    for (const Sensor& sensor : model.sensors) reached_.push_back(modules_reached(model, sensor));
  }
  bool takes(Tick tick, ModuleId module) const {
    return tick >= from_ && tick < to_ && std::ranges::binary_search(modules_, module);
  }
  bool takes_sample(Tick tick, std::uint32_t sensor) const {
    return std::ranges::any_of(reached_[sensor], [&](ModuleId module) { return takes(tick, module); });
  }

 private:
  std::vector<ModuleId> modules_;
  Tick from_;
  Tick to_;
  std::vector<std::set<ModuleId>> reached_;  // by sensor
};

// Where the run ends, which a stop or a resume changes, by a progress and the entries after it.
class RunEnd {
 public:
  explicit RunEnd(const Progress& progress) : saved_(progress.saved), end_(progress.end) {}

  void follow(const Entry& entry) {
    if (const auto* save = std::get_if<entry::Save>(&entry)) saved_ = save->to;
    if (const auto* prepare = std::get_if<entry::Prepare>(&entry)) end_ = prepare->end;
    if (std::holds_alternative<entry::Stop>(entry)) end_ = saved_;
  }
  Tick saved() const { return saved_; }
  Tick tick() const { return std::max(saved_, end_); }

 private:
  Tick saved_;
  Tick end_;
};

// Follows the log as far ahead as it takes to know whether a tick is in the run, which a stop may cut short.
class EndWatch {
 public:
  EndWatch(const RunFolder& run, Output& out) : log_(run, true), out_(out), end_(log_.progress()) {
    log_.narrow_to_news();
  }

  bool is_after(Tick tick) {
    while (tick >= end_.saved() && !over_) {
      out_.flush_before_waiting_for(log_);
      const std::optional<Entry> entry = log_.next();
      over_ = !entry;
      if (entry) end_.follow(*entry);
    }
    return tick < end_.tick();
  }
  // It has ended at a stop, and that reader has gone on into a resume.
  bool is_outdated_by(const LogReader& other) const {
    return over_ && other.position() > std::max(log_.position(), log_.progress().recorded());
  }

 private:
  LogReader log_;
  Output& out_;
  RunEnd end_;
  bool over_ = false;
};

std::string quoted_for_csv(std::string_view text) {
  std::string quoted = "\"";
  for (const char letter : text) quoted.append(letter == '"' ? 2 : 1, letter);
  return quoted + '"';
}

// Past the run's own nodes, the list has the cluster's others, in an order that is not the log's.
bool names_a_newcomer(const entry::Move& move, const Setup& setup) {
  const std::size_t known = (setup.stored_nodes.empty() ? setup.nodes : setup.stored_nodes).size();
  const auto is_new = [&](NodeId node) { return node != kNoNode && node >= known; };
  return is_new(move.reserve.value_or(kNoNode)) || std::ranges::any_of(move.holders, is_new, &Holder::node);
}

std::string describe(const entry::Move& move, const Setup& setup) {
  MYELIN_WELL_FORMED(move.module < setup.model.part_count());
  if (move.reserve) {
    return fmt::format("module {} has {}", setup.model.part_name(move.module),
                       *move.reserve < setup.nodes.size()
                           ? "its reserve on " + setup.nodes[*move.reserve].name
                           : "no reserve");
  }
  std::vector<std::string> holders;
  for (const Holder& holder : move.holders) {
    MYELIN_WELL_FORMED(holder.node < setup.nodes.size());
    holders.push_back(setup.nodes[holder.node].name + (holder.computes ? " (computing)" : ""));
  }
  return fmt::format("module {} is on {}", setup.model.part_name(move.module), fmt::join(holders, ", "));
}

}  // namespace

void export_inputs_csv(const RunFolder& run, const Selection& selection, Output& out) {
  const Model& model = run.setup()->model;
  const Filter filter(model, selection);
  constexpr std::string_view kHeader = "sensor,tick,status,values\n";
  const auto write_row = [&](const Input& input) {
    const Sensor& sensor = model.sensors[input.sensor];
    if (!filter.takes_sample(input.sample.tick, input.sensor)) return;
    out.print(FMT_COMPILE("{},{},{},"), sensor.name, input.sample.tick, input.late ? "late" : "accepted");
    if (!sensor.takes_interventions()) return write_values(input.sample.values, out);
    for (const Intervention& intervention : unpack_interventions(input.sample.values))
      out.write(describe(intervention, model) + '\n');
  };
  // Samples past the end are no part of the run unless it is resumed.
  const bool to_end = selection.to == kNoEnd;
  if (!selection.follow) {
    InputReader reader(run, selection.from, selection.to);
    const Tick to = to_end ? reader.progress().end : selection.to;
    out.write(kHeader);
    for (auto input = reader.next(); input && input->sample.tick < to; input = reader.next())
      write_row(*input);
    return;
  }
  LogReader log(run, true);
  log.narrow_to_inputs(selection.from, selection.to);
  // By this reader's own entries: another reader may see a resume that this one does not.
  RunEnd end(log.progress());
  std::optional<EndWatch> ahead;
  const auto will_be_in_run = [&](Tick tick) {
    if (!ahead || ahead->is_outdated_by(log)) ahead.emplace(run, out);
    return ahead->is_after(tick);
  };
  out.write(kHeader);
  Repeats repeats(model);
  // One for a far tick must not hold up those that are logged after it, as far as memory allows.
  constexpr std::size_t kMostUnsavedValues = std::size_t{1} << 26;
  std::multimap<Tick, Input> unsaved;
  std::size_t unsaved_values = 0;
  const auto write_before = [&](Tick tick) {
    while (!unsaved.empty() && (unsaved.begin()->first < tick || unsaved_values > kMostUnsavedValues)) {
      const Input input = std::move(unsaved.extract(unsaved.begin()).mapped());
      unsaved_values -= input.sample.values.size();
      if (input.sample.tick < tick || will_be_in_run(input.sample.tick)) write_row(input);
    }
  };
  // Markers are awaited until then. Those that are in the log already count, however late they came.
  Tick last_marker = std::min(selection.to, kMaxTick) + msg::kMaxTicksBehind;
  if (log.progress().saved >= last_marker) {
    log.stop_following();
    last_marker = kNoEnd;
  }
  std::int64_t expected = 0;
  visit_log(log, *run.setup(), last_marker, out, [&](const Entry& entry, Tick saved) {
    const std::int64_t position = log.position() - 1;
    if (std::exchange(expected, position + 1) != position) repeats.begin_anew();
    if (const auto* seal = std::get_if<entry::Seal>(&entry)) {
      MYELIN_WELL_FORMED(seal->sensor < model.sensors.size());
      for (const bool late : {false, true}) {
        for (const PackedSample& sample : late ? seal->late : seal->accepted) {
          // The values of a repeat may have to be searched for.
          if (sample.values.empty() && !filter.takes_sample(sample.tick, seal->sensor)) continue;
          Input input{seal->sensor, unpacked_sample(sample), late};
          repeats.fill_in(input, log, position, late ? kNoEnd : sample.tick);
          if (to_end || model.sensors[seal->sensor].takes_interventions()) {
            unsaved_values += input.sample.values.size();
            unsaved.emplace(sample.tick, std::move(input));
          } else {
            write_row(input);
          }
        }
      }
    }
    const auto* save = std::get_if<entry::Save>(&entry);
    if (position >= log.progress().recorded()) end.follow(entry);
    write_before(!to_end ? kNoEnd : save != nullptr ? save->to : saved);
  });
  write_before(to_end ? end.tick() : kNoEnd);
}

void export_overruns_csv(const RunFolder& run, const Selection& selection, Output& out) {
  const Model& model = run.setup()->model;
  const Filter filter(model, selection);
  LogReader log(run, selection.follow);
  log.narrow_to_saves(selection.from);
  const ModuleOverruns overruns(model);
  out.write("tick,module,lateness_ms\n");
  visit_log(log, *run.setup(), selection.to, out, [&](const Entry& entry, Tick) {
    const auto* save = std::get_if<entry::Save>(&entry);
    if (!save) return;
    for (const Overrun& overrun : overruns.in(*save)) {
      if (!filter.takes(overrun.tick, overrun.module)) continue;
      out.print(FMT_COMPILE("{},{},{}.{:03}\n"), overrun.tick, model.modules[overrun.module].name,
                overrun.lateness_us / 1000, overrun.lateness_us % 1000);
    }
  });
}

void export_events_csv(const RunFolder& run, const Selection& selection, Output& out) {
  std::shared_ptr<const Setup> setup = with_later_nodes(run).setup();
  if (!selection.modules.empty()) throw InputError("events are of the whole run, so --module does not apply");
  LogReader log(run, selection.follow);
  log.narrow_to_saves(selection.from);
  out.write("saved_ticks,event,text\n");
  visit_log(log, *run.setup(), selection.to, out, [&](const Entry& entry, Tick saved) {
    const auto write_row = [&](std::string_view event, const std::string& text) {
      if (saved >= selection.from) out.print(FMT_COMPILE("{},{},{}\n"), saved, event, quoted_for_csv(text));
    };
    if (const auto* prepare = std::get_if<entry::Prepare>(&entry)) {
      write_row("prepare", fmt::format("to run until tick {}", prepare->end));
    } else if (const auto* place = std::get_if<entry::Place>(&entry)) {
      for (const entry::Move& move : place->moves) {
        if (names_a_newcomer(move, *setup)) setup = with_later_nodes(run).setup();
        write_row("place", describe(move, *setup));
      }
    } else if (const auto* note = std::get_if<entry::Note>(&entry)) {
      write_row("note", note->text);
    } else if (const auto* fail = std::get_if<entry::Fail>(&entry)) {
      write_row("fail", fail->cause);
    } else if (std::holds_alternative<entry::Stop>(entry)) {
      write_row("stop", "the run was told to stop");
    }
  });
}

}  // namespace myelin
