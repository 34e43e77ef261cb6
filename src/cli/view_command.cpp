#include "cli/view_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/errors.h"
#include "cli/reading_options.h"
#include "client/cluster/cluster_file.h"
#include "launch/interrupts.h"
#include "launch/reserved_port.h"
#include "model/wording.h"
#include "view/view_server.h"

namespace myelin {
namespace {

Address listening_address(const std::string& text) {
  if (text.empty()) return {kLoopback, 0};
  const bool only_port = text.find(':') == std::string::npos;
  const auto address = parse_address(only_port ? fmt::format("{}:{}", kLoopback, text) : text);
  if (!address) throw InputError("--listen must be PORT, HOST:PORT or [IPv6]:PORT, not " + in_quotes(text));
  return *address;
}

void view(const RunFolder& folder, const std::string& listen) {
  ViewServer server(listening_address(listen));
  catch_interrupts();
  server.serve(folder);
  fmt::print("{}\n", server.url());
  std::fflush(stdout);
  fmt::print(stderr, "Open that address in a browser. Ctrl-C ends the view, not the run.\n");
  while (!interrupted()) std::this_thread::sleep_for(std::chrono::milliseconds(50));
}

}  // namespace

void add_view_command(CLI::App& app) {
  const auto listen = std::make_shared<std::string>();
  add_reading_command(app, "view", "Show a live or finished run in the browser, and serve its metrics",
                      [listen](const RunFolder& run) { view(run, *listen); })
      .add_option("--listen", *listen,
                  "Whoever reaches it can read /metrics (default: a free port of 127.0.0.1)")
      ->type_name("[HOST:]PORT");
}

}  // namespace myelin
