#include "cli/check_report.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "cli/disk_report.h"
#include "cli/split_report.h"
#include "placement/delays.h"
#include "placement/loops.h"

namespace myelin {
namespace {

// Longer tables show only their heaviest rows.
constexpr std::size_t kMostRows = 40;
constexpr std::size_t kLoopsShown = 5;
constexpr double kNotablePeak = 1.25;

using TableRow = std::vector<std::string>;

std::string grouped(double count) {
  std::string digits = fmt::format("{:.0f}", count);
  for (std::size_t at = digits.size(); at > 3;) digits.insert(at -= 3, 1, ',');
  return digits;
}

std::string counted(std::size_t count, std::string_view one, std::string_view many = "") {
  const std::string plural = many.empty() ? std::string(one) + "s" : std::string(many);
  return fmt::format("{} {}", grouped(static_cast<double>(count)), count == 1 ? one : plural);
}

std::string megabytes(double bytes) { return grouped(std::max(bytes / 1e6, 1.0)) + " MB"; }

// The first and the last column are text, and those between are numbers.
void print_table(const std::vector<TableRow>& rows, std::ostream& out) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const TableRow& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  for (const TableRow& row : rows) {
    out << fmt::format("  {:<{}}", row.front(), widths.front());
    for (std::size_t column = 1; column + 1 < row.size(); ++column)
      out << fmt::format("  {:>{}}", row[column], widths[column]);
    out << (row.back().empty() ? "" : "  ") << row.back() << '\n';
  }
}

template <class MakeRow>
void print_heaviest(const TableRow& header, const std::vector<double>& weights, const MakeRow& make_row,
                    std::ostream& out, std::string_view weight = "work") {
  std::vector<std::uint32_t> ids(weights.size());
  std::iota(ids.begin(), ids.end(), 0);
  if (ids.size() > kMostRows) {
    std::ranges::stable_sort(ids, std::greater(), [&](std::uint32_t id) { return weights[id]; });
    ids.resize(kMostRows / 4);
  }
  std::vector<TableRow> rows = {header};
  for (const std::uint32_t id : ids) rows.push_back(make_row(id));
  print_table(rows, out);
  if (ids.size() < weights.size())
    out << fmt::format("  and {} more, none with more {}\n", weights.size() - ids.size(), weight);
}

class Report {
 public:
  Report(const Checked& checked, std::ostream& out) : checked_(checked), out_(out) {}

  void sizes() const {
    std::size_t neurons = 0;
    std::vector<double> synapses(model_.part_count());
    for (const ModuleSpec& module : model_.modules) neurons += module.size();
    double plastic = 0;
    for (const Projection& projection : model_.projections) {
      if (projection.plasticity) plastic += projection.synapses();
      for (const Share& share : shares_of(model_, projection.to))
        synapses[share.part] += projection.synapses() * share.neurons.size() / projection.to.size();
    }
    const auto all_synapses =
        static_cast<std::size_t>(std::accumulate(synapses.begin(), synapses.end(), 0.5));
    out_ << fmt::format(
        "Model: {}, {}, {} in {}\n  {}, {}, {}, {}\n", counted(model_.modules.size(), "module"),
        counted(neurons, "neuron"),
        counted(all_synapses, "synapse") +
            (plastic > 0 ? fmt::format(" ({} plastic)", grouped(plastic)) : ""),
        counted(model_.projections.size(), "projection"),
        counted(model_.stimuli.size(), "stimulus", "stimuli"),
        counted(model_.sensors.size() - std::ranges::count_if(model_.sensors, &Sensor::takes_interventions),
                "sensor"),
        counted(model_.actuators.size(), "actuator"), counted(model_.probes.size(), "probe"));
    std::map<std::uint32_t, std::size_t> by_steps;
    for (const ModuleSpec& module : model_.modules) ++by_steps[module.steps];
    by_steps.erase(1);
    for (const auto& [steps, modules] : by_steps)
      out_ << fmt::format("  {} with a step of {:g} ms\n", counted(modules, "module"), in_ms(1, steps));
    out_ << '\n';
    const auto row = [&](ModuleId id) -> TableRow {
      return {model_.part_name(id),
              grouped(model_.part(id).neurons.size()),
              grouped(synapses[id]),
              fmt::format("{:.2f}", feasibility_.cores[id]),
              fmt::format("{:.2f}",
                          std::max(feasibility_.cores[id], checked_.splitting.costs.modules[id].peak())),
              megabytes(plan_.bytes[id]),
              checked_.node_names(plan_.homes[id])};
    };
    print_heaviest({"module", "neurons", "synapses in", "cores", "at peak", "memory", "holders"}, plan_.work,
                   row, out_);
  }

