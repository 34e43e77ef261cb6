// Fork and join, for a module whose threads meet several times in a tick. As tasks, each meeting would cost
// more than the work between two.
//
// One thread leads, and does whatever no helper has begun, so it never waits for one that is absent. Helpers
// come and go at any time. See journal/rounds-and-buckets.md and journal/crews-that-balance.md.
#pragma once

#include <atomic>
#include <exception>
#include <optional>

#include "base/parallel.h"
#include "platform/tick_host.h"
#include "realtime/roster.h"

namespace myelin {

class Crew final : public Parallel {
 public:
  using Body = std::function<void(std::size_t)>;

  Crew(TickHost& host, unsigned width);

  // --- For the leader.
  // Says how many threads the coming loops are worth, and wakes those that are missing.
  void begin(unsigned threads);
  void for_each(std::size_t count, const Body& body) override;
  void repeat(std::size_t count, const Body& body, const Body* ahead) override;
  void settle() override;
  unsigned width() const override { return seats_.size(); }
  // Returns how long helpers have worked since begin(), less the leader's waiting.
  Nanos end();

  // --- For any other thread.
  unsigned vacancies() const;
  // Returns once no loop has come for a while, or when the thread has better to do.
  void help(unsigned thread, const std::function<bool()>& has_better_to_do);

 private:
  // A loop is cut into *shares*, which are single indices unless those are very many.
  struct alignas(64) Share {
    // The last loop in which it was claimed, so that a helper that was stalled cannot claim it for an old
    // one.
    std::atomic<std::uint64_t> claim = 0;
    // Since the roster was revised, and about how long it took each time before.
    std::atomic<Nanos> time = 0;
    std::atomic<Nanos> usual = 0;
  };

  struct alignas(64) Seat {
    std::atomic<bool> taken = false;
    std::atomic<int> core = -1;
    // What its helpers have ever done. With one count for all, they would queue for its cache line.
    std::atomic<std::uint32_t> shares = 0;
    std::atomic<Nanos> time = 0;
    std::atomic<bool> is_ahead = false;
  };

  // What a thread has done of one loop.
  struct Turn {
    std::uint64_t loop;
    unsigned seat;
    Nanos now;
    unsigned shares = 0;
    std::optional<std::size_t> held;  // for the work ahead,
    const Body* ahead = nullptr;      // which may outlast the loop
    std::size_t index = 0;
  };

  bool keep_own_core(unsigned seat);
  void invite(Nanos now);
  unsigned take_seat(unsigned thread);
  void revise_roster(std::size_t shares);
  void lead(std::size_t count, const Body& body, const Body* ahead, bool repeats);
  void work(Turn& turn, bool own);
  void work_ahead(Turn& turn);
  Nanos take_turn(Turn turn, bool only_others);
  void report(Seat& seat, unsigned shares, Nanos time);
  std::uint32_t helped() const;
  bool try_share(Turn& turn, std::size_t index);
  void note_time(Turn& turn, Share& share);
  void await(const auto& is_over, const auto& step_in);

  TickHost& host_;
  std::vector<Seat> seats_;  // the first is the leader's
  std::vector<Share> shares_;
  // The roster as helpers read it: the shares by seat, and where each seat's begin.
  std::vector<std::atomic<std::uint32_t>> order_;
  std::vector<std::atomic<std::uint32_t>> firsts_;

  alignas(64) std::atomic<std::uint64_t> loop_ =
      0;                              // its number, whether it repeats, and how many shares it has
  std::atomic<unsigned> wanted_ = 0;  // helpers
  const Body* body_ = nullptr;
  const Body* ahead_ = nullptr;
  std::size_t count_ = 0;

  alignas(64) std::atomic<int> leader_sleeps_ = 0;
  std::atomic<bool> failed_ = false;
  std::exception_ptr failure_;

  alignas(64) std::atomic<unsigned> helpers_ = 0;
  std::atomic<unsigned> invited_ = 0;
  std::atomic<unsigned> cores_ = width();  // or fewer, once a helper has found none left

  // The leader's own.
  alignas(64) std::uint32_t left_to_helpers_ = 0;
  std::optional<Roster> roster_;
  unsigned repeats_ = 0;  // since it was revised,
  Nanos revised_at_ = 0;  // which was then
  Nanos invited_at_ = 0;
  Nanos waited_ = 0;
  Nanos help_time_ = 0;  // up to the last end()
};

}  // namespace myelin
