#include "rover/rover_files.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "base/text.h"
#include "client/folder/folder_json.h"
#include "client/folder/run_files.h"
#include "client/reports/rover_marks.h"
#include "platform/posix/posix_files.h"

namespace myelin {
namespace {

constexpr const char* kFromKey = "from_tick";

using Json = nlohmann::ordered_json;

// These name each number of rover.json once, for both reading and writing.
void for_each_count(auto& figures, const auto& visit) {
  visit("actuator_ticks", figures.actuator_ticks);
  visit(kSentKey, figures.samples.sent);
  visit("samples_accepted", figures.samples.accepted);
  visit("samples_late", figures.samples.late);
  visit("longest_gap_ticks", figures.samples.longest_gap);
  visit("accepted_up_to_tick", figures.samples.gap_from);
}

void for_each_of_body(auto& body, auto& x, auto& y, const auto& visit) {
  visit("collisions", body.collisions);
  visit("contact_ticks", body.contact_ticks);
  visit("distance_m", body.distance);
  visit("x_m", x);
  visit("y_m", y);
  visit("heading_rad", body.heading);
}

BodyState read_body(const Json& json) {
  BodyState body;
  double x = 0;
  double y = 0;
  for_each_of_body(body, x, y, [&](const char* key, auto& value) { json.at(key).get_to(value); });
  body.position = {x, y};
  if (json.contains(kSideKey)) body.contact = Contact{json.at(kBlockedKey), json.at(kSideKey)};
  return body;
}

void write_body(const BodyState& body, Json& json) {
  const double x = body.position.real();
  const double y = body.position.imag();
  for_each_of_body(body, x, y, [&](const char* key, const auto& value) { json[key] = value; });
  if (body.contact) {
    json[kBlockedKey] = body.contact->blocked_ticks;
    json[kSideKey] = body.contact->escape_side;
  }
}

std::vector<Waypoint> read_waypoints(std::istream& rows, Tick last) {
  std::vector<Waypoint> path;
  Waypoint point;
  double x = 0;
  double y = 0;
  char comma = 0;
  while (rows >> point.tick >> comma >> x >> comma >> y >> comma >> point.heading >> comma >>
             point.collisions &&
         std::isspace(rows.peek()) != 0 && point.tick <= last) {
    point.position = {x, y};
    path.push_back(point);
  }
  return path;
}

// From the last row before `from`, or a little earlier.
std::vector<Waypoint> read_rows_around(const std::filesystem::path& run, Tick from, Tick to) {
  constexpr std::streamoff kCloseEnough = 4096;
  std::ifstream file(run / run_file::kRoverPath, std::ios::ate);
  const auto seek_row_after = [&](std::streamoff offset) -> std::istream& {
    file.clear();
    return file.seekg(offset).ignore(kCloseEnough, '\n');
  };
  std::streamoff early = 0;
  for (std::streamoff late = file.tellg(); late - early > kCloseEnough;) {
    const std::streamoff middle = (early + late) / 2;
    Tick tick = 0;
    (seek_row_after(middle) >> tick && tick < from ? early : late) = middle;
  }
  return read_waypoints(seek_row_after(early), to);
}

std::string rows_of(std::span<const Waypoint> waypoints) {
  std::string rows;
  for (const Waypoint& point : waypoints) {
    rows += fmt::format("{},{:.3f},{:.3f},{:.3f},{}\n", point.tick, point.position.real(),
                        point.position.imag(), point.heading, point.collisions);
  }
  return rows;
}

}  // namespace

std::optional<RoverFigures> read_figures(const std::filesystem::path& run, Tick before) {
  const std::unique_ptr<Files> files = open_files(run);
  if (!files->exists(run_file::kRoverFigures)) return std::nullopt;
  RoverFigures figures;
  try {
    Json json = read_folder_json(run / run_file::kRoverFigures);
    take_back(json, before);
    for_each_count(figures, [&](const char* key, auto& value) { json.at(key).get_to(value); });
    figures.body = read_body(json);
    figures.from = json.value(kFromKey, Tick{0});
    for (const Json& mark : json[kMarksKey])
      figures.marks.push_back({mark.at(kMarkTickKey), read_body(mark), mark.at(kSentKey)});
  } catch (const nlohmann::json::exception& error) {
    throw RunError(fmt::format("{} is damaged; remove it to start the rover afresh ({})",
                               (run / run_file::kRoverFigures).string(), error.what()));
  }
  if (files->exists(run_file::kRoverLateness))
    figures.actuator_lateness = decode<Histogram>(files->read(run_file::kRoverLateness));
  return figures;
}

void write_figures(const std::filesystem::path& run, const RoverFigures& figures) {
  Json json;
  if (figures.actuator_lateness.count() > 0) {
    open_existing_files(run)->replace(run_file::kRoverLateness, encode(figures.actuator_lateness));
    json["actuator_lateness_ms"] = figures.actuator_lateness.summary();
  }
  for_each_count(figures, [&](const char* key, const auto& value) { json[key] = value; });
  write_body(figures.body, json);
  if (figures.from != 0) json[kFromKey] = figures.from;
  for (const RoverMark& mark : figures.marks) {
    json[kMarksKey].push_back({{kMarkTickKey, mark.tick}, {kSentKey, mark.samples_sent}});
    write_body(mark.body, json[kMarksKey].back());
  }
  open_existing_files(run)->replace(run_file::kRoverFigures, bytes_of(json.dump(2) + "\n"));
}

std::vector<Waypoint> read_path(const std::filesystem::path& run) {
  std::ifstream file(run / run_file::kRoverPath);
  std::string header;
  if (!std::getline(file, header))
    throw RunError(fmt::format("cannot read {}", (run / run_file::kRoverPath).string()));
  return read_waypoints(file, INT64_MAX);
}

std::vector<Waypoint> read_path_between(const std::filesystem::path& run, Tick from, Tick to) {
  std::vector<Waypoint> path = read_rows_around(run, from, to);
  std::erase_if(path, [&](const Waypoint& point) { return point.tick < from; });
  return path;
}

std::vector<std::int64_t> collisions_by_period(const std::filesystem::path& run, Tick from, Tick to,
                                               Tick period) {
  std::vector<std::int64_t> counts;
  for (std::int64_t before = 0; from < to; from += period) {
    const Tick end = std::min(from + period, to);
    const std::vector<Waypoint> last = read_rows_around(run, end, end);
    counts.push_back(last.empty() ? 0 : last.back().collisions - before);
    before += counts.back();
  }
  return counts;
}

void write_path(const std::filesystem::path& run, std::span<const Waypoint> waypoints) {
  open_existing_files(run)->replace(run_file::kRoverPath,
                                    bytes_of("tick,x_m,y_m,heading_rad,collisions\n" + rows_of(waypoints)));
}

void cut_path(const std::filesystem::path& run, Tick tick) {
  std::ifstream file(run / run_file::kRoverPath, std::ios::ate);
  if (file.unget().get() == '\n' && read_path_between(run, tick + 1, INT64_MAX).empty()) return;
  write_path(run, read_path_between(run, 0, tick));
}

void extend_path(const std::filesystem::path& run, std::span<const Waypoint> waypoints) {
  if (waypoints.empty()) return;
  const std::unique_ptr<Files> files = open_existing_files(run);
  files->append(run_file::kRoverPath, bytes_of(rows_of(waypoints)));
  files->sync(run_file::kRoverPath);
}

}  // namespace myelin
