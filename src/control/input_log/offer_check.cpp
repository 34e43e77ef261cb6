#include "control/input_log/offer_check.h"

#include <fmt/core.h>

#include "protocol/sample_check.h"

namespace myelin {
namespace {

using OfferKind = msg::Offer::Kind;

bool takes(const Sensor& sensor, SensorMode mode, OfferKind kind) {
  if (kind == OfferKind::kSample) return true;
  if (kind == OfferKind::kLate) return mode != SensorMode::kLockstep || sensor.takes_interventions();
  return mode != SensorMode::kLive &&
         (kind == OfferKind::kNothing || (kind == OfferKind::kRepeat && sensor.holds()));
}

}  // namespace

std::string fault_in_offer(const Setup& run, const msg::Offers& offers, const msg::Offer& offer,
                           std::span<const float> values) {
  const Sensor& sensor = run.model.sensors[offers.sensor];
  const SensorMode mode = run.options.sensor_modes[offers.sensor];
  const PackedSample& sample = offer.sample;
  if (offers.replayed != (mode == SensorMode::kReplay))
    return "a replay takes its inputs from the input log only";
  if (!takes(sensor, mode, offer.kind)) return "not a sample";
  if (offer.of_step && !run.options.lockstep) return "only a run in lock-step takes steps";
  if (offer.kind == OfferKind::kSample || offer.kind == OfferKind::kLate) {
    if (std::string fault = fault_in_sample(run.model, sensor, values); !fault.empty()) return fault;
  } else if (!values.empty()) {
    return "a tick without a sample has no channels";
  }
  if (sample.tick < run.options.first_tick) return fmt::format("tick {} is before the run", sample.tick);
  return {};
}

}  // namespace myelin
