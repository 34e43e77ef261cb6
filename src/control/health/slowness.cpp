#include "control/health/slowness.h"

#include <algorithm>
#include <utility>

#include "control/balancing/capacity.h"
#include "control/health/time_outs.h"
#include "protocol/leads.h"

namespace myelin {
namespace {

// A node that holds up saving has as long in all as a silent one: a third to fall behind, and the rest there.
constexpr Tick kTimeOut = kFailureTimeOut / kTickLength;
constexpr Tick kFarBehind = kTimeOut / 3;
constexpr Tick kPatience = kTimeOut - kFarBehind;
// Nothing waits for a copy that has a twin, nor for a new holder, which must first write a whole tail.
constexpr Tick kLongPatience = 3 * kTimeOut;
// A new keeper must copy the whole record, and a machine that has turned bad is mostly good again sooner.
constexpr Tick kLongestSpell = 30 * kSecond / kTickLength;
// Those whose cores are all busy differ by more.
constexpr double kContrastWhileLate = 2;

}  // namespace

// A run without a lead is allowed the usual one: reports cannot tell smaller lags apart.
Slowness::Slowness(const RunOptions& options)
    : has_twins_(options.copies == 2),
      allowed_lag_(std::max(options.lead, kDefaultLead) / kTickLength),
      patience_(has_twins_ ? kLongPatience : kPatience) {}

bool Slowness::trails_in_saving(const Copy& copy, const Evidence& evidence) {
  const Tick due = evidence.due;
  // Where all links are long, a block takes that to be fetched and reported, by no fault of this node.
  const Tick durable = copy.own.status->durable + 2 * evidence.usual_round_trip;
  const CopyStatus* twin = copy.twin.status;
  return twin != nullptr && twin->durable + kFarBehind > due && durable + kFarBehind <= due &&
         durable + kFarBehind / 2 <= twin->durable;
}

// A copy that is more than the lead behind could not stand in for its twin unnoticed.
bool Slowness::slower_than_twin(const Copy& copy, const Evidence& evidence) const {
  const auto& [own, twin, events, in_burst, is_movable, is_covered] = copy;
  if (twin.status == nullptr || own.status->computed < 0 ||
      own.lag() <= std::max<Tick>(twin.lag(), 0) + allowed_lag_)
    return false;
  // Where all machines are short of time, each in turn seems the slowest, and moves only add to their work.
  if (evidence.run_far_behind) return false;
  if (!is_late(twin, evidence))
    return own.service_ms > kNotableContrast * std::max(twin.service_ms, evidence.usual_service_ms);
  // Copies then wait for threads on sound nodes too, so it must compute slowly. Outside a burst, one that
  // stays far behind leaves its twin the only sender, and the run makes up no time.
  if (!in_burst && own.lag() > twin.lag() + 2 * kBlockTicks && evidence.slowdown > kNotableContrast)
    return true;
  return evidence.slowdown > kContrastWhileLate && evidence.slowdown * evidence.planned_load > kFullLoad;
}

// It is losing ground, and not for having more to do. A module that never kept time here is not handed on.
bool Slowness::slower_than_before(const Copy& copy, const Evidence& evidence, Tick elapsed,
                                  Charges& charges) {
  constexpr double kNegligibleEvents = 1e6;  // about a millisecond's work
  const Sighting& own = copy.own;
  if (copy.events) charges.events = static_cast<double>(*copy.events) + kNegligibleEvents;
  if (own.lag() < kBlockTicks && charges.events > 0) {
    const double weight =
        charges.usual_service_ms == 0 ? 1 : static_cast<double>(elapsed) / (2 * kLongPatience);
    charges.usual_events += weight * (charges.events - charges.usual_events);
    charges.usual_service_ms += weight * (own.service_ms - charges.usual_service_ms);
  }
  const bool losing = own.lag() > std::max(kFarBehind, charges.lag_before);
  if (charges.slow_for == 0) charges.lag_before = own.lag();
  if (!losing || charges.usual_service_ms == 0) return false;
  const double expected = charges.usual_service_ms * std::max(1.0, charges.events / charges.usual_events);
  return own.service_ms > kNotableContrast * std::max(expected, evidence.usual_service_ms);
}

void Slowness::see(const Evidence& evidence) {
  const Tick due = evidence.due;
  const Tick gap = std::max<Tick>(due - std::exchange(seen_at_, due), 0);
  const Tick elapsed = std::min(gap, kFarBehind);
  std::map<ModuleId, Charges> before = std::exchange(charges_, {});
  for (const Copy& copy : evidence.copies) {
    const ModuleId module = copy.own.status->module;
    const auto old = before.find(module);
    Charges& charges = charges_[module] = old != before.end() ? old->second : Charges{due + kLongPatience};
    // A node that was away is judged by its silence, and has time left to catch up when it is back.
    if (old != before.end()) charges.saves_until += gap - elapsed;
    if (!trails_in_saving(copy, evidence))
      charges.saves_until = std::max(charges.saves_until, due + kPatience);
    // So has one whose twin was far behind the clock: it may have blocks and a checkpoint to fetch.
    if (has_twins_ && copy.twin.status != nullptr && copy.twin.status->live &&
        std::max(copy.twin.lag(), evidence.run_lag) > kFarBehind)
      charges.saves_until = std::max(charges.saves_until, due + kLongPatience);
    // A new holder's blocks share their wire with its pages, for as long as those keep coming.
    const std::uint32_t lacking = copy.own.status->lists_lacking;
    if (lacking < std::exchange(charges.files_lacking, lacking))
      charges.saves_until = std::max(charges.saves_until, due + kLongPatience);
    charges.grace = copy.is_covered ? kLongestSpell : 0;
    const bool slow = has_twins_
                          ? slower_than_twin(copy, evidence)
                          : copy.own.status->live && slower_than_before(copy, evidence, elapsed, charges);
    // A late run needs its second sender sooner.
    const Tick haste = slow && has_twins_ && is_late(copy.twin, evidence) ? kLongPatience / kTimeOut : 1;
    // A cheap move has the first chance, but may find no place to go.
    const Tick charged = has_twins_ && copy.is_movable ? (elapsed + 1) / 2 : haste * elapsed;
    // The last charge may go past the limit. After a pause several reports come at once, and a better one
    // must not undo the verdict before anybody has read it.
    const Tick sum =
        slow ? std::min(charges.slow_for, patience_) + charged : charges.slow_for - (elapsed + 1) / 2;
    charges.slow_for = evidence.awaits_another ? 0 : std::max<Tick>(sum, 0);
  }
}

std::optional<Slowness::Verdict> Slowness::verdict() const {
  for (const auto& [module, charges] : charges_) {
    if (seen_at_ > charges.saves_until + charges.grace) return Verdict{Verdict::Kind::kSaves, module};
    if (charges.slow_for >= patience_)
      return Verdict{has_twins_ ? Verdict::Kind::kComputes : Verdict::Kind::kHoldsUpTheRun, module};
  }
  return std::nullopt;
}

}  // namespace myelin
