#include "node/roster_keeper.h"

#include "control/founding/generation_files.h"

namespace myelin {
namespace {

constexpr Nanos kRosterGap = 100 * kMillisecond;

}  // namespace

void RosterKeeper::receive(msg::Roster roster) {
  if (storing_ || context_.host.now() < store_at_ || roster.generation != context_.run->generation ||
      roster.nodes.size() <= stored().nodes.size())
    return;
  storing_ = true;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run, roster = std::move(roster)](Files& files) {
        extend_roster(files, run->id, roster);
        Setup setup = *run;
        setup.nodes = roster.nodes;
        const auto longer = std::make_shared<Blueprint>(std::move(setup));
        longer->earlier = run;
        return longer;
      },
      [this](std::shared_ptr<Blueprint> longer, const std::string& /*error*/) {
        storing_ = false;
        store_at_ = context_.host.now() + (longer ? 0 : kRosterGap);
        if (longer) next_ = std::move(longer);
      });
}

std::shared_ptr<const Blueprint> RosterKeeper::take_due() {
  // One that is being stored keeps only the present one alive.
  if (!next_ || storing_ || in_use_ <= context_.run->nodes.size()) return nullptr;
  return std::move(next_);
}

void RosterKeeper::set_draining(bool draining) {
  if (std::exchange(draining_, draining) != draining) departure_ = {};
}

void RosterKeeper::poll() {
  const Progress& progress = context_.progress;
  if (progress.newcomer && progress.newcomer->number == stored().nodes.size() && !storing_) {
    msg::Roster roster = msg::Roster::of(stored());
    roster.nodes.push_back(progress.newcomer->node);
    receive(std::move(roster));
  }
  const bool has_news = progress.awaits_newcomer(context_.run->nodes.size()) ||
                        draining_ != progress.is_draining(context_.self) || (draining_ && !departure_.done);
  if (!has_news || progress.over() || !context_.reached(tell_at_)) return;
  tell_at_ = context_.now + kRosterGap;
  context_.send(context_.members, msg::Standing{static_cast<NodeId>(stored().nodes.size()), draining_});
}

}  // namespace myelin
