#pragma once

#include <functional>
#include <memory>

#include "platform/posix/name_lookup.h"
#include "platform/posix/posix_host.h"
#include "platform/posix/socket.h"

namespace myelin::posix {

// Makes TCP connections to one address, one at a time.
//
// TCP waits a second before it repeats an unanswered call. So beside one patient attempt, which serves a
// distant peer, a hasty one is made afresh every few tens of milliseconds, which finds a healed network.
class Dialer {
 public:
  Dialer(asio::io_context& io, Address address, std::function<void(Socket)> connected,
         std::function<void(const std::string& reason)> failed);

  // Exactly one handler follows, later, unless cancel() comes first.
  void dial();
  void cancel();
  // A call that is under way begins again there.
  void move_to(Address address);
  bool busy() const { return busy_; }

 private:
  using Attempt = std::shared_ptr<Socket>;

  void wait_until(Clock::time_point time, void (Dialer::*step)());
  void begin();
  void look_up();
  void hurry();
  void attempt(Attempt& slot, std::size_t endpoint);
  void fail(const std::string& reason);

  Address address_;
  std::function<void(Socket)> connected_;
  std::function<void(const std::string&)> failed_;
  Timer timer_;

  NameLookup::Endpoints endpoints_;
  Clock::time_point next_look_up_;
  std::optional<NameLookup> look_up_;

  bool busy_ = false;
  std::uint64_t round_ = 0;  // tells a timer that had already fired from the current one
  Clock::time_point began_;
  Attempt patient_;
  Attempt hasty_;
  std::size_t hasty_attempts_ = 0;
};

}  // namespace myelin::posix
