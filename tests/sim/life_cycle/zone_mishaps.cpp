// What happens to whole zones.
#include "sim/cluster/zones.h"
#include "sim/life_cycle/run_life.h"

namespace myelin::sim {

void RunLife::turn_zone_off() {
  note("a zone is off");
  for (const NodeId machine : site_.in_zone_of(any_machine())) turn_off(machine);
  world_.run_for(random().spread(100, 10'000) * kMillisecond);
}

// At the moment at which `verify` has passed without naming a zone, any one may go.
void RunLife::lose_zone() {
  if (random().chance(0.7)) turn_all_on();
  world_.run_for(random().spread(100, 20'000) * kMillisecond);
  if (!verify(any_folder(), {.kill = 30 * kSecond}).done() ||
      terminal_.printed.find("zone") != std::string::npos)
    return;
  const std::vector<NodeId> zone = site_.in_zone_of(any_machine());
  note("loss: a zone", site_.zone_of(zone.front()));
  victim_ = zone.front();
  for (const NodeId machine : zone) {
    turn_off(machine);
    renew(machine, Disk(world_));
    backups_.insert_or_assign(machine, world_[machine].files());
  }
  const double share = random().unit();
  for (const NodeId machine : zone) {
    if (share < 0.5) turn_on(machine);
    if (share > 0.8) retire(machine);
  }
}

}  // namespace myelin::sim
