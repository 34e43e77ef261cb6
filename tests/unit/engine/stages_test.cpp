// A tick's stages in any order that they allow, against whole steps.
#include <gtest/gtest.h>
#include <pthread.h>

#include <csignal>
#include <random>
#include <thread>

#include "unit/engine/random_model.h"
#include "unit/engine/simulation.h"

namespace myelin {
namespace {

constexpr Tick kStagedTicks = 48;

// One module's ticks, as whole steps took and gave them.
struct Script {
  std::vector<Intake> intakes;
  std::vector<TickOutput> outputs;
  Bytes last_state;
};

std::vector<Script> scripts_of(const Model& model) {
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  std::vector<Script> scripts(model.modules.size());
  for (Tick tick = 0; tick < kStagedTicks; ++tick) {
    for (ModuleId module = 0; Script & script : scripts) {
      for (std::vector<float>& sample : run.samples(module)) {
        if (tick % 3 != 0) sample = {0.1F * static_cast<float>(tick % 7), -1, 2};
      }
      script.intakes.push_back({.samples = run.samples(module++)});
    }
    run.step();
    for (ModuleId module = 0; Script & script : scripts) {
      script.intakes.back().links = run.intake(module).links;
      script.outputs.push_back(run.outputs()[module++]);
    }
  }
  for (ModuleId module = 0; Script & script : scripts) script.last_state = run.engine(module++)->save({});
  return scripts;
}

class Shuffler {
 public:
  Shuffler(Engine& engine, const Script& script, const std::vector<NeuronRange>& senders)
      : engine_(engine), script_(script), senders_(senders), slice_ticks_(engine.slices()) {}

  void run(std::mt19937_64& random) {
    while (engine_.tick() < kStagedTicks && !testing::Test::HasFailure()) {
      const std::size_t choice = random() % (slice_ticks_.size() + 3);
      if (choice < slice_ticks_.size()) {
        if (slice_ticks_[choice] < opened_) engine_.advance(slice_ticks_[choice]++, choice);
      } else if (choice == slice_ticks_.size()) {
        send_and_close();
      } else {
        pieces_.empty() ? open(random) : do_a_piece(random);
      }
    }
  }

  int overlaps = 0;
  int pieces = 0;

 private:
  void open(std::mt19937_64& random) {
    if (opened_ == kStagedTicks) return;
    const Tick open_ticks = opened_ - engine_.tick();
    if (open_ticks > (engine_.may_overlap(script_.intakes[opened_]) ? 1 : 0)) return;
    overlaps += static_cast<int>(open_ticks);
    if (open_ticks > 0 || random() % 2 == 0) return begin(engine_.open(script_.intakes[opened_]), random);
    Serial serial;
    engine_.step(script_.intakes[opened_], output_, serial);
    std::ranges::fill(slice_ticks_, sent_ = ++opened_);
    check_output();
  }
  void begin(std::size_t count, std::mt19937_64& random) {
    for (std::size_t piece = 0; piece < count; ++piece) pieces_.push_back(piece);
    std::ranges::shuffle(pieces_, random);
    opened_ += count == 0 ? 1 : 0;
  }
  void do_a_piece(std::mt19937_64& random) {
    engine_.work(pieces_.back());
    pieces_.pop_back();
    ++pieces;
    if (pieces_.empty()) begin(engine_.proceed(), random);
  }
  void send_and_close() {
    Tick senders_at = opened_;
    for (std::size_t slice = 0; slice < slice_ticks_.size(); ++slice)
      senders_at = std::min(senders_at, engine_.sends(slice) ? slice_ticks_[slice] : kStagedTicks);
    for (std::vector<NeuronId> fired; sent_ < senders_at; ++sent_) {
      engine_.gather_sent(sent_, fired);
      EXPECT_EQ(crossing(fired), crossing(script_.outputs[sent_].fired)) << sent_;
    }
    if (std::ranges::min(slice_ticks_) == engine_.tick()) return;
    engine_.close(output_);
    check_output();
  }
  void check_output() const {
    const TickOutput& expected = script_.outputs[engine_.tick() - 1];
    EXPECT_EQ(std::tie(output_.fired, output_.probes, output_.actuators, output_.synaptic_events),
              std::tie(expected.fired, expected.probes, expected.actuators, expected.synaptic_events))
        << engine_.tick() - 1;
  }
  std::vector<NeuronId> crossing(std::vector<NeuronId> fired) const {
    std::erase_if(fired, [&](NeuronId neuron) {
      return std::ranges::none_of(senders_,
                                  [&](NeuronRange range) { return neuron - range.first < range.size(); });
    });
    return fired;
  }

