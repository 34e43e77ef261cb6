#include "cli/verify_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <future>

#include "base/errors.h"
#include "cli/reading_options.h"
#include "client/record_check.h"
#include "client/record_stream.h"
#include "client/stored_disks.h"
#include "engine/engine.h"
#include "launch/gathered_run.h"
#include "node/rebuild.h"
#include "platform/posix/posix_files.h"
#include "store/chunks.h"
#include "store/layout.h"

namespace myelin {
namespace {

using Problems = std::vector<std::string>;

// Whether that disk alone has the module's state at the saved mark. Throws RunError.
bool holds_state(const Setup& setup, const StoredRun& run, std::size_t disk, ModuleId module, bool rebuild) {
  const StoredRun::Recovery recovery =
      run.recovery(disk, module, rebuild ? StoredRun::kEverything : StoredRun::kNewestRecord);
  if (!recovery.checkpoint) return false;
  const Tick logged = recovery.blocks.empty() ? recovery.checkpoint->tick : recovery.blocks.back()->to();
  return (rebuild ? rebuild_module(setup, module, recovery) : logged) >= run.progress().saved;
}

Problems check_state(const Setup& setup, const StoredDisks& disks, ModuleId module, bool rebuild) {
  const StoredRun& run = disks.run();
  const std::string subject =
      fmt::format("module {}, state at tick {}", setup.model.modules[module].name, run.progress().saved);
  Problems problems;
  std::vector<std::string> lacking;
  std::set<std::uint32_t> machines;
  for (const Holder& holder : run.placement().holders[module]) {
    const NodeSpec& node = setup.nodes[holder.node];
    try {
      const auto disk = disks.disk_of(holder.node);
      if (disk && holds_state(setup, run, *disk, module, rebuild)) {
        machines.insert(node.machine);
      } else {
        lacking.push_back(node.name);
      }
    } catch (const RunError& error) {
      problems.push_back(fmt::format("{}: on {}, {}", subject, node.name, error.what()));
    }
  }
  if (machines.size() < 2 && !lacking.empty()) {
    problems.push_back(fmt::format("{}: missing or damaged on {}", subject, fmt::join(lacking, ", ")));
  }
  return problems;
}

// Even a copy that the run can do without must be intact.
Problems check_chunks(const RunFolder& folder, const Progress& progress, NodeId node) {
  const Setup& setup = *folder.setup();
  const auto files = open_files(folder.node_data(node));
  Problems problems;
  const auto check_stream = [&](StreamId stream, std::int64_t first, std::int64_t limit) {
    for (std::int64_t from = first; from < limit; from += kChunkPositions) {
      const std::string path = layout::chunk(setup.id, stream, from);
      if (!files->exists(path) || !read_chunk(*files, setup.id, stream, from).empty()) continue;
      problems.push_back(fmt::format("{}: on {}, {} is damaged",
                                     describe(stream, from, from + kChunkPositions, setup.model),
                                     setup.nodes[node].name, path));
    }
  };
  check_stream(kLogStream, 0, progress.entries);
  for (ModuleId module = 0; module < setup.model.modules.size(); ++module) {
    check_stream(module, setup.options.first_tick, progress.saved);
  }
  return problems;
}

Problems check_logs(const RunFolder& folder, const StoredDisks& disks) {
  Problems together = disks.run().problems();
  if (together.empty()) return {};
  // Read alone, each disk shows whose the damage is. What only shows together is a disagreement.
  Problems problems;
  for (NodeId node = 0; node < folder.setup()->nodes.size(); ++node) {
    if (!disks.disk_of(node)) continue;
    const auto files = open_files(folder.node_data(node));
    for (const std::string& problem : StoredRun(folder.setup(), {files.get()}).problems()) {
      problems.push_back(fmt::format("on {}, {}", folder.setup()->nodes[node].name, problem));
    }
  }
  return std::move(problems.empty() ? together : problems);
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

Problems check_disks(const RunFolder& folder, bool rebuild) {
  const Setup& setup = *folder.setup();
  const StoredDisks disks(folder);
  const Progress& progress = disks.run().progress();
  std::vector<std::function<Problems()>> checks{[&] { return check_logs(folder, disks); }};
  for (NodeId node = 0; node < setup.nodes.size(); ++node) {
    checks.emplace_back([&, node] { return check_chunks(folder, progress, node); });
  }
  for (ModuleId module = 0; module < setup.model.modules.size(); ++module) {
    if (progress.saved == setup.options.first_tick) break;
    checks.emplace_back([&, module] { return check_state(setup, disks, module, rebuild); });
  }
  return run_side_by_side(checks);
}

void fail_with(const Problems& problems) {
  for (const std::string& problem : problems) fmt::print("{}\n", problem);
  std::fflush(stdout);
  if (const std::size_t count = problems.size(); count > 0) {
    throw RunError(fmt::format("found {} problem{}", count, count == 1 ? "" : "s"));
  }
}

void verify_gathered(const RunFolder& folder, bool rebuild) {
  if (rebuild)
    throw InputError("a gathered run has no checkpoints to rebuild from; `myelin replay` recomputes it");
  const Gathered check = check_gathered(folder);
  fail_with(check.problems);
  fmt::print(
      "ok: {} saved ticks and the input log are whole and match their checksums ({} bytes read); a gathered "
      "run has one copy, and no checkpoints\n",
      check.ticks, check.bytes);
}

void verify(const RunFolder& folder, bool rebuild) {
  if (is_gathered(folder)) return verify_gathered(folder, rebuild);
  const Setup& setup = *folder.setup();
  if (rebuild && (!folder.manifest().local || folder.any_node_running())) {
    throw InputError("--rebuild reads the nodes' data folders, so it needs a local run that is not running");
  }
  if (rebuild && setup.numerics != kNumericsVersion) {
    throw RunError(
        fmt::format("the run has numerics version {}, and this release can rebuild only version {}",
                    setup.numerics, kNumericsVersion));
  }
  RecordCheck check = check_record(folder);
  if (check.from_disks) std::ranges::move(check_disks(folder, rebuild), std::back_inserter(check.problems));
  fail_with(check.problems);
  fmt::print("ok: {} saved ticks and the input log are whole and equal on two machines ({} bytes read){}\n",
             check.saved - setup.options.first_tick, check.bytes,
             rebuild && check.from_disks ? "; every module was rebuilt from each holder's disk" : "");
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
