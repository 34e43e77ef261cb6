// A node's tick path on real compute threads. The test's own thread receives, and plays the node.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "model/load.h"
#include "platform/posix/compute_pool.h"
#include "platform/posix/compute_threads.h"
#include "realtime/scheduler.h"

namespace myelin {
namespace {

// Two pairs of modules in loops, with nothing between the pairs. Each module has several bands, strips of one
// band and of all, queues, spike sources and a probe.
std::shared_ptr<const Blueprint> two_loops(unsigned threads, double step) {
  std::string text = fmt::format("step = {}\n", step);
  for (int module = 0; module < 4; ++module) {
    text += fmt::format(R"(
      [[module]]
      name = "m{0}"
      population = [
        {{ name = "a", size = 30000, cell = "IF_curr_exp", params = {{ i_offset = {{ uniform = [0.5, 1.0] }} }} }},
        {{ name = "s", size = 500, cell = "SpikeSourcePoisson", params = {{ rate = 50.0 }} }},
        {{ name = "b", size = 6000, cell = "IF_curr_exp", params = {{ i_offset = {{ uniform = [0.5, 1.4] }} }} }}]
      [[probe]]
      of = "m{0}.b[0:3]"
      variable = "v")",
                        module);
    const auto project = [&](const char* from, int to, int degree, double weight, const char* delay) {
      text += fmt::format(
          "\n[[projection]]\nfrom = 'm{}.{}'\nto = 'm{}.a'\nconnect = {{ fixed_outdegree = {} }}\nweight = "
          "{}\n"
          "delay = {}",
          module, from, to, degree, weight, delay);
    };
    project("a", module, 200, -0.01, fmt::format("{{ uniform = [{}, 2] }}", step).c_str());
    project("s", module, 20, 0.3, "{ uniform = [1, 30] }");
    project("b", module ^ 1, 30, 0.05, "1");
  }
  Setup setup{.id = 1, .numerics = kNumericsVersion, .model = parse_model(text)};
  setup.nodes = {{.name = "here", .threads = threads}, {.name = "there"}};
  setup.plan = {.homes = std::vector<Homes>(4, {0, 1}), .work = std::vector(4, 1.0)};
  setup.options = {.end = 1'000'000, .paced = false};
  return std::make_shared<Blueprint>(std::move(setup));
}

class ThreadedNode final : public TickHost {
 public:
  explicit ThreadedNode(unsigned threads, double step = 1)
      : run_(two_loops(threads, step)), threads_(threads, {}) {
    view_.phase = Phase::kRunning;
    view_.has_clock = true;
    view_.placement = std::make_shared<Placement>(Placement{.holders = {4, {{0, true}, {1, true}}}});
    scheduler.emplace(std::shared_ptr<TickHost>(std::shared_ptr<void>(), this), 0, run_, view_);
    threads_.work_for(&*scheduler);
    for (ModuleId module = 0; module < 4; ++module) {
      const auto output = std::make_shared<RunnerOutput>();
      output->take_block = [this, module](const BlockPtr& block, const CheckpointPtr&,
                                          const PageFilePtr& /*page*/) {
        digests[module].push_back(block->digest);
      };
      output->fail = [](const std::string& failure) { ADD_FAILURE() << failure; };
      scheduler->open(module, nullptr);
      scheduler->order(module, {.output = output,
                                .checkpoint = std::make_shared<Checkpoint>(Checkpoint{module}),
                                .logged_end = 0,
                                .room_until = kMaxTick});
    }
  }

