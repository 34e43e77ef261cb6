// An actuator's value for a given tick, or for the present. Modules compute ahead of the clock, so the value
// that came last is seldom the one to apply. Any thread may use it.
#pragma once

#include "client/session.h"

namespace myelin {

class ActuatorLookup {
 public:
  // `stepped` is the end of the connection's last step in lock-step, or 0.
  ActuatorLookup(std::shared_ptr<Session> session, std::uint32_t actuator,
                 std::shared_ptr<const std::atomic<Tick>> stepped)
      : session_(std::move(session)), actuator_(actuator), stepped_(std::move(stepped)) {}

  // As in ActuatorReader.
  std::optional<ActuatorValue> at(Tick tick, Nanos timeout);
  std::optional<ActuatorValue> now(Nanos timeout);
  // For a caller that waits for that tick's value, under the session's lock. Throws RunError if none will
  // come.
  void check_can_come(const ClusterView& cluster, Tick tick);

 private:
  // It has a stream of its own, so that looking a value up takes none from a reader.
  struct Cursor {
    std::shared_ptr<ActuatorStream> stream;
    Tick next = 0;
    std::optional<ActuatorValue> last;
  };

  void aim(Cursor& cursor, Tick tick);
  bool advance(Cursor& cursor, Tick tick);
  bool earlier_will_do(const ClusterView& cluster, Nanos now, Tick due) const;

  std::shared_ptr<Session> session_;
  std::uint32_t actuator_;
  std::shared_ptr<const std::atomic<Tick>> stepped_;
  std::timed_mutex turn_;  // of the calls of at(), which would pull the cursor to and fro
  // The session's lock guards the rest.
  Cursor chosen_;
  Cursor present_;
  std::optional<ActuatorValue> earlier_;  // the last of the stream before that one
  Nanos catching_up_until_ = 0;
  std::uint64_t clock_ = 0;       // by which now() last went
  std::optional<Tick> stuck_at_;  // where the steps stand, while a caller waits for a tick that fails
  Nanos stuck_since_ = 0;
};

}  // namespace myelin
