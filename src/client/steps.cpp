#include "client/steps.h"

#include <fmt/core.h>

#include "base/errors.h"

namespace myelin {
namespace {

// Of one sensor, unanswered. A long step goes out as the log takes it.
constexpr std::size_t kMostTicksUnderWay = 4096;
constexpr std::size_t kMostValuesUnderWay = 1 << 21;
static_assert(kMostTicksUnderWay < msg::kMaxTicksAhead / 2);

}  // namespace

Steps::Steps(const Setup& setup, Client& client)
    : setup_(setup),
      client_(client),
      sealed_(client.cluster().progress().sealed),
      end_(client.cluster().tick(0)),
      offered_(end_),
      newest_(setup.model.actuators.size(), {.tick = end_ - 1}),
      saved_(client.cluster().progress().saved) {
  // Without inputs the run waits for nothing, and the steps only read it.
  if (sealed_.empty()) {
    end_ = offered_ = setup.options.first_tick;
    for (ActuatorValue& value : newest_) value.tick = end_ - 1;
  }
  for (std::uint32_t actuator = 0; actuator < newest_.size(); ++actuator)
    actuators_.push_back(client.actuator(actuator, end_));
}

void Steps::begin(Tick ticks, Samples samples) {
  if (under_way_) throw InputError("the last step has not ended");
  if (ticks < 1) throw InputError(fmt::format("a step has at least one tick, not {}", ticks));
  if (const Tick left = client_.cluster().progress().end - end_; ticks > left) {
    throw InputError(fmt::format("a step of {} ticks from tick {} passes the run's end, at tick {}", ticks,
                                 end_, end_ + left));
  }
  under_way_ = true;
  end_ += ticks;
  samples_ = std::move(samples);
  last_tick_.reset();
  // Nothing else would keep the robot from running away from the brain.
  if (actuators_.empty()) watch_saving();
  advance();
}

msg::Offer Steps::next_offer(std::uint32_t sensor) {
  std::optional<std::vector<float>>& sample = samples_[sensor];
  if (!sample) return {{offered_}, msg::Offer::Kind::kNothing};
  if (!setup_.model.sensors[sensor].holds()) return {{offered_, *sample}};
  if (sample->empty()) return {{offered_}, msg::Offer::Kind::kRepeat};
  return {{offered_, std::exchange(*sample, {})}};
}

bool Steps::offer_more() {
  const auto has_room = [&] {
    for (std::uint32_t sensor = 0; sensor < samples_.size(); ++sensor) {
      const std::size_t ticks = client_.sensor(sensor).unanswered();
      const std::size_t values = samples_[sensor] ? samples_[sensor]->size() : 0;
      if (ticks >= kMostTicksUnderWay || ticks * values >= kMostValuesUnderWay) return false;
    }
    return true;
  };
  const auto answered = [this](const std::optional<msg::Answer>& answer) {
    if (answer && answer->outcome == msg::Answer::Outcome::kError && refusal_.empty())
      refusal_ = answer->error;
  };
  const std::vector<Sensor>& sensors = setup_.model.sensors;
  const Tick before = offered_;
  for (; offered_ < end_ && has_room(); ++offered_) {
    for (std::uint32_t sensor = 0; sensor < samples_.size(); ++sensor) {
      // The input log seals interventions along with the sensors, if there are any.
      const bool follows = sensors[sensor].takes_interventions() && !sensors[0].takes_interventions();
      if (offered_ >= sealed_[sensor] && !follows) client_.sensor(sensor).offer(next_offer(sensor), answered);
    }
  }
  return offered_ > before;
}

void Steps::collect() {
  for (std::size_t index = 0; index < actuators_.size(); ++index) {
    while (newest_[index].tick + 1 < end_ && actuators_[index]->ready())
      newest_[index] = *actuators_[index]->take();
  }
  if (last_tick_ && last_tick_->ready()) saved_ = std::max(saved_, last_tick_->take()->to);
}

bool Steps::advance() {
  collect();
  return offer_more();
}

void Steps::watch_saving() {
  if (!last_tick_ && !saved()) last_tick_ = client_.read({.from = end_ - 1, .to = end_, .ahead = true});
}

bool Steps::complete() const {
  const auto at_end = [&](const ActuatorValue& value) { return value.tick + 1 == end_; };
  return offered_ == end_ && (actuators_.empty() ? saved_ >= end_ : std::ranges::all_of(newest_, at_end));
}

bool Steps::ready() const {
  const ClusterView& cluster = client_.cluster();
  return complete() || !refusal_.empty() || (cluster.ended() && cluster.progress().saved < end_);
}

Steps::Values Steps::take() {
  under_way_ = false;
  if (!refusal_.empty()) throw InputError(refusal_);
  if (!complete()) {
    const Progress& progress = client_.cluster().progress();
    throw RunError(progress.failure.empty()
                       ? fmt::format("the run ended at tick {}, before the step did", progress.saved)
                       : progress.failure);
  }
  Values values;
  for (const ActuatorValue& value : newest_) values.push_back(value.values);
  return values;
}

}  // namespace myelin
