// myelin_sim: see docs/internals/simulation.md.
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <mutex>
#include <thread>

#include "sim/archive/cluster_life.h"
#include "sim/cluster/lost_pair.h"
#include "sim/cluster/trial.h"
#include "sim/cluster/violation.h"
#include "sim/fork/fork_line.h"
#include "sim/life_cycle/run_life.h"

namespace myelin::sim {
namespace {

struct Options {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  unsigned jobs = 1;
  std::optional<Mode> mode;
  Plant plant = Plant::kNone;
  bool many_runs = false;
  bool forks = false;
  bool commands = false;
  bool twice = false;
  bool fail_fast = false;
  int verbose = 0;
  std::FILE* report = stdout;
};

// Gives each line the simulated time and the machine that wrote it.
class SimulatedLog final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& line) override {
    Cluster* cluster = Cluster::current();
    const Machine* machine = Machine::current();
    if (cluster == nullptr)
      return fmt::print("{:3} {}\n", machine != nullptr ? fmt::format("n{}", machine->id()) : "",
                        line.payload);
    const char kind = machine != nullptr && machine->id() < cluster->nodes() ? 'n' : 'c';
    fmt::print("{:10.3f} ms {:3} {}\n", static_cast<double>(cluster->world().now()) / kMillisecond,
               machine != nullptr ? fmt::format("{}{}", kind, machine->id()) : "", line.payload);
  }
  void flush_() override {}
};

struct SeedResult {
  std::string failure;
  Digest trace = 0;
};

SeedResult outcome_of(auto& subject, const std::function<void()>& run) {
  std::string failure;
  try {
    run();
  } catch (const Violation& violation) {
    failure = violation.what;
  } catch (const std::exception& error) {
    failure = fmt::format("exception: {}", error.what());
  }
  World& world = subject.world();
  if (!failure.empty()) failure += fmt::format(" (at {} ms)", world.now() / kMillisecond);
  return {failure, world.trace()};
}

SeedResult run_once(std::uint64_t seed, const Options& options, Tally& tally) {
  if (options.many_runs) {
    ClusterLife life(seed);
    return outcome_of(life, [&] { life.live(); });
  }
  if (options.commands) {
    RunLife life(seed, tally);
    return outcome_of(life, [&] { life.live(); });
  }
  if (options.forks) {
    ForkLine line(seed, tally);
    return outcome_of(line, [&] { line.run(); });
  }
  const Mode mode = options.mode.value_or(usual_mode(seed));
  Trial trial(seed, mode, mode == Mode::kLostPair ? lost_pair_scenario(seed) : draw_scenario(seed, mode),
              options.plant, tally);
  spdlog::debug("{}", trial.scenario().model_file);
  spdlog::info("{}", describe(trial.scenario()));
  return outcome_of(trial, [&] { trial.run(); });
}

std::string run_seed(std::uint64_t seed, const Options& options, Tally& tally) {
  const SeedResult outcome = run_once(seed, options, tally);
  Tally ignored;
  if (options.twice && run_once(seed, options, ignored).trace != outcome.trace)
    return "two runs of it differ";
  return outcome.failure;
}

void print(std::FILE* report, Tally& tally) {
  for (const auto& [event, count] : tally.counts) fmt::print(report, "{:>12}  {}\n", count, event);
  for (auto& [name, times] : tally.times) {
    std::ranges::sort(times);
    const auto in_ms = [](Nanos time) { return static_cast<double>(time) / kMillisecond; };
    fmt::print(report, "{:<46} median {:7.1f} ms, worst {:7.1f} ms of {}\n", name,
               in_ms(times[times.size() / 2]), in_ms(times.back()), times.size());
  }
}

std::uint64_t run_seeds(const Options& options) {
  std::atomic<std::uint64_t> next = options.first;
  std::mutex mutex;
  std::uint64_t ran = 0;
  std::uint64_t failed = 0;
  Tally total;
  const auto work = [&] {
    for (std::uint64_t seed = next++; seed <= options.last; seed = next++) {
      Tally tally;
      const std::string failure = run_seed(seed, options, tally);
      const std::scoped_lock lock(mutex);
      for (const auto& [event, count] : tally.counts) total.counts[event] += count;
      for (const auto& [name, times] : tally.times)
        std::ranges::copy(times, std::back_inserter(total.times[name]));
      ++ran;
      if (failure.empty()) continue;
      ++failed;
      if (options.fail_fast) next = options.last + 1;
      fmt::print(options.report, "seed {}: {}\n", seed, failure);
      std::fflush(options.report);
    }
  };
  std::vector<std::jthread> threads(options.jobs);
  for (std::jthread& thread : threads) thread = std::jthread(work);
  threads.clear();
  print(options.report, total);
  fmt::print(options.report, "{} of {} seeds failed\n", failed, ran);
  return failed;
}

