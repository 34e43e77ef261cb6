// What a SampleSealer says to the other members' about the offers that it holds.
#include <algorithm>
#include <utility>

#include "control/input_log/sample_sealer.h"

namespace myelin {
namespace {

constexpr std::size_t kMaxWitnessBacklog = std::size_t{4} << 20;

}  // namespace

// The leader mostly has a large one already. Returns what it adds to the message's weight.
std::size_t SampleSealer::tell_of(const Pending& pending, msg::Offers& offers) const {
  constexpr std::size_t kWeightOfAMention = 16;
  if (!is_large(pending.offer)) return weight(offers.offers.emplace_back(pending.offer));
  offers.mentions.push_back({pending.offer.sample.tick, pending.fingerprint});
  return kWeightOfAMention;
}

bool SampleSealer::is_due(Held::iterator next) const {
  return next != pending_.end() && next->first.tick < witness_end();
}

// One message of what came in time, from `next` on.
msg::Offers SampleSealer::testimony(Held::iterator& next) const {
  msg::Offers offers{.sensor = sensor_, .clock = clock_, .witnessed = true};
  for (std::size_t values = 0; is_due(next) && values < kMaxValuesForwarded; ++next) {
    if (next->second.certain) values += tell_of(next->second, offers);
  }
  return offers;
}

// A leader that has every sample seals ahead of the deadlines, so this is seldom needed.
void SampleSealer::bear_witness() {
  const NodeId leader = log_.leader();
  if (grace_ == 0 || overdue_.empty() || leader == kNoNode || leader == context_.self) return;
  if (std::exchange(witnessed_to_, leader) != leader) witnessed_ = {};
  witnessed_ = std::max({witnessed_, Key{sealed()}, Key{overdue_.back() - kMaxWitnessedTicks}});
  auto next = pending_.lower_bound(witnessed_);
  while (is_due(next) && context_.host.backlog(leader, Channel::kUrgent) < kMaxWitnessBacklog) {
    if (msg::Offers offers = testimony(next); offers.has_samples()) context_.send(leader, std::move(offers));
  }
  witnessed_ = is_due(next) ? next->first : std::max(witnessed_, Key{witness_end()});
}

// Whether an open tick has an offer that came here too late, and may have reached another member in time.
bool SampleSealer::lacks_a_witness() const {
  return std::any_of(pending_.lower_bound(Key{proposed_}), pending_.end(), [&](const auto& held) {
    const msg::Offer& offer = held.second.offer;
    return !held.second.on_time.value_or(true) && offer.kind == msg::Offer::Kind::kSample &&
           (!offer.departure || offer.departure->left_us * kMicrosecond <= spec_.deadline * kTickLength);
  });
}

void SampleSealer::hold_hearing() {
  if (leadership_ == 0 || overdue_.empty()) return;
  const Tick outage = std::min(overdue(), offers_end()) - proposed_;
  if (std::exchange(interrupted_, false) && !hearing_ && outage > kOutageTicks) {
    std::vector<NodeId> others = log_.members();
    std::erase(others, context_.self);
    // A take-over that was only a little slow must not take twice as long for that.
    const auto patience = [](Tick ticks) {
      return std::min(ticks, 2 * (ticks - kOutageTicks)) * kTickLength;
    };
    hearing_.emplace(std::move(others), context_.now, patience(outage));
    hearing_->expect_less_of(std::move(sat_out_), patience(watched_ - heard_until_));
  }
  if (hearing_ && !hearing_->goes_on(context_.now, [&] { return lacks_a_witness(); })) {
    sat_out_ = hearing_->unheard();
    hearing_.reset();
  }
  if (!hearing_) {
    heard_until_ = watched_;
    return;
  }
  for (const NodeId member : hearing_->summon(context_.now))
    context_.send(member, msg::Offers{.sensor = sensor_, .clock = clock_, .asked = hearing_->id()});
}

void SampleSealer::receive_in_hearing(NodeId from, const msg::Offers& offers) {
  if (offers.witnessed) {
    if (hearing_ && hearing_->id() == offers.asked) hearing_->hear(from, offers.has_samples());
  } else if (summons_.leader != from || summons_.hearing != offers.asked) {
    summons_ = {from, offers.asked, Key{}};
  }
}

// One message a tick, so as not to drown the heartbeats. An empty one is the last.
void SampleSealer::answer_summons() {
  if (summons_.leader != log_.leader()) return;
  if (!summons_.next || overdue_.empty() || std::exchange(summons_.told_in, watched_) == watched_) return;
  if (context_.host.backlog(summons_.leader, Channel::kBulk) >= kMaxWitnessBacklog) return;
  auto next = pending_.lower_bound(std::max(*summons_.next, Key{sealed()}));
  const auto tell = [&](msg::Offers offers) {
    offers.asked = summons_.hearing;
    context_.send(summons_.leader, std::move(offers), Channel::kBulk);
  };
  if (msg::Offers offers = testimony(next); offers.has_samples()) tell(std::move(offers));
  summons_.next = is_due(next) ? std::optional(next->first) : std::nullopt;
  if (!summons_.next) tell(testimony(next));
}

// For a client that cannot reach the leader. At its deadline a large offer would not get there in the grace.
void SampleSealer::pass_on(NodeId leader) {
  if (std::exchange(passed_to_, leader) != leader) passed_ = {};
  for (auto next = pending_.lower_bound(std::max(passed_, Key{sealed()}));
       next != pending_.end() && context_.host.backlog(leader, Channel::kInputLog) < kMaxWitnessBacklog;
       ++next) {
    Pending& pending = next->second;
    passed_ = next->first;
    if (pending.certain && std::exchange(pending.passed_to, leader) != leader) send_whole(leader, pending);
  }
}

// Apart from heartbeats and votes, and from blocks, which are sent no faster than a camera's samples come.
void SampleSealer::send_whole(NodeId leader, const Pending& pending) {
  msg::Offers whole{.sensor = sensor_, .offers = {pending.offer}, .replayed = mode_ == SensorMode::kReplay};
  whole.clock = clock_;
  whole.witnessed = pending.certain;
  context_.send(leader, std::move(whole), Channel::kInputLog);
}

void SampleSealer::hear_mentions(NodeId from, const msg::Offers& offers) {
  msg::Offers answer{.sensor = sensor_, .clock = clock_};
  for (const msg::Mention& mention : offers.mentions) {
    const Key key{mention.tick};
    if (verdicts_.answer(key, mention.fingerprint)) continue;
    const bool may_count = offers.witnessed && mention.tick >= proposed();
    const auto held = pending_.find(key);
    if (held != pending_.end() && held->second.fingerprint == mention.fingerprint) {
      if (offers.witnessed) held->second.on_time = held->second.vouched = offered_ = true;
    } else if (held == pending_.end() || held->second.offer.kind == msg::Offer::Kind::kNothing ||
               (may_count && !held->second.on_time.value_or(false))) {
      answer.wanted.push_back(mention.tick);
      if (may_count) awaited_.add(mention, context_.now, hearing_.has_value());
    }
  }
  if (!answer.wanted.empty()) context_.send(from, std::move(answer));
}

void SampleSealer::send_wanted() {
  const NodeId leader = log_.leader();
  if (leader == kNoNode || leader == context_.self) wanted_.clear();
  for (; !wanted_.empty(); wanted_.erase(wanted_.begin())) {
    if (context_.host.backlog(leader, Channel::kInputLog) >= kMaxWitnessBacklog)
      return context_.wake_at(context_.now + kTickLength);
    if (const auto held = pending_.find({*wanted_.begin()}); held != pending_.end())
      send_whole(leader, held->second);
  }
}

}  // namespace myelin
