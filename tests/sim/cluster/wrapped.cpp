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

  void prepare(const Intake& intake, Parallel& parallel) override {
    if (!Cluster::current()->misdelivery().tampers()) engine_->prepare(intake, parallel);
  }
  void step(const Intake& intake, TickOutput& output, Parallel& parallel) override {
    Cluster& cluster = *Cluster::current();
    const Cluster::Step now{Machine::current()->id(), module_, tick(), Machine::current()->spend_step()};
    cluster.history().see_intake(module_, now.tick, intake, "a computing copy");
    cluster.misdelivery().step(*engine_, module_, intake, output, parallel);
    if (cluster.on_step) cluster.on_step(now, output);
  }
  Tick tick() const override { return engine_->tick(); }
  Bytes save(Bytes room) const override {
    if (const auto& tell = Cluster::current()->on_checkpoint) tell(Machine::current()->id());
    return engine_->save(std::move(room));
  }
  void load(ByteView state) override { engine_->load(state); }
  Digest digest(Parallel& parallel) const override { return engine_->digest(parallel); }

 private:
  std::unique_ptr<Engine> engine_;
  ModuleId module_;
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
