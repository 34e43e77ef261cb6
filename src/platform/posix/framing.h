// Messages on a byte stream: each follows its length, in four little-endian bytes. The length's top
// bit marks a notice, which is for the transport itself.
#pragma once

#include <deque>
#include <optional>

#include "base/types.h"

namespace myelin::posix {

enum class Addressee : std::uint8_t { kActor, kTransport };

// Packs small messages together, so that they share a TLS record, and never copies a large one.
class SendQueue {
 public:
  void push(Bytes message, Addressee addressee = Addressee::kActor);
  // Moves all of `later`, of which nothing may have been popped, to the end of this queue.
  void splice(SendQueue& later);

  // The next bytes of the stream, `limit` at most.
  ByteView front(std::size_t limit) const;
  void pop(std::size_t bytes);

  bool empty() const { return bytes_ == 0; }
  std::size_t bytes() const { return bytes_; }
  // Leaves out the largest message since the queue was last empty, so that any one message fits any limit.
  std::size_t excess() const { return bytes_ - std::min(bytes_, largest_); }

 private:
  std::deque<Bytes> chunks_;
  std::size_t popped_ = 0;  // of the first chunk
  std::size_t bytes_ = 0;
  std::size_t largest_ = 0;
};

class MessageReader {
 public:
  // Takes bytes off `stream` and returns the message that they complete, which is valid until the next call.
  // Returns nothing once `stream` is used up. Throws DecodeError for a message longer than `limit`.
  std::optional<ByteView> next(ByteView& stream, std::size_t limit);
  // Of the message that was last returned.
  Addressee addressee() const { return addressee_; }

 private:
  bool fill(ByteView& stream, std::size_t size);

  Bytes partial_;
  Addressee addressee_ = Addressee::kActor;
  std::optional<std::size_t> size_;  // of the message being gathered
  bool delivered_ = false;           // partial_ holds the message that was last returned
};

}  // namespace myelin::posix
