// Fork and join, for a module whose threads meet several times in a tick. As tasks, each meeting would cost
// more than the work between two.
//
// One thread leads, and does whatever no helper has begun, so it never waits for one that is absent. Helpers
// come and go at any time. See journal/rounds-and-buckets.md.
#pragma once

#include <atomic>
#include <exception>

#include "base/parallel.h"
#include "platform/tick_host.h"

namespace myelin {

class Crew final : public Parallel {
 public:
  Crew(TickHost& host, unsigned width);

  // --- For the leader.
  // Says how many threads the coming loops are worth, and wakes those that are missing.
  void begin(unsigned threads);
  void for_each(std::size_t count, const std::function<void(std::size_t)>& body) override;
  unsigned width() const override { return seats_.size(); }
  // Returns how long helpers have worked since begin(), less the leader's waiting.
  Nanos end();

  // --- For any other thread.
  unsigned vacancies() const;
  // Returns once no loop has come for a while, or when the thread has better to do.
  void help(unsigned thread, const std::function<bool()>& has_better_to_do);

 private:
  struct alignas(64) Cell {
    std::atomic<std::uint64_t> value = 0;
  };

  struct alignas(64) Seat {
    std::atomic<bool> taken = false;
    std::atomic<int> core = -1;
    // What its helpers have ever done. With one count for all, they would queue for its cache line.
    std::atomic<std::uint32_t> shares = 0;
    std::atomic<Nanos> time = 0;
  };

  bool keep_own_core(unsigned seat);
  void invite(Nanos now);
  unsigned take_seat(unsigned thread);
  unsigned work(std::uint64_t loop, unsigned seat, bool own);
  void report(Seat& seat, unsigned shares, Nanos time);
  std::uint32_t helped() const;
  bool try_share(std::uint64_t loop, std::size_t share);
  void await_helpers();

  TickHost& host_;
  std::vector<Seat> seats_;  // the first is the leader's
  // A loop is cut into *shares*, which are single indices unless those are very many. Each has the last loop
  // in which it was claimed, so a helper that was stalled cannot claim it for an old one.
  std::vector<Cell> claims_;

  alignas(64) std::atomic<std::uint64_t> loop_ = 0;  // its number, and below that how many shares it has
  std::atomic<unsigned> wanted_ = 0;                 // helpers
  const std::function<void(std::size_t)>* body_ = nullptr;
  std::size_t count_ = 0;

  alignas(64) std::atomic<int> leader_sleeps_ = 0;
  std::atomic<bool> failed_ = false;
  std::exception_ptr failure_;

  alignas(64) std::atomic<unsigned> helpers_ = 0;
  std::atomic<unsigned> invited_ = 0;
  std::atomic<unsigned> cores_ = width();  // or fewer, once a helper has found none left

  // The leader's own.
  alignas(64) std::uint32_t left_to_helpers_ = 0;
  Nanos invited_at_ = 0;
  Nanos waited_ = 0;
  Nanos help_time_ = 0;  // up to the last end()
};

}  // namespace myelin
