#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/errors.h"
#include "platform/host.h"

namespace myelin {

// Lets an object be destroyed while its jobs are under way: their completions are then skipped.
class Lifeline {
 public:
  Lifeline() = default;
  Lifeline(const Lifeline&) = delete;
  Lifeline& operator=(const Lifeline&) = delete;

  template <class Done>
  auto guard(Done done) const {
    return [alive = std::weak_ptr(token_), done = std::move(done)](const auto&... results) mutable {
      if (!alive.expired()) done(results...);
    };
  }

  // Runs `work(files)` on a disk lane, then `done(result, error)`. If the work throws a RunError, the result
  // is a default one and `error` says why.
  template <class Work, class Done>
  void on_disk(Host& host, DiskLane lane, Work work, Done done) const {
    auto outcome = std::make_shared<std::pair<std::invoke_result_t<Work, Files&>, std::string>>();
    host.disk(
        lane,
        [outcome, work = std::move(work)](Files& files) {
          try {
            outcome->first = work(files);
          } catch (const RunError& error) {
            outcome->second = error.what();
          }
        },
        guard([outcome, done = std::move(done)] { done(std::move(outcome->first), outcome->second); }));
  }

 private:
  std::shared_ptr<int> token_ = std::make_shared<int>();
};

}  // namespace myelin
