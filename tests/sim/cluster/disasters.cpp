// Faults that a run cannot survive. It must then say so, and never give a wrong answer.
#include "sim/cluster/audit.h"
#include "sim/cluster/trial.h"
#include "sim/cluster/violation.h"
#include "store/layout.h"

namespace myelin::sim {
namespace {

bool names_ticks(const std::string& text) {
  return text.find("tick") != std::string::npos && text.find_first_of("0123456789") != std::string::npos;
}

void flip_a_spike(TickOutput& output) {
  if (std::erase(output.fired, 0) == 0) output.fired.insert(output.fired.begin(), 0);
}

}  // namespace

void Trial::ruin_every_copy() {
  Random& random = cluster_.random();
  await_ticks(random.between(cluster_.progress().saved + 100, operator_.wanted - 100));
  cluster_.may_fail = true;
  cluster_.note("every copy damaged");
  const RunId run = cluster_.setup().id;
  const ModuleId module = random.below(cluster_.setup().model.part_count());
  std::vector ruined{layout::module_log(run),
                     layout::chunk(run, module, cluster_.setup().options.first_tick)};
  if (random.chance(0.7)) ruined.erase(ruined.begin() + random.between(0, 1));
  for (NodeId node = 0; node < cluster_.nodes(); ++node) {
    world()[node].lose_power();
    Disk& disk = world()[node].files();
    for (const auto& [path, size] : disk.sizes()) {
      if (!std::ranges::any_of(ruined, [&](const std::string& start) { return path.starts_with(start); }))
        continue;
      disk.damage(path, static_cast<Disk::Damage>(random.below(3)));
    }
  }
  cluster_.start_all();
  await_ticks(operator_.wanted);
  const Progress& progress = cluster_.progress();
  if (progress.phase == Phase::kFailed) {
    cluster_.note("run stopped for lack of a good copy");
    require(names_ticks(progress.failure), "the run failed without naming ticks: {}", progress.failure);
  }

  const Reader& reader = add_user<Reader>(all_streams());
  cluster_.await("an answer to a reader", 60 * kSecond,
                 [&] { return progress.over() && reader.satisfied(); });
  for (const auto& [stream, refusal] : reader.refusals()) {
    cluster_.note("reader refused for lack of a good copy");
    require(names_ticks(refusal), "a reader was refused without naming ticks: {}", refusal);
  }
  cluster_.history().check_against_oracle();
  cluster_.history().check_sensors();
}

void Trial::diverge() {
  Random& random = cluster_.random();
  const ModuleId faulty = random.below(cluster_.setup().model.part_count());
  const NodeId faulty_node = random.pick(cluster_.setup().plan.homes[faulty]);
  if (random.chance(0.5)) return diverge_unseen(faulty, faulty_node);
  const Tick wrong = random.between(cluster_.progress().saved, operator_.wanted - 1);
  cluster_.on_step = [=](const Cluster::Step& step, TickOutput& output) {
    if (step.node != faulty_node || step.module != faulty || step.tick != wrong) return;
    flip_a_spike(output);
  };
  cluster_.note("a copy diverges", faulty_node);
  cluster_.may_fail = true;
  cluster_.history().ignore_unsaved_ticks();

  await_ticks(operator_.wanted);
  const Reader& reader = add_user<Reader>(all_streams());
  cluster_.await("a reader", 10 * kSecond, [&] { return reader.satisfied(); });
  const Progress& progress = cluster_.progress();
  require(progress.phase == Phase::kFailed && progress.saved <= wrong,
          "the copies differ in tick {}, yet {} ticks are saved", wrong, progress.saved);
  require(names_ticks(progress.failure), "the run failed without naming ticks: {}", progress.failure);
  require(reader.refusals().empty(), "the ticks before the difference cannot be read");
  cluster_.history().check_against_oracle();
}

// No other node hears the faulty one, so its ticks are saved without it. It still hears them, and a reader.
void Trial::diverge_unseen(ModuleId faulty, NodeId faulty_node) {
  await_ticks(cluster_.progress().saved + 1);
  for (NodeId node = 0; node < cluster_.nodes(); ++node) {
    if (node != faulty_node) world().network().cut(faulty_node, node);
  }
  cluster_.on_step = [=, flipped = false](const Cluster::Step& step, TickOutput& output) mutable {
    if (step.node == faulty_node && step.module == faulty && !std::exchange(flipped, true))
      flip_a_spike(output);
  };
  cluster_.note("a copy diverges unseen", faulty_node);
  cluster_.may_fail = true;
  cluster_.history().ignore_unsaved_ticks();
  add_user<Reader>(std::vector<StreamId>{faulty}, faulty_node);

  await_ticks(operator_.wanted);
  world().network().mend_all();
  world().run_for(3 * kSecond);
  const Progress& progress = cluster_.progress();
  if (progress.phase == Phase::kFailed) {
    cluster_.note("a copy differs from the saved one");
    require(names_ticks(progress.failure), "the run failed without naming ticks: {}", progress.failure);
  }
  const Reader& reader = add_user<Reader>(all_streams());
  cluster_.await("a reader", 10 * kSecond, [&] { return reader.satisfied(); });
  require(reader.refusals().empty(), "the saved ticks cannot be read");
  Audit(cluster_).check_saved(true);
  cluster_.history().check_against_oracle();
}

}  // namespace myelin::sim
