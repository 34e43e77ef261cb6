#include "platform/posix/waiting_room.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <system_error>

#include "base/errors.h"

namespace myelin::posix {
namespace {

int checked(int result) {
  if (result < 0)
    throw RunError("cannot set up the compute threads: " + std::generic_category().message(errno));
  return result;
}

constexpr unsigned kKindShift = 32;
constexpr std::uint32_t kEachChange = EPOLLIN | EPOLLET;

}  // namespace

WaitingRoom::WaitingRoom(std::size_t bells)
    : poller_(checked(::epoll_create1(EPOLL_CLOEXEC))),
      // The kernel grants a timerfd no slack.
      alarm_(checked(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC))),
      closed_(checked(::eventfd(0, EFD_CLOEXEC))) {
  control(EPOLL_CTL_ADD, alarm_, {Event::Kind::kAlarm}, kEachChange);
  control(EPOLL_CTL_ADD, closed_, {Event::Kind::kNothing}, EPOLLIN);
  for (std::uint32_t bell = 0; bell < bells; ++bell)
    control(EPOLL_CTL_ADD, bells_.emplace_back(checked(::eventfd(0, EFD_CLOEXEC))),
            {Event::Kind::kBell, bell}, kEachChange);
}

WaitingRoom::~WaitingRoom() {
  for (const int descriptor : {poller_, alarm_, closed_}) ::close(descriptor);
  for (const int descriptor : bells_) ::close(descriptor);
}

void WaitingRoom::control(int operation, int descriptor, Event event, std::uint32_t when) const {
  epoll_event entry{.events = when,
                    .data = {.u64 = static_cast<std::uint64_t>(event.kind) << kKindShift | event.bell}};
  checked(::epoll_ctl(poller_, operation, descriptor, &entry));
}

void WaitingRoom::watch(int descriptor) {
  control(EPOLL_CTL_ADD, watched_ = descriptor, {Event::Kind::kReadable}, kEachChange);
}

void WaitingRoom::mute(bool muted) const {
  const std::uint32_t when = muted ? std::uint32_t{EPOLLET} : kEachChange;
  control(EPOLL_CTL_MOD, alarm_, {Event::Kind::kAlarm}, when);
  if (watched_ >= 0) control(EPOLL_CTL_MOD, watched_, {Event::Kind::kReadable}, when);
}

void WaitingRoom::set_alarm(Nanos time) const {
  time = std::max<Nanos>(time, 1);  // 0 would turn it off
  const itimerspec setting{.it_value = {time / kSecond, time % kSecond}};
  ::timerfd_settime(alarm_, TFD_TIMER_ABSTIME, &setting, nullptr);
}

void WaitingRoom::ring(std::uint32_t bell) const { ::eventfd_write(bells_[bell], 1); }

void WaitingRoom::close() const { ::eventfd_write(closed_, 1); }

WaitingRoom::Event WaitingRoom::wait() const {
  epoll_event entry{};
  if (::epoll_wait(poller_, &entry, 1, -1) != 1) return {Event::Kind::kNothing};
  return {static_cast<Event::Kind>(entry.data.u64 >> kKindShift), static_cast<std::uint32_t>(entry.data.u64)};
}

}  // namespace myelin::posix
