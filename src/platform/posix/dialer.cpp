#include "platform/posix/dialer.h"

#include <fmt/core.h>

namespace myelin::posix {
namespace {

using namespace std::chrono_literals;

constexpr auto kDialGap = 20ms;
constexpr auto kHastyGap = 40ms;
constexpr auto kConnectTime = 1s;
constexpr auto kLookUpGap = 1s;

void drop(std::shared_ptr<Socket>& attempt) {
  std::error_code ignored;
  if (attempt) attempt->close(ignored);
  attempt.reset();
}

}  // namespace

Dialer::Dialer(asio::io_context& io, Address address, std::function<void(Socket)> connected,
               std::function<void(const std::string&)> failed)
    : connected_(std::move(connected)), failed_(std::move(failed)), timer_(io) {
  move_to(std::move(address));
}

void Dialer::move_to(Address address) {
  const bool was_busy = busy_;
  cancel();
  address_ = std::move(address);
  look_up_.reset();
  endpoints_.clear();
  next_look_up_ = {};
  if (const auto literal = literal_address(address_.host)) {
    endpoints_.emplace_back(*literal, address_.port);
    next_look_up_ = Clock::time_point::max();
  }
  if (was_busy) dial();
}

void Dialer::dial() {
  busy_ = true;
  wait_until(began_ + kDialGap, &Dialer::begin);
}

void Dialer::cancel() {
  busy_ = false;
  ++round_;
  timer_.cancel();
  drop(patient_);
  drop(hasty_);
}

void Dialer::wait_until(Clock::time_point time, void (Dialer::*step)()) {
  timer_.expires_at(time);
  timer_.async_wait([this, step, round = ++round_](std::error_code) {
    if (round == round_) (this->*step)();
  });
}

void Dialer::begin() {
  began_ = Clock::now();
  // A name may move to another address. The old one is used meanwhile, so a slow name server delays nothing.
  if (endpoints_.empty() || began_ >= next_look_up_) look_up();
  if (endpoints_.empty()) return;
  attempt(patient_, 0);
  wait_until(began_ + kHastyGap, &Dialer::hurry);
}

void Dialer::look_up() {
  if (look_up_) return;
  const auto found = [this](std::error_code error, NameLookup::Endpoints results) {
    look_up_.reset();
    next_look_up_ = Clock::now() + kLookUpGap;
    const bool awaited = busy_ && endpoints_.empty();
    if (!error) endpoints_ = std::move(results);
    if (awaited) error ? fail(fmt::format("cannot look up the name: {}", error.message())) : begin();
  };
  look_up_.emplace(timer_.get_executor(), address_, found);
}

void Dialer::hurry() {
  if (Clock::now() >= began_ + kConnectTime) {
    fail("no answer");
    return;
  }
  attempt(hasty_, ++hasty_attempts_ % endpoints_.size());
  wait_until(Clock::now() + kHastyGap, &Dialer::hurry);
}

void Dialer::attempt(Attempt& slot, std::size_t endpoint) {
  drop(slot);
  slot = std::make_shared<Socket>(timer_.get_executor());
  std::error_code ignored;  // async_connect() meets the same failure and reports it
  slot->open(endpoints_[endpoint].protocol(), ignored);
  close_on_exec(slot->native_handle());
  // Otherwise the port that this socket is lent could keep a restarting node from listening on it.
  slot->set_option(Socket::reuse_address(true), ignored);
  slot->async_connect(endpoints_[endpoint], [this, &slot, socket = slot, endpoint](std::error_code error) {
    if (slot != socket) return;
    if (!error) {
      slot.reset();
      cancel();
      connected_(std::move(*socket));
    } else if (slot == patient_) {
      endpoint + 1 < endpoints_.size() ? attempt(slot, endpoint + 1) : fail(error.message());
    }
  });
}

void Dialer::fail(const std::string& reason) {
  cancel();
  failed_(reason);
}

}  // namespace myelin::posix
