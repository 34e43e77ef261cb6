#include "realtime/crew.h"

#include <immintrin.h>

#include <algorithm>
#include <utility>

namespace myelin {
namespace {

constexpr std::uint64_t kShareMask = 0xffff;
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

}  // namespace

Crew::Crew(TickHost& host, unsigned width)
    : host_(host), seats_(width), claims_(std::min<std::size_t>(kSharesForEach * width, kShareMask)) {}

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

void Crew::for_each(std::size_t count, const std::function<void(std::size_t)>& body) {
  if (count <= 1 || wanted_ == 0) return Serial().for_each(count, body);
  const std::size_t shares = std::min(count, claims_.size());
  const std::uint64_t loop = (loop_ | kShareMask) + 1 + shares;
  keep_own_core(0);
  body_ = &body;
  count_ = count;
  loop_.store(loop, std::memory_order_release);
  if (helpers_ < wanted_) {
    if (const Nanos now = host_.now(); now - invited_at_ >= kBetweenInvitations) invite(now);
  }
  left_to_helpers_ += shares;
  for (const bool own : {true, false}) left_to_helpers_ -= work(loop, 0, own);
  await_helpers();
  if (!failed_) return;
  failed_ = false;
  std::rethrow_exception(std::exchange(failure_, nullptr));
}

std::uint32_t Crew::helped() const {
  std::uint32_t shares = 0;
  for (const Seat& seat : seats_) shares += seat.shares;
  return shares;
}

void Crew::await_helpers() {
  if (helped() == left_to_helpers_) return;
  const Nanos began = host_.now();
  Nanos now = began;
  for (; helped() != left_to_helpers_; now = host_.now()) {
    _mm_pause();
    if (now - began < kCrewPatience / 2) continue;
    leader_sleeps_ = 1;
    if (helped() != left_to_helpers_) leader_sleeps_.wait(1);
    leader_sleeps_ = 0;
  }
  waited_ += now - began;
}

void Crew::report(Seat& seat, unsigned shares, Nanos time) {
  seat.time.store(seat.time + time, std::memory_order_relaxed);
  seat.shares += shares;
  if (leader_sleeps_ != 0 && leader_sleeps_.exchange(0) != 0) leader_sleeps_.notify_one();
}

bool Crew::try_share(std::uint64_t loop, std::size_t share) {
  std::uint64_t last = claims_[share].value;
  if (last >= loop || !claims_[share].value.compare_exchange_strong(last, loop)) return false;
  const std::size_t shares = loop & kShareMask;
  try {
    for (std::size_t index = count_ * share / shares; index < count_ * (share + 1) / shares; ++index)
      (*body_)(index);
  } catch (...) {
    if (!failed_.exchange(true)) failure_ = std::current_exception();
  }
  return true;
}

// A seat has the same run of shares in every loop, which keeps their data in its cache. It then takes others'
// from their ends. Returns how many it did.
unsigned Crew::work(std::uint64_t loop, unsigned seat, bool own) {
  const std::size_t shares = loop & kShareMask;
  const unsigned seats = std::max(wanted_.load(), seat) + 1;
  const std::size_t first = (shares * seat + seats - 1) / seats;
  const std::size_t last = (shares * (seat + 1) + seats - 1) / seats;
  const std::size_t from = own ? first : last;
  const std::size_t count = own ? last - first : shares - (last - first);
  unsigned done = 0;
  for (std::size_t each = 0; each < count; ++each) {
    const std::size_t share = from + (own ? each : count - 1 - each);
    done += try_share(loop, share < shares ? share : share - shares) ? 1 : 0;
  }
  return done;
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
    if (const std::uint64_t loop = loop_; std::exchange(seen, loop) != loop) {
      saved -= std::clamp<Nanos>(now - idle_since - kCrewPatience, 0, saved);
      for (const bool own : {true, false}) {
        // With a share for each seat, looking through the others' is worth it only if some are empty.
        if (!own && (loop & kShareMask) <= helpers_ + 1) break;
        const unsigned done = work(loop, seat, own);
        idle_since = host_.now();
        if (done > 0) report(seats_[seat], done, idle_since - now);
        saved = std::min(saved + (idle_since - now) / kWorkForEachWait, kMostSavedPatience);
        now = idle_since;
      }
    }
    if (now - idle_since >= kCrewPatience + saved) {
      invited_ = 0;  // or it would come straight back
      break;
    }
    if (now - looked_around >= kBetweenLooksAround) {
      if (has_better_to_do()) break;
      looked_around = now;
    }
    for (int pauses = 0; pauses < kPausesBetweenLooks && loop_ == seen; ++pauses) _mm_pause();
  }
  seats_[seat].core = -1;
  seats_[seat].taken = false;
  --helpers_;
}

}  // namespace myelin
