#include "control/reports/bulletin_sender.h"

#include <algorithm>
#include <utility>

#include "control/repair/lodging.h"
#include "control/repair/repair.h"
#include "control/repair/spared_past.h"

namespace myelin {
namespace {

// A little longer than a block, so that a run which keeps saving needs no other bulletins.
constexpr Nanos kBulletinGap = 50 * kMillisecond;
constexpr Nanos kInviteGap = 200 * kMillisecond;
constexpr Nanos kTimeToAnswer = kInviteGap / 2;
// A member that was cut off misses everyone, and must not stop its ticks to tell them all at once.
constexpr Nanos kLookGap = 10 * kMillisecond;
constexpr int kInvitesAtOnce = 12;

}  // namespace

BulletinSender::BulletinSender(RunContext& context, const Ledger& ledger, const ReplicatedLog& log,
                               const FailureDetector& detector)
    : context_(context),
      ledger_(ledger),
      log_(log),
      detector_(detector),
      tree_(*context.run),
      branches_(context),
      waiting_(context.run->nodes.size()),
      invite_at_(context.run->nodes.size(), INT64_MIN),
      invited_since_(context.run->nodes.size(), kNever) {}

void BulletinSender::add_nodes() {
  tree_.add_nodes(context_.run->nodes.size());
  waiting_.resize(context_.run->nodes.size());
  invite_at_.resize(waiting_.size(), INT64_MIN);
  invited_since_.resize(waiting_.size(), kNever);
  held_.resize(waiting_.size());
}

void BulletinSender::reported(NodeId node, NodeId branch) {
  refiller_.reported(node);
  invited_since_[node] = kNever;
  const bool rerouted = branches_.route(node, branch);
  if (log_.leadership() == 0) return;
  if (rerouted || detector_.report(node)->reading.clock != context_.clock.read(context_.now).clock)
    waiting_[node] = any_waiting_ = true;
}

void BulletinSender::poll() {
  if (context_.now >= look_at_) invite_missed();
  if (log_.leadership() == 0) return;
  if (context_.reached(announce_at_)) {
    context_.wake_at(announce_at_ = context_.now + kBulletinGap);
    for (NodeId node = 0; node < waiting_.size(); ++node)
      waiting_[node] = waiting_[node] || !detector_.missed(node);
    any_waiting_ = true;
  }
  if (std::exchange(any_waiting_, false))
    send_bulletin(std::exchange(waiting_, std::vector<bool>(waiting_.size())));
}

bool BulletinSender::needs_inviting(NodeId node) const {
  if (detector_.missed(node) && !is_large(*context_.run)) return true;
  if (!detector_.missed(node) && !detector_.overdue(node)) return false;
  // One that does not answer must not keep those under it unheard until they count as failed too.
  const auto is_awaited = [&](NodeId relay) {
    return context_.now - kTimeToAnswer < invited_since_[relay] &&
           (detector_.overdue(relay) || (detector_.missed(relay) && detector_.trouble(relay).empty()));
  };
  // The nodes just under a failed relay bring along the reports of all those further down.
  int overdue_relays = 0;
  tree_.relay_of(node, [&](NodeId above) { return is_awaited(above) && ++overdue_relays > 1; });
  return overdue_relays <= 1;
}

void BulletinSender::invite_missed() {
  look_at_ = context_.now + kLookGap;
  int invited = 0;
  for (NodeId node = 0; node < invite_at_.size(); ++node) {
    if (context_.now < invite_at_[node] || !needs_inviting(node)) continue;
    if (++invited > kInvitesAtOnce) return context_.wake_at(look_at_);
    invite_at_[node] = context_.now + kInviteGap;
    invited_since_[node] = std::min(invited_since_[node], context_.now);
    if (node != context_.self)
      context_.send(node,
                    msg::Invite{context_.has_clock() && !context_.progress.over(), log_.leadership() != 0});
    // It may be reporting to members that have been replaced.
    branches_.route(node, node);
    if (log_.leadership() != 0) waiting_[node] = any_waiting_ = true;
  }
}

msg::Notice BulletinSender::notice_for(NodeId node) const {
  msg::Notice notice{.node = node};
  if (!name_mirror(notice)) {
    for (const ModuleId module : held_[node]) {
      msg::Source& source = notice.sources.emplace_back(ledger_.digests_for(module, node));
      source.node = best_source(context_, detector_, module, node);
      if (context_.placement.role(module, node) == HolderRole::kExtra)
        source.kept = kept_until(context_, detector_, module);
    }
  }
  if (!detector_.up(node)) return notice;
  for (const ModuleId module : held_[node]) {
    if (const Tick spared = spared_past(context_, detector_, module, node); spared > 0)
      notice.spared[module] = spared;
  }
  const msg::Report& report = *detector_.report(node);
  notice.incarnation = report.usage.incarnation;
  notice.serial = report.serial;
  notice.placement_version = report.placement_version;
  notice.relay = tree_.relay_of(node, [&](NodeId above) {
    // The relay above takes its nodes on, and at the top the members do, which have samples to seal.
    constexpr double kLossOfABadRelay = 0.3;
    const bool is_bad =
        !is_large(*context_.run) && detector_.capacity()[above].lost.sure() > kLossOfABadRelay;
    return detector_.healthy(above) && !context_.progress.is_draining(above) && !is_bad;
  });
  return notice;
}

bool BulletinSender::name_mirror(msg::Notice& notice) const {
  const NodeId node = notice.node;
  const msg::Pair* pair = detector_.pair(node);
  if (pair == nullptr || pair->modules != held_[node]) return false;
  std::vector<Digest> digests;
  digests.reserve(pair->modules.size());
  for (const ModuleId module : pair->modules) {
    const SavedDigest compared = ledger_.digests_for(module, node).compared;
    if (compared.tick != ledger_.progress().saved) return false;
    digests.push_back(compared.digest);
  }
  notice.mirror = node == pair->one.node ? pair->other.node : pair->one.node;
  notice.modules = pair->modules;
  notice.digests = std::move(digests);
  return true;
}

void BulletinSender::list_held() {
  const Placement& placement = ledger_.placement();
  if (std::exchange(held_version_, placement.version) == placement.version) return;
  held_.assign(waiting_.size(), {});
  for (ModuleId module = 0; module < placement.holders.size(); ++module) {
    for (const Holder& holder : placement.holders[module]) held_[holder.node].push_back(module);
  }
}

void BulletinSender::send_bulletin(const std::vector<bool>& to) {
  list_held();
  msg::Bulletin bulletin{.leader = context_.self, .progress = ledger_.progress(), .members = log_.members()};
  std::int64_t oldest = ledger_.placement().version;
  for (NodeId node = 0; node < to.size(); ++node) {
    if (to[node])
      oldest = std::min(oldest, bulletin.notices.emplace_back(notice_for(node)).placement_version);
  }
  bulletin.placement = ledger_.placement_since(oldest);
  bulletin.refiller = refiller_.choose();
  branches_.spread(std::move(bulletin));
}

}  // namespace myelin
