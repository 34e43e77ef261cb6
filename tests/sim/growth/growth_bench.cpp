// What a tick costs each node of a large simulated cluster: messages, bytes, memory, and the time that this
// machine's processor spends in its code.
#include <fmt/format.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "consensus/replicated_log.h"
#include "control/reports/relay_tree.h"
#include "node/joining.h"
#include "sim/growth/brains.h"
#include "store/layout.h"

namespace myelin::sim {
namespace {

std::shared_ptr<const Blueprint> shared_run;

}  // namespace

// The linker puts this in place of join_current, since a thousand copies of the setup would not fit here.
Joined join_shared(Files& files, const NodeIdentity& identity) asm("__wrap_" JOIN_CURRENT_SYMBOL);
Joined join_shared(Files& files, const NodeIdentity& identity) {
  const Blueprint& run = *shared_run;
  if (std::ranges::count(run.plan.members, identity.id) > 0)
    found_log(files, layout::input_log(run.id), run.id, run.plan.members);
  return {shared_run, recover_log(files, run), true};
}

namespace {

struct Options {
  NodeId nodes = 100;
  NodeId nodes_for_brain = 10;
  unsigned clusters = 1;
  Tick ticks = 1024;
  std::uint64_t seed = 1;
  int task_us = 20;
  int delay_us = 600;
  bool unlinked = false;
  std::string fail;
};

double heap_mb() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<double>(heap.uordblks + heap.hblkhd) / 1e6;
}

// Not the time in which other processes had the core.
Nanos thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

struct Times {
  Nanos all = 0;
  Nanos own_thread = 0;
  Nanos longest_turn = 0;
};

class Stopwatch {
 public:
  explicit Stopwatch(World& world) : times_(world.size()) {
    Machine::on_switch = [this, &world](const Machine* next, bool own_thread) {
      const Nanos now = thread_time();
      const Nanos spent = now - std::exchange(since_, now);
      if (running_ != nullptr) running_->all += spent;
      if (running_ != nullptr && own_thread_) {
        running_->own_thread += spent;
        running_->longest_turn = std::max(running_->longest_turn, spent);
      }
      running_ = next != nullptr && next == &world[next->id()] ? &times_[next->id()] : nullptr;
      own_thread_ = own_thread;
    };
  }
  Stopwatch(const Stopwatch&) = delete;
  Stopwatch& operator=(const Stopwatch&) = delete;
  ~Stopwatch() { Machine::on_switch = nullptr; }

  const std::vector<Times>& times() const { return times_; }

