#include "launch/progress_line.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <iostream>

#include "base/printable.h"
#include "client/reports/figures.h"
#include "launch/this_machine.h"

namespace myelin {
namespace {

constexpr Nanos kTerminalPeriod = 200 * kMillisecond;
constexpr Nanos kLinePeriod = 3 * kSecond;
constexpr Nanos kRateWindow = kSecond;
constexpr const char* kAwaitsLog = "waiting for the input log";

std::string abbreviated(double count) {
  if (count >= 1e6) return fmt::format("{:.1f}M", count / 1e6);
  if (count >= 1e3) return fmt::format("{:.1f}k", count / 1e3);
  return fmt::format("{:.0f}", count);
}

std::size_t terminal_columns() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

// Empty if the node takes part in the run.
std::string absence(const NodeView& node) {
  constexpr Nanos kSilence = 2 * kSecond;
  if (!node.reachable || monotonic_now() > node.answered + kSilence) return "does not answer";
  return node.status && node.status->role < msg::Status::Role::kWorker ? "has not opened the run" : "";
}

// This command's connection to it may be the last to recover from an outage.
bool members_have_a_leader(const ClusterView& cluster) {
  const auto follows_one = [&](NodeId member) {
    const NodeView& node = cluster.nodes()[member];
    return node.status && absence(node).empty() && node.status->trouble.empty() &&
           node.status->leader != kNoNode;
  };
  return std::ranges::count_if(cluster.members(), follows_one) >= 2;
}

}  // namespace

std::string trouble(const ClusterView& cluster, const Setup& setup) {
  std::vector<std::string> parts;
  // Disks that are full together leave no leader to tell of it.
  if (cluster.leader() == kNoNode && !members_have_a_leader(cluster)) parts.emplace_back(kAwaitsLog);
  for (NodeId node = 0; node < setup.nodes.size(); ++node) {
    const NodeView& view = cluster.nodes()[node];
    std::string cause = cluster.health().empty() ? "" : cluster.health()[node].trouble;
    if (cause.empty() && view.reachable && view.status) cause = view.status->trouble;
    const bool awaited = cluster.leader() == kNoNode && std::ranges::count(cluster.members(), node) > 0;
    if (cause.empty() && awaited) cause = absence(view);
    if (!cause.empty() && !setup.nodes[node].retired && !cluster.progress().is_draining(node))
      parts.push_back(setup.nodes[node].name + " " + cause);
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

void update_trouble(std::string& shown, const ClusterView& cluster, const Setup& setup) {
  if (!cluster.health().empty() || cluster.leader() == kNoNode || shown.starts_with(kAwaitsLog))
    shown = trouble(cluster, setup);
}

std::string summary(const Progress& progress, const Setup& setup) {
  const Totals& totals = progress.totals;
  std::string line =
      fmt::format("saved {} ticks in {:.2f} s: {} spikes", progress.saved - setup.options.first_tick,
                  to_seconds(totals.wall), totals.activity.spikes);
  if (setup.options.paced) line += fmt::format(", {} overruns", totals.overrun_ticks);
  if (totals.inputs_accepted + totals.inputs_late > 0) {
    line += fmt::format(", {} inputs accepted, {} late", totals.inputs_accepted, totals.inputs_late);
  }
  return line;
}

ProgressLine::ProgressLine(const Setup& setup, const RunLog& log)
    : setup_(setup),
      log_(log),
      terminal_(isatty(STDERR_FILENO) != 0),
      next_(monotonic_now() + (terminal_ ? kTerminalPeriod : kSecond)) {}

std::string ProgressLine::describe(const Progress& progress, Tick tick, Nanos now) {
  if (progress.phase != Phase::kRunning) {
    marks_.clear();
    if (progress.over() || progress.saved + kHealthySavingLag >= progress.hold) return "building the modules";
    return fmt::format("catching up with the input log, saved {} of {}", progress.saved, progress.hold);
  }
  const Tick first = setup_.options.first_tick;
  std::string line = setup_.options.paced
                         ? fmt::format("tick {} of {}, saved {}", tick, progress.end, progress.saved)
                         : fmt::format("saved {} of {} ticks", progress.saved - first, progress.end - first);
  if (setup_.options.paced && progress.lateness_us != kUntimed) {
    line += fmt::format(", lateness {:+.1f} ms, {} overruns", progress.lateness_us / 1e3,
                        progress.totals.overrun_ticks);
  }
  marks_.push_back({now, progress.saved, progress.totals.activity.spikes});
  while (marks_.size() > 2 && now - marks_[1].time >= kRateWindow) marks_.pop_front();
  const auto ticks = static_cast<double>(progress.saved - marks_.front().saved);
  if (ticks == 0) return line;
  if (!setup_.options.paced) {
    line += fmt::format(", {:.2f}x real time", ticks * kTickLength / (now - marks_.front().time));
  }
  const auto spikes = static_cast<double>(marks_.back().spikes - marks_.front().spikes);
  return line + fmt::format(", {} spikes/s", abbreviated(spikes / ticks * kSecond / kTickLength));
}

void ProgressLine::update(const Progress& progress, Tick tick, const std::string& trouble, Nanos now) {
  next_ = now + (terminal_ ? kTerminalPeriod : kLinePeriod);
  const std::string line = describe(progress, tick, now) + (trouble.empty() ? "" : "; " + printable(trouble));
  if (terminal_) {
    show(line);
  } else {
    std::cerr << line + "\n";
  }
}

void ProgressLine::note(const std::string& text) {
  const std::string line = shown_;
  show("");
  std::cerr << printable_lines(text) + "\n";
  show(line);
  log_.record(text);
}

void ProgressLine::show(std::string line) {
  if (line == shown_) return;
  shown_ = std::move(line);
  // A line that wraps could not be overwritten.
  std::cerr << "\r" + shown_.substr(0, terminal_columns() - 1) + "\x1b[K";
}

}  // namespace myelin
