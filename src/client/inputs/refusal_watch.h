// Notices a loop that runs open, for senders that do not read their receipts. Any thread may use it.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "protocol/messages.h"

namespace myelin {

class RefusalWatch {
 public:
  // A failover costs fewer.
  static constexpr std::int64_t kRefusalsInARow = 100;

  // Without an answer, the run ended first.
  void note(const std::string& sensor, const std::optional<msg::Answer>& answer);
  // For an input that must not be lost even once. It gets a warning, unless its receipt is `read` first.
  using Read = std::shared_ptr<std::atomic<bool>>;
  void note_single(const std::string& what, const std::optional<msg::Answer>& answer, Read read);

  // One for those, and one for each long row of refusals, since the last call. When `closing`, also one for
  // each sensor that has had no warning, and more samples refused than accepted.
  std::vector<std::string> take_warnings(bool closing);

 private:
  struct Tally {
    std::int64_t accepted = 0;
    std::int64_t refused = 0;
    std::int64_t unknown = 0;
    std::int64_t in_a_row = 0;
    std::string last_cause;
    bool warned = false;
  };

  std::mutex mutex_;
  std::map<std::string, Tally> sensors_;
  std::vector<std::string> warnings_;
  std::vector<std::pair<std::string, Read>> singles_;
};

}  // namespace myelin