 private:
  std::vector<Times> times_;
  Times* running_ = nullptr;
  bool own_thread_ = false;
  Nanos since_ = 0;
};

NodeId victim_of(const std::string& role, const Brains& brains) {
  if (role == "leader") return brains.view().leader();
  const RelayTree tree(*brains.setup);
  const NodeId last = brains.setup->nodes.size() - 1;
  return role == "relay" ? tree.relay_of(last, [&](NodeId above) { return tree.depth(above) == 0; }) : last;
}

// A node's memory is what its end frees, so this comes last.
void print_nodes(Brains& brains, const std::vector<Times>& times, Tick ticks) {
  const std::vector<Traffic> traffic = brains.traffic;
  std::vector<NodeId> others;
  std::vector<std::pair<std::string, NodeId>> rows;
  for (NodeId node = 0; node < traffic.size(); ++node) {
    if (!brains.world[node].running()) continue;
    if (std::ranges::count(brains.view().members(), node) == 0) {
      others.push_back(node);
    } else {
      rows.emplace_back(node == brains.view().leader() ? "leader" : "follower", node);
    }
  }
  std::ranges::sort(rows, std::greater());
  const auto add_most = [&](const char* name, const auto& figure) {
    const auto most = std::ranges::max_element(others, {}, figure);
    rows.emplace_back(name, *most);
    others.erase(most);
  };
  add_most("top relay", [&](NodeId node) { return traffic[node].steering_bytes; });
  add_most("most messages", [&](NodeId node) { return traffic[node].messages; });
  add_most("most time", [&](NodeId node) { return times[node].all; });
  std::ranges::sort(others, {}, [&](NodeId node) { return times[node].all; });
  rows.emplace_back("median time", others[others.size() / 2]);

  fmt::print("{:14}{:>9}{:>9}{:>10}{:>8}{:>12}{:>17}{:>6}\n", "for a tick", "messages", "bytes", "steering",
             "us", "own thread", "longest turn, ms", "MB");
  for (const auto& [name, node] : rows) {
    const auto each = [&](std::int64_t total, double unit = 1) { return 1.0 * total / unit / ticks; };
    const double before = heap_mb();
    brains.world[node].kill();
    fmt::print("{:14}{:9.1f}{:9.0f}{:10.0f}{:8.0f}{:12.1f}{:17.2f}{:6.1f}\n", name,
               each(traffic[node].messages), each(traffic[node].bytes), each(traffic[node].steering_bytes),
               each(times[node].all, kMicrosecond), each(times[node].own_thread, kMicrosecond),
               1.0 * times[node].longest_turn / kMillisecond, before - heap_mb());
  }
}

void measure(const Options& options) {
  const Bytes file = [&] {
    Setup setup = brains_setup(options.nodes / options.nodes_for_brain, options.nodes_for_brain);
    if (options.unlinked) setup.model.projections.clear();
    return setup_file(setup);
  }();
  const double heap_before = heap_mb();
  shared_run = std::make_shared<const Blueprint>(read_setup_file(file));
  fmt::print("{} nodes, {} modules. Each node has the setup too: {:.1f} MB\n", shared_run->nodes.size(),
             shared_run->model.part_count(), heap_mb() - heap_before);

  std::deque<Brains> clusters;
  while (clusters.size() < options.clusters) {
    Brains& next = clusters.emplace_back(
        shared_run, Speed{.compute = options.task_us * kMicrosecond, .compute_threads = 3},
        options.seed + clusters.size());
    next.world.network().wires.delay = options.delay_us * kMicrosecond;
    MYELIN_CHECK(next.world.run_until([&] { return next.saved() >= 2 * kBlockTicks; }, 20 * kSecond));
  }
  Brains& brains = clusters.front();
  const Progress before = brains.view().progress();
  if (!options.fail.empty()) brains.world[victim_of(options.fail, brains)].lose_power();

  std::ranges::fill(brains.traffic, Traffic());
  const Stopwatch stopwatch(brains.world);
  Tick unsaved = 0;
  for (Tick tick = 0; tick < options.ticks; ++tick) {
    constexpr Nanos kTurn = 10 * kMicrosecond;
    for (Nanos time = 0; time < kTickLength; time += kTurn) {
      for (Brains& cluster : clusters) cluster.world.run_for(kTurn);
    }
    unsaved = std::max(unsaved, brains.unsaved_ticks());
  }
  const Progress& after = brains.view().progress();
  fmt::print(
      "{} ticks saved in {} ms, {} of them late, with {} entries. The mark was at most {} ticks back\n",
      after.saved - before.saved, options.ticks, after.totals.overrun_ticks - before.totals.overrun_ticks,
      after.entries - before.entries, unsaved);
  const auto has_two_running = [&](ModuleId module) {
    return std::ranges::all_of(brains.view().placement().staying(module),
                               [&](NodeId node) { return brains.world[node].running(); });
  };
  const auto modules = std::views::iota(ModuleId{0}, shared_run->model.part_count());
  fmt::print("{} modules have two running holders\n", std::ranges::count_if(modules, has_two_running));
  print_nodes(brains, std::vector(stopwatch.times()), options.ticks);
}

}  // namespace
}  // namespace myelin::sim

int main(int argc, char** argv) {
  myelin::sim::Options options;
  CLI::App app("Measures each node's work for a tick in a simulated cluster");
  app.add_option("--nodes", options.nodes)->check(CLI::Range(20, 2000));
  app.add_option("--nodes-for-brain", options.nodes_for_brain, "for each 40 modules")
      ->check(CLI::IsMember({2, 4, 10, 20}));
  app.add_option("--clusters", options.clusters,
                 "run so many side by side, so that caches are as cold as in a larger one")
      ->check(CLI::Range(1, 100));
  app.add_option("--ticks", options.ticks)->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  app.add_option("--task-us", options.task_us, "the simulated time of a module's step");
  app.add_option("--delay-us", options.delay_us, "one way");
  app.add_flag("--unlinked", options.unlinked, "no frames, so that a profile shows the steering");
  app.add_option("--fail", options.fail, "the machine that loses its power")
      ->check(CLI::IsMember({"leader", "relay", "leaf"}));
  CLI11_PARSE(app, argc, argv);
  // Or one node would pay for sorting out what hundreds of others have freed.
  mallopt(M_MXFAST, 0);
  spdlog::set_level(spdlog::level::warn);
  myelin::sim::measure(options);
}
