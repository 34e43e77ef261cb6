#pragma once

#include "sim/cluster/operator.h"

namespace myelin::sim {

// Injects faults. Each seed has its own choice of kinds, and its own rate.
class Nemesis {
 public:
  Nemesis(Cluster& cluster, Operator& person, const std::vector<std::unique_ptr<User>>& users);

  // Any number of faults that lose no synced byte, and with `loses_data` one that loses a machine's.
  void storm(Nanos duration, bool loses_data);
  // Undoes all that can be undone, and starts whatever is down.
  void heal();

 private:
  using Fault = void (Nemesis::*)();

  // In faults.cpp.
  void crash();
  void crash_mid_write();
  void crash_mid_checkpoint();
  void crash_both_holders();
  void crash_again_and_again();
  void black_out();
  void pause();
  void slow_down();
  void isolate();
  void split();
  void cut_one_wire();
  void reset_connection();
  void spoil_network();
  void fill_disk();
  void fail_syncs();
  void upset_clock();
  void interrupt_run();
  void upset_client();
  void flood();

  // In moves.cpp.
  void ambush_moves();
  void crash_both_keepers();

  // In zones.cpp.
  void crash_zone();
  void isolate_zone();

  // In data_loss.cpp.
  void take_snapshot();
  void lose_data();
  void spoil_disk(NodeId node);
  void set_back(NodeId node);
  void move_back_later(NodeId node);
  void ambush_log();
  void lose_member_during_change();

  NodeId victim();
  Nanos a_while() { return random_.spread(kMillisecond, longest_); }
  // Runs `undo` after that time, or on healing.
  void undo_after(Nanos duration, std::function<void()> undo);
  void bring_down(NodeId node, bool power, Nanos duration);
  void strike_mid_write(NodeId node, int changes, std::string folder);
  void cut(NodeId from, NodeId to, Nanos duration);

  Cluster& cluster_;
  World& world_;
  Random& random_;
  Operator& operator_;
  const std::vector<std::unique_ptr<User>>& users_;
  Machine& rogue_;
  std::vector<Fault> faults_;
  Nanos mean_gap_;
  Nanos longest_;
  std::map<std::uint64_t, std::function<void()>> undos_;
  std::uint64_t next_undo_ = 0;
  std::map<NodeId, Disk> snapshots_;
};

}  // namespace myelin::sim
