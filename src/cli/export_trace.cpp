// Late spells in the Trace Event Format, which Perfetto opens. Times are on the run's clock.
#include "base/errors.h"
#include "cli/exporters.h"
#include "client/folder/later_nodes.h"
#include "client/log_reader.h"
#include "client/reports/figures.h"
#include "client/reports/spell_finder.h"

namespace myelin {
namespace {

// The run is process 1, and node n is process n + 2.
class TraceWriter {
 public:
  TraceWriter(const Setup& setup, const Selection& selection, Output& out)
      : setup_(setup), selection_(selection), out_(out) {
    out_.write("[");
    name_process(kRun, "the run");
    for (NodeId node = 0; node < setup.nodes.size(); ++node)
      name_process(process_of(node), setup.nodes[node].name);
  }

  void add(const Entry& entry) {
    for (const PathStage& stage : spells_.add(entry)) write_stage(stage);
    if (const auto* save = std::get_if<entry::Save>(&entry)) write_counters(*save);
    if (const auto* note = std::get_if<entry::Note>(&entry)) write_moment(note->text);
    if (const auto* place = std::get_if<entry::Place>(&entry))
      write_moment(fmt::format("placement changes for {} of the modules", place->moves.size()));
  }

  void finish() {
    spells_.finish();
    out_.write("\n]\n");
  }

  Tick saved() const { return saved_; }

 private:
  using Json = nlohmann::ordered_json;
  static constexpr std::int64_t kRun = 1;
  static constexpr std::int64_t kUsInATick = kTickLength / kMicrosecond;

  static std::int64_t process_of(NodeId node) { return kRun + 1 + node; }
  bool takes(Tick tick) const { return tick >= selection_.from && tick < selection_.to; }

  void write(const char* phase, const std::string& name, std::int64_t process, std::int64_t us,
             const Json& more) {
    Json event = {{"ph", phase}, {"name", name}, {"pid", process}, {"tid", process}, {"ts", us}};
    event.update(more);
    out_.write(std::exchange(first_, false) ? "\n" : ",\n");
    out_.write(json_text(event));
  }
  void name_process(std::int64_t process, const std::string& name) {
    write("M", "process_name", process, 0, {{"args", {{"name", name}}}});
  }
  void write_moment(const std::string& text) {
    if (takes(saved_)) write("i", text, kRun, saved_ * kUsInATick, {{"s", "p"}});
  }

  void write_spell(const Spell& spell) {
    if (spell.to <= selection_.from || spell.from >= selection_.to) return;
    const Json figures = spells_.describe(spell);
    write("X", "late: " + figures["reason"].get<std::string>(), kRun, (spell.from + 1) * kUsInATick,
          {{"dur", (spell.to - spell.from) * kUsInATick}, {"args", figures}});
  }

  void write_stage(const PathStage& stage) {
    if (!takes(stage.tick)) return;
    const Model& model = setup_.model;
    std::string name = model.part_name(stage.module);
    if (stage.kind == PathStage::Kind::kFrames) {
      name += " waits for " + model.part_name(spells_.feeds()[stage.feed].source);
    } else if (stage.kind != PathStage::Kind::kComputing) {
      name += stage.kind == PathStage::Kind::kSamples   ? " waits for the input log"
              : stage.kind == PathStage::Kind::kStalled ? " stalls"
                                                        : " is computed by nobody";
    }
    write("X", name, process_of(stage.node), stage.from_us,
          {{"dur", stage.us},
           {"cat", PathStage::kNames.at(static_cast<std::size_t>(stage.kind))},
           {"args", {{"tick", stage.tick}}}});
  }

  void write_counters(const entry::Save& save) {
    saved_ = save.to;
    for (Tick next = save.from; const std::int64_t lateness_us : save.lateness_us) {
      const Tick tick = next++;
      const std::int64_t late_us = std::max<std::int64_t>(lateness_us, 0);
      if (!takes(tick) || std::exchange(late_us_, late_us) == late_us) continue;
      write("C", "late", kRun, (tick + 1) * kUsInATick,
            {{"args", {{"ms", static_cast<double>(late_us) / 1000}}}});
    }
    for (const NodeUsage& usage : save.usage) {
      const auto newest = spells_.machines().newest(usage.node);
      if (!newest || usage.tick <= selection_.from || newest->first >= selection_.to) continue;
      const auto& [tick, served] = *newest;
      write("C", "percent", process_of(usage.node), std::max<Tick>(tick, 0) * kUsInATick,
            {{"args",
              {{"stolen", to_percent(served.stolen)},
               {"lost", to_percent(served.lost)},
               {"busy", to_percent(served.busy)}}}});
    }
  }

  const Setup& setup_;
  const Selection& selection_;
  Output& out_;
  SpellFinder spells_{setup_, [this](const Spell& spell) { write_spell(spell); }};
  Tick saved_ = setup_.options.first_tick;
  std::int64_t late_us_ = 0;
  bool first_ = true;
};

}  // namespace

void export_trace(const RunFolder& run, const Selection& selection, Output& out) {
  if (!selection.modules.empty()) throw InputError("a trace is of the whole run, so --module does not apply");
  const std::shared_ptr<const Setup> setup = with_later_nodes(run).setup();
  LogReader log(run, selection.follow);
  TraceWriter trace(*setup, selection, out);
  // From the log's beginning, since twins are known only from all moves.
  while (trace.saved() - SpellFinder::kTicksUntilJudged < selection.to) {
    const std::optional<Entry> entry = log.next();
    if (!entry) break;
    trace.add(*entry);
    out.flush_before_waiting_for(log);
  }
  trace.finish();
}

}  // namespace myelin
