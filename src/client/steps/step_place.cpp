// The part of Steps that finds where a connection stands in the run: at first, and again after a resume.
#include "client/steps/step_place.h"

#include "client/steps/steps.h"

namespace myelin {
namespace {

// For word of a resume, from nodes that may have been shut down since the run ended.
constexpr Nanos kWaitAfterEnd = 5 * kSecond;

// If two members name it, no other has led meanwhile. The third may be behind a slow link.
bool leader_is_seconded(const ClusterView& cluster, Nanos asked) {
  const NodeId leader = cluster.leader();
  const auto names_it = [&](NodeId member) {
    const auto& status = cluster.nodes()[member].status;
    return status && status->request_sent >= asked && status->leader == leader;
  };
  return leader != kNoNode && names_it(leader) && std::ranges::count_if(cluster.members(), names_it) >= 2;
}

}  // namespace

bool Steps::is_awaited(const Setup& setup, std::uint32_t sensor) {
  return !setup.model.sensors[sensor].takes_interventions() || setup.model.sensors[0].takes_interventions();
}

Tick Steps::first_open_tick(const Setup& setup, const ClusterView& cluster) {
  const Progress& progress = cluster.progress();
  // Without inputs the run waits for nothing, and the steps only read it.
  if (progress.sealed.empty()) return std::max(progress.hold, setup.options.forked_at.value_or(0));
  // A stop may leave sealed ticks past the end, and a resume goes on after them.
  Tick tick = cluster.ended() ? kNoEnd : progress.end;
  for (std::uint32_t sensor = 0; sensor < progress.sealed.size(); ++sensor) {
    if (is_awaited(setup, sensor)) tick = std::min(tick, progress.sealed[sensor]);
  }
  // Ticks that were saved for one program's step are still open for the other's sensors.
  return progress.saved <= progress.ahead ? tick : std::max(tick, progress.saved);
}

// Of the sensors that are this connection's to close.
Tick Steps::first_open_tick_but(const std::vector<bool>& elsewhere) const {
  const std::vector<Tick>& sealed = client_.cluster().progress().sealed;
  Tick tick = kNoEnd;
  for (std::uint32_t sensor = 0; sensor < sealed.size(); ++sensor) {
    if (is_awaited(setup_, sensor) && !elsewhere[sensor]) tick = std::min(tick, sealed[sensor]);
  }
  return tick;
}

Tick Steps::find_place() const {
  const ClusterView& cluster = client_.cluster();
  const Tick open = first_open_tick(setup_, cluster);
  if (!place_) return open;
  // Only its own sensors count, or the place would move with another program's steps.
  const Tick own = first_open_tick_but(place_->elsewhere);
  const Tick reached = cluster.progress().sealed.empty()
                           ? open
                           : std::max(open, std::min(own, cluster.ended() ? kNoEnd : cluster.progress().end));
  return std::max(std::min(place_->least, own), std::min(place_->most, reached));
}

Tick Steps::next() const { return (placed_ ? end_ : find_place()) + queued_ticks_; }

// Only the leader answers offers, so its word has every sample that any connection has a receipt for.
bool Steps::view_is_current(std::optional<Nanos>& asked, Nanos now) {
  ClusterView& cluster = client_.cluster();
  if (!asked) {
    asked = now;
    cluster.refresh_all();
    has_news_ = true;
  }
  const bool led = cluster.certain() && cluster.clocked();
  const bool current = cluster.stored() || ((led || cluster.ended()) && cluster.current_as_of(*asked)) ||
                       (led && !cluster.ended() && leader_is_seconded(cluster, *asked)) ||
                       (cluster.ended() && now > *asked + kWaitAfterEnd);
  if (current) asked.reset();
  return current;
}

void Steps::take_place() {
  start_at(find_place());
  for (std::uint32_t sensor = 0; place_ && sensor < inputs_.size(); ++sensor) {
    Input& input = inputs_[sensor];
    input.sent = input.sent || (input.sealed > end_ && input.sealed == place_->sent_to[sensor]);
  }
  // A run that has ended does not say where it would go on.
  if (!client_.cluster().ended()) remember_place(end_, end_);
}

void Steps::remember_place(Tick least, Tick most) {
  if (!place_)
    place_ = {.elsewhere = std::vector<bool>(inputs_.size()), .sent_to = std::vector<Tick>(inputs_.size())};
  place_->least = least;
  place_->most = most;
}

void Steps::start_at(Tick tick) {
  placed_ = true;
  begin_ = offered_ = end_ = tick;
  skipped_from_.reset();
  actuators_.clear();
  inputs_.resize(setup_.model.sensors.size());
  for (std::uint32_t sensor = 0; Input & input : inputs_) {
    input.found = input.sealed = std::max(tick, client_.cluster().progress().sealed[sensor++]);
    input.supplied = std::max(input.supplied, input.sealed);
    input.later.erase(input.later.begin(), input.later.lower_bound(input.supplied));
    input.add(input.supplied - 1);
  }
}

// A stop refuses what was under way, so from then on the log alone says what is supplied.
void Steps::leave_place() {
  for (Input& input : inputs_) {
    input = {.early = std::move(input.early)};
    input.sent = !input.early.empty();
    for (const auto& [tick, call] : input.early) input.add(tick);
  }
  placed_ = leaves_place_ = false;
  begin_ = offered_ = end_ = unconfirmed_end_ = 0;
  in_doubt_ = kNoEnd;
  stepped_.reset();
  actuators_.clear();
}

// The run was resumed, or has refused a tick that it still waits for, as in a stop that went unseen.
bool Steps::lost_place(Nanos now) {
  const ClusterView& cluster = client_.cluster();
  if (std::exchange(seen_ended_, cluster.ended()) != cluster.ended()) return !cluster.ended();
  const auto refused = [](const Input& input) { return input.refused >= input.sealed; };
  if (cluster.ended() || std::ranges::none_of(inputs_, refused) || !view_is_current(asked_for_holes_, now))
    return false;
  for (std::uint32_t sensor = 0; Input & input : inputs_)
    input.sealed = std::max(input.sealed, cluster.progress().sealed[sensor++]);
  return std::ranges::any_of(inputs_, refused);
}

}  // namespace myelin
