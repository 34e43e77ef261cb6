#include "platform/posix/framing.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/errors.h"
#include "platform/host.h"

namespace myelin::posix {
namespace {

using Length = std::uint32_t;
constexpr Length kNoticeBit = Length{1} << 31U;
constexpr std::size_t kChunkBytes = 16384;  // a chunk grows no more once it has this many
constexpr std::size_t kKeptBufferBytes = 256 << 10;

}  // namespace

void SendQueue::push(Bytes message, Addressee addressee) {
  MYELIN_CHECK(message.size() <= kMaxMessageBytes);
  const Length length = message.size();
  const bool large = length >= kChunkBytes;
  if (chunks_.empty() || chunks_.back().size() >= kChunkBytes) {
    chunks_.emplace_back().reserve(sizeof length + (large ? 0 : length));
  }
  const Length prefix = addressee == Addressee::kActor ? length : length | kNoticeBit;
  append(chunks_.back(), {reinterpret_cast<const std::uint8_t*>(&prefix), sizeof prefix});
  large ? chunks_.push_back(std::move(message)) : append(chunks_.back(), message);
  bytes_ += sizeof length + length;
  largest_ = std::max<std::size_t>(largest_, length);
}

void SendQueue::splice(SendQueue& later) {
  MYELIN_CHECK(later.popped_ == 0);
  std::ranges::move(later.chunks_, std::back_inserter(chunks_));
  later.chunks_.clear();
  bytes_ += std::exchange(later.bytes_, 0);
  largest_ = std::max(largest_, std::exchange(later.largest_, 0));
}

ByteView SendQueue::front(std::size_t limit) const {
  const ByteView rest = ByteView(chunks_.front()).subspan(popped_);
  return rest.first(std::min(limit, rest.size()));
}

void SendQueue::pop(std::size_t bytes) {
  bytes_ -= bytes;
  popped_ += bytes;
  if (popped_ == chunks_.front().size()) {
    chunks_.pop_front();
    popped_ = 0;
  }
  if (empty()) largest_ = 0;
}

std::optional<ByteView> MessageReader::next(ByteView& stream, std::size_t limit) {
  if (std::exchange(delivered_, false)) {
    partial_.clear();
    if (partial_.capacity() > kKeptBufferBytes) partial_ = Bytes();
  }
  if (!size_) {
    if (!fill(stream, sizeof(Length))) return {};
    Length length = 0;
    std::memcpy(&length, partial_.data(), sizeof length);
    partial_.clear();
    addressee_ = (length & kNoticeBit) == 0 ? Addressee::kActor : Addressee::kTransport;
    length &= ~kNoticeBit;
    if (length > limit) throw DecodeError(fmt::format("a message of {} bytes is too long", length));
    if (length <= stream.size()) return std::exchange(stream, stream.subspan(length)).first(length);
    // This takes addresses only: memory follows as bytes arrive, with no copying as the message grows.
    partial_.reserve(length);
    size_ = length;
  }
  if (!fill(stream, *size_)) return {};
  size_.reset();
  delivered_ = true;
  return partial_;
}

bool MessageReader::fill(ByteView& stream, std::size_t size) {
  const std::size_t taken = std::min(size - partial_.size(), stream.size());
  append(partial_, stream.first(taken));
  stream = stream.subspan(taken);
  return partial_.size() == size;
}

}  // namespace myelin::posix
