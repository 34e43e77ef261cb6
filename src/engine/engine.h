// Step one module, or one part of it. Knows no socket, disk or clock: what comes out is a pure function of
// the model and of what went in, the same bits on every instruction set and thread count.
//
// It goes by whole ticks, whatever steps they have. A spike is spike_of(neuron, step, n) of model/steps.h,
// with the n of the module that fired it.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/parallel.h"
#include "engine/band_claims.h"
#include "engine/learnt_state.h"
#include "model/wiring.h"

namespace myelin {

// Rises whenever any model could give other bits. A run keeps its version, and so do its replays and forks.
// docs/internals/formats.md lists what the versions differ in.
inline constexpr std::uint32_t kNumericsVersion = 4;
inline bool knows_numerics(std::uint32_t version) { return version >= 1 && version <= kNumericsVersion; }

// Engine::digest() is quickest at multiples of this, since the slices have then done most of it.
inline constexpr Tick kDigestTicks = 32;

struct LinkSpikes {
  Tick sent = 0;                  // the engine checks that this is its tick minus the link's reach
  std::vector<NeuronId> neurons;  // the source module's spikes, ascending, all fired by the link's senders
};

// All that a module learns from outside in one tick. The engine keeps what is not due yet.
struct Intake {
  std::vector<LinkSpikes> links;  // one for each of ModuleWiring::incoming
  // One for each of ModuleWiring::sensors: the sample for this tick minus the sensor's delay, or empty.
  std::vector<std::vector<float>> samples;
};

struct TickOutput {
  std::vector<NeuronId> fired;  // spikes, ascending, recorded or not
  // By probe in the order of ModuleWiring, then by Probe::rows(), and then as in probe_values.h. Unused rows
  // are 0.
  std::vector<float> probes;
  std::vector<float> actuators;  // in the order of ModuleWiring
  std::uint64_t synaptic_events = 0;
};

// Asks for so many bytes, until what it returns is dropped. Throws RunError to refuse.
using ClaimMemory = std::function<std::shared_ptr<void>(std::int64_t)>;

struct EngineOptions {
  Tick first_tick = 0;
  unsigned threads = 1;  // the most that will share a tick
  // The lists into the module that the model keeps apart. Only building needs them.
  const SynapseLists* lists = nullptr;
  double share = 1;  // of those threads' work that is this module's
  std::uint32_t numerics = kNumericsVersion;
  // A trial has other cells, inputs and ticks than the run, so a NaN in it must not keep the run from
  // starting.
  bool fails_unless_finite = true;
  ClaimMemory claim_memory;  // if there is a limit: for weights that are set, which no plan foresees
};

struct Synapse {
  NeuronId source = 0;  // both count within the projection's groups
  NeuronId target = 0;
  float weight = 0;
  std::uint16_t delay = 0;  // in the target's steps
};

class Engine {
 public:
  // `model` and `wiring` must outlive the engine.
  static std::unique_ptr<Engine> build(const Model& model, const Wiring& wiring, ModuleId module,
                                       const EngineOptions& options, Parallel& parallel);
  virtual ~Engine() = default;

  // The first tick that is not complete.
  virtual Tick tick() const = 0;
  // A whole tick. Overwrites `output`. This and all that follow may be called from any thread.
  virtual void step(const Intake& intake, TickOutput& output, Parallel& parallel) = 0;

  // The same in stages, none of which waits for a thread. A *slice* is some of the module's neurons.
  virtual std::size_t slices() const = 0;
  // Whether spikes of the slice cross a link.
  virtual bool sends(std::size_t slice) const = 0;
  // Whether a tick with this intake may be opened before the last is closed. No more than two may be open.
  virtual bool may_overlap(const Intake& intake) const = 0;
  // Whether most ticks have several rounds, for which step() is quicker than stages.
  virtual bool has_rounds() const = 0;
  // Returns how many pieces of work come before the slices. They can be done side by side, and proceed() then
  // says how many more there are. Once there are none, the next tick may be opened. Several steps are taken
  // in *rounds*, after each of which the threads meet. All but the last round are done in such pieces.
  virtual std::size_t open(const Intake& intake) = 0;
  virtual void work(std::size_t piece) = 0;
  virtual std::size_t proceed() = 0;
  // Each slice goes through its ticks in order, whatever the others do.
  virtual void advance(Tick tick, std::size_t slice) = 0;
  // If this is true, any number of threads may do the next instead, as a *hedge* against each other's stalls.
  virtual bool allows_hedges() const = 0;
  // True for the one call that ends the slice's tick. The others may return long after that has closed. Until
  // they have, no tick may be opened unless it may overlap, and nothing may be stepped or loaded.
  virtual bool advance_hedged(Tick tick, std::size_t slice, engine::BandClaims& claims) = 0;
  // Once the slices that send have done an open tick: their spikes, ascending.
  virtual void gather_sent(Tick tick, std::vector<NeuronId>& fired) const = 0;
  // Once all have done tick().
  virtual void close(TickOutput& output) = 0;

  // The rest is for when no tick is open.
  // The whole changing state, with the tick and the spikes under way: the same bytes on every copy.
  // The memory of `room` is used for them, if there is enough.
  Bytes save(Bytes room) const;
  // The same without what synapses have learnt.
  virtual Bytes save_unlearnt(Bytes room) const = 0;
  // Goes to a saved state, earlier or later. One without what was learnt leaves that as it is. Throws
  // DecodeError.
  virtual void load(ByteView state) = 0;
  // From tick 0 on, noise follows this seed in place of the model's reseedings. It is no part of that state.
  virtual void reseed(std::uint64_t seed) = 0;
  // A hash of that state, the same on every copy.
  virtual Digest digest() const = 0;

  // Visits the synapses of a plastic projection from some of its sources onto the own neurons, in order of
  // source, with every change that the ticks so far have brought. Several threads may call it at once.
  virtual void for_each_synapse(std::uint32_t projection, NeuronRange sources,
                                const std::function<void(std::span<const Synapse>)>& visit) const = 0;
  // What synapses have learnt: the same bytes on every copy. Empty unless the module learns.
  virtual engine::LearntState& learnt() const = 0;
  // A tick whose spikes are known: `fired` is what step() gave. Synapses that were right before it are right
  // after it, whatever the others hold, and so is all that follows from spikes and samples alone. The rest is
  // undefined until load(). So pages that were copied at different ticks add up to one state.
  virtual void relearn(const Intake& intake, std::span<const NeuronId> fired, Parallel& parallel) = 0;
};

// The instruction set that engines use on this machine.
std::string instruction_set();

// Visits a projection's synapses exactly as a run begins with them, a batch at a time.
void for_each_synapse(const Model& model, std::uint32_t projection,
                      const std::function<void(std::span<const Synapse>)>& visit,
                      std::uint32_t numerics = kNumericsVersion);

}  // namespace myelin
