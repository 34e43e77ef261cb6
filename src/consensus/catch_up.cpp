#include "consensus/catch_up.h"

#include <utility>

#include "base/errors.h"

namespace myelin::consensus {
namespace {

constexpr std::size_t kPieceBytes = std::size_t{256} * 1024;
constexpr Nanos kLeastAllowance = 2 * kSecond;
constexpr Nanos kMostAllowance = 20 * kSecond;
constexpr Nanos kLongestTurn = kSecond;  // after longer, the follower was silent or another member led
constexpr Nanos kRenewalTime = 60 * kSecond;

}  // namespace

CatchUpSender::CatchUpSender(const LogState& log, LogIndex from, Nanos now)
    : began_at_(now),
      snapshot_(from < log.first() ? log.snapshot() : nullptr),
      from_(snapshot_ ? log.snapshot_next() : std::min(from, log.end())),
      next_(from_),
      arrived_(from_) {}

SuffixPart CatchUpSender::next(const LogState& log, Nanos now) {
  if (next_ < log.first()) *this = CatchUpSender(log, next_, now);
  SuffixPart piece{.serial = serial_++, .from = from_, .began_at = began_at_};
  std::size_t bytes = 0;
  if (snapshot_ && (piece.serial == 0 || offset_ < snapshot_->size())) {
    bytes = std::min(kPieceBytes, snapshot_->size() - offset_);
    const ByteView part = ByteView(*snapshot_).subspan(offset_, bytes);
    piece.snapshot.emplace(part.begin(), part.end());
    offset_ += bytes;
  }
  for (; bytes < kPieceBytes && next_ < log.end(); ++next_)
    bytes += piece.entries.emplace_back(log.at(next_)).size();
  sent_bytes_ += bytes;
  piece.last = (!snapshot_ || offset_ == snapshot_->size()) && next_ == log.end();
  if (piece.last) piece.successors = log.successors();
  return piece;
}

bool CatchUpSender::hear(const CatchUpPlace& place, const LogState& log) {
  if (place.ballot != log.accepted || place.began_at != began_at_) return false;
  MYELIN_WELL_FORMED(place.snapshot_bytes <= (snapshot_ ? snapshot_->size() : 0) &&
                     std::cmp_less_equal(place.entries, log.end() - from_));
  arrived_ = from_ + static_cast<LogIndex>(place.entries);
  return true;
}

// Pieces end at the same places as before, so it does no harm if some of the earlier ones still arrive.
void CatchUpSender::rewind(const CatchUpPlace& place) {
  serial_ = place.pieces;
  offset_ = place.snapshot_bytes;
  next_ = from_ + static_cast<LogIndex>(place.entries);
}

bool CatchUpSender::outrun() const {
  constexpr std::size_t kSlackBytes = 16 * kPieceBytes;
  return grown_bytes_ > sent_bytes_ / 2 + kSlackBytes;
}

void CatchUpAllowance::observe(const CatchUpSender* sender, Incarnation follower, Nanos now) {
  if (follower != follower_ || now - kRenewalTime > observed_at_) *this = {};
  follower_ = follower;
  const bool was_catching_up = std::exchange(catching_up_, sender != nullptr);
  if (sender == nullptr) return;
  if (was_catching_up)
    (sender->outrun() ? outrun_for_ : kept_up_for_) += std::min(now - observed_at_, kLongestTurn);
  observed_at_ = now;
}

// A link that is as fast as the log grows is outrun for half of the time.
bool CatchUpAllowance::spent() const {
  return outrun_for_ > std::min(kLeastAllowance + 2 * kept_up_for_, kMostAllowance);
}

std::optional<Suffix> CatchUpReceiver::add(const Ballot& ballot, SuffixPart piece, Nanos sent_at) {
  if (piece.serial == 0 || !place_ || ballot != place_->ballot || piece.began_at != place_->began_at) {
    *this = {};
    place_ = {.ballot = ballot, .began_at = piece.began_at};
    from_ = piece.from;
  }
  if (whole_ || piece.serial < place_->pieces) return std::nullopt;
  place_->gap = piece.serial > place_->pieces ? std::optional(sent_at) : std::nullopt;
  if (place_->gap) return std::nullopt;
  ++place_->pieces;
  place_->snapshot_bytes += piece.snapshot ? piece.snapshot->size() : 0;
  place_->entries += piece.entries.size();
  if (piece.snapshot) append(snapshot_ ? *snapshot_ : snapshot_.emplace(), *piece.snapshot);
  std::ranges::move(piece.entries, std::back_inserter(entries_));
  if (!piece.last) return std::nullopt;

  Suffix suffix = take();
  suffix.successors = std::move(piece.successors);
  whole_ = true;
  return suffix;
}

// Entries follow only a snapshot that is whole.
std::optional<Suffix> CatchUpReceiver::take_part() {
  return entries_.empty() ? std::nullopt : std::optional(take());
}

Suffix CatchUpReceiver::take() {
  Suffix suffix{.from = from_, .entries = std::exchange(entries_, {})};
  if (snapshot_) suffix.snapshot = std::make_shared<const Bytes>(std::move(*snapshot_));
  snapshot_.reset();
  from_ = suffix.end();
  return suffix;
}

}  // namespace myelin::consensus
