#include "launch/withdrawal.h"

#include "client/cluster/archive_survey.h"
#include "client/cluster/cluster_file.h"
#include "protocol/messages.h"

namespace myelin {
namespace {

// A node calls a run live for as long as its command's claim stands, and that outlasts a closed session.
class ClaimRelease final : Actor {
 public:
  ClaimRelease(const Setup& setup, const Bytes& key)
      : run_(setup.id),
        host_(PosixHost::open({.nodes = addresses_of(setup.nodes), .key = key})),
        awaited_(setup.nodes.size(), true) {}

  // Until each node has answered or is down, or the time is up.
  void run() { host_->run(*this); }

 private:
  static constexpr Nanos kRepeatGap = 100 * kMillisecond;
  static constexpr Nanos kLongestRelease = 2 * kSecond;

  void receive(Peer from, ByteView bytes) override {
    if (std::holds_alternative<msg::Claimed>(decode_envelope(bytes).message)) awaited_[from] = false;
  }
  void disconnected(Peer peer) override { awaited_[peer] = false; }
  Nanos poll() override {
    const Nanos now = host_->now();
    if (now >= deadline_ || std::ranges::count(awaited_, true) == 0) host_->stop();
    if (now < ask_at_) return ask_at_;
    for (NodeId node = 0; node < awaited_.size(); ++node) {
      if (awaited_[node])
        host_->send(node, Channel::kUrgent, encode_envelope({run_, msg::Claim{.takes = false}}));
    }
    return ask_at_ = now + kRepeatGap;
  }

  RunId run_;
  std::unique_ptr<PosixHost> host_;
  std::vector<bool> awaited_;
  Nanos deadline_ = host_->now() + kLongestRelease;
  Nanos ask_at_ = INT64_MIN;
};

}  // namespace

Withdrawal withdraw_from_nodes(const Setup& setup, const Bytes& key, bool may_begin) {
  ClaimRelease(setup, key).run();
  ArchiveSurvey survey(setup.nodes, key);
  const Tick inherited = setup.options.forked_at.value_or(setup.options.first_tick);
  // Input is accepted before any tick is saved or sealed, and before the commit mark is stored.
  const auto has_begun = [&](const archive::Disk& disk) {
    return disk.inventory.saved > inherited || disk.inventory.replica.end() > 0;
  };
  if (survey.is_live(setup.id) || std::ranges::any_of(survey.disks(setup.id, true), has_begun))
    return Withdrawal::kHasBegun;
  const auto is_silent = [&, silent = survey.silent()](NodeId member) {
    return std::ranges::count(silent, setup.nodes[member].name) > 0;
  };
  if (may_begin && std::ranges::count_if(setup.plan.members, is_silent) >= 2) return Withdrawal::kUnknown;
  return survey.erase(setup.id) >= 2 ? Withdrawal::kErased : Withdrawal::kUnknown;
}

}  // namespace myelin
