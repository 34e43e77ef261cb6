#include "sim/cluster/operator.h"

#include <spdlog/spdlog.h>

namespace myelin::sim {
namespace {

constexpr Nanos kLookEvery = 10 * kMillisecond;
// Longer than a report takes to reach the operator, so that none is from before the last fault.
constexpr Nanos kTrustAfter = 200 * kMillisecond;
constexpr Nanos kPrintEvery = 7 * kSecond;
constexpr Nanos kGiveUpAfter = 3 * kSecond;

void print_health(const ClusterView& view) {
  spdlog::info("** leader {}, members {}, phase {}, halted {}", static_cast<int>(view.leader()),
               fmt::join(view.members(), ","), static_cast<int>(view.progress().phase), view.halted());
  for (NodeId node = 0; const NodeHealth& health : view.health()) {
    spdlog::info("** n{}: up {}, voting {}, log gap {} {}", node++, health.up, health.voting, health.log_gap,
                 health.trouble);
    for (const CopyStatus& copy : health.copies) {
      spdlog::info("**   m{}: computed {}, live {}, waits for {}, base {}, durable {}, held {}, gap {} to {}",
                   copy.module, copy.computed, copy.live, static_cast<int>(copy.waiting_for), copy.base,
                   copy.durable, copy.held, copy.gap_from, copy.gap_to);
    }
  }
}

}  // namespace

Operator::Operator(Cluster& cluster)
    : User(cluster, "the command"),
      wanted(cluster.setup().options.end),
      members_(cluster.setup().plan.members) {}

void Operator::forget() {
  // A fork has saved ticks from the start, so the next command is a resume.
  if (cluster_.setup().options.forked_at) founding_ = false;
  opened_ = false;
  resumed_after_.reset();
  redundant_since_ = kNever;
}

bool Operator::sees_redundancy() const { return cluster_.world().now() - kTrustAfter >= redundant_since_; }

bool Operator::has_two_copies(const ClusterView& view, ModuleId module) const {
  const Progress& progress = view.progress();
  unsigned whole = 0;
  unsigned computing = 0;
  for (const NodeHealth& node : view.health()) {
    const auto copy = std::ranges::find(node.copies, module, &CopyStatus::module);
    if (!node.up || copy == node.copies.end()) continue;
    const Tick needed = progress.over() ? progress.saved : doubted_;
    if (copy->lists_lacking > 0) continue;
    whole +=
        copy->gap_from >= copy->gap_to && copy->base <= progress.saved && copy->durable >= needed ? 1 : 0;
    computing += copy->live ? 1 : 0;
  }
  return whole >= 2 && (progress.over() || computing >= cluster_.setup().options.copies);
}

bool Operator::is_redundant(const ClusterView& view) const {
  if (view.leader() == kNoNode || view.health().size() != cluster_.nodes()) return false;
  std::set<std::uint32_t> voting;  // machines
  for (NodeId node = 0; node < cluster_.nodes(); ++node) {
    const NodeHealth& health = view.health()[node];
    if (cluster_.gone(node) ? health.up : !health.up || !health.trouble.empty() || health.log_gap > 0)
      return false;
    if (health.voting && std::ranges::count(view.members(), node) > 0)
      voting.insert(cluster_.setup().nodes[node].machine);
  }
  for (ModuleId module = 0; module < cluster_.setup().model.part_count(); ++module) {
    if (!has_two_copies(view, module)) return false;
  }
  return voting.size() >= std::min<std::size_t>(3, cluster_.machines_left());
}

bool Operator::needs_founding(const ClusterView& view, bool unfinished) {
  const Progress& progress = view.progress();
  const bool led = view.leader() != kNoNode;
  if (led && unfinished && !progress.former_members.empty()) return true;
  const bool going = led && (progress.over() ? !unfinished : view.clocked() && !progress.reopening);
  if (going) going_at_ = cluster_.world().now();
  // A founding that was cut short takes another.
  return (cluster_.last_gone() != kNoNode || !without_the_gone_.nodes.empty()) &&
         cluster_.world().now() - going_at_ > kGiveUpAfter;
}

// As `myelin resume --without` does, for the machines that are really gone.
void Operator::begin_founding() {
  cluster_.note("resume with a founding");
  without_the_gone_ = *setup_;
  for (NodeId node = 0; node < cluster_.nodes(); ++node)
    without_the_gone_.nodes[node].retired = cluster_.gone(node);
  const Intent intent = cluster_.last_gone() == kNoNode ? Intent::kResume : Intent::kResumeWithWhatIsLeft;
  second_terminal_.start([&](Host& host) {
    auto refounder =
        std::make_unique<Refounder>(host, without_the_gone_, RunHints{setup_->generation}, intent);
    refounder_ = refounder.get();
    return refounder;
  });
}

void Operator::end_founding() {
  try {
    if (const Refounding& plan = refounder_->result();
        plan.needed.empty() && plan.roster.generation > setup_->generation) {
      Setup setup = *setup_;
      plan.roster.put_into(setup);
      for (NodeSpec& node : setup.nodes) node.retired = node.unlisted = false;
      setup_ = std::make_shared<const Setup>(std::move(setup));
    }
  } catch (const RunError& error) {
    spdlog::info("** the founding fails: {}", error.what());
  }
  refounder_ = nullptr;
  going_at_ = cluster_.world().now();
  cluster_.world().after(0, [this] {
    second_terminal_.kill();
    machine().kill();
    start();
  });
}

void Operator::restart_everything() {
  cluster_.world().after(0, [this] {
    for (NodeId node = 0; node < cluster_.nodes(); ++node) {
      if (!cluster_.world()[node].running()) continue;
      cluster_.world()[node].kill();
      cluster_.start(node);
    }
    machine().kill();
    start();
  });
}

Nanos Operator::act(Client& client, Nanos now) {
  ClusterView& view = client.cluster();
  const Progress& progress = view.progress();
  const Nanos true_now = cluster_.world().now();
  if (second_terminal_.running()) {
    if (refounder_ != nullptr && refounder_->done()) end_founding();
    redundant_since_ = kNever;
    return now + kLookEvery;
  }
  founding_ = founding_ && progress.clock == 0;
  if (!std::exchange(opened_, true)) {
    view.survey(true);
    client.commands().open(founding_);
    going_at_ = true_now;
  }
  for (const NodeView& node : view.nodes()) was_refused_ |= node.opened && !node.opened->refusal.empty();
  if (view.leader() != kNoNode) members_ = view.members();
  redundant_since_ = is_redundant(view) ? std::min(redundant_since_, true_now) : kNever;

  was_redundant_ = was_redundant_ || redundant_since_ != kNever;
  if (true_now >= printed_at_ + kPrintEvery) {
    printed_at_ = true_now;
    print_health(view);
  }

  if (std::exchange(interrupting_, false) && !progress.over()) client.commands().stop();
  const bool unfinished = progress.phase == Phase::kFinished && progress.end < wanted;
  if (unfinished && std::exchange(restarted_after_, progress.clock) != progress.clock &&
      cluster_.random().chance(0.7)) {
    cluster_.note("exit and resume");
    restart_everything();
  } else if (needs_founding(view, unfinished)) {
    // The last command ends first, or it would bring nodes back into the run.
    cluster_.world().after(0, [this] {
      machine().kill();
      if (!second_terminal_.running()) begin_founding();
      start();
    });
  } else if ((unfinished || (view.halted() && !progress.over())) && resumed_after_ != progress.clock) {
    cluster_.note("resume");
    client.commands().resume({progress.clock, wanted});
    resumed_after_ = progress.clock;
  }
  return now + kLookEvery;
}

}  // namespace myelin::sim
