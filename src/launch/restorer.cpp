#include "launch/restorer.h"

#include <fmt/format.h>

#include <random>
#include <ranges>

#include "fork/recomputation.h"
#include "launch/interrupts.h"
#include "launch/this_machine.h"

namespace myelin {
namespace {

constexpr Nanos kTimeForHoldersToReturn = 10 * kSecond;
constexpr Nanos kTimeForHoldersToCatchUp = 2 * kSecond;
constexpr Nanos kTimeForAnotherSurvey = 700 * kMillisecond;
constexpr Nanos kTimeToTakeRestored = 60 * kSecond;

// A holder if one is fit. The node joins the run again to load the module, so a member comes last.
NodeId node_to_restore_on(const ClusterView& view, ModuleId module) {
  std::vector<NodeId> fit;
  for (NodeId node = 0; node < view.health().size(); ++node) {
    if (view.health()[node].up && view.nodes()[node].reachable) fit.push_back(node);
  }
  const auto cost = [&](NodeId node) {
    return std::tuple(!view.health()[node].trouble.empty(), view.progress().is_draining(node),
                      view.placement().find(module, node) == nullptr,
                      node == view.placement().reserve(module), std::ranges::count(view.members(), node),
                      node == view.leader(), view.health()[node].copies.size());
  };
  return fit.empty() ? kNoNode : std::ranges::min(fit, {}, cost);
}

void check_memory_to_restore(const Setup& setup, const Restoration& order) {
  if (setup.plan.bytes.empty()) return;
  const auto lost = std::views::keys(order.targets);
  double bytes = 0;
  for (const ModuleId part :
       with_unrecorded_senders(setup.model, Wiring(setup.model), std::vector(lost.begin(), lost.end())))
    bytes += setup.plan.bytes[part];
  if (bytes > memory_limit()) {
    throw RunError(fmt::format("that takes {:.0f} MB, so give `myelin resume` on a machine with more memory",
                               bytes / 1e6));
  }
}

}  // namespace

std::optional<Restorer::Loss> Restorer::find_loss(const ClusterView& view, ModuleId module) const {
  const Tick saved = view.nodes()[view.leader()].status->progress.saved;
  Loss loss{.certain = true};
  bool has_state = false;
  int with_a_past = 0;
  for (const Holder& holder : view.placement().holders[module]) {
    const std::vector<CopyStatus>& copies = view.health()[holder.node].copies;
    const auto copy = std::ranges::find(copies, module, &CopyStatus::module);
    loss.certain &= copy != copies.end();
    if (copy == copies.end()) continue;
    const bool reaches = copy->base <= saved && copy->held >= saved;
    if (copy->unread || (reaches && copy->gap_from >= copy->gap_to && copy->lists_lacking == 0))
      return std::nullopt;
    has_state |= reaches;
    with_a_past += copy->gap_to > view.setup().options.first_tick ? 1 : 0;
    if (reaches) loss.headway += copy->gap_from - copy->lists_lacking;
  }
  // A holder that has outlived its twin may lack older files. If every node answers, it finds that out
  // itself. With reserves, that is how the loss of both holders shows.
  if (has_state && !view.setup().options.reserves &&
      std::ranges::all_of(view.health().first(view.setup().own_nodes()), &NodeHealth::up))
    return std::nullopt;
  loss.certain &= !has_state;
  if (loss.certain && with_a_past >= 2 && !includes_damage_ && !losses_.contains(module)) return std::nullopt;
  // Nothing is lost while the mark moves, though the holders' reports may trail it.
  if (!has_state) loss.headway = saved;
  return loss;
}

void Restorer::survey(const ClusterView& view, Nanos now) {
  std::map<ModuleId, Loss> found;
  const bool any_saved = view.progress().saved > view.setup().options.first_tick;
  for (ModuleId module = 0; any_saved && module < view.placement().holders.size(); ++module) {
    std::optional<Loss> loss = find_loss(view, module);
    if (!loss) continue;
    const auto known = losses_.find(module);
    const bool same = known != losses_.end() && known->second.headway == loss->headway &&
                      known->second.certain == loss->certain;
    loss->since = same ? known->second.since : now;
    found[module] = *loss;
  }
  losses_ = std::move(found);
  if (losses_.empty()) failures_ = 0;
  const auto overdue = [&](const Loss& loss) {
    return now - loss.since > (loss.certain ? kTimeForHoldersToCatchUp : kTimeForHoldersToReturn);
  };
  if (attends() && !busy() && std::ranges::any_of(std::views::values(losses_), overdue)) begin(view);
}

bool Restorer::is_needed() const {
  return std::ranges::any_of(std::views::keys(order_.targets),
                             [&](ModuleId module) { return losses_.contains(module); });
}

std::vector<std::string> Restorer::poll(Client& client, Nanos now) {
  if (!client.cluster().health().empty()) survey(client.cluster(), now);
  if (!is_needed()) {
    called_off_ = true;
    announced_ = {};
  }
  if (work_.valid() && work_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) end_work(now);
  std::erase_if(announced_.stored, [&](const auto& stored) { return !losses_.contains(stored.first); });
  if (!announced_.stored.empty() && now - announced_at_ > kTimeToTakeRestored)
    fail("the run has not taken the result", now);
  const auto lasts = [&](const Loss& loss) { return now - loss.since > kTimeForAnotherSurvey; };
  tells_ = attends() && (busy() || std::ranges::any_of(std::views::values(losses_), lasts));
  client.commands().restore(tells_ ? std::optional(announced_) : std::nullopt);
  return std::exchange(news_, {});
}

// Lost modules may feed each other, so they are computed together.
void Restorer::begin(const ClusterView& view) {
  order_ = {.saved = view.progress().saved, .threads = default_threads(1)};
  std::vector<std::string> names;
  for (const ModuleId module : std::views::keys(losses_)) {
    if ((order_.targets[module] = node_to_restore_on(view, module)) == kNoNode) return;
    names.push_back(view.setup().model.part_name(module));
  }
  subject_ = fmt::format("module{} {}", names.size() == 1 ? "" : "s", fmt::join(names, ", "));
  news_.push_back(fmt::format("no node that answers has all of {}, so this command recomputes ticks {} to {}",
                              subject_, view.setup().options.first_tick, order_.saved - 1));
  called_off_ = false;
  percent_ = 0;
  work_ = std::async(std::launch::async, [this, path = folder_.path(), id = folder_.setup()->id] {
    // It has the nodes that have joined since.
    const RunFolder present = RunFolder::open(path);
    if (present.setup()->id != id) throw RunError(path.string() + " now holds another run");
    check_memory_to_restore(*present.setup(), order_);
    restore_modules(
        present, order_,
        [&](std::int64_t done, std::int64_t total) { percent_ = 100 * std::min(done, total) / total; },
        [&] { return called_off_ || interrupted(); });
  });
}

void Restorer::end_work(Nanos now) {
  try {
    work_.get();
  } catch (const std::exception& error) {
    if (called_off_) return news_.push_back(fmt::format("a node has {} after all", subject_));
    return interrupted() ? void() : fail(error.what(), now);
  }
  news_.push_back(fmt::format("recomputed {}, with the digests that the run had saved", subject_));
  announced_ = {order_.targets, std::random_device()() | 1U};
  announced_at_ = now;
}

void Restorer::fail(const std::string& cause, Nanos now) {
  news_.push_back(fmt::format("cannot recompute {}: {}", subject_, cause));
  ++failures_;
  announced_ = {};
  for (Loss& loss : std::views::values(losses_)) loss.since = now;
}

std::string Restorer::progress() const {
  return busy() ? fmt::format("recomputing {}: {}%", subject_, percent_.load()) : "";
}

}  // namespace myelin
