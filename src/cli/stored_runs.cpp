#include "cli/stored_runs.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/reading_options.h"
#include "client/cluster/archive_survey.h"
#include "client/cluster/key_file.h"
#include "launch/node_queue.h"
#include "store/layout.h"

namespace myelin {
namespace {

struct Row {
  RunId run = 0;
  bool live = false;
  bool over = false;
  Tick ticks = 0;
  std::int64_t bytes = 0;
  archive::Assessment assessment;
  RunLabel label;
  std::vector<std::string> nodes;  // that it keeps from others, or else that hold it
  msg::Occupant::Kind standing = msg::Occupant::Kind::kNone;

  // Its holders then store no digests, so one disk alone cannot show that its newest ticks are the saved
  // ones.
  bool keeps_cluster() const { return live || assessment.unfinished || queued(); }
  bool queued() const {
    return standing == msg::Occupant::Kind::kWaiting || standing == msg::Occupant::Kind::kStarting;
  }
};

Row examine(ArchiveSurvey& survey, RunId run) {
  const std::vector<archive::Disk> disks = survey.disks(run, true);
  Row row{.run = run, .live = survey.is_live(run), .assessment = archive::assess(run, disks)};
  for (const archive::Disk& disk : disks) row.bytes += disk.inventory.bytes;
  if (const archive::Inventory* newest = archive::newest_of(disks)) {
    row.over = newest->over;
    row.label = newest->label;
    row.ticks = newest->saved - newest->first_tick;
  }
  row.nodes = survey.holders(run);
  return row;
}

// The runs that have nodes or wait for them.
std::map<RunId, Row> occupants_of(const ClusterFile& cluster, const NodePoller::Answers& answers) {
  std::map<RunId, Row> rows;
  for (NodeId node = 0; node < answers.size(); ++node) {
    if (!answers[node] || answers[node]->service == msg::Occupancy::Service::kDrained) continue;
    if (const msg::Occupant& occupant = answers[node]->occupant;
        occupant.kind >= msg::Occupant::Kind::kStarting) {
      const Row first{.run = occupant.run, .label = occupant.label};
      Row& row = rows.try_emplace(occupant.run, first).first->second;
      row.standing = std::max(row.standing, occupant.kind);
      row.nodes.push_back(cluster.nodes[node].name);
    }
    for (const auto& [kind, run, label] : answers[node]->waiting)
      rows.try_emplace(run, Row{.run = run, .label = label, .standing = kind});
  }
  return rows;
}

std::vector<Row> all_rows(const ClusterFile& cluster, ArchiveSurvey& survey) {
  std::vector<NodeSpec> answering = cluster.nodes;
  for (const std::string& name : survey.silent())
    std::ranges::find(answering, name, &NodeSpec::name)->retired = true;
  std::map<RunId, Row> occupants =
      occupants_of(cluster, NodePoller(answering, read_key(cluster.key_file)).ask_all());
  std::vector<Row> rows;
  for (const RunId run : survey.runs()) {
    Row& row = rows.emplace_back(examine(survey, run));
    if (const auto occupant = occupants.extract(run))
      std::tie(row.label, row.nodes, row.standing) =
          std::tie(occupant.mapped().label, occupant.mapped().nodes, occupant.mapped().standing);
  }
  for (auto& [run, row] : occupants) {
    row.live = row.standing == msg::Occupant::Kind::kRunning;
    if (row.keeps_cluster()) rows.push_back(std::move(row));
  }
  std::ranges::stable_sort(rows, {}, [](const Row& row) { return row.label.started; });
  return rows;
}

const char* state_of(const Row& row) {
  if (row.live) return "running";
  if (row.queued()) return row.standing == msg::Occupant::Kind::kWaiting ? "waiting" : "starting";
  return row.over ? "over" : "unfinished";
}

nlohmann::ordered_json json_of(const Row& row) {
  const auto unless = [](bool unknown, const auto& value) {
    return unknown ? nullptr : nlohmann::ordered_json(value);
  };
  return {{"id", layout::run_folder(row.run)},
          {"state", state_of(row)},
          {"name", unless(row.label.name.empty(), row.label.name)},
          {"user", unless(row.label.user.empty(), row.label.user)},
          {"started", unless(row.label.started.empty(), row.label.started)},
          {"model", unless(row.label.model.empty(), row.label.model)},
          {"nodes", row.nodes},
          {"saved_ticks", unless(row.live, row.ticks)},
          {"bytes", row.bytes},
          {"two_copies", unless(row.keeps_cluster(), row.assessment.copies == 2)},
          {"shortfall", unless(row.keeps_cluster(), row.assessment.shortfall)},
          {"only_in_zone", unless(row.keeps_cluster(), row.assessment.sole_zones)}};
}

void print_row(const Row& row) {
  fmt::print("{}  {:<10}", layout::run_folder(row.run), state_of(row));
  fmt::print("  {:>16}  {:>10.1f} MB  ", row.live ? "" : fmt::format("{} ticks", row.ticks),
             static_cast<double>(row.bytes) / 1e6);
  if (!row.label.started.empty())
    fmt::print("{}{}{}: ", describe(row.label), row.nodes.empty() ? "" : " on ", fmt::join(row.nodes, ", "));
  if (row.queued()) return fmt::print("it has not begun\n");
  fmt::print("{}\n", row.keeps_cluster() ? "`myelin verify` tells of its copies" : row.assessment.verdict());
}

}  // namespace

void print_stored_runs(const ClusterFile& cluster, bool as_json) {
  ArchiveSurvey survey(cluster.nodes, read_key(cluster.key_file));
  if (survey.machines_answering() == 0) throw RunError("no node answers");
  auto rows = nlohmann::ordered_json::array();
  for (const Row& row : all_rows(cluster, survey)) as_json ? rows.push_back(json_of(row)) : print_row(row);
  const std::vector<std::string> silent = survey.silent();
  if (as_json) return print_json({{"runs", rows}, {"not_answering", silent}});
  if (!silent.empty()) fmt::print(stderr, "not answering, so not counted: {}\n", fmt::join(silent, ", "));
}

}  // namespace myelin
