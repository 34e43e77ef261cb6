#pragma once

#include "engine/delivery/input_channels.h"

namespace myelin::engine {

// Some of a projection's own targets, which have just gone through a tick.
struct Closing {
  Tick tick;
  NeuronRange targets;              // counting from the first own one
  std::span<const NeuronId> fired;  // the module's spikes, of these at least
};

// A group's spikes, from the histories of the parts that hold it.
class SpikeFeed {
 public:
  // The histories then keep spikes until they are `age` ticks old.
  SpikeFeed(Group group, std::vector<InputChannels::Origin> origins, Tick age)
      : group_(std::move(group)), origins_(std::move(origins)) {
    for (const auto [history, reach] : origins_) history->keep(reach, age);
    // Its histories are selections, which count within it already.
    if (group_.scattered) group_ = {group_.module, {{0, group_.size()}}};
  }

  // In order, once for each spike, and counting within the group. It lasts until the next call.
  std::span<const std::uint32_t> fired(Tick tick) { return fired_among(tick, {0, group_.size()}); }
  // The same for some members.
  std::span<const std::uint32_t> fired_among(Tick tick, NeuronRange wanted) {
    members_.clear();
    append_past(tick, wanted, members_);
    return members_;
  }
  // The same for some members, whose last tick is not in the histories yet. It lasts until the thread's next
  // call.
  std::span<const std::uint32_t> fired(Tick tick, const Closing& closing) const {
    thread_local std::vector<std::uint32_t> members;
    members.clear();
    tick == closing.tick ? append(closing.fired, closing.targets, members)
                         : append_past(tick, closing.targets, members);
    return members;
  }

 private:
  void append_past(Tick tick, NeuronRange wanted, std::vector<std::uint32_t>& members) const {
    if (tick < 0) return;
    for (const InputChannels::Origin& origin : origins_) append(origin.history->at(tick), wanted, members);
  }
  void append(std::span<const NeuronId> spikes, NeuronRange wanted,
              std::vector<std::uint32_t>& members) const {
    for (std::uint32_t before = 0; const NeuronRange& range : group_.ranges) {
      const NeuronRange some = overlap(wanted, {before, before + range.size()});
      const std::uint32_t shift = range.first - before;
      before += range.size();
      if (is_empty(some)) continue;
      for (const NeuronId spike : spikes_among(spikes, {some.first + shift, some.last + shift}))
        members.push_back(spike - shift);
    }
  }

  Group group_;
  std::vector<InputChannels::Origin> origins_;
  std::vector<std::uint32_t> members_;
};

}  // namespace myelin::engine
