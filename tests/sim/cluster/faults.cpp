// The faults that lose no synced byte.
#include "sim/cluster/nemesis.h"
#include "sim/cluster/rogue.h"
#include "store/layout.h"

namespace myelin::sim {

void Nemesis::crash() {
  const bool power = random_.chance(0.5);
  cluster_.note(power ? "power loss" : "kill");
  bring_down(victim(), power, a_while());
}

void Nemesis::strike_mid_write(NodeId node, int changes, std::string folder) {
  const auto strike = [this, node] {
    cluster_.note("crash in a write");
    if (random_.chance(0.2)) return black_out();
    bring_down(node, random_.chance(0.7), a_while());
  };
  world_[node].strike_mid_write(changes, strike, std::move(folder));
  undo_after(kSecond, [this, node] { world_[node].call_off_strike(); });
}

void Nemesis::crash_mid_write() {
  const RunId run = cluster_.setup().id;
  std::string folder =
      random_.one_of({layout::input_log(run), layout::module_log(run), layout::run_folder(run) + "/record"});
  if (cluster_.setup().options.page_bytes < RunOptions().page_bytes && random_.chance(0.3))
    folder = layout::pages(run, false);
  strike_mid_write(victim(), static_cast<int>(random_.spread(1, 16)) - 1, folder);
}

void Nemesis::crash_mid_checkpoint() {
  cluster_.on_checkpoint = [this](NodeId node) {
    cluster_.note("checkpoint ambushed", node);
    strike_mid_write(node, static_cast<int>(random_.spread(1, 8)) - 1,
                     layout::module_log(cluster_.setup().id));
  };
  undo_after(3 * kSecond, [this] { cluster_.on_checkpoint = nullptr; });
}

void Nemesis::crash_both_holders() {
  cluster_.note("crash of both holders");
  const bool power = random_.chance(0.5);
  for (const NodeId node : random_.pick(cluster_.setup().plan.homes)) bring_down(node, power, a_while());
}

// So that it recovers twice from the same checkpoint, or dies while it recovers.
void Nemesis::crash_again_and_again() {
  const NodeId node = victim();
  cluster_.note("repeated crash", node);
  for (auto left = random_.between(2, 4); left > 0; --left) {
    const Nanos down = random_.spread(1, 20) * kMillisecond;
    bring_down(node, random_.chance(0.5), down);
    world_.run_for(down + random_.spread(100, 100'000) * kMicrosecond);
  }
}

void Nemesis::black_out() {
  cluster_.note("power loss everywhere");
  const Nanos duration = a_while();
  for (NodeId node = 0; node < cluster_.nodes(); ++node) {
    bring_down(node, true, duration + random_.between(0, 20 * kMillisecond));
  }
  operator_.machine().lose_power();
  undo_after(duration, [this] { operator_.start(); });
}

void Nemesis::pause() {
  const NodeId node = victim();
  cluster_.note("pause", node);
  world_[node].pause();
  undo_after(a_while(), [this, node] { world_[node].resume(); });
}

void Nemesis::slow_down() {
  const NodeId node = victim();
  cluster_.note("slow node", node);
  world_[node].speed.slowdown = random_.one_of({3, 10, 50});
  undo_after(a_while(), [this, node] { world_[node].speed.slowdown = 1; });
}

void Nemesis::isolate() {
  const NodeId node = victim();
  const std::size_t ways = random_.between(1, 3);
  cluster_.note(ways == 3 ? "node cut off" : "node cut off one way", node);
  const Nanos duration = a_while();
  // Clients that still reach it may hear stale news.
  const std::uint32_t others = random_.chance(0.5) ? cluster_.nodes() : world_.size();
  for (std::uint32_t other = 0; other < others; ++other) {
    if ((ways & 1U) != 0) cut(node, other, duration);
    if ((ways & 2U) != 0) cut(other, node, duration);
  }
}

void Nemesis::split() {
  cluster_.note("partition");
  const std::uint64_t sides = random_.next();
  const Nanos duration = a_while();
  for (std::uint32_t from = 0; from < world_.size(); ++from) {
    for (std::uint32_t to = 0; to < world_.size(); ++to) {
      if (((sides >> from ^ sides >> to) & 1U) != 0) cut(from, to, duration);
    }
  }
}

void Nemesis::cut_one_wire() {
  cluster_.note("one wire cut");
  const NodeId one = victim();
  const NodeId other = random_.below(world_.size());
  const Nanos duration = a_while();
  cut(one, other, duration);
  if (random_.chance(0.5)) cut(other, one, duration);
}

void Nemesis::reset_connection() {
  const NodeId node = victim();
  cluster_.note("connections reset", node);
  for (std::uint32_t other = 0; other < world_.size(); ++other) {
    if (random_.chance(0.5)) world_.network().reset(node, other);
  }
}

void Nemesis::spoil_network() {
  cluster_.note("bad network");
  Wires& wires = world_.network().wires;
  wires.loss_chance = random_.one_of({0.0, 0.01, 0.2});
  wires.reset_chance = random_.one_of({0.0, 0.002, 0.02});
  wires.stall_chance = random_.one_of({0.0, 0.001, 0.01});
  wires.stall = random_.spread(2, 200) * kMillisecond;
  undo_after(a_while(), [this] { world_.network().wires = cluster_.scenario().wires; });
}

void Nemesis::fill_disk() {
  const NodeId node = victim();
  cluster_.note("full disk", node);
  world_[node].files().full = true;
  undo_after(a_while(), [this, node] { world_[node].files().full = false; });
}

void Nemesis::fail_syncs() {
  const NodeId node = victim();
  cluster_.note("failing syncs", node);
  world_[node].files().syncs_fail = true;
  undo_after(a_while(), [this, node] { world_[node].files().syncs_fail = false; });
}

void Nemesis::upset_clock() {
  Machine& machine = world_[random_.chance(0.8) ? victim() : random_.below(world_.size())];
  if (random_.chance(0.5)) {
    cluster_.note("clock step", machine.id());
    machine.clock().step_forward(random_.spread(kMillisecond, 60 * kSecond));
  } else {
    cluster_.note("clock drift", machine.id());
    machine.clock().set_drift((random_.unit() * 2 - 1) * random_.one_of({1e-4, 1e-2}));
  }
  machine.wake();
}

void Nemesis::interrupt_run() {
  cluster_.note("Ctrl-C");
  operator_.interrupt();
}

void Nemesis::upset_client() {
  User& user = *random_.pick(users_);
  if (random_.chance(0.5)) {
    cluster_.note("client stalls");
    user.machine().pause();
    undo_after(a_while(), [&user] { user.machine().resume(); });
  } else {
    cluster_.note(&user == &operator_ ? "command dies" : "client dies");
    random_.chance(0.7) ? user.machine().kill() : user.machine().lose_power();
    undo_after(a_while(), [&user] { user.start(); });
  }
}

void Nemesis::flood() {
  if (rogue_.running()) return rogue_.pause();
  cluster_.note("client floods");
  rogue_.start([this](Host& host) { return make_rogue(cluster_, host); });
  undo_after(a_while(), [this] { rogue_.kill(); });
}

}  // namespace myelin::sim
