// Turns samples that come at any moment into at most one for each tick: the newest, sent as the tick ends.
// It belongs to a session, and is used only under that session's lock.
#pragma once

#include "client/client.h"

namespace myelin {

class NewestSample {
 public:
  // `done` gets the answer to each sample that is sent, and nothing for one that came after the run's end.
  NewestSample(std::uint32_t sensor, SensorSender::Done done) : sensor_(sensor), done_(std::move(done)) {}

  void replace(std::vector<float> values, Client& client, Nanos now);
  // Follows each poll of the client. Returns when it wants to be called again.
  Nanos poll(Client& client, Nanos now);
  bool waiting() const { return waiting_since_ != kNever || refused_; }
  // As in Connection.
  Nanos unaccepted_for(Nanos now) const { return now - std::min(now, unaccepted_since_); }
  // For the offers of an earlier connection.
  void set_unaccepted_since(Nanos since) { unaccepted_since_ = since; }

 private:
  void follow_clock(Client& client, Nanos now);
  Nanos send_if_due(Client& client, Nanos now);
  Tick tick_for(const ClusterView& cluster, Nanos now) const;

  std::uint32_t sensor_;
  SensorSender::Done done_;
  std::vector<float> values_;
  std::uint64_t version_ = 0;  // of those
  std::int64_t refusals_ = 0;  // likewise
  bool refused_ = false;       // since the last poll
  Nanos waiting_since_ = kNever;
  std::optional<Tick> waiting_in_;  // the tick of that moment, as the clock first showed it
  Nanos unaccepted_since_ = kNever;
  std::uint64_t clock_ = 0;
  Tick last_sent_ = -1;  // under that clock
};

}  // namespace myelin
