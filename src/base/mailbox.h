#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <utility>
#include <vector>

namespace myelin {

// Any thread may leave things here, and none ever waits for another.
template <class T>
class Mailbox {
 public:
  Mailbox() = default;
  Mailbox(const Mailbox&) = delete;
  Mailbox& operator=(const Mailbox&) = delete;
  ~Mailbox() { take(); }

  void leave(T value) {
    auto* letter = new Letter{std::move(value), newest_.load()};
    while (!newest_.compare_exchange_weak(letter->earlier, letter)) {
    }
  }
  bool empty() const { return newest_.load() == nullptr; }
  // In the order in which they were left.
  std::vector<T> take() {
    std::vector<T> values;
    for (std::unique_ptr<Letter> letter(empty() ? nullptr : newest_.exchange(nullptr)); letter;
         letter.reset(letter->earlier))
      values.push_back(std::move(letter->value));
    std::ranges::reverse(values);
    return values;
  }

 private:
  struct Letter {
    T value;
    Letter* earlier;
  };

  std::atomic<Letter*> newest_ = nullptr;
};

}  // namespace myelin
