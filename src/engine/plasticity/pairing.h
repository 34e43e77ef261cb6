// The pairs of a source's and a target's spikes, as NEST counts them: all pairs but the coincident.
#pragma once

#include "engine/plasticity/decay.h"
#include "engine/plasticity/recent_spikes.h"
#include "engine/plasticity/rule.h"
#include "engine/plasticity/spike_lists.h"

namespace myelin::engine {

// After this long a source's trace is taken as 0. It has then fallen to 1e-14.
Tick lifetime_of_trace(const RuleContext& context);

class Pairing {
 public:
  // No stretch is longer than `period`.
  Pairing(const RuleContext& context, Tick period);

  // As in PlasticityRule.
  void end_visits(Tick tick);
  void close(const Closing& some);
  double fire(Tick age, double& trace) const { return std::exchange(trace, trace * plus_(age) + 1); }
  const Bytes& save() const { return traces_; }
  void load(Bytes saved, Tick tick);

  // How long before it is taken in a spike passes its synapse. A target's spike gets there as much later.
  Tick lead(Tick delay) const { return dendritic_ ? delay : 0; }

  // Calls visit(tick, the source's trace then) for each of a target's spikes that the stretch has.
  template <class Visit>
  void for_each_pair(const Stretch& stretch, std::uint32_t slot, const Visit& visit) const {
    const Tick shift = 2 * lead(stretch.delay);
    for_each_spike(slot - slots_.first, stretch.from - shift, stretch.to - shift, [&](Tick fired) {
      visit(fired + shift, stretch.trace * plus_(fired + shift - stretch.last_spike));
    });
  }
  // What the spike that ends the stretch finds.
  double target_trace(const Stretch& stretch, std::uint32_t slot) const;
  void prefetch(std::uint32_t slot) const {
    if (lists_) return prefetch_list(slot);
    spikes_.prefetch(slot - slots_.first);
    prefetch_to_read(&traces_[(slot - slots_.first) * precision_.width()]);
  }

  // For kernels. A record's trace has the spikes before untraced(), and this factor takes it to a stretch's
  // end.
  // They are kept from the first call on, which must come before any tick.
  std::span<TargetRecord> records();
  // By slot, with the same traces in double precision. None if the exact kernels do not suit.
  const SpikeLists* lists() const { return lists_ ? &*lists_ : nullptr; }
  void prefetch_lists(NeuronRange slots) const {
    if (lists_) engine::prefetch(lists_->layer(0) + (slots.first - slots_.first), slots.size());
  }
  void prefetch_list(std::uint32_t slot) const {
    for (std::size_t layer = 0; lists_ && layer < std::min<std::size_t>(lists_->layers(), 2); ++layer)
      prefetch_to_read(lists_->layer(layer) + (slot - slots_.first));
  }
  // For a kernel that reads those lists. Its table counts ticks from the stretch's start.
  SummedRow summed_row(const Stretch& stretch, double a_plus, double a_minus) const;
  std::uint32_t first_slot() const { return slots_.first; }
  const Decay& plus() const { return plus_; }
  const Decay& minus() const { return minus_; }
  Tick untraced() const { return untraced_; }
  double trace_factor(const Stretch& stretch) const {
    return minus_(stretch.to - 2 * lead(stretch.delay) - origin_);
  }
  double source_trace(const Stretch& stretch) const {
    return stretch.trace * plus_(stretch.from - stretch.last_spike);
  }

 private:
  // As in RecentSpikes. The lists are likelier to be in cache.
  template <class Visit>
  void for_each_spike(std::uint32_t index, Tick from, Tick to, const Visit& visit) const {
    std::array<std::uint16_t, 8 * SpikeLists::kMostLayers> times;
    std::size_t count = 0;
    if (!lists_ ||
        !lists_->for_each_after(index, lists_->time_of(from), [&](Tick time) { times[count++] = time; }))
      return spikes_.for_each(index, from, to, visit);
    for (; count > 0 && times[count - 1] <= lists_->time_of(to); --count)
      visit(times[count - 1] - lists_->time_of(0));
  }
  void remember(Tick tick, std::span<const std::uint32_t> fired);
  void trace_before(Tick tick);
  double trace(std::size_t index) const { return precision_.at(traces_, index); }
  void set_trace(std::size_t index, double trace);

  const Precision precision_;
  const bool dendritic_;
  const NeuronRange slots_;
  const std::uint32_t first_own_;  // among those
  const Tick longest_shift_;
  const Tick depth_;
  const Tick epoch_;
  const Decay plus_;
  const Decay minus_;
  SpikeFeed feed_;
  RecentSpikes spikes_;
  // Targets' traces of the spikes before `untraced_`, which every row has seen. They are scaled to what they
  // would have been at `origin_`, so that nothing decays from tick to tick.
  Bytes traces_;
  Buffer<TargetRecord> records_;     // with a copy of each
  std::optional<SpikeLists> lists_;  // likewise
  Tick untraced_ = 0;
  Tick origin_ = 0;
};

}  // namespace myelin::engine
