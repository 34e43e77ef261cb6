#include "cli/verify_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <future>

#include "base/errors.h"
#include "base/printable.h"
#include "cli/reading_options.h"
#include "client/folder/stalled_disks.h"
#include "client/folder/steady_look.h"
#include "client/folder/stored_disks.h"
#include "client/reading/record_stream.h"
#include "client/repair/run_check.h"
#include "engine/engine.h"
#include "launch/gathered_run.h"
#include "launch/life_cycle.h"
#include "model/wording.h"
#include "node/rebuild.h"

namespace myelin {
namespace {

using Problems = std::vector<std::string>;

// Each disk that has the module's state must yield it. A repair may have put it on any.
Problems rebuild_from_each_disk(const Setup& setup, const StoredDisks& disks, ModuleId module) {
  const StoredRun& run = disks.run();
  const std::string subject =
      fmt::format("module {}, state at tick {}", setup.model.part_name(module), run.progress().saved);
  Problems problems;
  std::set<std::uint32_t> machines;
  for (NodeId id = 0; id < setup.nodes.size(); ++id) {
    const NodeSpec& node = setup.nodes[id];
    const auto disk = disks.disk_of(id);
    try {
      const StoredRun::Recovery recovery = disk ? run.recovery(*disk, module) : StoredRun::Recovery{};
      if (recovery.checkpoint && rebuild_module(setup, module, recovery) >= run.progress().saved)
        machines.insert(node.machine);
    } catch (const RunError& error) {
      problems.push_back(fmt::format("{}: on {}, {}", subject, node.name, error.what()));
    }
  }
  if (machines.size() < 2 && problems.empty())
    problems.push_back(subject + ": fewer than two machines' disks rebuild it");
  return problems;
}

// The problems come in the order of the checks.
Problems run_side_by_side(const std::vector<std::function<Problems()>>& checks) {
  constexpr unsigned kMostAtOnce = 8;  // each may hold a whole module in memory
  std::vector<Problems> found(checks.size());
  std::atomic<std::size_t> next = 0;
  std::vector<std::future<void>> workers(std::clamp(std::thread::hardware_concurrency(), 1U, kMostAtOnce));
  for (std::future<void>& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      for (std::size_t index = next++; index < checks.size(); index = next++) found[index] = checks[index]();
    });
  }
  for (std::future<void>& worker : workers) worker.get();
  Problems problems;
  for (Problems& more : found) std::ranges::move(more, std::back_inserter(problems));
  return problems;
}

Problems rebuild_all(const RunFolder& folder) {
  const Setup& setup = *folder.setup();
  const StoredDisks disks(folder);
  if (disks.run().progress().saved == setup.options.first_tick) return {};
  std::vector<std::function<Problems()>> checks;
  checks.reserve(setup.model.part_count());
  for (ModuleId module = 0; module < setup.model.part_count(); ++module)
    checks.emplace_back([&, module] { return rebuild_from_each_disk(setup, disks, module); });
  return run_side_by_side(checks);
}

RecordCheck check_through_nodes(const RunFolder& folder) {
  return check_run(folder, kNever, printing_meter("checking"));
}

// Until the disks answer again, or the repair has done without them.
RecordCheck check_past_stalls(const RunFolder& folder) {
  RecordCheck check = check_through_nodes(folder);
  if (!check.worth_awaiting.empty()) fmt::print(stderr, "{}\n", waiting_for_disks(check.worth_awaiting));
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (!check.worth_awaiting.empty() && std::chrono::steady_clock::now() < deadline)
    check = check_through_nodes(folder);
  return check;
}

// A member is retired, or two share a zone, while a sound node of the run is in one that has none.
bool seat_is_due(const FailureDomains& domains, const ClusterView& cluster) {
  std::vector<NodeId> members = cluster.members();
  const bool is_vacant =
      std::erase_if(members, [&](NodeId node) { return cluster.specs()[node].retired; }) > 0;
  const auto shares_a_zone = [&](NodeId member) { return domains.lost_with(member, members) > 1; };
  if (!is_vacant && std::ranges::none_of(members, shares_a_zone)) return false;
  for (NodeId node = 0; node < cluster.nodes().size(); ++node) {
    const NodeView& view = cluster.nodes()[node];
    if (view.reachable && view.status &&
        (view.status->role == msg::Status::Role::kWorker || cluster.shelved()) &&
        view.status->trouble.empty() && domains.lost_with(node, members) == 0)
      return true;
  }
  return false;
}

// An ended run is whole without a zone that has two of its members, but reading it then takes `--without`.
// The wait is bounded, since the leader goes by the zones that the run began with.
// Once the cluster has begun another run there is no leader, and it takes a founding. True after that.
bool restore_seats(const RunFolder& folder) {
  const std::vector<NodeSpec>& nodes = folder.setup()->nodes;
  if (std::ranges::all_of(nodes, [](const NodeSpec& node) { return node.zone.empty(); })) return false;
  const FailureDomains domains(nodes);
  Session session(folder, Session::Nodes::kOfTheFolder);
  session.change([](Client& client) { client.cluster().survey(true); });
  session.wait([](Client& client) { return client.cluster().surveyed(); }, 2 * kSecond);
  const auto is_due = [&](Client& client) { return seat_is_due(domains, client.cluster()); };
  // A node that has just come back is still in the earlier run, until it hears of the next.
  session.wait([&](Client& client) { return client.cluster().shelved() || !is_due(client); }, 10 * kSecond);
  // It is opened again, so that a reader's `--without` gives nobody up.
  return session.look([&](Client& client, Nanos) { return client.cluster().shelved() && is_due(client); }) &&
         spread_seats(RunFolder::open(folder.path()));
}

