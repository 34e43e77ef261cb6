// A sensor, an actuator's client or a reader of spikes that prints all that it sends and gets, a line each.
// It judges nothing: recorder.py keeps the lines, and checker.py reads them.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <list>
#include <random>
#include <thread>

#include "base/errors.h"
#include "client/connection.h"
#include "client/names.h"
#include "client/spike_reader.h"
#include "protocol/start_notice.h"

namespace myelin {
namespace {

// Sends most samples on time, and the others early, at the deadline, overdue, twice, spoilt or never.
class UnrulySensor {
 public:
  UnrulySensor(Connection& run, const std::string& name)
      : run_(run),
        spec_(run.setup().model.sensors[index_by_name(run.setup().model.sensors, "sensor", name)]) {}

  void send_until_the_end() {
    if (!run_.wait_until_running()) return;
    while (!run_.ended() || !unanswered_.empty()) {
      if (!run_.ended()) send_what_is_due();
      print_those_timed();
      print_answers();
      std::this_thread::sleep_for(std::chrono::microseconds(900));
    }
  }

 private:
  static constexpr Tick kEarly = 300;
  static constexpr Tick kTardy = 3;  // too little to judge by on a busy machine, so these are only counted
  static constexpr Tick kOverdue = 500;
  static constexpr Tick kFarAhead = 1'000'000;

  struct Planned {
    std::string_view kind;
    Tick tick = 0;
    std::vector<float> values;
  };

  struct Overdue {
    std::int64_t number = 0;
    std::uint64_t clock = 0;
    std::chrono::steady_clock::time_point sent;
  };

  Tick below(Tick limit) { return std::uniform_int_distribution<Tick>(0, limit - 1)(random_); }

  // Eighths, whose text and arithmetic are exact.
  std::vector<float> draw(std::size_t count) {
    std::vector<float> values(count);
    for (float& value : values) value = static_cast<float>(below(8)) / 8;
    return values;
  }

  void plan(Tick tick) {
    const std::vector<float> values = draw(spec_.channels);
    const Tick timing = below(100);
    if (timing < 3) return;
    if (timing < 6)
      return void(plan_.emplace(tick + spec_.deadline + kOverdue, Planned{"overdue", tick, values}));
    if (timing == 99)
      return void(plan_.emplace(tick + spec_.deadline + kTardy, Planned{"tardy", tick, values}));
    const Tick when = timing < 12 ? tick + spec_.deadline - 1 : timing < 40 ? tick - below(kEarly) : tick;
    plan_.emplace(when, Planned{"plain", tick, values});

    const Tick mischief = below(200);
    const Tick later = when + (below(2) == 0 ? 0 : below(2000));
    if (mischief < 8) plan_.emplace(later, Planned{"plain", tick, values});
    if (mischief / 4 == 2) plan_.emplace(later, Planned{"plain", tick, draw(spec_.channels)});
    if (mischief == 12) plan_.emplace(when - 1, Planned{"bad", tick, draw(spec_.channels + 1)});
    if (mischief == 13)
      plan_.emplace(when - 1, Planned{"bad", tick, std::vector<float>(spec_.channels, NAN)});
    if (mischief == 14) plan_.emplace(when, Planned{"bad", tick + kFarAhead, values});
  }

  // By the clock of the plan, which a halt or a resume ends.
  bool is_overdue(Tick tick) {
    return run_.time_until(tick + spec_.deadline + kOverdue / 2).value_or(0) < 0 &&
           run_.progress().clock == clock_;
  }

  void send_what_is_due() {
    const std::uint64_t clock = run_.progress().clock;
    const Tick now = run_.tick();
    if (std::exchange(clock_, clock) != clock) {
      plan_.clear();
      planned_ = now;
    }
    while (planned_ < now + kEarly) plan(planned_++);
    // Starved, it may be in here until the next resume, and an ended run answers nothing.
    while (!plan_.empty() && plan_.begin()->first <= now && !run_.ended()) {
      const Tick due = plan_.begin()->first;
      const Planned sample = std::move(plan_.extract(plan_.begin()).mapped());
      // Its own output can hold it up for seconds.
      if (const Tick reached = run_.tick(); reached > due + kEarly)
        fmt::print("behind,,{},,{}\n", clock, reached);
      fmt::print("sent,{},{},{},{},{}\n", ++sent_, clock, sample.kind, sample.tick,
                 fmt::join(sample.values, " "));
      std::fflush(stdout);  // so that a kill cannot hide a sample that went out
      const bool was_overdue = sample.kind == "overdue" && is_overdue(sample.tick);
      unanswered_.emplace_back(sent_, run_.send_unchecked(spec_.name, sample.tick, sample.values));
      if (was_overdue && is_overdue(sample.tick))
        overdue_.push_back({sent_, clock, std::chrono::steady_clock::now()});
    }
  }

