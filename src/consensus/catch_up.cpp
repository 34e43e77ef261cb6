#include "consensus/catch_up.h"

#include <utility>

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
      next_(from_) {}

SuffixPart CatchUpSender::next(const LogState& log, Nanos now) {
  if (next_ < log.first()) *this = CatchUpSender(log, next_, now);
  SuffixPart piece{.serial = serial_++, .from = from_, .began_at = began_at_};
  std::size_t bytes = 0;
  if (snapshot_) {
    bytes = std::min(kPieceBytes, snapshot_->size() - offset_);
    const ByteView part = ByteView(*snapshot_).subspan(offset_, bytes);
    piece.snapshot.emplace(part.begin(), part.end());
    offset_ += bytes;
    if (offset_ == snapshot_->size()) snapshot_.reset();
  }
  for (; bytes < kPieceBytes && next_ < log.end(); ++next_)
    bytes += piece.entries.emplace_back(log.at(next_)).size();
  sent_bytes_ += bytes;
  piece.last = !snapshot_ && next_ == log.end();
  if (piece.last) piece.successors = log.successors();
  return piece;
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

std::optional<Suffix> CatchUpReceiver::add(const Ballot& ballot, SuffixPart piece) {
  if (piece.serial == 0) {
    *this = {};
    ballot_ = ballot;
    began_at_ = piece.began_at;
  }
  if (ballot != ballot_ || piece.began_at != began_at_ || piece.serial != serial_) return std::nullopt;
  ++serial_;
  if (piece.snapshot) append(snapshot_ ? *snapshot_ : snapshot_.emplace(), *piece.snapshot);
  std::ranges::move(piece.entries, std::back_inserter(entries_));
  if (!piece.last) return std::nullopt;

  Suffix suffix{
      .from = piece.from, .entries = std::move(entries_), .successors = std::move(piece.successors)};
  if (snapshot_) suffix.snapshot = std::make_shared<const Bytes>(std::move(*snapshot_));
  *this = {};
  return suffix;
}

}  // namespace myelin::consensus
