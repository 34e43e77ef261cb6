// The linker sends the nodes' calls of Engine::build and ReplicatedLog::open here (--wrap), so that the
// product needs no hooks for tests.
#include "consensus/replicated_log.h"
#include "sim/cluster/cluster.h"

namespace myelin::sim {

using BuildEngine = decltype(Engine::build);
using OpenLog = decltype(ReplicatedLog::open);
BuildEngine real_build_engine asm("__real_" BUILD_ENGINE_SYMBOL);
BuildEngine build_engine asm("__wrap_" BUILD_ENGINE_SYMBOL);
OpenLog real_open_log asm("__real_" OPEN_LOG_SYMBOL);
OpenLog open_log asm("__wrap_" OPEN_LOG_SYMBOL);

namespace {

// Shows the history what every copy takes in, whether or not the tick is ever saved.
class WatchedEngine final : public Engine {
 public:
  WatchedEngine(std::unique_ptr<Engine> engine, ModuleId module)
      : engine_(std::move(engine)), module_(module) {}

  void step(const Intake& intake, TickOutput& output, Parallel& parallel) override {
    const Nanos finished = Machine::current()->spend_step();
    engine_->step(see(intake), output, parallel);
    see(output, finished);
  }
  std::size_t open(const Intake& intake) override { return engine_->open(see(intake)); }
  void advance(Tick tick, std::size_t slice) override {
    Machine::current()->spend_step(slices());
    engine_->advance(tick, slice);
  }
  bool advance_hedged(Tick tick, std::size_t slice, engine::BandClaims& claims) override {
    Machine::current()->spend_step(slices());
    const bool has_ended = engine_->advance_hedged(tick, slice, claims);
    if (!has_ended) ++Cluster::current()->tally().counts["slices done twice"];
    return has_ended;
  }
  bool allows_hedges() const override { return engine_->allows_hedges(); }
  void gather_sent(Tick tick, std::vector<NeuronId>& fired) const override {
    engine_->gather_sent(tick, fired);
    Cluster::current()->misdelivery().see(module_, tick, fired);
  }
  void close(TickOutput& output) override {
    engine_->close(output);
    see(output, Cluster::current()->world().now());
  }

  void reseed(std::uint64_t seed) override { engine_->reseed(seed); }
  bool has_rounds() const override { return engine_->has_rounds(); }
  std::size_t slices() const override { return engine_->slices(); }
  bool sends(std::size_t slice) const override { return engine_->sends(slice); }
  bool may_overlap(const Intake& intake) const override { return engine_->may_overlap(intake); }
  void work(std::size_t piece) override { engine_->work(piece); }
  std::size_t proceed() override { return engine_->proceed(); }
  Tick tick() const override { return engine_->tick(); }
  Bytes save_unlearnt(Bytes room) const override {
    if (const auto& tell = Cluster::current()->on_checkpoint) tell(Machine::current()->id());
    return engine_->save_unlearnt(std::move(room));
  }
  void load(ByteView state) override {
    engine_->load(state);
    if (tick() % kBlockTicks != 0) ++Cluster::current()->tally().counts["leads taken within a block"];
    opened_ = tick();
  }
  Digest digest() const override {
    Cluster::current()->history().see_weights(module_, tick(), learnt().digest({}, 0));
    return engine_->digest();
  }
  void for_each_synapse(std::uint32_t projection, NeuronRange sources,
                        const std::function<void(std::span<const Synapse>)>& visit) const override {
    engine_->for_each_synapse(projection, sources, visit);
  }
  engine::LearntState& learnt() const override { return engine_->learnt(); }
  void relearn(const Intake& intake, std::span<const NeuronId> fired, Parallel& parallel) override {
    Machine::current()->spend_step();
    ++Cluster::current()->tally().counts["ticks relearnt"];
    engine_->relearn(see(intake), fired, parallel);
  }

 private:
  Intake see(const Intake& intake) {
    Cluster::current()->history().see_intake(module_, opened_, intake, "a computing copy");
    return Cluster::current()->misdelivery().deliver(module_, opened_++, intake);
  }
  void see(TickOutput& output, Nanos finished) {
    Cluster& cluster = *Cluster::current();
    cluster.misdelivery().see(module_, tick() - 1, output.fired);
    cluster.computed = std::max(cluster.computed, tick());
    if (cluster.on_step) cluster.on_step({Machine::current()->id(), module_, tick() - 1, finished}, output);
  }

  std::unique_ptr<Engine> engine_;
  ModuleId module_;
  Tick opened_ = engine_->tick();
};

}  // namespace

std::unique_ptr<Engine> build_engine(const Model& model, const Wiring& wiring, ModuleId module,
                                     const EngineOptions& options, Parallel& parallel) {
  auto engine = real_build_engine(model, wiring, module, options, parallel);
  if (Machine::current() == nullptr) return engine;  // the oracle's, or an audit's
  if (Cluster::current() == nullptr) return engine;  // one of many runs, which are judged by their disks
  return std::make_unique<WatchedEngine>(std::move(engine), module);
}

std::unique_ptr<ReplicatedLog> open_log(Host& host, LogUser& user, LogOptions options) {
  Cluster* cluster = Cluster::current();
  if (cluster != nullptr && cluster->plant() == Plant::kEmptyDiskVote && cluster->emptied == options.self) {
    options.founding = true;
    cluster->emptied = kNoNode;
  }
  return real_open_log(host, user, std::move(options));
}

}  // namespace myelin::sim
