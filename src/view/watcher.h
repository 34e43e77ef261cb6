// Follows a run through its end and any resume, on a thread of its own. However many pages are open, the
// nodes are surveyed and the input log is read only once.
#pragma once

#include "client/session.h"
#include "view/history.h"

namespace myelin {

class Watcher {
 public:
  struct Snapshot {
    nlohmann::ordered_json status;  // as describe_run gives it
    nlohmann::ordered_json history;
    std::optional<Progress> progress;
    InputCounts inputs;
    std::string error;                 // why the rest may be stale
    std::shared_ptr<Session> session;  // null after an error
  };

  // Throws what opening a Session does.
  explicit Watcher(RunFolder folder);

  std::shared_ptr<const Snapshot> latest() const;

 private:
  void watch(const std::stop_token& stop);
  void reconnect_if_resumed();
  void survey(Snapshot& snapshot);
  bool read_log(const Progress& progress);
  void publish(Snapshot snapshot);

  RunFolder folder_;
  std::shared_ptr<Session> session_;
  History history_;
  std::shared_ptr<RecordStream> log_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Snapshot> latest_;
  std::jthread thread_;
};

}  // namespace myelin
