// One actuator's values, each tick once and in order, from whichever copy of its module is first.
#pragma once

#include "client/reading/record_stream.h"

namespace myelin {

struct ActuatorValue {
  Tick tick = 0;
  std::vector<float> values;
  // Its arrival on the run's clock, minus the time at which its tick was due. Only in a paced, running run.
  std::optional<Nanos> lateness;
};

class ActuatorStream {
 public:
  // `from` may be msg::kFromNow.
  ActuatorStream(const Setup& setup, const ClusterView& cluster, std::uint32_t actuator, Tick from);

  // As in RecordStream. A reader that falls far behind is served from the record.
  std::optional<ActuatorValue> take();
  bool ready() const { return !values_.empty() || !error_.empty(); }
  bool finished() const;
  // It takes nothing in until its reader goes on.
  bool full() const { return values_.size() >= capacity_; }
  // The first tick that it needs from the nodes, or kNoEnd.
  Tick wanted() const { return next_ == msg::kFromNow || full() ? kNoEnd : next_; }

  FeedId feed() const { return feed_; }
  void receive(NodeId node, const Frame& frame, Nanos now);
  void receive(NodeId node, const msg::Items& items);
  // A node keeps one place for all of a client's streams of an actuator, so each asks for what any wants.
  void poll(Outbox& out, Tick wanted_by_any);
  void cancel(Outbox& out);
  void search_afresh() { filler_.reset(); }

 private:
  struct Source {
    NodeId node = 0;
    Nanos renew = 0;  // when to subscribe again, unless a frame comes
  };

  void deliver(std::vector<float> values, Nanos now);
  void deliver(const Frame& frame, Nanos now);
  void deliver(const ItemRange& piece, Nanos now);
  void fill_from_record(Outbox& out);
  void subscribe(Outbox& out, Tick from);

  const Setup& setup_;
  const ClusterView& cluster_;
  const Actuator& actuator_;
  ModuleId part_;
  FeedId feed_;
  std::size_t offset_ = 0;  // of its channels, among the module's in each tick
  std::size_t stride_ = 0;
  std::size_t capacity_;  // in ticks
  Tick next_;
  std::deque<ActuatorValue> values_;
  std::multimap<Tick, Frame> early_;  // by their first ticks
  std::string error_;
  std::vector<Source> sources_;
  std::optional<RecordStream> filler_;
  Nanos next_reminder_ = 0;  // that the sources are to send packets too
  Nanos advanced_ = kNever;  // when a frame last brought something new; before that, the first poll
};

}  // namespace myelin