  // A clock runs on in a connection that has not yet heard of the next one's start, and then judges nothing.
  void print_those_timed() {
    const Progress progress = run_.progress();
    if (overdue_.empty() || overdue_.front().clock == progress.clock) return;
    const auto now = std::chrono::steady_clock::now();
    const std::optional<Nanos> until = run_.time_until(progress.hold - kOverdue / 2);
    if (!until || run_.progress().clock != progress.clock) return;
    const auto before_start = now + std::chrono::nanoseconds(*until - time_before_hold(run_.setup().options));
    for (; !overdue_.empty() && overdue_.front().clock != progress.clock; overdue_.pop_front()) {
      const Overdue& sample = overdue_.front();
      if (sample.sent < before_start) fmt::print("timed,{},{},,\n", sample.number, sample.clock);
    }
  }

  static std::string outcome_of(const Receipt& receipt) {
    try {
      return receipt.result() == Receipt::Outcome::kAccepted ? "accepted," : "late,";
    } catch (const InputError& error) {
      return fmt::format("refused,{}", error.what());
    } catch (const RunError& error) {
      return fmt::format("unanswered,{}", error.what());
    }
  }

  void print_answers() {
    std::erase_if(unanswered_, [&](const auto& sent) {
      if (!sent.second.done()) return false;
      fmt::print("told,{},{},{}\n", sent.first, run_.progress().clock, outcome_of(sent.second));
      return true;
    });
    std::fflush(stdout);
  }

  Connection& run_;
  const Sensor& spec_;
  std::mt19937_64 random_{std::random_device{}()};
  std::multimap<Tick, Planned> plan_;  // by when to send
  Tick planned_ = 0;
  std::uint64_t clock_ = 0;
  std::int64_t sent_ = 0;
  std::list<std::pair<std::int64_t, Receipt>> unanswered_;
  std::list<Overdue> overdue_;
};

void print_actuator(Connection& run, const std::string& name, Tick from) {
  ActuatorReader reader = run.actuator(name, from);
  while (const auto value = reader.next()) {
    fmt::print("{},{},{}\n", name, value->tick, fmt::join(value->values, " "));
    std::fflush(stdout);
  }
}

void print_ticks(Connection& run) {
  run.wait_until_running();
  run.on_tick(run.tick(), [](Tick tick) {
    fmt::print("{}\n", tick);
    return std::fflush(stdout) == 0;
  });
  run.wait_until(&ClusterView::ended);
}

// Takes a step for each line of standard input, which has its ticks and two values. Prints how it ended.
void step_as_told(const std::string& folder, const std::string& sensor, const std::string& elsewhere) {
  auto run = std::make_unique<Connection>(RunFolder::open(folder));
  Tick ticks = 0;
  for (std::vector<float> values(2); std::cin >> ticks >> values[0] >> values[1]; std::fflush(stdout)) {
    if (run->outdated()) {
      auto next = std::make_unique<Connection>(RunFolder::open(folder));
      next->go_on_from(*run);
      run = std::move(next);
    }
    try {
      run->step(ticks, {{sensor, values}}, {}, {elsewhere});
      fmt::print("{}\n", run->tick());
    } catch (const RunError&) {
      fmt::print("RunError\n");
    }
  }
}

// For each tick that a batch claims to cover, its number of spikes and a hash of them in their order.
void print_spike_hashes(const RunFolder& folder, Tick from) {
  SpikeReader reader(folder, {.from = from, .follow = true});
  for (SpikeBatch batch; reader.next(batch);) {
    std::size_t row = 0;
    for (Tick tick = batch.start; tick < batch.stop; ++tick) {
      const std::size_t first = row;
      std::uint64_t hash = 0;
      for (; row < batch.tick.size() && batch.tick[row] == tick; ++row) {
        hash =
            hash * 0x9E3779B97F4A7C15 + ((std::uint64_t{batch.module[row]} << 32U) | batch.neuron[row]) + 1;
      }
      fmt::print("{},{},{:016x}\n", tick, row - first, hash);
    }
    if (row != batch.tick.size()) throw RunError("a batch has a spike out of order, or outside its ticks");
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace myelin

int main(int count, char** arguments) try {
  using namespace myelin;
  CLI::App app("Prints what one client of a run sends and gets. Without a role, it reads the spikes.");
  std::string folder;
  std::string sensor;
  std::string actuator;
  bool ticks = false;
  std::string elsewhere;
  std::vector<float> once;
  Tick from = msg::kFromNow;
  app.add_option("RUN", folder)->required();
  app.add_flag("--ticks", ticks, "Each tick as it begins");
  app.add_option("--sensor", sensor);
  app.add_option("--once", once, "Sends these values for tick --from, and ends")->needs("--sensor");
  app.add_option("--steps", elsewhere, "Steps as standard input says, and leaves this sensor to others")
      ->needs("--sensor");
  app.add_option("--actuator", actuator)->excludes("--sensor");
  app.add_option("--from", from, "By default, tick 0 for spikes and now for an actuator");
  CLI11_PARSE(app, count, arguments);
  if (!once.empty()) {
    connect(folder).send(sensor, from, once);
  } else if (!elsewhere.empty()) {
    step_as_told(folder, sensor, elsewhere);
  } else if (ticks) {
    Connection run = connect(folder);
    print_ticks(run);
  } else if (sensor.empty() && actuator.empty()) {
    print_spike_hashes(RunFolder::open(folder), std::max<Tick>(from, 0));
  } else {
    Connection run = connect(folder);
    sensor.empty() ? print_actuator(run, actuator, from) : UnrulySensor(run, sensor).send_until_the_end();
  }
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
