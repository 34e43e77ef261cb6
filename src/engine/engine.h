// Steps one module, or one part of it. Knows no socket, disk or clock: what comes out is a pure function of
// the model and of what went in, the same bits on every instruction set and thread count.
#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <string>

#include "base/parallel.h"
#include "model/wiring.h"

namespace myelin {

// Changes whenever any model could give other bits. Runs of another version are refused.
inline constexpr std::uint32_t kNumericsVersion = 1;

// In place of LinkSpikes::sent, for Engine::prepare: the link's frame has not come.
inline constexpr Tick kNotYet = std::numeric_limits<Tick>::min();

struct LinkSpikes {
  Tick sent = 0;                  // the engine checks that this is its tick minus the link's reach
  std::vector<NeuronId> neurons;  // of the source module, ascending, all among the link's senders
};

// All that a module learns from outside in one tick. The engine keeps what is not due yet.
struct Intake {
  std::vector<LinkSpikes> links;  // one for each of ModuleWiring::incoming
  // One for each of ModuleWiring::sensors: the sample for this tick minus the sensor's delay, or empty.
  std::vector<std::vector<float>> samples;
};

struct TickOutput {
  std::vector<NeuronId> fired;   // ascending, recorded or not
  std::vector<float> probes;     // probe by probe, in the order of ModuleWiring
  std::vector<float> actuators;  // likewise
  std::uint64_t synaptic_events = 0;
};

struct EngineOptions {
  Tick first_tick = 0;
  unsigned threads = 1;  // the most that one step may be split over
  // The lists into the module that the model keeps apart. Only building needs them.
  const SynapseLists* lists = nullptr;
};

class Engine {
 public:
  // `model` and `wiring` must outlive the engine.
  static std::unique_ptr<Engine> build(const Model& model, const Wiring& wiring, ModuleId module,
                                       const EngineOptions& options, Parallel& parallel);
  virtual ~Engine() = default;

  // The tick that the next step computes.
  virtual Tick tick() const = 0;
  // Optional, at most once before a step: does the part of it that needs neither the links that are kNotYet
  // nor the samples. The step must bring the same spikes on the other links. The state does not change.
  virtual void prepare(const Intake& intake, Parallel& parallel) = 0;
  // Overwrites `output`. May be called from a different thread each time.
  virtual void step(const Intake& intake, TickOutput& output, Parallel& parallel) = 0;

  // The whole changing state, with the tick and the spikes under way: the same bytes on every copy.
  // The memory of `room` is used for them, if there is enough.
  virtual Bytes save(Bytes room) const = 0;
  // Goes to a saved state, earlier or later. Throws DecodeError.
  virtual void load(ByteView state) = 0;
  // A hash of that state, the same on every copy. Called every 32 ticks.
  virtual Digest digest(Parallel& parallel) const = 0;
};

// The instruction set that engines use on this machine.
std::string instruction_set();

struct Synapse {
  NeuronId source = 0;  // both count within the projection's groups
  NeuronId target = 0;
  float weight = 0;
  std::uint8_t delay = 0;
};

// Visits a projection's synapses exactly as they are simulated, a batch at a time.
void for_each_synapse(const Model& model, std::uint32_t projection,
                      const std::function<void(std::span<const Synapse>)>& visit);

}  // namespace myelin
