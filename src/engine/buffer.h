#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>

#include "base/types.h"

namespace myelin::engine {

// Values in the widest vector. Arrays are aligned and padded for it.
inline constexpr std::uint32_t kLanes = 16;

// Zeroed, and on huge pages. For what lives about as long as an engine.
std::shared_ptr<void> allocate_memory(std::size_t bytes);
// Touches the next 8 MB or more that small arrays will get. A fresh huge page can take a virtual machine 7
// ms.
void touch_memory_ahead();
// What is now in use of that, in the whole process.
std::size_t allocated_bytes();

// A zeroed array of numbers that vector code may read, and rewrite, up to 144 values past its end.
template <class T>
class Buffer {
 public:
  Buffer() = default;
  Buffer(Buffer&&) noexcept = default;
  Buffer& operator=(Buffer&&) noexcept = default;
  explicit Buffer(std::size_t size)
      : memory_(allocate_memory((size + 9 * kLanes) * sizeof(T))), size_(size) {}

  // To at least this size, with its values.
  void grow(std::size_t size) {
    if (size <= size_) return;
    Buffer larger(std::max(size, 2 * size_));
    std::copy_n(data(), size_, larger.data());
    *this = std::move(larger);
  }

  std::size_t size() const { return size_; }
  T* data() { return static_cast<T*>(memory_.get()); }
  const T* data() const { return static_cast<const T*>(memory_.get()); }
  T& operator[](std::size_t index) { return data()[index]; }
  const T& operator[](std::size_t index) const { return data()[index]; }

 private:
  std::shared_ptr<void> memory_;
  std::size_t size_ = 0;
};

}  // namespace myelin::engine