ssize_t show_to_terminal(void* stream, const char* text, std::size_t size) {
  if (Terminal* terminal = Terminal::current()) terminal->printed.append(text, size);
  return static_cast<ssize_t>(std::fwrite(text, 1, size, static_cast<std::FILE*>(stream)));
}

// What the commands print then takes its place among the nodes' lines, or is dropped.
void divert_commands(Options& options) {
  if (options.verbose > 0) {
    std::setvbuf(stdout, nullptr, _IOLBF, BUFSIZ);
  } else {
    options.report = fdopen(dup(STDOUT_FILENO), "w");
    for (std::FILE* stream : {stdout, stderr})
      MYELIN_CHECK(std::freopen("/dev/null", "w", stream) != nullptr);
  }
  // Without a buffer, each thread's text goes to its own terminal.
  stdout = fopencookie(stdout, "w",
                       {.read = nullptr, .write = show_to_terminal, .seek = nullptr, .close = nullptr});
  std::setvbuf(stdout, nullptr, _IONBF, 0);
}

void add_options(CLI::App& app, Options& options) {
  auto* seeds = app.add_option_group("seeds")->require_option(1);
  seeds->add_option_function<std::uint64_t>(
      "--seed", [&](std::uint64_t seed) { options.first = options.last = seed; }, "Run one seed");
  const auto set_range = [&](const std::string& text) {
    const std::size_t dots = text.find("..");
    if (dots == std::string::npos || !CLI::detail::lexical_cast(text.substr(0, dots), options.first) ||
        !CLI::detail::lexical_cast(text.substr(dots + 2), options.last) || options.first > options.last) {
      throw CLI::ValidationError("--seeds", "expected FIRST..LAST");
    }
  };
  seeds->add_option_function<std::string>("--seeds", set_range, "Run FIRST..LAST, both included");
  app.add_option("--jobs", options.jobs, "Threads")->check(CLI::Range(1, 1024));
  const std::map<std::string, Mode> modes{
      {"storm", Mode::kStorm},     {"failover", Mode::kFailover}, {"series", Mode::kSeries},
      {"noise", Mode::kNoise},     {"drift", Mode::kDrift},       {"ruin", Mode::kRuin},
      {"diverge", Mode::kDiverge}, {"late", Mode::kLate},         {"burst", Mode::kBurst},
      {"weather", Mode::kWeather}, {"lost-pair", Mode::kLostPair}};
  app.add_option_function<Mode>(
         "--mode", [&](Mode mode) { options.mode = mode; }, "By default the seed decides")
      ->transform(CLI::CheckedTransformer(modes));
  const std::map<std::string, Plant> plants{{"skipped-sync", Plant::kSkippedSync},
                                            {"duplicated-frame", Plant::kDuplicatedFrame},
                                            {"early-spike", Plant::kEarlySpike},
                                            {"empty-disk-vote", Plant::kEmptyDiskVote}};
  app.add_option("--plant", options.plant, "A bug to plant")->transform(CLI::CheckedTransformer(plants));
  app.add_flag("--many-runs", options.many_runs, "A cluster's life through many runs, and their repair");
  app.add_flag("--forks", options.forks, "A run, a fork of it and a fork of that, each in storms");
  app.add_flag("--commands", options.commands, "A run through all commands, beside absent nodes and losses");
  app.add_flag("--fail-fast", options.fail_fast, "Stop after the first failure");
  app.add_flag("--twice", options.twice, "Run each seed twice, and compare the traces");
  app.add_flag("-v,--verbose", options.verbose, "Print the faults and the nodes' logs; twice for more");
}

}  // namespace
}  // namespace myelin::sim

int main(int argc, char** argv) {
  using namespace myelin::sim;
  CLI::App app("Runs whole Myelin clusters in a seeded simulation, and checks every promise.");
  Options options;
  add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  if (options.commands) divert_commands(options);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<SimulatedLog>()));
  constexpr std::array kLevels{spdlog::level::off, spdlog::level::info, spdlog::level::debug};
  spdlog::set_level(kLevels[std::min(options.verbose, 2)]);
  return run_seeds(options) == 0 ? 0 : 1;
}
