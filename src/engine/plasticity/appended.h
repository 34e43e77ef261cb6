#pragma once

#include <span>
#include <utility>
#include <vector>

#include "engine/buffer.h"

namespace myelin::engine {

// A list that vector code appends to, by writing past its end.
template <class T>
class Appended {
 public:
  // Where to write `most` values and kLanes more, and then where those that count end.
  T* room_for(std::size_t most) {
    if (values_.size() < size_ + most + kLanes) [[unlikely]]
      values_.resize(2 * (size_ + most + kLanes));
    return values_.data() + size_;
  }
  T* end() { return values_.data() + size_; }
  void end_at(const T* end) { size_ = end - values_.data(); }
  std::size_t size() const { return size_; }
  // Empties the list. They last until more are appended.
  std::span<T> take() { return {values_.data(), std::exchange(size_, 0)}; }

 private:
  std::vector<T> values_;
  std::size_t size_ = 0;
};

}  // namespace myelin::engine
