// What a node's machine has done since the node's process began. Only differences mean anything.
#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace myelin {

// Adds `after - before` to each field. They come from other nodes, so they wrap and never overflow.
template <class Totals>
void add_change(Totals& sum, const Totals& before, const Totals& after) {
  [&]<std::size_t... I>(std::index_sequence<I...>) {
    const auto word = [](auto number) { return static_cast<std::uint64_t>(number); };
    ((get<I>(sum.fields()) =
          word(get<I>(sum.fields())) + word(get<I>(after.fields())) - word(get<I>(before.fields()))),
     ...);
  }(std::make_index_sequence<std::tuple_size_v<decltype(sum.fields())>>());
}

// How well the machine serves the compute threads. It is renewed ten times a second.
struct MachineTimes {
  Nanos at = 0;             // when it was read, on the node's own clock; 0 if it has not been
  std::uint32_t cores = 0;  // that the process may use
  // Of all compute threads: the time between waking and sleeping, and how much of it they had a core.
  Nanos awake = 0;
  Nanos ran = 0;
  Nanos waking = 0;  // from when a sleeping one was called until it ran
  std::int64_t wakings = 0;
  Nanos stolen = 0;            // by the hypervisor, from all of `cores`
  std::uint32_t core_set = 0;  // the same for nodes that share those cores, or 0
  std::uint32_t pinned = 0;    // compute threads that have a core to themselves
  Nanos missed = 0;            // of the time in which threads had no work: what they would have lost
  MYELIN_FIELDS(at, cores, awake, ran, waking, wakings, stolen, core_set, pinned, missed)

  // Of a difference: the share of the compute threads' time that they could not have used.
  double lost_share(unsigned threads) const {
    constexpr double kSoundWaking = 100 * kMicrosecond;
    const auto real = [](std::int64_t number) { return static_cast<double>(number); };
    const double lost = std::max(real(awake) - real(ran), 0.0) +
                        std::max(real(waking) - real(wakings) * kSoundWaking, 0.0) + real(missed);
    return std::clamp(lost / (real(at) * threads), 0.0, 1.0);
  }

  MachineTimes operator-(const MachineTimes& earlier) const {
    MachineTimes change;
    add_change(change, earlier, *this);
    change.cores = cores;
    change.core_set = core_set;
    change.pinned = pinned;
    return change;
  }
};

// What its cores, network and disk were used for. It is renewed twice a second.
struct MachineUse {
  std::uint64_t wall_ms = 0;  // the node's own clock
  // The processor time of its threads.
  std::uint64_t computing_ms = 0;
  std::uint64_t sending_ms = 0;  // compute threads in the kernel
  std::uint64_t receiving_ms = 0;
  std::uint64_t logs_ms = 0;  // the node's own thread
  std::uint64_t disk_ms = 0;
  std::uint64_t jobs_ms = 0;  // all others
  // Of the cores that it may use.
  std::uint64_t stolen_ms = 0;
  std::uint64_t idle_ms = 0;

  std::uint64_t packets = 0;  // sent by UDP
  std::uint64_t sent_kb = 0;  // by UDP and TCP
  std::uint64_t written_kb = 0;
  // Packets that this machine dropped: it would not send them, or the socket had no room for them.
  std::uint64_t unsent = 0;
  std::uint64_t unread = 0;
  MYELIN_FIELDS(wall_ms, computing_ms, sending_ms, receiving_ms, logs_ms, disk_ms, jobs_ms, stolen_ms,
                idle_ms, packets, sent_kb, written_kb, unsent, unread)
};

}  // namespace myelin
