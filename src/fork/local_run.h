// A model in lock-step on the calling thread, with nothing saved: the bits of a run with the same input. It
// is built once, and can begin again any number of times.
#pragma once

#include <deque>

#include "client/spike_reader.h"
#include "engine/lockstep.h"
#include "fork/saved_synapses.h"
#include "model/intervention.h"

namespace myelin {

class LocalRun {
 public:
  // One sample for each of the ticks from `first` up to `last`.
  struct Supply {
    std::string sensor;
    Tick first = 0;
    Tick last = 0;
    std::vector<float> values;
  };
  struct Record {
    SpikeBatch spikes;
    // By declared index, and then row after row.
    std::vector<std::vector<float>> probes;
    std::vector<std::vector<float>> actuators;
  };

  // `model` must outlive it, and have no parts.
  explicit LocalRun(const Model& model);

  // Back to tick 0, with the noise of a fork that has this seed.
  void restart(std::uint64_t seed);
  Tick tick() const { return modules_.tick(); }
  // In place of those that were supplied for tick() or later. Each sensor's are in order. Both throw
  // InputError, and have then changed nothing.
  void supply(std::vector<Supply> samples);
  void intervene(Tick tick, Intervention intervention);
  // Returns whether it has got there. It takes at least a tick. Throws RunError, after which it must restart.
  bool run_until(Tick tick, Nanos timeout);

  const Record& record() const { return record_; }
  Record take_record();
  // As SavedSynapses has them. Throws InputError unless the projection learns.
  void for_each_learnt(std::uint32_t projection, const VisitSynapses& visit);

 private:
  void check_sound() const;
  void feed(ModuleId module);
  void note(ModuleId module, const TickOutput& output, Tick tick);

  const Model& model_;
  Serial serial_;
  Lockstep modules_;
  std::vector<Bytes> beginnings_;            // by module
  std::vector<std::deque<Supply>> waiting_;  // by sensor, and in order
  Record record_;
  bool is_fresh_ = true;
  bool is_sound_ = true;
};

}  // namespace myelin