  void parts() const {
    if (!checked_.splitting.verdicts.empty()) out_ << "\nLarge modules:\n";
    for (const Verdict& verdict : checked_.splitting.verdicts)
      out_ << "  " << describe(verdict, model_, checked_.round_trip.ms) << '\n';
  }

  void links() const {
    out_ << fmt::format("\nLinks: {}\n", grouped(static_cast<double>(wiring_.links.size())));
    if (wiring_.links.empty()) return;
    // Lookaheads of 1, 2, 3 to 4, 5 to 8, and so on.
    std::map<unsigned, std::vector<const Link*>> bands;
    for (const Link& link : wiring_.links)
      bands[std::bit_ceil(static_cast<unsigned>(link.lookahead))].push_back(&link);
    std::vector<TableRow> rows = {{"lookahead", "links", "such as"}};
    for (const auto& [band, links] : bands) {
      const auto [least, most] = std::ranges::minmax(links, {}, &Link::lookahead);
      const std::string upper =
          least->lookahead == most->lookahead ? "" : fmt::format(" to {}", most->lookahead);
      rows.push_back({fmt::format("{}{} ms", least->lookahead, upper),
                      grouped(static_cast<double>(links.size())),
                      checked_.part_names({least->source, least->target}, " -> ")});
    }
    print_table(rows, out_);
  }

  void loops() const {
    const std::vector<Cycle> loops = tightest_loops(wiring_, kLoopsShown);
    out_ << (loops.empty()
                 ? "\nTightest loops: none between modules\n"
                 : "\nTightest loops, by the time that each link leaves for computing and transit:\n");
    for (const Cycle& loop : loops) {
      std::vector<ModuleId> modules;
      modules.reserve(loop.edges.size());
      for (const Edge& edge : loop.edges) modules.push_back(edge.from);
      out_ << fmt::format("  {:.1f} ms  {}\n", 1 / loop.ratio(), checked_.loop_text(modules));
    }
  }

  void placement() const {
    std::vector<double> shares;
    double messages = 0;
    for (NodeId id = 0; id < nodes_.size(); ++id) {
      shares.push_back(feasibility_.nodes[id].cores / nodes_[id].power());
      messages += feasibility_.nodes[id].sent_per_tick;
    }
    out_ << fmt::format("\nPlacement: {} of each module on {}, {:.1f} messages a tick in all\n",
                        counted(checked_.copies, "computing copy", "computing copies"),
                        counted(nodes_.size(), "node"), messages);
    const auto row = [&](NodeId id) -> TableRow {
      const NodeLoad& load = feasibility_.nodes[id];
      return {nodes_[id].name,
              fmt::to_string(nodes_[id].threads),
              fmt::format("{:.2f}", nodes_[id].speed),
              fmt::format("{:.0f}%", 100 * shares[id]),
              megabytes(load.bytes),
              fmt::to_string(load.peers),
              fmt::format("{:.1f}", load.sent_per_tick),
              checked_.part_names(load.computes, ", ")};
    };
    print_heaviest({"node", "threads", "speed", "load", "memory", "peers", "messages", "computes"}, shares,
                   row, out_);
    out_ << fmt::format("  input log on {}\n", checked_.node_names(plan_.members));
  }

