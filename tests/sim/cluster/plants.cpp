#include "sim/cluster/plants.h"

#include "sim/cluster/oracle.h"

namespace myelin::sim {
namespace {

constexpr Tick kTicksBetweenMisdeliveries = 64;

class Unsynced final : public Files {
 public:
  explicit Unsynced(Files& files) : files_(files) {}
  bool exists(const std::string& path) override { return files_.exists(path); }
  std::vector<std::string> list(const std::string& folder) override { return files_.list(folder); }
  Bytes read(const std::string& path) override { return files_.read(path); }
  void append(const std::string& path, ByteView bytes) override { files_.append(path, bytes); }
  void sync(const std::string& /*path*/) override {}
  void replace(const std::string& path, ByteView bytes) override { files_.replace(path, bytes); }
  void remove(const std::string& path) override { files_.remove(path); }

 private:
  Files& files_;
};

void add(std::vector<NeuronId>& neurons, NeuronId neuron) {
  const auto at = std::ranges::lower_bound(neurons, neuron);
  if (at == neurons.end() || *at != neuron) neurons.insert(at, neuron);
}

}  // namespace

std::function<void(Files&)> without_sync(std::function<void(Files&)> work) {
  return [work = std::move(work)](Files& files) {
    Unsynced unsynced(files);
    work(unsynced);
  };
}

std::vector<NeuronId> Misdelivery::sent(const Link& link, Tick tick) const {
  const auto found = fired_.find({link.source, tick});
  return found == fired_.end() ? std::vector<NeuronId>() : crossing(link, found->second);
}

void Misdelivery::tamper(Key step, LinkSpikes& spikes) {
  const auto [module, tick] = step;
  if (withheld_.contains(step)) std::erase(spikes.neurons, withheld_.at(step));
  if (tick % kTicksBetweenMisdeliveries != 0) return;
  const Link& link = wiring_.links[wiring_.modules[module].incoming[0]];
  if (plant_ == Plant::kDuplicatedFrame) {
    for (const NeuronId neuron : sent(link, spikes.sent - 1)) add(spikes.neurons, neuron);
  } else if (const auto next = sent(link, spikes.sent + 1); !next.empty()) {
    add(spikes.neurons, next[0]);
    withheld_[{module, tick + 1}] = next[0];
  }
}

Intake Misdelivery::deliver(ModuleId module, Tick tick, const Intake& intake) {
  if (!tampers()) return intake;
  const auto [delivered, first] = delivered_.try_emplace({module, tick}, intake);
  if (first && !intake.links.empty()) tamper({module, tick}, delivered->second.links[0]);
  return delivered->second;
}

}  // namespace myelin::sim
