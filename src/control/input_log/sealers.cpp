#include "control/input_log/sealers.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/large_samples.h"

namespace myelin {

Sealers::Sealers(RunContext& context, const Ledger& ledger, InputSearch& search, ReplicatedLog& log,
                 SampleBudget& budget, const Coordinator& coordinator)
    : context_(context),
      run_(*context.run),
      ledger_(ledger),
      log_(log),
      coordinator_(coordinator),
      idle_(run_.model.sensors.size()) {
  for (std::uint32_t sensor = 0; sensor < run_.model.sensors.size(); ++sensor)
    sealers_.emplace_back(context, ledger, search, log, budget, sensor);
}

void Sealers::receive(Peer from, msg::Offers& offers) {
  idle_[offers.sensor] = false;
  sealers_[offers.sensor].receive(from, offers);
}

// No input may follow the entry that ends the run, since its readers stop there.
bool Sealers::closed() const {
  const Progress& progress = ledger_.progress();
  const auto at_end = [&](const SampleSealer& sealer) { return sealer.proposed() >= progress.end; };
  return progress.over() || coordinator_.ending() ||
         (coordinator_.proposed_saved() >= progress.end && std::ranges::all_of(sealers_, at_end));
}

Tick Sealers::proposed() const {
  if (sealers_.empty()) return 0;
  if (log_.leadership() == 0) return std::ranges::min(ledger_.progress().sealed);
  return std::ranges::min(sealers_ | std::views::transform(&SampleSealer::proposed));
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

std::optional<Sealers::Moment> Sealers::moment() const {
  if (sealers_.empty() || !run_.options.paced || !context_.running()) return std::nullopt;
  const Tick tick = sealers_.front().current_tick();
  if (context_.run_time() < context_.progress.start_of(tick)) return std::nullopt;
  return Moment{tick, ledger_.progress().clock, log_.leadership()};
}

void Sealers::poll() {
  const std::optional<Moment> now = moment();
  const bool is_same = std::exchange(polled_at_, now) == now && now;
  if (is_same && now->leadership != 0)
    context_.wake_at(context_.clock.local(context_.progress.start_of(now->tick + 1)));
  std::optional<Tick> sensed;
  SilentSeals silent;  // only in a paced run: in steps, the order of the sensors' seals matters
  for (std::size_t sensor = 0; sensor < sealers_.size(); ++sensor) {
    if (is_same && idle_[sensor]) continue;
    SampleSealer& sealer = sealers_[sensor];
    sealer.poll(!closed(), sensed, run_.options.paced ? &silent : nullptr);
    idle_[sensor] = sealer.is_idle();
    if (run_.options.lockstep && !run_.model.sensors[sensor].takes_interventions())
      sensed = std::min(sensed.value_or(kMaxTick), sealer.proposed());
  }
  for (auto& [ticks, seal] : silent) log_.propose(encode_entry(std::move(seal)));
}

}  // namespace myelin
