#pragma once

#include <map>

#include "consensus/replicated_log.h"
#include "control/input_log/intervention_book.h"
#include "protocol/messages.h"

namespace myelin {

// Looks through the whole input log for inputs that are too old for the ledger. Such an input may get its
// marker only if the log has nothing of it. One pass serves all that were wanted when it began.
class InputSearch {
 public:
  using Input = std::pair<std::uint32_t, InterventionKey>;  // a sensor, and for a sample only its tick
  struct Logged {
    InterventionBook::Fate fate;
    msg::Fingerprint fingerprint = 0;
  };

  explicit InputSearch(const std::vector<Sensor>& sensors) : sensors_(sensors) {}

  void want(const Input& input) { waiting_ |= queries_.try_emplace(input).second; }
  void drop(const Input& input) { queries_.erase(input); }
  void clear() {
    queries_.clear();
    ++revision_;
  }
  std::optional<Logged> found(const Input& input) const;
  bool is_absent(const Input& input) const;
  // Changes whenever those may have.
  std::int64_t revision() const { return revision_; }

  // Each entry as it is committed.
  void see(const Entry& entry);
  // The earlier entry that it needs next, of a log that has so many.
  std::optional<LogIndex> next_to_reread(LogIndex entries);
  void reread(const Entry& entry);

 private:
  struct Query {
    std::optional<Logged> logged;
    bool in_pass = false;
    bool searched = false;
  };

  const std::vector<Sensor>& sensors_;
  std::map<Input, Query> queries_;
  bool waiting_ = false;  // some may need another pass
  LogIndex next_ = 0;
  LogIndex end_ = 0;  // of this pass
  std::int64_t revision_ = 0;
};

}  // namespace myelin
