// One run through any commands, beside absent nodes and one loss at a time. See docs/internals/testing.md.
#pragma once

#include <filesystem>

#include "sim/cluster/cluster.h"
#include "sim/life_cycle/follower.h"
#include "sim/life_cycle/site.h"
#include "sim/life_cycle/terminal.h"

namespace myelin::sim {

class RunLife {
 public:
  RunLife(std::uint64_t seed, Tally& tally);
  ~RunLife();

  // Throws Violation, or whatever ended a node or a command.
  void live();
  World& world() { return world_; }

 private:
  using Path = std::filesystem::path;
  using Exit = Terminal::Exit;
  using Interruptions = Terminal::Interruptions;

  // run_life.cpp
  void begin();
  void kill_once_begun();
  void take_step();
  void give_command();
  void do_one_of(const std::vector<std::pair<int, std::function<void()>>>& percentages);
  void finish();
  void insist(const char* what, const std::function<Exit()>& command);
  void note(const std::string& event, const std::string& detail = {});
  void print_changed_logs();
  Path new_path(const char* kind) { return home_ / (kind + std::to_string(++paths_)); }
  Path any_folder() { return random().chance(0.7) ? folders_.front() : random().pick(folders_); }
  void tend_follower();
  void start_follower(const RunFolder& folder);
  Random& random() { return world_.random(); }

  // commands.cpp
  Interruptions any_interruption();
  Exit report(const char* command, const Path& folder, Exit exit);
  Exit read(const Path& folder, Given& given, bool follow, const Interruptions& interruptions);
  Exit resume(const Path& folder, const Interruptions& interruptions);
  Exit stop(const Path& folder, const Interruptions& interruptions) {
    return stop(folder, interruptions, given_up());
  }
  Exit stop(const Path& folder, const Interruptions& interruptions, const std::vector<std::string>& gone);
  Exit verify(const Path& folder, const Interruptions& interruptions);
  void gather(const Path& folder);
  void fork(const Path& folder);
  void stop_forks();
  std::vector<std::string> given_up();

  // mishaps.cpp
  void write_cluster_file();
  std::vector<NodeId> by_log_size();
  NodeId any_machine();
  void turn_off(NodeId machine);
  void turn_on(NodeId machine);
  void turn_all_on();
  void shuffle_power();
  void swap_power();
  void edit_cluster();
  void add_machine();
  void retire(NodeId machine);
  void back_up(NodeId machine);
  void set_back(NodeId machine);
  void give_up(NodeId machine);
  void lose_data(NodeId machine);
  void damage(Disk& disk);
  void renew(NodeId machine, Disk disk);

  // replacements.cpp
  void replace_machines();
  void replace_all_undisturbed();
  bool add_without_restarts();  // false if no machine is left
  void cluster_up();
  void drain(NodeId machine);
  void put_into_service(NodeId machine);

  // slips.cpp
  void slip();
  void use_file(const std::vector<NodeId>& machines);
  std::vector<NodeId> set_going(Tick ticks);
  void halt_without(NodeId member);
  void leave_out_those_that_know_most();
  void set_back_beside_an_added_member();
  void bring_former_machine_back();
  void fail_reads();
  void crash_between_writes(NodeId machine);
  void settle_missed_member();
  void settle_retirements();
  void check_nothing_set_aside();
  void delete_in_progress();

  // zone_mishaps.cpp
  void turn_zone_off();
  void lose_zone();

  Tally& tally_;
  const bool has_zones_;
  const bool has_slips_;
  const bool replaces_machines_;
  Site site_;
  World& world_ = site_.world();
  Terminal terminal_{world_, Site::machine_named};
  const Path home_;
  int paths_ = 0;
  std::vector<Path> folders_;  // the run's own, and then copies of it
  std::vector<Path> forks_;    // that may still have the cluster
  RunId run_ = 0;
  Tick end_ = 0;  // the furthest that was ordered
  Given given_;

  Machine& follower_machine_ = world_.add_client();
  Follower* follower_ = nullptr;
  int resumes_ = 0;  // counts their starts and their ends

  NodeId victim_ = kNoNode;   // its data is lost, until `verify` has passed
  bool written_off_ = false;  // by the operator, who says so with --without
  std::vector<NodeId> retired_;
  bool any_loss_ = false;
  std::vector<std::vector<NodeId>> files_;  // every version of the cluster file
  std::vector<NodeId> removed_;             // after a drain
  std::map<NodeId, Disk> backups_;
  std::map<NodeId, std::string> printed_logs_;
  bool calm_ = false;  // nothing more is switched off
};

}  // namespace myelin::sim
