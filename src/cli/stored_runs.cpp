#include "cli/stored_runs.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/reading_options.h"
#include "client/archive_survey.h"
#include "client/key_file.h"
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

  // Its holders then store no digests, so one disk alone cannot show that its newest ticks are the saved
  // ones.
  bool keeps_cluster() const { return live || assessment.unfinished; }
};

Row examine(ArchiveSurvey& survey, RunId run, bool afresh) {
  const std::vector<archive::Disk> disks = survey.disks(run, afresh);
  Row row{.run = run, .live = survey.is_live(run), .assessment = archive::assess(run, disks)};
  for (const archive::Disk& disk : disks) row.bytes += disk.inventory.bytes;
  if (const archive::Inventory* newest = archive::newest_of(disks)) {
    row.over = newest->over;
    row.ticks = newest->saved - newest->first_tick;
  }
  return row;
}

const char* state_of(const Row& row) {
  if (row.live) return "running";
  return row.over ? "over" : "unfinished";
}

nlohmann::ordered_json json_of(const Row& row) {
  const auto unless = [](bool unknown, const auto& value) {
    return unknown ? nullptr : nlohmann::ordered_json(value);
  };
  return {{"id", layout::run_folder(row.run)},
          {"state", state_of(row)},
          {"saved_ticks", unless(row.live, row.ticks)},
          {"bytes", row.bytes},
          {"two_copies", unless(row.keeps_cluster(), row.assessment.copies == 2)},
          {"shortfall", unless(row.keeps_cluster(), row.assessment.shortfall)},
          {"only_in_zone", unless(row.keeps_cluster(), row.assessment.sole_zones)}};
}

void print_row(const Row& row) {
  fmt::print("{}  {:<10}", layout::run_folder(row.run), state_of(row));
  fmt::print("  {:>16}  {:>10.1f} MB  {}\n", row.live ? "" : fmt::format("{} ticks", row.ticks),
             static_cast<double>(row.bytes) / 1e6,
             row.keeps_cluster() ? "`myelin verify` tells of its copies" : row.assessment.verdict());
}

}  // namespace

void print_stored_runs(const ClusterFile& cluster, bool as_json) {
  ArchiveSurvey survey(cluster.nodes, read_key(cluster.key_file));
  if (survey.machines_answering() == 0) throw RunError("no node answers");
  auto rows = nlohmann::ordered_json::array();
  for (const RunId run : survey.runs()) {
    Row row = examine(survey, run, false);
    // A copy may have been made since its node last looked.
    if (!row.keeps_cluster() && row.assessment.copies < 2) row = examine(survey, run, true);
    as_json ? rows.push_back(json_of(row)) : print_row(row);
  }
  const std::vector<std::string> silent = survey.silent();
  if (as_json) return print_json({{"runs", rows}, {"not_answering", silent}});
  if (!silent.empty()) fmt::print(stderr, "not answering, so not counted: {}\n", fmt::join(silent, ", "));
}

}  // namespace myelin