  Engine& engine_;
  const Script& script_;
  const std::vector<NeuronRange>& senders_;
  std::vector<Tick> slice_ticks_;
  std::vector<std::size_t> pieces_;
  Tick opened_ = 0;
  Tick sent_ = 0;
  TickOutput output_;
};

// Returns how many ticks overlapped, and how many pieces there were.
std::pair<int, int> expect_same_bits_in_any_order(const Model& model, unsigned threads) {
  std::mt19937_64 random(threads);
  const Wiring wiring(model);
  std::pair<int, int> totals;
  Serial serial;
  for (ModuleId module = 0; const Script& script : scripts_of(model)) {
    std::vector<NeuronRange> senders;
    for (const LinkId link : wiring.modules[module].outgoing)
      senders.insert(senders.end(), wiring.links[link].senders.begin(), wiring.links[link].senders.end());
    const auto engine = Engine::build(model, wiring, module++, {.threads = threads}, serial);
    Shuffler shuffler(*engine, script, senders);
    shuffler.run(random);
    EXPECT_TRUE(engine->save({}) == script.last_state);
    totals = {totals.first + shuffler.overlaps, totals.second + shuffler.pieces};
  }
  return totals;
}

// All threads go for the same slice, and a signal stops one now and then, for many ticks.
class Hedgers {
 public:
  explicit Hedgers(Engine& engine) : engine_(engine), claims_(engine.slices()) {
    std::signal(SIGUSR1, [](int) { ::usleep(20'000); });
    for (std::jthread& thread : threads_) thread = std::jthread(std::bind_front(&Hedgers::serve, this));
  }
  Hedgers(const Hedgers&) = delete;
  ~Hedgers() {
    for (std::jthread& thread : threads_) thread = {};
    std::signal(SIGUSR1, SIG_DFL);
  }

  void advance(Tick tick, std::size_t slice) {
    const Tick turn = tick * std::ssize(claims_) + static_cast<Tick>(slice);
    claims_[slice].offer(tick, 0);
    turn_ = turn;
    if (turn % 16 == 1) ::pthread_kill(threads_.at(turn / 16 % threads_.size()).native_handle(), SIGUSR1);
    while (ended <= turn) std::this_thread::yield();
  }

  std::atomic<Tick> ended = 0;

 private:
  void serve(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Tick turn = turn_;
      const std::size_t slice = turn % std::ssize(claims_);
      if (turn >= 0 && engine_.advance_hedged(turn / std::ssize(claims_), slice, claims_[slice])) ++ended;
      std::this_thread::yield();
    }
  }

  Engine& engine_;
  std::vector<engine::BandClaims> claims_;
  std::atomic<Tick> turn_ = -1;
  std::array<std::jthread, 4> threads_;
};

// The sparse projections have windows of several bands, which a thread may join in the middle.
TEST(Stages, GiveTheSameBitsWhicheverHedgeWins) {
  const std::string spread = "{normal = [0.02, 0.002]}";
  const Model model =
      seeded(module("m") + population("s", 20'000, "SpikeSourcePoisson", "rate = 20") +
             population("t", 120'000, "IF_curr_exp", "i_offset = 0.9") + probe("m.t[50000:50100]") +
             projection("m.s", "m.t", "{fixed_outdegree = 600}", spread, "{uniform = [1, 3]}") +
             projection("m.s", "m.t", "{fixed_outdegree = 60}", -0.01, 2) +
             projection("m.s[0:300]", "m.t[20000:50000]", "{fixed_outdegree = 8}", 0.5, 1) +
             projection("m.t", "m.t", "{fixed_outdegree = 20}", 0.01, 1));
  const Script script = scripts_of(model).front();
  ASSERT_GT(script.outputs.back().fired.size(), 500U);
  const Wiring wiring(model);
  Serial serial;
  const auto engine = Engine::build(model, wiring, 0, {.threads = 2, .share = 0.3}, serial);
  ASSERT_TRUE(engine->allows_hedges());
  Hedgers hedgers(*engine);
  for (Tick tick = 0; const TickOutput& expected : script.outputs) {
    ASSERT_TRUE(engine->may_overlap(script.intakes[tick]));
    for (std::size_t pieces = engine->open(script.intakes[tick]); pieces > 0; pieces = engine->proceed()) {
      while (pieces > 0) engine->work(--pieces);
    }
    for (std::size_t slice = 0; slice < engine->slices(); ++slice) hedgers.advance(tick, slice);
    TickOutput output;
    engine->close(output);
    ASSERT_EQ(std::tie(output.fired, output.probes, output.synaptic_events),
              std::tie(expected.fired, expected.probes, expected.synaptic_events))
        << tick;
    EXPECT_EQ(hedgers.ended, ++tick * static_cast<Tick>(engine->slices()));
  }
  EXPECT_TRUE(engine->save({}) == script.last_state);
}

TEST(Stages, OfRandomModelsGiveTheSameBitsInAnyOrder) {
  for (const NeuronId largest : {200, 5000, 40'000, 70'000})
    expect_same_bits_in_any_order(random_model(largest, largest, 0, largest == 5000), 2 + largest % 7);
}

TEST(Stages, OfFineStepsGiveTheSameBitsInAnyOrder) {
  for (const NeuronId largest : {200, 70'000}) {
    const Model model = in_finer_steps(random_model(largest, largest, 0), {5, 1, 10}, true);
    EXPECT_GT(expect_same_bits_in_any_order(model, 5).second, 13 * kStagedTicks);
  }
  // Here no spike acts within its tick, so the slices never meet.
  const Model busy =
      seeded("step = 0.25\n" + module("a") + population("s", 8000, "SpikeSourcePoisson", "rate = 500") +
             module("b") + population("t", 300, "IF_curr_exp") + probe("b") +
             projection("a", "b", "{fixed_outdegree = 400}", 0.0002, "{normal = [1, 0.3], min = 1}"));
  EXPECT_EQ(expect_same_bits_in_any_order(busy, 5).second, 0);
}

TEST(Stages, MakeTheDigestThatTheStateAloneGives) {
  for (const Model& model : {random_model(200, 200, 0), random_model(70'000, 70'000, 0),
                             in_finer_steps(random_model(1, 200, 0), {10, 4, 1}, true)}) {
    Serial serial;
    Lockstep run(model, {.threads = 4}, serial, serial);
    while (run.tick() < kDigestTicks) run.step();
    const std::vector<Digest> of_slices = run.digests();
    for (ModuleId module = 0; module < model.modules.size(); ++module)
      run.engine(module)->load(run.engine(module)->save({}));
    EXPECT_EQ(run.digests(), of_slices);
  }
}

// They come and go, so the one slice under them has their queues in some ticks, and pieces in others.
TEST(Stages, OfTicksThatOverlapKeepQueuesInOrder) {
  const std::string delays = "{uniform = [1, 4]}";
  const Model model = seeded(
      module("a") + population("s", 40'000, "SpikeSourcePoisson", "rate = 200, start = 10, duration = 20") +
      module("b") + population("t", 70'000, "IF_curr_exp") + population("u", 200, "IF_curr_exp") +
      projection("a.s", "b.u", "{probability = 0.4}", "{normal = [0.0004, 0.0001]}", delays) +
      projection("a.s", "b.u", "{fixed_outdegree = 3}", -0.001, delays) + probe("b.u"));
  for (const unsigned threads : {3, 7}) {
    const auto [overlaps, pieces] = expect_same_bits_in_any_order(model, threads);
    EXPECT_GT(overlaps, kStagedTicks / 2);
    EXPECT_GT(pieces, 0);
  }
}

TEST(Stages, OfTicksThatOverlapGiveTheSameBitsWhateverTheirStrips) {
  const char* const drawn = "{normal = [0.004, 0.001]}";
  for (const auto& [rule, longest_delay] : {
           std::pair{"{fixed_outdegree = 600}", 2},  // strips of one band
           {"{fixed_outdegree = 100}", 3},           // of a few
           {"{fixed_outdegree = 300}", 100},         // of all, whose table's words are kept
           {"{fixed_outdegree = 60}", 60},           // queued
           {"{fixed_indegree = 40}", 2},
       }) {
    SCOPED_TRACE(rule);
    const std::string delays = fmt::format("{{uniform = [1, {}]}}", longest_delay);
    const Model model = seeded(
        module("a") + population("s", 70'000, "SpikeSourcePoisson", "rate = 100") + module("b") +
        population("t", 70'000, "IF_curr_exp", "i_offset = {uniform = [0.5, 3]}") +
        population("u", 300, "IF_curr_exp") + module("c") + population("w", 10, "IF_curr_exp") +
        projection("a.s[0:20000]", "b.t", rule, drawn, delays) + projection("b.t", "b", rule, -0.01, delays) +
        projection("a.s", "b.u", "{fixed_outdegree = 80}", 0.0002, 1) +  // few targets, with most of the work
        // So few events that each slice produces them all.
        projection("a.s[0:50]", "b.t[100:69000]", "{fixed_outdegree = 20}", "{lognormal = [0.3, 0.2]}", 2) +
        projection("a.s[0:50]", "b.t[9000:70000]", "{probability = 0.0003}", "{lognormal = [-0.3, 0.2]}", 1) +
        projection("b.t[20000:30000]", "c", "{fixed_outdegree = 1}", 0.1, 1) + probe("b.t[17000:19000]") +
        "[[sensor]]\nname = 'x'\nto = 'b.t[0:60000]'\nchannels = 3\ngain = 0.5\ndeadline = 1\ndelay = 3\n");
    const auto [overlaps, pieces] = expect_same_bits_in_any_order(model, 7);
    EXPECT_GT(overlaps, kStagedTicks);
    EXPECT_GT(pieces, kStagedTicks);
  }
}

}  // namespace
}  // namespace myelin
