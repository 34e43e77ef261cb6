#include "launch/run_log.h"

#include <fmt/chrono.h>

#include <sstream>

#include "base/errors.h"
#include "base/text.h"
#include "launch/interrupts.h"

namespace myelin {
namespace {

constexpr Nanos kTimeForNotes = 3 * kSecond;

}  // namespace

RunLog::RunLog(const RunFolder& folder) : folder_(folder.path()) {
  const Bytes text = if_readable([&] { return open_files(folder_)->read_if_there(run_file::kLog); });
  std::istringstream lines(std::string(text.begin(), text.end()));
  for (std::string line; std::getline(lines, line);) earlier_.insert(line.substr(line.find(' ') + 1));
}

void RunLog::record(const std::string& text) const {
  const std::string stamp = fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)));
  try {
    const std::unique_ptr<Files> files = open_existing_files(folder_);
    files->append(run_file::kLog, bytes_of(fmt::format("{} {}\n", stamp, text)));
    files->sync(run_file::kLog);
  } catch (const DiskError&) {
    return;
  }
}

std::vector<std::string> RunLog::news(Connection& connection) {
  std::vector<msg::LoggedNote> notes;
  connection.with_client([&](Client& client) { notes = client.cluster().take_notes(); });
  std::vector<std::string> lines;
  for (const msg::LoggedNote& note : notes) {
    std::string line = fmt::format("at saved tick {}: {}", note.saved, note.text);
    if (!earlier_.extract(line)) lines.push_back(std::move(line));
  }
  return lines;
}

void await_notes(Connection& connection) {
  connection.with_client([](Client& client) { client.cluster().ask_for_notes(); });
  connection.wait_until([](const ClusterView& view) { return view.has_all_notes() || impatient(); },
                        kTimeForNotes);
}

void complete_run_log(const RunFolder& folder) {
  if (folder.gathered()) return;
  try {
    Connection connection(folder);
    await_notes(connection);
    RunLog log(folder);
    for (const std::string& line : log.news(connection)) log.record(line);
  } catch (const RunError& error) {
    fmt::print(stderr, "{} may lack events: {}\n", run_file::kLog, error.what());
  }
}

}  // namespace myelin