  // Lets the modules go to the end of that block, and says whether `done` came to hold.
  bool run(Tick blocks, const std::function<bool()>& done) {
    view_.end = blocks * kBlockTicks;
    scheduler->follow(view_);
    for (const Nanos end = posix::monotonic_now() + 300 * kSecond; !done();) {
      if (posix::monotonic_now() > end) return false;
      for (const std::function<void()>& task : tasks_.take()) task();
      scheduler->poll();
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return true;
  }
  std::ptrdiff_t modules_with(std::size_t blocks) const {
    return std::ranges::count(digests, blocks, &std::vector<Digest>::size);
  }

  void drive(std::shared_ptr<TickActor> /*actor*/) override {}
  void post(std::function<void()> task) override { tasks_.leave(std::move(task)); }
  void post_back(std::function<void()> task) override {
    meet(Place::kHandingBack);
    post(std::move(task));
  }
  void compute(std::int64_t rank, std::function<void(Parallel&)> work, std::function<void()> done) override {
    jobs_.submit(rank, [this, work, done](Parallel& parallel) {
      work(parallel);
      post(done);
    });
  }
  // It runs fast, so that every tick seems long enough to be sliced.
  Nanos now() override {
    meet(Place::kAnywhere);
    return (posix::monotonic_now() - began_) * 100;
  }
  void wake(unsigned threads) override { threads_.wake(threads); }
  void send(Peer /*to*/, Bytes datagram) override {
    meet(Place::kSending);
    if (std::holds_alternative<msg::Frames>(decode_envelope(datagram).message)) ++messages_of_frames;
  }
  void flush() override {}
  std::size_t backlog(Peer /*to*/) override { return 0; }

  // The compute thread that passes there for the `stall_in`th time stands still, while `stalled` is odd.
  enum class Place : std::uint8_t { kNowhere, kSending, kHandingBack, kAnywhere };
  std::atomic<Place> stall_at = Place::kNowhere;
  std::atomic<int> stall_in = 0;
  std::atomic<int> stalled = 0;

  std::array<std::vector<Digest>, 4> digests;
  std::atomic<int> messages_of_frames = 0;
  std::optional<Scheduler> scheduler;

 private:
  void meet(Place place) {
    if (stall_at != place || std::this_thread::get_id() == receiver_ || --stall_in != 0) return;
    stalled.wait(++stalled);
  }

  const std::thread::id receiver_ = std::this_thread::get_id();
  const Nanos began_ = posix::monotonic_now();
  const std::shared_ptr<const Blueprint> run_;
  RunView view_;
  Mailbox<std::function<void()>> tasks_;
  posix::ComputePool jobs_{2};
  posix::ComputeThreads threads_;
};

TEST(TickThreads, SlicesOnManyGiveTheBlocksOfWholeTicksOnOne) {
  constexpr Tick kBlocks = 12;
  ThreadedNode one(1);
  ASSERT_TRUE(one.run(kBlocks, [&] { return one.modules_with(kBlocks) == 4; }));
  for (const unsigned threads : {2, 7}) {
    ThreadedNode many(threads);
    ASSERT_TRUE(many.run(kBlocks, [&] { return many.modules_with(kBlocks) == 4; }));
    EXPECT_EQ(many.digests, one.digests);
  }
}

// The crews of four modules compete for the threads, and none may starve another.
TEST(TickThreads, RoundsOnManyGiveTheBlocksOfOne) {
  constexpr Tick kBlocks = 4;
  ThreadedNode one(1, 0.2);
  ASSERT_TRUE(one.run(kBlocks, [&] { return one.modules_with(kBlocks) == 4; }));
  for (const unsigned threads : {2, 7}) {
    ThreadedNode many(threads, 0.2);
    ASSERT_TRUE(many.run(kBlocks, [&] { return many.modules_with(kBlocks) == 4; }));
    EXPECT_EQ(many.digests, one.digests);
  }
}

// It keeps the task that it has, and so may hold up one loop. The other must go on, and be sent.
TEST(TickThreads, OneThatStallsAnywhereHoldsUpNoOtherModuleAndNoMessage) {
  using Place = ThreadedNode::Place;
  ThreadedNode node(3);
  node.scheduler->receive(1, msg::Subscribe{{{0, 0}, {1, 0}, {2, 0}, {3, 0}}});
  Tick blocks = 1;
  ASSERT_TRUE(node.run(blocks, [&] { return node.modules_with(blocks) == 4; }));
  for (int round = 0; round < 24; ++round) {
    const Place place = round < 2 ? Place::kSending : round < 4 ? Place::kHandingBack : Place::kAnywhere;
    node.stall_in = place == Place::kAnywhere ? 100 + round : 1 + round % 2;
    node.stall_at = place;
    ++blocks;
    EXPECT_TRUE(node.run(blocks, [&] { return node.stalled % 2 == 1; }));
    const int sent = node.messages_of_frames;
    ++blocks;
    EXPECT_TRUE(
        node.run(blocks, [&] { return node.modules_with(blocks) >= 2 && node.messages_of_frames > sent; }))
        << "round " << round;
    node.stall_at = Place::kNowhere;
    ++node.stalled;
    node.stalled.notify_all();
    ASSERT_TRUE(node.run(blocks, [&] { return node.modules_with(blocks) == 4; }));
  }
}

}  // namespace
}  // namespace myelin
