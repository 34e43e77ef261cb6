// Times the engines of a model alone: no socket, disk or pacer. Every module takes its turn in each tick.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <future>

#include "base/hash.h"
#include "engine/lockstep.h"
#include "model/load.h"
#include "platform/posix/compute_pool.h"

namespace {

using namespace myelin;

constexpr Tick kDigestTicks = 32;
constexpr Tick kTurnTicks = 16;

struct Options {
  std::string model;
  unsigned threads = 1;
  Tick warm_up = 500;
  Tick ticks = 2000;
  bool split = false;
  bool compare = false;
  std::optional<Tick> late_reach;
};

double seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// Sorts them.
double quantile(std::vector<double>& values, double share) {
  std::ranges::sort(values);
  return values.at(static_cast<std::size_t>(share * values.size()));
}

// The pool's threads, or for a while only the caller's.
struct Narrowed final : Parallel {
  explicit Narrowed(Parallel& all) : pool(all) {}
  void for_each(std::size_t count, const std::function<void(std::size_t)>& body) override {
    alone ? Serial().for_each(count, body) : pool.for_each(count, body);
  }
  unsigned width() const override { return alone ? 1 : pool.width(); }

  Parallel& pool;
  bool alone = false;
};

// Ways of stepping take turns in one process, so that a busy machine slows them alike.
void compare(const Options& options, Lockstep& run, Narrowed& threads) {
  std::vector<double> alone;
  std::vector<double> together;
  std::vector<double> ahead;
  std::vector<double> rest;
  for (Tick tick = 0; tick < options.ticks; ++tick) {
    const Tick turn = tick / kTurnTicks % (options.late_reach ? 3 : 2);
    threads.alone = turn == 0;
    const double begun = seconds();
    if (turn == 2)
      run.prepare([&](LinkId link) { return run.wiring().links[link].reach > *options.late_reach; });
    const double prepared = seconds();
    run.step();
    (turn == 0 ? alone : turn == 1 ? together : rest).push_back((seconds() - prepared) * 1000);
    if (turn == 2) ahead.push_back((prepared - begun) * 1000);
  }
  const double step = quantile(together, 0.5);
  fmt::print("median step {:.3f} ms on one thread, {:.3f} on {}: {:.2f} times as fast", quantile(alone, 0.5),
             step, options.threads, quantile(alone, 0.5) / step);
  if (options.late_reach) {
    fmt::print("; of that step, prepare takes {:.2f} and the rest {:.2f}", quantile(ahead, 0.5) / step,
               quantile(rest, 0.5) / step);
  }
  fmt::print("\n");
}

void measure(const Options& options, Parallel& pool) {
  const Model model = load_model(options.model);
  Narrowed threads(pool);
  Serial serial;
  pool.expect_more(true);
  const bool split = options.split || model.modules.size() == 1;
  const double begun = seconds();
  Lockstep run(model, {.threads = split ? options.threads : 1},
               split ? static_cast<Parallel&>(serial) : threads,
               split ? static_cast<Parallel&>(threads) : serial);
  const double start_up = seconds() - begun;

  for (Tick tick = 0; tick < options.warm_up; ++tick) run.step();
  if (options.compare) return compare(options, run, threads);
  double spikes = 0;
  double events = 0;
  Digest digest = 0;
  const double start = seconds();
  std::vector<double> steps;
  for (Tick tick = 1; tick <= options.ticks; ++tick) {
    const double before = seconds();
    run.step();
    steps.push_back((seconds() - before) * 1000);
    for (const TickOutput& output : run.outputs()) {
      spikes += output.fired.size();
      events += output.synaptic_events;
    }
    if (tick % kDigestTicks == 0) digest = hash(bytes_of(run.digests()), digest);
  }
  const double took = seconds() - start;

  double neurons = 0;
  for (const ModuleSpec& module : model.modules) neurons += module.size();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print(
      "{:.4f} s/s, step p5 {:.3f} p50 {:.3f} ms, {:.3f} ns/event, {:.2f} Hz, start-up {:.2f} s, {} MB, {}, "
      "digest "
      "{:016x}\n",
      took * 1000 / options.ticks, quantile(steps, 0.05), quantile(steps, 0.5),
      events > 0 ? took * 1e9 / events : 0, spikes * 1000 / options.ticks / neurons, start_up,
      usage.ru_maxrss / 1024, instruction_set(), digest);
}

}  // namespace

int main(int argc, char** argv) {
  Options options;
  CLI::App app("Prints wall seconds for each simulated second, digests included");
  app.add_option("model", options.model)->required();
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  app.add_option("--warm-up", options.warm_up, "Ticks that are not timed");
  app.add_option("--ticks", options.ticks)->check(CLI::PositiveNumber);
  app.add_flag("--split", options.split, "Threads share each module in turn, not one module each");
  auto* compare = app.add_flag("--compare", options.compare, "Compare all threads with one");
  app.add_option("--late-reach", options.late_reach,
                 "Also prepare steps, without the links of at most this reach")
      ->needs(compare);
  CLI11_PARSE(app, argc, argv);
  options.ticks = std::max(options.ticks, options.compare ? 3 * kTurnTicks : 1);
  std::packaged_task<void(Parallel&)> job([&](Parallel& pool) { measure(options, pool); });
  posix::ComputePool pool(options.threads, [](const std::function<void()>& /*done*/) {}, [] {});
  std::future<void> ended = job.get_future();
  pool.submit(0, std::ref(job), nullptr);
  ended.get();
}
