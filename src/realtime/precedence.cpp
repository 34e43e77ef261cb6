#include "realtime/precedence.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "protocol/leads.h"
#include "protocol/pages.h"

namespace myelin {
namespace {

// A copy that is catching up asks so often, and counts as late from as many ticks behind the pacer's gate.
constexpr Tick kAskingGap = 4;
// A twin that has not answered for this long may be gone.
constexpr Nanos kSilence = 5 * kAskingGap * kTickLength;
// Copies that are no further apart are level.
constexpr Tick kLevel = 1;
// The same once the burst is over. Giving way for less would cut the loops within a node again and again.
constexpr Tick kNearlyLevel = kBlockTicks / 2;
// Of the load that counts as lasting.
constexpr Nanos kHalfLife = 20 * kMillisecond;

}  // namespace

void Precedence::receive(NodeId from, const msg::Frames& frames, Nanos now) {
  for (const auto& [module, tick] : frames.reached) {
    Standing& standing = standings_[module];
    if (tick < standing.tick && now <= standing.heard_at + kSilence) continue;
    standing.heard_at = now;
    standing.tick = tick;
    standing.ahead_by.reset();
  }
  if (frames.asks_how_far) to_tell_.try_emplace(from, false);
}

bool Precedence::goes_alone(ModuleId module, Nanos now) const {
  const Standing& standing = standings_[module];
  return now < standing.catches_up_until &&
         (now >= standing.heard_at + kSilence || standing.ahead_by.value_or(0) < -kAskingGap);
}

double Precedence::surge(const Copy& copy) const {
  return surge_of(context_.run->plan, copy.module, copy.tick_cost);
}

// If all copies were level. A follower's cost may be that of a burst which the others have left.
double Precedence::load(std::span<const Copy> copies) const {
  double surge_of_first = 0;
  for (const Copy& copy : copies)
    surge_of_first = std::max(surge_of_first, gives_way(copy.module) ? 0 : surge(copy));
  double cost = 0;
  for (const Copy& copy : copies) {
    const bool is_left_behind = surge_of_first > 0 && surge(copy) > kBurstSurge * surge_of_first &&
                                standings_[copy.module].tick >= copy.tick + kNearlyLevel;
    cost += static_cast<double>(copy.tick_cost) * (is_left_behind ? surge_of_first / surge(copy) : 1);
  }
  return cost / kTickLength / context_.run->nodes[context_.self].threads;
}

// It is still in a burst that the copies which go first have left. They would wait for each of its long
// tasks.
bool Precedence::skips(const Copy& copy, double surge_of_first, Nanos now) {
  constexpr Nanos kTimeForCheckpoint = kSecond;
  Standing& standing = standings_[copy.module];
  if (surge_of_first == 0 || surge(copy) < kBurstSurge * std::max(surge_of_first, 1.0) ||
      standing.tick < copy.tick + kNearlyLevel)
    return false;
  if (standing.skips_until == kNever)
    standing.skips_until = now + (learns(*context_.run, copy.module) ? 0 : kTimeForCheckpoint);
  return now < standing.skips_until;
}

Nanos Precedence::poll(std::span<const Copy> copies, Tick paced_limit, Nanos now) {
  const Blueprint& run = *context_.run;
  if (!run.options.paced) return kNever;
  const Placement& placement = *view_.placement;
  const double newest = load(copies);
  const double kept =
      std::exp2(-std::abs(static_cast<double>(now - std::exchange(polled_at_, now))) / kHalfLife);
  lasting_load_ = std::lerp(std::min(newest, kOverload), lasting_load_, kept);
  const bool overloaded = newest > kOverload;
  const bool full = overloaded || lasting_load_ > kFullLoad;

  bool any_asks = false;
  std::vector<std::tuple<bool, Tick, const Copy*>> waiting;
  double surge_of_first = 0;
  for (const Copy& copy : copies) {
    const auto& [module, tick, tick_cost] = copy;
    Standing& standing = standings_[module];
    if (!standing.ahead_by) standing.ahead_by = standing.tick - tick;
    const bool gave_way = std::exchange(standing.turn, 0) > 0;
    const bool late = view_.running() && paced_limit - tick > kAskingGap;
    const Holder* own = late ? placement.find(module, context_.self) : nullptr;
    if (own != nullptr && (gave_way || overloaded || (full && paced_limit - tick > 2 * kBlockTicks) ||
                           own->helps || placement.leaders.contains(module)))
      standing.catches_up_until = now + kSecond;
    if (own == nullptr || now >= standing.catches_up_until) {
      standing.catches_up_until = INT64_MIN;
      standing.skips_until = kNever;
      continue;
    }

    if (std::exchange(placement_version_, placement.version) != placement.version)
      leaders_ = leading_holders(run, placement, run.wiring.links);
    const bool leads = leaders_[module] == context_.self;
    // Once there is time for both, two senders make up more of it than one.
    const bool level_goes_first = leads || !full;
    const Tick level = overloaded || surge(copy) >= kBurstSurge ? kLevel : kNearlyLevel;
    const bool twin_has_it = level_goes_first ? *standing.ahead_by > level : standing.tick + kLevel >= tick;
    if (twin_has_it && now < standing.heard_at + kSilence) {
      waiting.emplace_back(!leads, -tick, &copy);
    } else {
      surge_of_first = std::max(surge_of_first, surge(copy));
    }

    for (const Holder& holder : placement.holders[module]) {
      if (!holder.computes || holder.node == context_.self) continue;
      any_asks = true;
      if (now >= next_asking_) to_tell_[holder.node] = true;
    }
  }
  std::ranges::sort(waiting);
  for (std::uint32_t turn = 0; const auto& [follows, behind, copy] : waiting)
    standings_[copy->module].turn = skips(*copy, surge_of_first, now) ? kSkips : ++turn;

  if (view_.running() && now >= next_trace_) trace(copies, paced_limit, now);
  if (any_asks && now >= next_asking_) next_asking_ = now + kAskingGap * kTickLength;
  for (const auto& [node, asks] : std::exchange(to_tell_, {})) tell(node, copies, asks, now);
  return any_asks ? next_asking_ : kNever;
}

void Precedence::trace(std::span<const Copy> copies, Tick paced_limit, Nanos now) {
  const auto is_late = [&](const Copy& copy) { return paced_limit - copy.tick > 2 * kAskingGap; };
  if (!spdlog::should_log(spdlog::level::debug) || std::ranges::none_of(copies, is_late)) return;
  next_trace_ = now + 20 * kMillisecond;
  std::string line;
  for (const auto& [module, tick, tick_cost] : copies)
    line += fmt::format(" {}:{}/{}/{}", module, tick, turn(module), tick_cost / kMicrosecond);
  spdlog::debug("gate {}, module:tick/turn/us{}", paced_limit, line);
}

void Precedence::tell(NodeId node, std::span<const Copy> copies, bool asks, Nanos now) {
  msg::Frames message{.asks_how_far = asks};
  for (const Copy& copy : copies) {
    if (view_.placement->find(copy.module, node) != nullptr)
      message.reached.emplace_back(copy.module, copy.tick);
  }
  context_.round_trips.stamp(node, message, now);
  context_.send(node, std::move(message));
}

}  // namespace myelin
