// Measures what this machine does under load, for placing the next run: its speed, and its round trips to a
// few peers, which are being measured at the same time.
#pragma once

#include <map>
#include <optional>

#include "node/machine_past.h"
#include "platform/lifeline.h"
#include "protocol/survey_messages.h"

namespace myelin {

// The peers that `self` of so many nodes times. Each node is timed by as many.
std::vector<Peer> surveyed_peers(Peer self, std::size_t nodes);

class Surveyor {
 public:
  // `names` is by Peer, and must outlive this.
  Surveyor(Host& host, Peer self, const std::vector<std::string>& names, unsigned threads);

  // Does nothing while one is under way, or the last is fresh.
  void begin();
  bool busy() const { return next_ping_ != kNever; }
  const std::optional<NodeSurvey>& last() const { return last_; }

  void receive(Peer from, const msg::Ping& ping);
  // `on_duty`: the node is in a paced run, so what its machine loses now tells of the next.
  Nanos poll(bool on_duty);

 private:
  void send(Peer to, const msg::Ping& ping);
  void finish(const SpeedProbe& probe);

  Host& host_;
  const std::vector<std::string>& names_;
  unsigned threads_;
  std::vector<Peer> peers_;
  std::map<Peer, std::vector<Nanos>> samples_;
  std::size_t pings_ = 0;
  std::int64_t free_disk_ = 0;
  Nanos next_ping_ = kNever;
  Nanos stale_at_ = INT64_MIN;
  std::optional<NodeSurvey> last_;
  MachinePast past_{host_, threads_};
  Lifeline lifeline_;
};

}  // namespace myelin
