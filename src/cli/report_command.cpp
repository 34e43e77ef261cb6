#include "cli/report_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ranges>

#include "base/printable.h"
#include "cli/reading_options.h"
#include "client/reports/run_report.h"

namespace myelin {
namespace {

constexpr std::size_t kNameWidth = 22;

std::string readable(const nlohmann::ordered_json& figure) {
  if (figure.is_null() || figure.empty()) return "-";
  if (figure.is_number_float()) return fmt::format("{:.3f}", figure.get<double>());
  if (figure.is_string()) return figure.get<std::string>();
  if (figure.is_primitive()) return figure.dump();
  std::vector<std::string> parts;
  if (figure.is_array()) {
    for (const auto& item : figure) parts.push_back(readable(item));
    return fmt::format(
        "{}", fmt::join(parts, figure.front().is_object() ? "\n" + std::string(kNameWidth, ' ') : " -> "));
  }
  for (const auto& [name, value] : figure.items()) parts.push_back(name + " " + readable(value));
  return fmt::format("{}", fmt::join(parts, ", "));
}

// A line for each of those that were bad for longest.
nlohmann::ordered_json in_brief(const nlohmann::ordered_json& machines) {
  constexpr std::size_t kListedMachines = 10;
  auto lines = nlohmann::ordered_json::array();
  for (nlohmann::ordered_json machine : machines | std::views::take(kListedMachines)) {
    const auto names = machine["nodes"].get<std::vector<std::string>>();
    machine["nodes"] =
        names.size() == 1 ? names.front() : fmt::format("{} and {} more", names.front(), names.size() - 1);
    for (const char* share : {"computing", "stolen", "idle"})
      machine[share] = machine["cores_percent"][share].get<double>();
    for (const char* group : {"cores_percent", "traffic"}) machine.erase(group);
    lines.push_back(std::move(machine));
  }
  return lines;
}

}  // namespace

void add_report_command(CLI::App& app) {
  const auto as_json = std::make_shared<bool>(false);
  const auto print = [as_json](const RunFolder& run) {
    nlohmann::ordered_json report = run_report(run);
    if (*as_json) return print_json(report);
    if (report.contains("machines")) report["machines"] = in_brief(report["machines"]);
    for (const auto& [name, figure] : report.items())
      fmt::print("{:<{}}{}\n", printable(name), kNameWidth, printable_lines(readable(figure)));
  };
  add_reading_command(app, "report", "Print a run's counts and timing", print)
      .add_flag("--json", *as_json, "As one JSON object");
}

}  // namespace myelin
