// Machines that are added and drained while no node restarts.
#include "launch/added_nodes.h"
#include "launch/drain.h"
#include "sim/life_cycle/run_life.h"

namespace myelin::sim {

void RunLife::cluster_up() {
  write_cluster_file();
  report("cluster up", {},
         terminal_.run([&] { offer_added_nodes(read_cluster_file(home_ / "cluster.toml")); },
                       {.kill = 120 * kSecond}));
}

// A machine that has been drained goes with its disk, and that does not count as a loss.
void RunLife::drain(NodeId machine) {
  const std::string name = Site::name_of(machine);
  note("drain", name);
  const auto command = [&] { drain_node(read_cluster_file(home_ / "cluster.toml"), name); };
  if (!report("drain", {}, terminal_.run(command, any_interruption())).done() || site_.listed().size() == 3 ||
      machine == victim_ || random().chance(0.2))
    return site_.start(machine);
  note("a drained machine is removed", name);
  site_.remove_without_restarts(machine);
  cluster_up();
}

void RunLife::replace_machines() {
  if (random().chance(0.7)) turn_all_on();
  if (random().chance(0.7)) {
    end_ += random().between(3000, 8000);
    resume(any_folder(), {.kill = random().between(1000, 3000) * kMillisecond});
  }
  for (auto machines = random().between(1, 3); machines > 0; --machines) {
    if (random().chance(0.3))
      world_.after(random().spread(1, 3000) * kMillisecond, [this] { shuffle_power(); });
    if (random().chance(0.8)) {
      note("a machine is added without restarts");
      site_.add_without_restarts();
      cluster_up();
    }
    drain(any_machine());
  }
}

}  // namespace myelin::sim
