#include "cli/launch.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <random>

#include "base/errors.h"
#include "base/text.h"
#include "cli/planning.h"
#include "engine/engine.h"
#include "launch/gathered_run.h"
#include "launch/interrupts.h"
#include "launch/remote_nodes.h"
#include "launch/supervisor.h"
#include "launch/this_machine.h"
#include "placement/memory.h"
#include "platform/posix/posix_files.h"
#include "rover/rover.h"
#include "view/view_server.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

void check_folder(const fs::path& out) {
  if (RunFolder::holds_run(out)) {
    throw InputError(out.string() +
                     " already holds a run: choose another folder, or go on with `myelin resume`");
  }
  check_new_folder(out);
}

RunOptions run_options(const Model& model, const LaunchOptions& options, bool replay) {
  if (options.first_tick % kChunkTicks != 0) {
    throw InputError(fmt::format("--first-tick must be a multiple of {}", kChunkTicks));
  }
  RunOptions run{.first_tick = options.first_tick,
                 .end = end_after(options.first_tick, options.ticks.value()),
                 .copies = options.machines.copies,
                 .paced = options.paced.value_or(true),
                 .lead = options.lead,
                 .link_delay = options.machines.link_delay,
                 .link_jitter = options.machines.link_jitter,
                 .link_loss = options.machines.link_loss_percent / 100,
                 .lockstep = options.lockstep,
                 .stay = options.stay};
  const SensorMode live = run.lockstep ? SensorMode::kLockstep : SensorMode::kLive;
  run.sensor_modes.assign(model.sensors.size(), replay ? SensorMode::kReplay : live);
  if (options.rover) {
    const auto range = rover_sensor(model);
    if (!run.paced) run.sensor_modes[range] = SensorMode::kLockstep;
  }
  return run;
}

// `bytes_of` gives a module's.
void check_memory(const Setup& setup, const std::function<double(ModuleId)>& bytes_of) {
  double needed = model_bytes(setup.model) * static_cast<double>(setup.nodes.size());
  for (ModuleId module = 0; module < setup.model.part_count(); ++module)
    needed += setup.options.copies * bytes_of(module);
  if (needed <= memory_limit()) return;
  throw InputError(fmt::format(
      "the model needs about {:.1f} GB of memory, and this machine has {:.1f} GB: use {}--cluster",
      needed / 1e9, memory_limit() / 1e9, setup.options.copies == 2 ? "--copies 1 or " : ""));
}

RunId random_id() {
  std::random_device source;
  return std::uniform_int_distribution<RunId>(1)(source);
}

RunManifest manifest_for(const Setup& setup, const LaunchOptions& options, const ClusterFile& cluster,
                         const RunFolder* replayed) {
  RunManifest manifest{.local = options.machines.cluster.empty()};
  if (!manifest.local) manifest.key_file = cluster.key_file;
  manifest.options[kStartedOption] = fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)));
  manifest.options[kEndOption] = std::to_string(setup.options.end);
  if (!manifest.local) manifest.options[kClusterOption] = cluster.file;
  if (options.rover) manifest.options[kRoverOption] = "on";
  if (replayed != nullptr) {
    manifest.source = replayed->path();
    manifest.options[kSourceIdOption] = std::to_string(replayed->setup()->id);
  }
  return manifest;
}

// Takes away a run that never started, so that the same command can be tried again.
class Undo {
 public:
  Undo(fs::path folder, bool existed) : folder_(std::move(folder)), existed_(existed) {}
  Undo(const Undo&) = delete;
  ~Undo() {
    if (keep) return;
    std::error_code ignored;
    for (const auto& entry : fs::directory_iterator(folder_, ignored)) fs::remove_all(entry, ignored);
    if (!existed_) fs::remove(folder_, ignored);
  }

  bool keep = false;

 private:
  fs::path folder_;
  bool existed_;
};

}  // namespace

Tick end_after(Tick first_tick, Tick ticks) {
  if (first_tick + ticks > kMaxTick) throw InputError(fmt::format("a run cannot go past tick {}", kMaxTick));
  return first_tick + ticks;
}

void start_absent_nodes(const ClusterFile& cluster) {
  for (const std::string& failure : start_nodes(cluster)) fmt::print(stderr, "{}\n", failure);
  if (interrupted()) throw RunError("stopped before the run began");
}

bool launch(Model model, std::string_view model_text, const LaunchOptions& options,
            const RunFolder* replayed) {
  check_folder(options.out);
  const ClusterFile cluster = choose_nodes(options.machines);
  Setup setup{.id = random_id(),
              .numerics = kNumericsVersion,
              .model = std::move(model),
              .nodes = cluster.nodes,
              .lists_apart = true};
  check_packed_size(setup);
  setup.model.seed = options.seed.value_or(setup.model.seed);
  setup.options = run_options(setup.model, options, replayed != nullptr);
  const RunManifest manifest = manifest_for(setup, options, cluster, replayed);
  setup.model.parts.clear();
  if (manifest.local) {
    // A model that cannot possibly fit is refused without a trial.
    const Wiring whole(setup.model);
    check_memory(setup, [&](ModuleId module) { return least_bytes(setup.model, whole, module); });
  }
  setup.plan = plan_model(setup.model, cluster, options.machines, setup.options.paced).plan;
  if (manifest.local) check_memory(setup, [&](ModuleId module) { return setup.plan.bytes[module]; });

  catch_interrupts();
  const bool existed = fs::exists(options.out);
  const RunClaim claim(options.out);
  // Another command may have made a whole run here while this one was planning.
  if (RunFolder::holds_run(options.out)) check_folder(options.out);
  Undo undo(options.out, existed);
  if (cluster.can_launch()) start_absent_nodes(cluster);
  open_files(options.out)->replace(run_file::kModel, bytes_of(model_text));
  const Tick end = setup.options.end;
  Supervisor supervisor(RunFolder::create(options.out, std::move(setup), manifest), Supervisor::Mode::kFound,
                        end);
  std::optional<ViewServer> view;
  if (options.view) {
    view.emplace(Address{kLoopback, 0}).serve(RunFolder::open(options.out));
    fmt::print(stderr, "watch it at {}\n", view->url());
  }
  return supervisor.run([&] { undo.keep = true; });
}

void exit_unless(bool complete) {
  if (!complete) throw CLI::RuntimeError(1);
}

}  // namespace myelin
