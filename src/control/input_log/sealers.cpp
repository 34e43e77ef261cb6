#include "control/input_log/sealers.h"

#include <algorithm>

#include "protocol/large_samples.h"

namespace myelin {

Sealers::Sealers(RunContext& context, const Ledger& ledger, InputSearch& search, ReplicatedLog& log,
                 SampleBudget& budget, const Coordinator& coordinator)
    : run_(*context.run), ledger_(ledger), log_(log), coordinator_(coordinator) {
  for (std::uint32_t sensor = 0; sensor < run_.model.sensors.size(); ++sensor)
    sealers_.emplace_back(context, ledger, search, log, budget, sensor);
}

// No input may follow the entry that ends the run, since its readers stop there.
bool Sealers::closed() const {
  const Progress& progress = ledger_.progress();
  const auto at_end = [&](const SampleSealer& sealer) { return sealer.proposed() >= progress.end; };
  return progress.over() || coordinator_.ending() ||
         (coordinator_.proposed_saved() >= progress.end && std::ranges::all_of(sealers_, at_end));
}

Tick Sealers::proposed() const {
  return sealers_.empty() ? 0 : std::ranges::min_element(sealers_, {}, &SampleSealer::proposed)->proposed();
}

std::uint64_t Sealers::refused_in_time() const {
  std::uint64_t samples = 0;
  for (const SampleSealer& sealer : sealers_) samples += sealer.refused_in_time();
  return samples;
}

std::optional<Bytes> Sealers::fill_in(ByteView outline) const {
  return fill_in_seal(outline, [this](std::uint32_t sensor, Tick tick) {
    return sensor < sealers_.size() ? sealers_[sensor].held_values(tick) : nullptr;
  });
}

void Sealers::poll() {
  std::optional<Tick> sensed;
  SilentSeals silent;  // only in a paced run: in steps, the order of the sensors' seals matters
  for (std::size_t sensor = 0; SampleSealer & sealer : sealers_) {
    sealer.poll(!closed(), sensed, run_.options.paced ? &silent : nullptr);
    if (run_.options.lockstep && !run_.model.sensors[sensor++].takes_interventions())
      sensed = std::min(sensed.value_or(kMaxTick), sealer.proposed());
  }
  for (auto& [ticks, seal] : silent) log_.propose(encode_entry(std::move(seal)));
}

}  // namespace myelin
