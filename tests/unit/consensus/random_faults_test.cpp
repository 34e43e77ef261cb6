// Seeded runs with overlapping faults. MYELIN_FIRST_SEED and MYELIN_SEEDS choose other seeds.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <optional>

#include "cluster.h"

namespace myelin::consensus_test {
namespace {

class Storm {
 public:
  // With `amnesiacs_vote`, a node that lost its disk claims to be a founder of a new run.
  Storm(std::uint64_t seed, bool amnesiacs_vote, bool outlined = false)
      : cluster_(seed, 3 + seed % 3),
        random_(cluster_.random()),
        amnesiacs_vote_(amnesiacs_vote),
        outlined_(outlined) {}

  void run() {
    draw_conditions();
    cluster_.found();
    const Nanos gap = scale_ * random_.spread(2 * kMillisecond, 40 * kMillisecond);
    for (int fault = 0; fault < 60; ++fault) {
      cluster_.run_for(random_.spread(gap / 32, 2 * gap));
      notice_repair();
      inject(random_.below(cluster_.size()));
    }
    heal();
    check_progress();
  }

 private:
  void draw_conditions() {
    scale_ = random_.chance(0.1) ? 20 : 1;
    cluster_.workload = {.patience = random_.spread(2 * kMillisecond, 12 * kMillisecond),
                         .entry_every = scale_ * random_.spread(500 * kMicrosecond, 8 * kMillisecond),
                         .entry_bytes = random_.one_of<std::size_t>({0, 0, 100, 3000, 12'000}),
                         .snapshot_bytes = random_.one_of<std::size_t>({0, 0, 0, 100'000, 600'000}),
                         .compact_every = random_.spread(8, 500)};
    if (outlined_) {
      cluster_.workload.fill_chance = random_.one_of({0.0, 0.05, 0.5, 1.0});
      cluster_.workload.wrong_fill_chance = random_.one_of({0.0, 0.1});
      cluster_.workload.full_chance = random_.one_of({0.0, 0.0, 0.1});
    }
    sim::Wires& wires = cluster_.network().wires;
    wires.delay = scale_ * random_.spread(50 * kMicrosecond, 1500 * kMicrosecond);
    wires.jitter = random_.spread(wires.delay / 8, 2 * wires.delay);
    wires.loss_chance = random_.one_of({0.0, 0.0, 0.01, 0.2});
    wires.reset_chance = random_.one_of({0.0, 0.005});
    wires.stall_chance = random_.one_of({0.0, 0.002, 0.02});
    wires.stall = scale_ * 30 * kMillisecond;
    for (NodeId node = 0; node < cluster_.size(); ++node) {
      cluster_[node].speed.sync = scale_ * random_.spread(100 * kMicrosecond, 4 * kMillisecond);
      cluster_[node].speed.long_sync_chance = random_.one_of({0.0, 0.02});
      cluster_[node].clock().set_drift((random_.unit() - 0.5) / 100);
      backups_.push_back(cluster_[node].files());
    }
  }

  void inject(NodeId node) {
    if (cluster_.leader() != kNoNode && random_.chance(0.3)) node = cluster_.leader();
    const auto other = static_cast<NodeId>(random_.below(cluster_.size()));
    sim::Machine& machine = cluster_[node];
    switch (random_.below(14)) {
      case 0:
        machine.pause();
        return soon([&machine] { machine.resume(); });
      case 1:
      case 2:
        cluster_.network().cut(node, other);
        return soon([=, this] { cluster_.network().mend(node, other); });
      case 3:
        cluster_.isolate(node);
        return soon([=, this] { cluster_.rejoin(node); });
      case 4:
        return crash(node);
      case 5:
        return machine.strike_mid_write(random_.below(3), [=, this] { crash(node); });
      case 6:
        for (NodeId each = 0; each < cluster_.size() && random_.chance(0.8); ++each) crash(each);
        return;
      case 7:
      case 8:
        return spoil_disk(node);
      case 9:
        backups_[node] = machine.files().durable();
        machine.clock().step_forward(random_.spread(kMillisecond, kSecond));
        return machine.wake();
      case 10:
        if (random_.chance(0.7)) return;
        (random_.chance(0.5) ? machine.files().full : machine.files().syncs_fail) = true;
        return soon([&machine] { machine.files().full = machine.files().syncs_fail = false; });
      case 11:
      case 12:
        return void(cluster_.replace_member(node, other));
      default:
        return check_disks();
    }
  }

  void soon(std::function<void()> undo) {
    cluster_.after(scale_ * random_.spread(kMillisecond / 2, kLongestFault), std::move(undo));
  }

  void crash(NodeId node) {
    random_.chance(0.5) ? cluster_[node].kill() : cluster_[node].lose_power();
    soon([=, this] {
      if (cluster_[node].running()) return;
      cluster_.start(node, amnesiacs_vote_ && stale_ == node);
    });
  }

  void spoil_disk(NodeId node) {
    if (stale_ && stale_ != node) return;
    stale_ = node;
    crash(node);
    sim::Disk& disk = cluster_[node].files();
    if (random_.chance(0.4)) {
      disk = backups_[node];
    } else if (disk.exists(kFile)) {
      using enum sim::Disk::Damage;
      disk.damage(kFile, random_.one_of({kFlipBit, kTruncate, kRemove}));
    }
  }

  // Only one disk at a time may be behind what its node once said.
  void notice_repair() {
    if (!stale_) return;
    const auto members = cluster_.stored().members;
    const bool removed = std::ranges::count(members, *stale_) == 0 && cluster_.healthy() &&
                         cluster_.log(cluster_.leader()).members() == members &&
                         cluster_.stored({*stale_}).members == members;
    if (!removed && !cluster_.voting(*stale_)) return;
    stale_.reset();
    repaired_at_ = cluster_.history.size();
  }

  void check_disks() {
    const StoredLog stored = cluster_.stored();
    if (!stale_ && cluster_.history.size() > repaired_at_ && end_of(stored) < cluster_.history.size()) {
      throw Violation(fmt::format("entry {} was applied before it was on two disks", end_of(stored)));
    }
    cluster_.history.check_stored(stored);
    cluster_.history.check_stored(cluster_.stored({static_cast<NodeId>(random_.below(cluster_.size()))}));
  }

  void heal() {
    for (NodeId node = 0; node < cluster_.size(); ++node) cluster_[node].call_off_strike();
    sim::Wires& wires = cluster_.network().wires;
    wires.loss_chance = wires.reset_chance = wires.stall_chance = 0;
    cluster_.run_for(scale_ * kLongestFault);
  }

  std::string describe_nodes() {
    std::string text;
    for (NodeId node = 0; node < cluster_.size(); ++node) {
      if (!cluster_[node].running()) continue;
      const ReplicatedLog& log = cluster_.log(node);
      text += fmt::format("\n  node {}: members {}, voting {}, disk failed {}, applied {}", node,
                          fmt::join(log.members(), " "), log.voting(), log.disk_failed(),
                          cluster_.app(node).applied());
    }
    return text;
  }

  void check_progress() {
    if (!cluster_.becomes_healthy(30 * kSecond) || !cluster_.commits(20, 30 * kSecond)) {
      throw Violation("no progress after healing:" + describe_nodes());
    }
    cluster_.workload.entry_every = kNever;
    const auto settled = [&] {
      return cluster_.healthy() &&
             std::ranges::all_of(cluster_.log(cluster_.leader()).members(), [&](NodeId node) {
               return cluster_.app(node).applied() == cluster_.history.size();
             });
    };
    if (!cluster_.run_until(settled, 30 * kSecond)) throw Violation("a member stays behind");
    notice_repair();
    check_disks();
  }

  static constexpr Nanos kLongestFault = 100 * kMillisecond;

  Cluster cluster_;
  sim::Random& random_;
  bool amnesiacs_vote_;
  bool outlined_;
  Nanos scale_ = 1;
  std::vector<sim::Disk> backups_;
  std::optional<NodeId> stale_;
  LogIndex repaired_at_ = 0;
};

std::uint64_t setting(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : otherwise;
}

void run_storms(bool outlined) {
  const std::uint64_t first = setting("MYELIN_FIRST_SEED", 0);
  for (std::uint64_t seed = first; seed < first + setting("MYELIN_SEEDS", outlined ? 250 : 500); ++seed) {
    try {
      Storm(seed, false, outlined).run();
    } catch (const std::exception& error) {
      ADD_FAILURE() << "seed " << seed << ": " << error.what();
    }
  }
}

TEST(RandomFaults, LoseNothingAndHeal) { run_storms(false); }

TEST(RandomFaults, LoseNothingWhenOutlinesAreFilledInLateWronglyOrNever) { run_storms(true); }

TEST(RandomFaults, CatchAVoteFromALostDisk) {
  int contradictions = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    try {
      Storm(seed, true).run();
    } catch (const std::exception& error) {
      contradictions += std::string_view(error.what()).ends_with("differs from what was committed before");
    }
  }
  RecordProperty("caught", contradictions);
  EXPECT_GT(contradictions, 0);
}

}  // namespace
}  // namespace myelin::consensus_test
