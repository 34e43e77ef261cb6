// Times the engines of a model alone: no socket, disk or pacer. Every module takes its turn in each tick.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <chrono>

#include "base/hash.h"
#include "bench_crew.h"
#include "engine/lockstep.h"
#include "model/load.h"
#include "platform/posix/compute_pool.h"

namespace {

using namespace myelin;

struct Options {
  std::string model;
  unsigned threads = 1;
  Tick warm_up = 500;
  Tick ticks = 2000;
};

double seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// Sorts them.
double quantile(std::vector<double>& values, double share) {
  std::ranges::sort(values);
  return values.at(static_cast<std::size_t>(share * values.size()));
}

// In ms.
template <class Work>
double time_of(const Work& work) {
  const double begun = seconds();
  work();
  return (seconds() - begun) * 1000;
}

// The pool builds, since a crew's helpers would spin meanwhile.
struct PoolOrCrew final : Parallel {
  explicit PoolOrCrew(unsigned threads) : pool(threads) {}
  Parallel& present() { return crew ? crew->parallel() : pool; }
  void for_each(std::size_t count, const Crew::Body& body) override { present().for_each(count, body); }
  void repeat(std::size_t count, const Crew::Body& body, const Crew::Body* ahead) override {
    present().repeat(count, body, ahead);
  }
  void settle() override { present().settle(); }
  unsigned width() const override { return pool.width(); }

  posix::ComputePool pool;
  std::optional<BenchCrew> crew;
};

void measure(const Options& options) {
  PoolOrCrew pool(options.threads);
  const Model model = load_model(options.model);
  Parallel& threads = pool;
  Serial serial;
  // Threads share out the modules if there are several, and otherwise split the one.
  const bool split = model.modules.size() == 1;
  const double begun = seconds();
  Lockstep run(model, {.threads = split ? options.threads : 1}, split ? serial : threads,
               split ? threads : serial);
  const double start_up = seconds() - begun;
  if (split) pool.crew.emplace(options.threads);

  for (Tick tick = 0; tick < options.warm_up; ++tick) run.step();
  double spikes = 0;
  double events = 0;
  Digest digest = 0;
  const double start = seconds();
  std::vector<double> steps;
  for (Tick tick = 1; tick <= options.ticks; ++tick) {
    steps.push_back(time_of([&] { run.step(); }));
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
  CLI11_PARSE(app, argc, argv);
  measure(options);
}