  void machines() const {
    if (!usual_conditions(nodes_)) return;
    out_ << "\nMachines under load, in ms:\n";
    const auto row = [&](NodeId id) -> TableRow {
      const Conditions& own = nodes_[id].conditions;
      if (!own.measured()) return {nodes_[id].name, "", "", "", "", "", "not measured"};
      return {nodes_[id].name,
              fmt::format("{:.2f}", own.round_trip_ms),
              fmt::format("{:.2f}", own.tail_ms),
              fmt::format("{:.2f}", own.from_command_ms),
              fmt::format("{:.2f}", own.wake_ms),
              fmt::format("{:.0f}%", 100 * own.stolen),
              feasibility_.nodes[id].computes.empty() ? "spare" : ""};
    };
    print_heaviest({"node", "round trip", "its p90", "from here", "waking p90", "stolen", ""},
                   extra_delays(nodes_), row, out_, "delay");
  }

  void verdict() const {
    const Limit& tightest = feasibility_.limits.front();
    const std::string_view margin = feasibility_.share() > kComfortableShare * (1 - feasibility_.stalled)
                                        ? "feasible, with little to spare"
                                        : "feasible";
    out_ << fmt::format(
        "\nReal time: {}; {}\n", checked_.feasible() ? margin : "not feasible",
        checked_.shortage.empty() ? "the limit is " + checked_.subject(tightest) : checked_.shortage);
    out_ << fmt::format("  for {} and a round trip of {:.2f} ms, {}\n", work(), checked_.round_trip.ms,
                        checked_.round_trip.origin);
    for (const Limit& limit : feasibility_.limits) {
      out_ << fmt::format("  {:4.0f}%  {} needs {:.2f} of {:g} ms\n", 100 * limit.share(),
                          checked_.subject(limit), limit.needed_ms, limit.allowed_ms);
    }
    const auto loop = std::ranges::find(feasibility_.limits, Limit::Kind::kLoop, &Limit::kind);
    if (loop != feasibility_.limits.end() && loop->share() > 1)
      out_ << fmt::format("  That loop would fit with {:.0f} ms more of delays along it\n",
                          std::ceil(loop->needed_ms - loop->allowed_ms));
    if (feasibility_.stalled >= 0.01) {
      out_ << fmt::format("  These machines stall, so no limit may be over {:.0f}%\n",
                          100 * feasibility_.allowed_share());
    }
    const double pace = feasibility_.pace;
    out_ << fmt::format(
        "  As delays vary, a tick takes {:.2f} ms{}\n", pace,
        pace < 1 ? fmt::format(": a hold-up of 10 ms is made good in {:.0f} ms", 10 * pace / (1 - pace))
                 : ": the run falls ever further behind");
    if (feasibility_.wall_s > 1) {
      out_ << fmt::format("  A simulated second takes {:.2f} s; the floor on these machines is {:.2f}\n",
                          feasibility_.wall_s, checked_.floor_s());
    }
    const double longest = feasibility_.longest_round_trip_ms;
    out_ << fmt::format("  Longest round trip that this placement tolerates: {}\n",
                        longest < 0 ? "none"
                                    : fmt::format("{}{:.1f} ms", longest < kLongestRoundTripMs ? "" : "over ",
                                                  std::floor(10 * longest) / 10));
  }

 private:
  std::string work() const {
    const double mean = std::reduce(feasibility_.cores.begin(), feasibility_.cores.end());
    const Costs& costs = checked_.splitting.costs;
    const std::size_t phase = costs.heaviest_phase();
    const double peak = mean + costs.total_in(phase) - costs.total();
    if (peak < kNotablePeak * mean) return fmt::format("{:.2f} cores a copy", mean);
    return fmt::format("{:.2f} cores a copy, with a peak of {:.2f} near tick {},", mean, peak,
                       costs.phases[phase].first);
  }

  const Checked& checked_;
  const Model& model_ = checked_.model;
  const std::vector<NodeSpec>& nodes_ = checked_.nodes;
  const Wiring& wiring_ = checked_.wiring;
  const Plan& plan_ = checked_.plan;
  const Feasibility& feasibility_ = checked_.feasibility;
  std::ostream& out_;
};

}  // namespace

void print_check(const Checked& checked, std::ostream& out) {
  const Report report(checked, out);
  report.sizes();
  report.parts();
  report.links();
  report.loops();
  report.machines();
  report.placement();
  print_disks(checked, out);
  report.verdict();
}

}  // namespace myelin
