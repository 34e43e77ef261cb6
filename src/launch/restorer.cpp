#include "launch/restorer.h"

#include <fmt/format.h>

#include <random>
#include <ranges>

#include "base/background.h"
#include "control/repair/spared_past.h"
#include "fork/recomputation.h"
#include "launch/interrupts.h"
#include "launch/this_machine.h"
#include "protocol/list_file.h"

namespace myelin {
namespace {

constexpr Nanos kTimeForHoldersToReturn = 10 * kSecond;
constexpr Nanos kTimeForHoldersToCatchUp = 2 * kSecond;
constexpr Nanos kTimeForAnotherSurvey = 700 * kMillisecond;
constexpr Nanos kTimeToTakeRestored = 60 * kSecond;

// A holder if one is fit. The node joins the run again to load the module, so a member comes last.
// An idle node does not know that its disk is full, which only a failed attempt shows.
NodeId node_to_restore_on(const ClusterView& view, ModuleId module, const std::multiset<NodeId>& tried) {
  std::vector<NodeId> fit;
  for (NodeId node = 0; node < view.health().size(); ++node) {
    if (view.health()[node].up && view.nodes()[node].reachable) fit.push_back(node);
  }
  const auto cost = [&](NodeId node) {
    return std::tuple(!view.health()[node].trouble.empty(), view.progress().is_draining(node),
                      tried.count(node), view.placement().find(module, node) == nullptr,
                      node == view.placement().reserve(module), std::ranges::count(view.members(), node),
                      node == view.leader(), view.health()[node].copies.size());
  };
  return fit.empty() ? kNoNode : std::ranges::min(fit, {}, cost);
}

// All that this holder lacks is on full disks, from which it is not meant to copy.
bool is_spared_its_gap(const ClusterView& view, NodeId node, const CopyStatus& own) {
  std::vector<ReportedCopy> others;
  for (const Holder& holder : view.placement().holders[own.module]) {
    const NodeHealth& health = view.health()[holder.node];
    const auto copy = std::ranges::find(health.copies, own.module, &CopyStatus::module);
    if (holder.node != node && !holder.is_guest() && health.up && copy != health.copies.end())
      others.push_back({holder.node, &*copy, tells_of_full_disk(health.trouble)});
  }
  return spared_past(FailureDomains(view.specs()), view.progress().saved, {node, &own}, others) >= own.gap_to;
}

Restoration renumbered(Restoration order, std::span<const NodeSpec> from, std::span<const NodeSpec> to) {
  for (NodeId& node : std::views::values(order.targets)) {
    const std::string& name = from[node].name;
    node = std::ranges::find(to, name, &NodeSpec::name) - to.begin();
    if (node == to.size()) throw RunError("the run's folder lacks node " + name);
  }
  return order;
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
    const auto has_past = [&] {
      return copy->gap_from >= copy->gap_to ||
             (!holder.is_guest() && is_spared_its_gap(view, holder.node, *copy));
    };
    if (copy->unread || (reaches && copy->lists_lacking == 0 && has_past())) return std::nullopt;
    has_state |= reaches;
    with_a_past += copy->gap_to > view.setup().options.first_tick ? 1 : 0;
    loss.refilled |= reaches && copy->lists_lacking == 0 && copy->refill == Refill::kUnderWay;
    if (reaches) loss.headway += copy->gap_from - copy->lists_lacking;
  }
  // What cannot be read there is not lost.
  const auto misses_archive = [](const NodeView& node) {
    return node.status && !node.status->disk.archive_trouble.empty();
  };
  if (has_state && std::ranges::any_of(view.nodes(), misses_archive)) return std::nullopt;
  // A holder with the state may yet find its older files on any node.
  loss.certain &= !has_state;
  loss.only_files =
      has_state && std::ranges::all_of(view.health().first(view.setup().own_nodes()), &NodeHealth::up);
  // Holders that are still checking their pages seem to have the state.
  const auto known = losses_.find(module);
  const bool attended = known != losses_.end() && (busy() || !known->second.only_files);
  if (loss.certain && with_a_past >= 2 && !includes_damage_ && !attended) return std::nullopt;
  // Nothing is lost while the mark moves, though the holders' reports may trail it.
  if (!has_state) loss.headway = saved;
  return loss;
}

void Restorer::survey(const ClusterView& view, Nanos now) {
  std::map<ModuleId, Loss> found;
  const bool any_saved = view.progress().saved > view.setup().options.first_tick;
  // Until the run has begun, the command may still be handing the lists out.
  const bool has_begun = view.progress().phase == Phase::kRunning;
  for (ModuleId module = 0; module < view.placement().holders.size(); ++module) {
    if (!any_saved && !(has_begun && list_pieces(view.setup(), module) > 0)) continue;
    std::optional<Loss> loss = find_loss(view, module);
    if (!loss) continue;
    const auto known = losses_.find(module);
    const bool same = known != losses_.end() && known->second.headway == loss->headway &&
                      known->second.certain == loss->certain && known->second.refilled == loss->refilled;
    loss->since = same ? known->second.since : now;
    found[module] = *loss;
  }
  losses_ = std::move(found);
  surveyed_at_ = now;
  follow_refill(view);
  if (losses_.empty()) {
    failures_ = 0;
    tried_.clear();
  }
  const auto overdue = [&](const Loss& loss) {
    return !loss.refilled &&
           now - loss.since > (loss.certain ? kTimeForHoldersToCatchUp : kTimeForHoldersToReturn);
  };
  if (attends() && !busy() && std::ranges::any_of(std::views::values(losses_), overdue)) begin(view);
}

void Restorer::follow_refill(const ClusterView& view) {
  const Tick first = view.setup().options.first_tick;
  std::set<ModuleId> begun;
  std::set<ModuleId> ended = refilled_;
  Tick least = 100;
  for (const auto& [module, loss] : losses_) {
    ended.erase(module);
    const std::vector<CopyStatus>& copies = view.health()[view.placement().holders[module][0].node].copies;
    const auto copy = std::ranges::find(copies, module, &CopyStatus::module);
    if (!loss.refilled || copy == copies.end() || copy->gap_from >= copy->gap_to) continue;
    least = std::min(least, 100 * (copy->gap_from - first) / (copy->gap_to - first));
    if (refilled_.insert(module).second) begun.insert(module);
  }
  const Model& model = view.setup().model;
  if (!begun.empty())
    news_.push_back(fmt::format("no node that answers has the past of {}, so the nodes recompute it",
                                name_parts(model, {begun.begin(), begun.end()})));
  if (!ended.empty() && !busy())
    news_.push_back(fmt::format("the nodes have found or recomputed {}",
                                name_parts(model, {ended.begin(), ended.end()})));
  for (const ModuleId module : ended) refilled_.erase(module);
  refill_progress_ = refilled_.empty()
                         ? ""
                         : fmt::format("the nodes recompute {}: {}%",
                                       name_parts(model, {refilled_.begin(), refilled_.end()}), least);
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
  std::vector<ModuleId> lost;
  for (const ModuleId module : std::views::keys(losses_)) {
    if ((order_.targets[module] = node_to_restore_on(view, module, tried_)) == kNoNode) return;
    lost.push_back(module);
  }
  subject_ = name_parts(view.setup().model, lost);
  const Tick first = first_tick_ = view.setup().options.first_tick;
  const std::string cause = "no node that answers has all of " + subject_;
  news_.push_back(order_.saved > first ? fmt::format("{}, so this command recomputes ticks {} to {}", cause,
                                                     first, order_.saved - 1)
                                       : cause + ", so this command restores the synapse lists");
  called_off_ = false;
  done_ = 0;
  work_ = in_background([this, path = folder_.path(), id = folder_.setup()->id, specs = view.specs()] {
    // It has the nodes that have joined since.
    const RunFolder present = RunFolder::open(path);
    if (present.setup()->id != id) throw RunError(path.string() + " now holds another run");
    check_memory_to_restore(*present.setup(), order_);
    restore_modules(
        present, renumbered(order_, specs, present.setup()->nodes),
        [&](std::int64_t done, std::int64_t total) { done_ = std::min(done, total); },
        [&] { return called_off_ || interrupted(); });
  });
}

void Restorer::end_work(Nanos now) {
  try {
    work_.get();
  } catch (const std::exception& error) {
    if (!called_off_) return interrupted() ? void() : fail(error.what(), now);
    // A chunk that this work has stored may be all that was lacking.
    return news_.push_back(done_ > 0 ? fmt::format("recomputed {} up to tick {}, and the nodes have the rest",
                                                   subject_, first_tick_ + done_)
                                     : fmt::format("a node has {} after all", subject_));
  }
  news_.push_back(fmt::format("recomputed {}, with the digests that the run had saved", subject_));
  announced_ = {order_.targets, std::random_device()() | 1U};
  announced_at_ = now;
}

void Restorer::fail(const std::string& cause, Nanos now) {
  news_.push_back(fmt::format("cannot recompute {}: {}", subject_, cause));
  ++failures_;
  for (const NodeId node : std::views::values(order_.targets)) tried_.insert(node);
  announced_ = {};
  for (Loss& loss : std::views::values(losses_)) loss.since = now;
}

std::string Restorer::progress() const {
  const Tick total = std::max<Tick>(order_.saved - first_tick_, 1);
  return busy() ? fmt::format("recomputing {}: {}%", subject_, 100 * done_ / total) : refill_progress_;
}

}  // namespace myelin
