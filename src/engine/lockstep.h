// Runs all of a model's modules a tick at a time, and carries spikes along their links.
#pragma once

#include <algorithm>

#include "engine/engine.h"

namespace myelin {

class Lockstep {
 public:
  // `across` shares out the modules, and `within` splits each one's work.
  Lockstep(const Model& model, const EngineOptions& options, Parallel& across, Parallel& within)
      : wiring_(model),
        across_(across),
        within_(within),
        engines_(model.part_count()),
        intakes_(model.part_count()),
        outputs_(model.part_count()),
        sent_(wiring_.links.size()),
        tick_(options.first_tick) {
    across.for_each(engines_.size(), [&](std::size_t module) {
      engines_[module] = Engine::build(model, wiring_, module, options, within);
      intakes_[module].links.resize(wiring_.modules[module].incoming.size());
      intakes_[module].samples.resize(wiring_.modules[module].sensors.size());
    });
    for (const Link& link : wiring_.links) stride_ = std::min(stride_, link.reach);
    for (LinkId link = 0; link < sent_.size(); ++link)
      sent_[link].resize(wiring_.links[link].reach + stride_);
  }

  void step() { step_many({&outputs_, 1}); }

  // Up to stride() ticks, whose outputs go there and not to outputs(). Each module does them in a row, while
  // it is in cache.
  void step_many(std::span<std::vector<TickOutput>> ticks) {
    across_.for_each(engines_.size(), [&](std::size_t module) {
      for (Tick tick = tick_; std::vector<TickOutput> & outputs : ticks) {
        receive(module, tick);
        engines_[module]->step(intakes_[module], outputs[module], within_);
        for (std::vector<float>& sample : intakes_[module].samples) sample.clear();
        send(module, tick++, outputs[module].fired);
      }
    });
    tick_ += std::ssize(ticks);
  }
  // Once every engine has loaded the state with which a run begins.
  void begin_at(Tick tick) {
    tick_ = tick;
    for (std::vector<std::vector<NeuronId>>& ring : sent_) ring.assign(ring.size(), {});
  }
  Tick stride() const { return stride_; }

  std::vector<Digest> digests() {
    std::vector<Digest> digests(engines_.size());
    across_.for_each(engines_.size(),
                     [&](std::size_t module) { digests[module] = engines_[module]->digest(); });
    return digests;
  }

  Tick tick() const { return tick_; }
  const Wiring& wiring() const { return wiring_; }
  const std::vector<TickOutput>& outputs() const { return outputs_; }
  std::unique_ptr<Engine>& engine(ModuleId module) { return engines_[module]; }
  // Its links are those of the last step.
  const Intake& intake(ModuleId module) const { return intakes_[module]; }
  // For the next step only.
  std::vector<std::vector<float>>& samples(ModuleId module) { return intakes_[module].samples; }

 private:
  // A ring with a stride more than the reach, so that sender and receiver never meet.
  std::vector<NeuronId>& spikes(LinkId link, Tick sent) {
    return sent_[link][(sent + sent_[link].size()) % sent_[link].size()];
  }

  void receive(ModuleId module, Tick tick) {
    LinkSpikes* next = intakes_[module].links.data();
    for (const LinkId link : wiring_.modules[module].incoming) {
      next->sent = tick - wiring_.links[link].reach;
      next->neurons = spikes(link, next->sent);
      ++next;
    }
  }

  void send(ModuleId module, Tick tick, const std::vector<NeuronId>& fired) {
    for (const LinkId link : wiring_.modules[module].outgoing) {
      std::vector<NeuronId>& crossing = spikes(link, tick);
      crossing.clear();
      for (const NeuronRange& senders : wiring_.links[link].senders) {
        const NeuronRange theirs = spike_range(senders, wiring_.links[link].source_steps);
        crossing.insert(crossing.end(), std::ranges::lower_bound(fired, theirs.first),
                        std::ranges::lower_bound(fired, theirs.last));
      }
    }
  }

  Wiring wiring_;
  Parallel& across_;
  Parallel& within_;
  std::vector<std::unique_ptr<Engine>> engines_;
  std::vector<Intake> intakes_;
  std::vector<TickOutput> outputs_;
  std::vector<std::vector<std::vector<NeuronId>>> sent_;
  Tick tick_;
  Tick stride_ = 4;
};

}  // namespace myelin