void fail_with(const Problems& problems) {
  for (const std::string& problem : problems) fmt::print("{}\n", printable_lines(problem));
  std::fflush(stdout);
  if (const std::size_t count = problems.size(); count > 0) {
    throw RunError(fmt::format("found {} problem{}", count, count == 1 ? "" : "s"));
  }
}

void verify_gathered(const RunFolder& folder, bool rebuild) {
  if (rebuild)
    throw InputError("a gathered run has no checkpoints to rebuild from; `myelin replay` recomputes it");
  Gathered check = check_gathered(folder, printing_meter("checking"));
  std::ranges::move(folder.damaged_setups(), std::back_inserter(check.problems));
  fail_with(check.problems);
  fmt::print(
      "ok: {} saved ticks and the input log are whole and match their checksums ({} bytes read); a gathered "
      "run has one copy, and no checkpoints\n",
      check.ticks, check.bytes);
}

struct Verdict {
  RecordCheck check;
  Problems problems;
};

Verdict examine(const RunFolder& folder, bool rebuild) {
  const Setup& setup = *folder.setup();
  if (rebuild && (!folder.manifest().local || folder.any_node_running())) {
    throw InputError("--rebuild reads the nodes' data folders, so it needs a local run that is not running");
  }
  if (rebuild && !knows_numerics(setup.numerics)) {
    throw RunError(
        fmt::format("the run has numerics version {}, and this release can rebuild only those up to {}",
                    setup.numerics, kNumericsVersion));
  }
  RecordCheck check = check_past_stalls(folder);
  // Nodes store a run's end a moment after its command has heard of it, and the repair takes a few rounds.
  for (int seconds = check.progress.over() ? 15 : 2; seconds > 0 && check.intact() && !check.exposure.empty();
       --seconds) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    check = check_through_nodes(folder);
  }
  Problems problems = folder.damaged_setups();
  for (const auto& [stream, from, to, copies, reason] : check.shortages)
    problems.push_back(describe(stream, from, to, setup.model) + ": " + reason);
  std::ranges::copy(check.problems, std::back_inserter(problems));
  if (!check.exposure.empty()) problems.push_back(check.exposure);
  for (const ZoneRisk& risk : check.zone_risks) {
    if (!risk.lasting && risk.text != check.exposure) problems.push_back(risk.text);
  }
  if (rebuild && check.from_disks) std::ranges::move(rebuild_all(folder), std::back_inserter(problems));
  return {std::move(check), std::move(problems)};
}

void verify(const RunFolder& folder, bool rebuild) {
  if (folder.gathered()) return verify_gathered(folder, rebuild);
  const auto [check, problems] = steady_look(
      folder, [&](const RunFolder& present) { return examine(present, rebuild); },
      [](const Verdict& verdict) {
        return verdict.problems.empty() && verdict.check.lost_snapshots.empty();
      });
  for (const std::string& line : check.given_up) fmt::print(stderr, "{}\n", line);
  if (!check.lost_snapshots.empty()) {
    fmt::print(stderr, "no copy is left of the snapshots at these ticks, so forks recompute them: {}\n",
               fmt::join(check.lost_snapshots, ", "));
  }
  fail_with(problems);
  if (check.progress.over() && restore_seats(folder)) return verify(RunFolder::open(folder.path()), rebuild);
  fmt::print("ok: {} saved ticks and the input log are whole and equal on two machines{} ({} bytes read){}\n",
             check.progress.saved - folder.setup()->options.first_tick,
             std::array{"", ", or on one and in the archive",
                        ", or in the archive"}[folder.setup()->options.archive_copies()],
             check.bytes,
             rebuild && check.from_disks ? "; every module was rebuilt from each holder's disk" : "");
  const RunOptions& options = folder.setup()->options;
  if (const Tick kept = kept_from(options, check.progress.saved); kept > options.first_tick)
    fmt::print(
        "of the ticks before {}, --keep has left the samples and snapshots, from which readers recompute "
        "them\n",
        kept);
  for (const ZoneRisk& risk : check.zone_risks) fmt::print("too few zones: {}\n", risk.text);
  if (check.zone_risks.empty() && !check.zone_of_two_members.empty()) {
    fmt::print(stderr,
               "zone {} has two of the input log's three members, so reading the run while that zone is away "
               "takes --without\n",
               in_quotes(check.zone_of_two_members));
  }
}

}  // namespace

void add_verify_command(CLI::App& app) {
  const auto rebuild = std::make_shared<bool>(false);
  add_reading_command(app, "verify",
                      "Check that every copy is intact, that they agree and that none is missing",
                      [rebuild](const RunFolder& run) { verify(run, *rebuild); })
      .add_flag("--rebuild", *rebuild,
                "Also recompute each module's saved state from each holder's disk alone");
}

}  // namespace myelin
