#include "cli/status_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/errors.h"
#include "base/printable.h"
#include "cli/reading_options.h"
#include "client/reports/run_status.h"

namespace myelin {
namespace {

using Json = nlohmann::ordered_json;

std::string text(const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_array()) return fmt::format("{}", fmt::join(value.get<std::vector<std::string>>(), " "));
  return printable_lines(value.is_string() ? value.get<std::string>() : value.dump());
}

void print_nodes(const Json& nodes) {
  std::size_t width = std::string_view("node").size();
  for (const Json& node : nodes) width = std::max(width, text(node["name"]).size());
  const auto print_row = [&](const auto&... cells) {
    fmt::print("{1:<{0}}  {2:<5}  {3:>7}  {4:<9}  {5}\n", width, cells...);
  };
  print_row("node", "state", "pid", "input log", "modules");
  for (const Json& node : nodes) {
    const Json& roles = node["roles"];
    const char* role = std::ranges::count(roles, Json("input_leader")) > 0 ? "leader"
                       : roles.empty()                                     ? "-"
                                                                           : "member";
    print_row(text(node["name"]), node["up"] ? "up" : "down", text(node["pid"]), role, text(node["modules"]));
  }
}

void print_readable(const Json& status) {
  fmt::print("{}: tick {}, saved {} of {}, {} overruns\n", text(status["phase"]), text(status["tick"]),
             text(status["saved_ticks"]), text(status["end"]), text(status["overrun_ticks"]));
  if (status["phase"] == "halted") fmt::print("every node has stopped; `myelin resume` goes on\n");
  if (!status["failure"].is_null()) fmt::print("failure: {}\n", text(status["failure"]));
  if (const Json& waiting = status["waiting"]; !waiting.is_null()) {
    fmt::print("waiting: module {}, at tick {}, for {}\n", text(waiting["module"]), text(waiting["tick"]),
               text(waiting["for"]));
  }
  for (const Json& line : status["degraded"]) fmt::print("degraded: {}\n", text(line));
  if (status.contains("first_full_disk")) fmt::print("disks: {}\n", text(status["first_full_disk"]["text"]));
  for (const Json& risk : status["zones_at_risk"]) {
    if (risk["lasting"]) fmt::print("too few zones: {}\n", text(risk["reason"]));
  }
  for (const Json& line : status.value("given_up", Json())) fmt::print("given up: {}\n", text(line));
  for (const Json& range : status["short_of_copies"]) {
    if (range["copies"].is_null()) {
      fmt::print("the copies of the saved ticks cannot be counted now\n");
      break;
    }
    fmt::print("{}: module {}, ticks {} to {}\n", range["copies"] == 1 ? "one copy" : "no copy within reach",
               text(range["module"]), text(range["from"]), range["to"].get<Tick>() - 1);
  }
  fmt::print("\n");
  print_nodes(status["nodes"]);
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto as_json = std::make_shared<bool>(false);
  const auto print = [as_json](const RunFolder& run) {
    const Json status = run_status(run);
    *as_json ? print_json(status) : print_readable(status);
    if (status["phase"] != "unknown") return;
    const bool any =
        std::ranges::any_of(status["nodes"], [](const Json& node) { return node["up"].get<bool>(); });
    throw RunError(any ? "too few nodes that have this run answer" : "no node of this run answers");
  };
  add_reading_command(app, "status", "Show how far a run is, and how its nodes are", print)
      .add_flag("--json", *as_json, "As one JSON object");
}

}  // namespace myelin
