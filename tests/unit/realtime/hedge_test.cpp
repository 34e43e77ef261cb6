// A node's compute threads, taking turns by a seed. Some stand still with a task in hand.
#include <gmock/gmock.h>

#include <random>

#include "model/load.h"
#include "realtime/scheduler.h"

namespace myelin {
namespace {

constexpr Tick kHedgedBlocks = 4;

std::shared_ptr<const Blueprint> one_region(unsigned threads) {
  Setup setup{.id = 1, .numerics = kNumericsVersion, .model = parse_model(R"(
    [[module]]
    name = "m"
    population = [
      { name = "a", size = 70000, cell = "IF_curr_exp", params = { i_offset = { uniform = [0.5, 1.0] } } }]
    [[projection]]
    from = "m"
    to = "m"
    connect = { fixed_outdegree = 200 }
    weight = { normal = [-0.02, 0.002] }
    delay = 1)")};
  setup.nodes = {{.name = "here", .threads = threads}, {.name = "there"}};
  setup.plan = {.homes = {{0, 1}}, .work = {1.0}};
  setup.options = {.end = kHedgedBlocks * kBlockTicks, .paced = false};
  return std::make_shared<Blueprint>(std::move(setup));
}

class TurnTakingNode final : public TickHost {
 public:
  explicit TurnTakingNode(unsigned threads)
      : scheduler_(std::shared_ptr<TickHost>(std::shared_ptr<void>(), this), 0, one_region(threads), view()) {
    for (unsigned thread = 0; thread < threads; ++thread)
      threads_.push_back({scheduler_.make_worker(thread)});
    output_->take_block = [this](const BlockPtr& block, const CheckpointPtr&, const PageFilePtr& /*page*/) {
      digests.push_back(block->digest);
    };
    output_->fail = [](const std::string& failure) { ADD_FAILURE() << failure; };
    scheduler_.open(0, nullptr);
    scheduler_.order(0, {.output = output_,
                         .checkpoint = std::make_shared<Checkpoint>(Checkpoint{0}),
                         .logged_end = 0,
                         .room_until = kMaxTick});
  }

  // Returns the most ticks that the module has closed while one thread stood still.
  Tick run_until(std::size_t blocks) {
    std::mt19937 random(threads_.size());
    Tick most = 0;
    for (; digests.size() < blocks && now_ < 100 * kSecond; now_ += 20 * kMicrosecond) {
      for (const std::function<void()>& task : std::exchange(tasks_, {})) task();
      scheduler_.poll();
      Thread& thread = threads_[random() % threads_.size()];
      if (thread.ends == kNever && thread.worker->take()) {
        thread.ends = now_ + (random() % 10 == 0 ? 20 * kMillisecond : 100 * kMicrosecond);
        thread.began_at = output_->tick;
      } else if (thread.ends <= now_) {
        most = std::max<Tick>(most, output_->tick - thread.began_at);
        thread.worker->work();
        thread.worker->finish();
        thread.ends = kNever;
      }
    }
    return most;
  }

  void drive(std::shared_ptr<TickActor> /*actor*/) override {}
  void post(std::function<void()> task) override { tasks_.push_back(std::move(task)); }
  void post_back(std::function<void()> task) override { post(std::move(task)); }
  void compute(std::int64_t /*rank*/, std::function<void(Parallel&)> work,
               std::function<void()> done) override {
    Serial serial;
    work(serial);
    post(std::move(done));
  }
  Nanos now() override { return now_; }
  void wake(unsigned /*threads*/) override {}
  void send(Peer /*to*/, Bytes /*datagram*/) override {}
  void flush() override {}
  std::size_t backlog(Peer /*to*/) override { return 0; }

  std::vector<Digest> digests;

 private:
  struct Thread {
    std::unique_ptr<TickWorker> worker;
    Nanos ends = kNever;  // of its task
    Tick began_at = 0;
  };

  static RunView view() {
    RunView view;
    view.phase = Phase::kRunning;
    view.has_clock = true;
    view.end = kHedgedBlocks * kBlockTicks;
    view.placement = std::make_shared<Placement>(Placement{.holders = {{{0, true}, {1, true}}}});
    return view;
  }

  Nanos now_ = kSecond;
  std::vector<std::function<void()>> tasks_;
  const std::shared_ptr<RunnerOutput> output_ = std::make_shared<RunnerOutput>();
  Scheduler scheduler_;
  std::vector<Thread> threads_;
};

// Without hedges, a stalled slice lets no tick close but the one before its own.
TEST(Hedges, LetAModuleGoOnWithoutAStalledThread) {
  TurnTakingNode one(1);
  one.run_until(kHedgedBlocks);
  ASSERT_EQ(one.digests.size(), kHedgedBlocks);
  TurnTakingNode many(6);
  EXPECT_GT(many.run_until(kHedgedBlocks), 4);
  EXPECT_EQ(many.digests, one.digests);
}

}  // namespace
}  // namespace myelin
