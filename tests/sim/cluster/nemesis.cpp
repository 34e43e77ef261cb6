#include "sim/cluster/nemesis.h"

#include <spdlog/spdlog.h>

#include "sim/cluster/audit.h"

namespace myelin::sim {

Nemesis::Nemesis(Cluster& cluster, Operator& person, const std::vector<std::unique_ptr<User>>& users)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(cluster.random()),
      operator_(person),
      users_(users),
      rogue_(world_.add_client()),
      mean_gap_(random_.spread(15, 600) * kMillisecond),
      longest_(random_.one_of({30, 300, 1000, 3000}) * kMillisecond) {
  // Leaving kinds out lets the others go deeper.
  const double share = random_.one_of({0.15, 0.4, 1.0});
  for (const Fault fault : {&Nemesis::crash,
                            &Nemesis::crash,
                            &Nemesis::crash_mid_write,
                            &Nemesis::crash_mid_checkpoint,
                            &Nemesis::crash_both_holders,
                            &Nemesis::crash_again_and_again,
                            &Nemesis::black_out,
                            &Nemesis::pause,
                            &Nemesis::slow_down,
                            &Nemesis::isolate,
                            &Nemesis::split,
                            &Nemesis::cut_one_wire,
                            &Nemesis::reset_connection,
                            &Nemesis::spoil_network,
                            &Nemesis::fill_disk,
                            &Nemesis::fail_syncs,
                            &Nemesis::upset_clock,
                            &Nemesis::interrupt_run,
                            &Nemesis::upset_client,
                            &Nemesis::flood}) {
    if (random_.chance(share)) faults_.push_back(fault);
  }
  if (cluster.scenario().has_zones)
    faults_.insert(faults_.end(), {&Nemesis::crash_zone, &Nemesis::isolate_zone});
  if (cluster.setup().options.random_moves > 0)
    faults_.insert(faults_.end(),
                   {&Nemesis::ambush_moves, &Nemesis::ambush_moves, &Nemesis::crash_both_keepers});
}

void Nemesis::storm(Nanos duration, bool loses_data) {
  const Nanos end = world_.now() + duration;
  Nanos loss = loses_data ? world_.now() + random_.between(0, duration - 1) : kNever;
  take_snapshot();
  if (random_.chance(0.3)) crash_mid_checkpoint();
  if (cluster_.setup().options.random_moves > 0 && random_.chance(0.5)) ambush_moves();
  while (world_.now() < end) {
    if (world_.now() >= loss) {
      if (operator_.has_seen_redundancy()) lose_data();
      loss = kNever;
    } else if (!faults_.empty()) {
      (this->*random_.pick(faults_))();
    }
    if (random_.chance(0.2)) take_snapshot();
    const Nanos gap =
        random_.chance(0.2) ? random_.between(0, 5 * kMillisecond) : random_.between(0, 2 * mean_gap_);
    world_.run_for(std::min({gap, end - world_.now(), loss - world_.now()}));
  }
  // Guests drop blocks that they have not put into chunks.
  if (cluster_.setup().options.random_moves > 0 && cluster_.degraded == kNoNode)
    Audit(cluster_).check_record(cluster_.history().saved());
}

void Nemesis::heal() {
  spdlog::info("** heal");
  while (!undos_.empty()) undos_.extract(undos_.begin()).mapped()();
}

void Nemesis::undo_after(Nanos duration, std::function<void()> undo) {
  undos_.emplace(next_undo_, std::move(undo));
  world_.after(duration, [this, number = next_undo_++] {
    if (const auto due = undos_.extract(number)) due.mapped()();
  });
}

NodeId Nemesis::victim() {
  NodeId node = random_.chance(0.3) ? cluster_.leader() : random_.below(cluster_.nodes());
  while (cluster_.gone(node)) node = random_.below(cluster_.nodes());
  return node;
}

void Nemesis::bring_down(NodeId node, bool power, Nanos duration) {
  spdlog::info("** n{} {} for {} ms", node, power ? "loses power" : "is killed", duration / kMillisecond);
  power ? world_[node].lose_power() : world_[node].kill();
  undo_after(duration, [this, node] { cluster_.start(node); });
}

void Nemesis::cut(NodeId from, NodeId to, Nanos duration) {
  spdlog::debug("** {} cannot reach {} for {} ms", from, to, duration / kMillisecond);
  world_.network().cut(from, to);
  undo_after(duration, [this, from, to] { world_.network().mend(from, to); });
}

}  // namespace myelin::sim
