#include "store/refill_plea.h"

namespace myelin {
namespace {

constexpr Nanos kTimeForOtherNodes = 2 * kSecond;
constexpr Nanos kPleaGap = 250 * kMillisecond;
constexpr Nanos kTimeAfterAnError = 10 * kSecond;
// For a command to do it.
constexpr Nanos kTimeAfterARefusal = 120 * kSecond;

}  // namespace

void RefillPlea::begin_search() {
  searching_since_ = context_.now;
  twin_lacks_ = false;
  ask_at_ = context_.now + (is_supplied_ ? 0 : kPleaGap);
}

void RefillPlea::hear(NodeId from, const msg::Items& items) {
  if (!stays(role())) return;
  if (!items.items.empty() || items.archived) {
    is_supplied_ = !items.archived && items.refill == Refill::kUnderWay;
    begin_search();
  } else if (items.refill == Refill::kRefused) {
    refused_until_ = context_.now + kTimeAfterARefusal;
  } else if (!items.error.empty()) {
    unread_until_ = context_.now + kTimeAfterAnError;
  } else if (items.limit > items.from && from == context_.placement.twin(stream_, context_.self)) {
    twin_lacks_ = true;
    is_supplied_ |= role() == HolderRole::kSecondary && items.refill == Refill::kUnderWay;
  }
}

Refill RefillPlea::state() const {
  if (context_.now < refused_until_) return Refill::kRefused;
  const bool pleads = role() == HolderRole::kPrimary && (twin_lacks_ || is_supplied_);
  return pleads && context_.now >= unread_until_ ? Refill::kUnderWay : Refill::kNone;
}

bool RefillPlea::is_hopeful() const {
  constexpr Nanos kTimeToNameARefiller = 3 * kSecond;
  return stays(role()) && state() != Refill::kRefused &&
         (context_.refiller != kNoNode || context_.now < searching_since_ + kTimeToNameARefiller);
}

void RefillPlea::poll(std::int64_t wanted) {
  if (context_.refiller == kNoNode || !stays(role()) || !context_.reached(ask_at_)) return;
  context_.wake_at(ask_at_ = context_.now + kPleaGap);
  msg::Read read{stream_, wanted};
  // A round of all nodes may take far longer than a chunk.
  if (role() == HolderRole::kSecondary && twin_lacks_)
    context_.send(context_.placement.twin(stream_, context_.self), read, Channel::kBulk);
  read.purpose = msg::Read::Purpose::kRecompute;
  if (state() == Refill::kUnderWay && (is_supplied_ || context_.now >= searching_since_ + kTimeForOtherNodes))
    context_.send(context_.refiller, read, Channel::kBulk);
}

}  // namespace myelin
