#include "realtime/crew.h"

#include <immintrin.h>

#include <algorithm>
#include <utility>

#include "engine/prefetch.h"

namespace myelin {
namespace {

constexpr std::uint64_t kShareMask = 0xffff;
constexpr std::uint64_t kRepeats = kShareMask + 1;
constexpr std::uint64_t kHeld = UINT64_MAX;  // as a claim: while work is done ahead
constexpr std::size_t kSharesForEach = 16;
// A thread that waits longer may be keeping the one that it waits for off a core.
constexpr Nanos kCrewPatience = 200 * kMicrosecond;
// But waking 30 helpers takes longer than that, so each may spend a share of the time that it works on
// waiting.
constexpr Nanos kWorkForEachWait = 4;
constexpr Nanos kMostSavedPatience = 3 * kMillisecond;
constexpr int kPausesBetweenLooks = 32;  // at the clock, which slow the core's other hyperthread
constexpr Nanos kBetweenLooksAround = 50 * kMicrosecond;
constexpr Nanos kBetweenInvitations = 250 * kMicrosecond;
// Until then the leader leaves a share to its seat. Even a look would make claiming it take longer.
constexpr Nanos kGraceOfASeat = 15 * kMicrosecond;
constexpr Nanos kBetweenRevisions = 4 * kMillisecond;
constexpr unsigned kLoopsBetweenRevisions = 16;

}  // namespace

Crew::Crew(TickHost& host, unsigned width)
    : host_(host),
      seats_(width),
      shares_(std::min<std::size_t>(kSharesForEach * width, kShareMask)),
      order_(shares_.size()),
      firsts_(width + 1) {}

void Crew::begin(unsigned threads) {
  if (const unsigned wanted = std::clamp(threads, 1U, cores_.load()) - 1; wanted != wanted_) wanted_ = wanted;
  keep_own_core(0);
  if (helpers_ < wanted_) invite(host_.now());
}

void Crew::invite(Nanos now) {
  invited_at_ = now;
  invited_ = wanted_.load();
  if (const unsigned missing = vacancies()) host_.wake(missing);
}

Nanos Crew::end() {
  if (invited_ != 0) invited_ = 0;
  Nanos time = 0;
  for (const Seat& seat : seats_) time += seat.time;
  const Nanos before = std::exchange(help_time_, time);
  return time - before - std::exchange(waited_, 0);
}

unsigned Crew::vacancies() const {
  const unsigned invited = invited_;
  return invited - std::min(invited, helpers_.load());
}

void Crew::for_each(std::size_t count, const Body& body) { lead(count, body, nullptr, false); }

void Crew::repeat(std::size_t count, const Body& body, const Body* ahead) { lead(count, body, ahead, true); }

void Crew::revise_roster(std::size_t shares) {
  const unsigned seats = wanted_ + 1;
  const bool fits = roster_ && roster_->shares() == shares && roster_->seats() == seats;
  if (fits && (++repeats_ < kLoopsBetweenRevisions || host_.now() - revised_at_ < kBetweenRevisions)) return;
  std::vector<double> times;
  for (const Share& share : std::span(shares_).first(shares)) engine::prefetch_to_write(&share);
  for (Share& share : std::span(shares_).first(shares)) {
    const Nanos usual = fits ? share.time / repeats_ + 1 : 0;
    share.time.store(0, std::memory_order_relaxed);
    share.usual.store(usual, std::memory_order_relaxed);
    times.push_back(static_cast<double>(usual));
  }
  if (fits) {
    roster_->revise(times);
  } else {
    roster_.emplace(shares, seats);
  }
  const auto publish = [](std::atomic<std::uint32_t>& place, std::uint32_t value) {
    if (place != value) place.store(value, std::memory_order_relaxed);
  };
  for (std::uint32_t seat = 0, next = 0; seat < width(); publish(firsts_[++seat], next)) {
    if (seat >= seats) continue;
    for (const std::uint32_t share : roster_->shares_of(seat)) publish(order_[next++], share);
  }
  repeats_ = 0;
  revised_at_ = host_.now();
}

// Calls step_in() now and then, and always before it sleeps.
void Crew::await(const auto& is_over, const auto& step_in) {
  if (is_over()) return;
  const Nanos began = host_.now();
  for (Nanos now = began, looked = began; !is_over();) {
    _mm_pause();
    const bool sleeps = now - began >= kCrewPatience / 2;
    if (sleeps) leader_sleeps_ = 1;
    if (sleeps || now - looked >= kGraceOfASeat) {
      step_in();
      looked = now = host_.now();
    }
    if (sleeps) {
      if (!is_over()) leader_sleeps_.wait(1);
      leader_sleeps_ = 0;
    }
    const Nanos before = std::exchange(now, host_.now());
    waited_ += now - before;
  }
}

void Crew::lead(std::size_t count, const Body& body, const Body* ahead, bool repeats) {
  if (count <= 1 || wanted_ == 0) return Serial().for_each(count, body);
  const std::size_t shares = std::min(count, shares_.size());
  keep_own_core(0);
  if (repeats) revise_roster(shares);
  const std::uint64_t loop = (loop_ | kRepeats | kShareMask) + 1 + (repeats ? kRepeats : 0) + shares;
  body_ = &body;
  ahead_ = ahead;
  count_ = count;
  loop_.store(loop, std::memory_order_release);
  Turn turn{loop, 0, host_.now()};
  if (helpers_ < wanted_ && turn.now - invited_at_ >= kBetweenInvitations) invite(turn.now);
  left_to_helpers_ += shares;
  const auto is_over = [&] { return helped() + turn.shares == left_to_helpers_; };
  const auto step_in = [&] {
    turn.now = host_.now();
    work(turn, false);
  };
  work(turn, true);
  if (shares > helpers_ + 1) step_in();
  // If all wait for the leader, the next loop is more pressing.
  if (turn.held && is_over()) shares_[*std::exchange(turn.held, {})].claim = loop;
  work_ahead(turn);
  await(is_over, step_in);
  left_to_helpers_ -= turn.shares;
  if (!failed_) return;
  failed_ = false;
  std::rethrow_exception(std::exchange(failure_, nullptr));
}

void Crew::settle() {
  await([&] { return std::ranges::none_of(seats_, [](const Seat& seat) { return seat.is_ahead.load(); }); },
        [] {});
}

std::uint32_t Crew::helped() const {
  std::uint32_t shares = 0;
  for (const Seat& seat : seats_) shares += seat.shares;
  return shares;
}

void Crew::report(Seat& seat, unsigned shares, Nanos time) {
  seat.time.store(seat.time + time, std::memory_order_relaxed);
  seat.shares += shares;
  if (leader_sleeps_ != 0 && leader_sleeps_.exchange(0) != 0) leader_sleeps_.notify_one();
}

// A thread that lost its core meanwhile says little of the share.
void Crew::note_time(Turn& turn, Share& share) {
  const Nanos before = std::exchange(turn.now, host_.now());
  if ((turn.loop & kRepeats) == 0) return;
  const Nanos most = share.usual > 0 ? 3 * share.usual : kNever;
  share.time.store(share.time + std::min(turn.now - before, most), std::memory_order_relaxed);
}

bool Crew::try_share(Turn& turn, std::size_t index) {
  const std::size_t shares = turn.loop & kShareMask;
  Share& share = shares_[index];
  std::uint64_t last = share.claim;
  // A helper that was stalled may have read a later loop's roster.
  if (index >= shares || last >= turn.loop || !share.claim.compare_exchange_strong(last, turn.loop))
    return false;
  try {
    for (std::size_t each = count_ * index / shares; each < count_ * (index + 1) / shares; ++each)
      (*body_)(each);
  } catch (...) {
    if (!failed_.exchange(true)) failure_ = std::current_exception();
  }
  note_time(turn, share);
  ++turn.shares;
  return true;
}

// A seat has the same shares from loop to loop, which keeps their data in its cache. It then takes others'
// from their ends, and last its own again, of which one may have been held.
void Crew::work(Turn& turn, bool own) {
  const std::size_t shares = turn.loop & kShareMask;
  const bool repeats = (turn.loop & kRepeats) != 0;
  const unsigned seats = std::max(wanted_.load(), turn.seat) + 1;
  const auto first_of = [&](unsigned seat) {
    return repeats ? std::min<std::size_t>(firsts_[seat], shares) : (shares * seat + seats - 1) / seats;
  };
  const auto share_at = [&](std::size_t place) -> std::size_t {
    return repeats ? order_[place].load() : place;
  };
  const std::size_t first = first_of(turn.seat);
  if (!own) {
    for (std::size_t back = 1; back <= shares; ++back)
      try_share(turn, share_at((first + shares - back) % shares));
    return;
  }
  for (std::size_t place = first; place < first_of(turn.seat + 1); ++place) {
    const std::size_t share = share_at(place);
    if (!try_share(turn, share) || place != first || ahead_ == nullptr) continue;
    shares_[share].claim.store(kHeld, std::memory_order_relaxed);
    turn.held = share;
    turn.ahead = ahead_;
    turn.index = count_ * share / shares;
  }
}

void Crew::work_ahead(Turn& turn) {
  if (!turn.held) return;
  Share& share = shares_[*std::exchange(turn.held, {})];
  (*turn.ahead)(turn.index);
  note_time(turn, share);
  share.claim = turn.loop;
}

// Returns how long it worked.
Nanos Crew::take_turn(Turn turn, bool only_others) {
  Seat& seat = seats_[turn.seat];
  const Nanos began = turn.now;
  for (const bool own : {true, false}) {
    // With a share for each seat, looking through the others' is worth it only if some are late.
    if (own ? only_others : !only_others && (turn.loop & kShareMask) <= helpers_ + 1) continue;
    const Nanos before = turn.now;
    work(turn, own);
    if (turn.held) seat.is_ahead.store(true, std::memory_order_relaxed);
    if (turn.shares > 0) report(seat, std::exchange(turn.shares, 0), turn.now - before);
  }
  if (turn.held) {
    const Nanos before = turn.now;
    work_ahead(turn);
    seat.is_ahead = false;
    report(seat, 0, turn.now - before);
  }
  return turn.now - began;
}

// The kernel tends to wake a thread onto its waker's core, where one would spin while the other waits for its
// turn. So a helper that comes to an occupied core moves on. Returns false if it has nowhere to go.
bool Crew::keep_own_core(unsigned seat) {
  const auto core = static_cast<int>(host_.core().value_or(-1));
  if (core < 0 || (core == seats_[seat].core && (seat == 0 || core != seats_[0].core))) return true;
  seats_[seat].core = core;
  if (seat == 0) return true;
  std::vector<unsigned> occupied;
  for (const Seat& other : seats_) {
    if (const int its = other.core; its >= 0 && &other != &seats_[seat]) occupied.push_back(its);
  }
  if (std::ranges::count(occupied, core) == 0) return true;
  // Others may move to the same core meanwhile, which the next call will see.
  seats_[seat].core = -1;
  if (host_.move_off(occupied)) return true;
  cores_ = occupied.size();
  invited_ = 0;
  return false;
}

// Or 0 if none is free.
unsigned Crew::take_seat(unsigned thread) {
  const unsigned wanted = wanted_;
  for (unsigned tried = 0; tried < wanted; ++tried) {
    const unsigned seat = 1 + (thread + tried) % wanted;
    if (!seats_[seat].taken && !seats_[seat].taken.exchange(true)) return seat;
  }
  return 0;
}

void Crew::help(unsigned thread, const std::function<bool()>& has_better_to_do) {
  const unsigned seat = take_seat(thread);
  if (seat == 0) return;
  ++helpers_;
  std::uint64_t seen = 0;
  Nanos saved = 0;
  Nanos idle_since = host_.now();
  for (Nanos now = idle_since, looked_around = now; seat <= wanted_ && keep_own_core(seat);
       now = host_.now()) {
    const auto take = [&](std::uint64_t loop, bool only_others) {
      const Nanos worked = take_turn({loop, seat, now}, only_others);
      saved = std::min(saved + worked / kWorkForEachWait, kMostSavedPatience);
      now += worked;
      if (worked > 0 || !only_others) idle_since = now;
    };
    if (const std::uint64_t loop = loop_; std::exchange(seen, loop) != loop) {
      saved -= std::clamp<Nanos>(now - idle_since - kCrewPatience, 0, saved);
      take(loop, false);
    }
    if (now - idle_since >= kCrewPatience + saved) {
      invited_ = 0;  // or it would come straight back
      break;
    }
    if (now - looked_around >= kBetweenLooksAround) {
      if (has_better_to_do()) break;
      looked_around = now;
      // Seats whose threads have lost their cores may be too many for the leader.
      if (now - idle_since >= kBetweenLooksAround) take(seen, true);
    }
    for (int pauses = 0; pauses < kPausesBetweenLooks && loop_ == seen; ++pauses) _mm_pause();
  }
  seats_[seat].core = -1;
  seats_[seat].taken = false;
  --helpers_;
}

}  // namespace myelin
