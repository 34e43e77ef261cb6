#pragma once

#include "engine/input_channels.h"

namespace myelin::engine {

// A group's spikes, from the histories of the parts that hold it.
class SpikeFeed {
 public:
  // The histories then keep spikes until they are `age` ticks old.
  SpikeFeed(Group group, std::vector<InputChannels::Origin> origins, Tick age)
      : group_(std::move(group)), origins_(std::move(origins)) {
    for (const auto [history, reach] : origins_) history->keep(reach, age);
  }

  // In order, once for each spike, and counting within the group. It lasts until the next call.
  std::span<const std::uint32_t> fired(Tick tick) {
    members_.clear();
    if (tick < 0) return members_;
    for (const InputChannels::Origin& origin : origins_) {
      const std::vector<NeuronId>& spikes = origin.history->at(tick);
      for (std::uint32_t before = 0; const NeuronRange& range : group_.ranges) {
        auto spike = std::ranges::lower_bound(spikes, range.first);
        for (; spike != spikes.end() && *spike < range.last; ++spike)
          members_.push_back(before + (*spike - range.first));
        before += range.size();
      }
    }
    return members_;
  }

 private:
  Group group_;
  std::vector<InputChannels::Origin> origins_;
  std::vector<std::uint32_t> members_;
};

}  // namespace myelin::engine
