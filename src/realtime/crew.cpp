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
constexpr Nanos kBetweenLooksAround = 50 * kMicrosecond;
constexpr Nanos kBetweenInvitations = 250 * kMicrosecond;

}  // namespace

Crew::Crew(TickHost& host, unsigned width)
    : host_(host), seats_(width), claims_(std::min<std::size_t>(kSharesForEach * width, kShareMask)) {}

void Crew::begin(unsigned threads) {
  wanted_ = std::clamp(threads, 1U, cores_.load()) - 1;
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
  return help_time_.exchange(0) - std::exchange(waited_, 0);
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
  left_to_helpers_ += shares - work(loop, 0);
  await_helpers();
  if (!failed_) return;
  failed_ = false;
  std::rethrow_exception(std::exchange(failure_, nullptr));
}

void Crew::await_helpers() {
  if (helped_ == left_to_helpers_) return;
  const Nanos began = host_.now();
  Nanos now = began;
  for (std::uint32_t seen = helped_; seen != left_to_helpers_; seen = helped_, now = host_.now()) {
    _mm_pause();
    if (now - began < kCrewPatience / 2) continue;
    leader_sleeps_ = true;
    helped_.wait(seen);
    leader_sleeps_ = false;
  }
  waited_ += now - began;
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
unsigned Crew::work(std::uint64_t loop, unsigned seat) {
  const std::size_t shares = loop & kShareMask;
  const unsigned seats = std::max(wanted_.load(), seat) + 1;
  const std::size_t first = (shares * seat + seats - 1) / seats;
  const std::size_t last = (shares * (seat + 1) + seats - 1) / seats;
  unsigned done = 0;
  for (std::size_t share = first; share < last; ++share) done += try_share(loop, share) ? 1 : 0;
  for (std::size_t back = 1; back <= shares - (last - first); ++back)
    done += try_share(loop, back <= first ? first - back : first + shares - back) ? 1 : 0;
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
  Nanos idle_since = host_.now();
  for (Nanos now = idle_since, looked_around = now; seat <= wanted_ && keep_own_core(seat);
       now = host_.now()) {
    if (const std::uint64_t loop = loop_; std::exchange(seen, loop) != loop) {
      const unsigned done = work(loop, seat);
      idle_since = host_.now();
      if (done > 0) {
        help_time_ += idle_since - now;
        helped_ += done;
        if (leader_sleeps_) helped_.notify_one();
      }
      now = idle_since;
    }
    if (now - idle_since >= kCrewPatience) {
      invited_ = 0;  // or it would come straight back
      break;
    }
    if (now - looked_around >= kBetweenLooksAround) {
      if (has_better_to_do()) break;
      looked_around = now;
    }
    _mm_pause();
  }
  seats_[seat].core = -1;
  seats_[seat].taken = false;
  --helpers_;
}

}  // namespace myelin
